package com.caravel.adrollup.server.config;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes JSON mapping failures by key and value, without the names of Java classes. */
public final class JsonErrors {
  private JsonErrors() {}

  public static String describeFailure(JsonProcessingException failure) {
    return switch (failure) {
      case UnrecognizedPropertyException error ->
          "unknown key '%s'; the keys are %s"
              .formatted(
                  formatPath(error),
                  error.getKnownPropertyIds().stream().map(String::valueOf).sorted().toList());
      case InvalidFormatException error ->
          "key '%s' has the invalid value '%s'".formatted(formatPath(error), error.getValue());
      case ValueInstantiationException error when error.getCause() != null ->
          (error.getPath().isEmpty() ? "" : "in '%s', ".formatted(formatPath(error)))
              + error.getCause().getMessage();
      case MismatchedInputException error ->
          error.getPath().isEmpty()
              ? "expected one JSON object"
              : "key '%s' has a value of the wrong type".formatted(formatPath(error));
      default ->
          failure.getOriginalMessage()
              + (failure.getLocation() == null
                  ? ""
                  : " at " + failure.getLocation().offsetDescription());
    };
  }

  /** Throws IllegalArgumentException if a required key of a JSON-mapped record is absent. */
  public static void requireKey(String key, @Nullable Object value) {
    if (value == null) {
      throw new IllegalArgumentException("key '%s' is required".formatted(key));
    }
  }

  private static String formatPath(JsonMappingException failure) {
    return failure.getPath().stream()
        .map(
            step ->
                step.getFieldName() == null ? String.valueOf(step.getIndex()) : step.getFieldName())
        .collect(Collectors.joining("."));
  }
}
