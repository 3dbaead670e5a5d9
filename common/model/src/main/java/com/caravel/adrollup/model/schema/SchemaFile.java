package com.caravel.adrollup.model.schema;

import static com.caravel.adrollup.model.schema.SchemaErrors.createInvalidError;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an operator asks a schema to have, in the JSON form of docs/schema.md.
 *
 * @param entries in the order of the file
 */
public record SchemaFile(List<Entry> entries) {
  static final String DIMENSIONS = "dimensions";
  static final String EVENT_TYPES = "event_types";
  static final String AMOUNTS = "amounts";
  static final String METRICS = "metrics";

  /** The section that {@link SchemaDocument} adds, which a file may keep. */
  static final String DECLARATIONS = "declarations";

  /**
   * One field. Its options are null unless the file states them.
   *
   * @param definition see {@link DeclaredField#definition}
   */
  public record Entry(
      String name,
      FieldKind kind,
      String definition,
      @Nullable Boolean rollup,
      @Nullable Boolean retired) {}

  /** Parses json, or throws {@code invalid_schema} with the path of the first error. */
  public static SchemaFile parseFile(String json) {
    JsonNode file;
    try {
      file = Json.MAPPER.reader().with(StreamReadFeature.STRICT_DUPLICATE_DETECTION).readTree(json);
    } catch (JsonProcessingException e) {
      throw createInvalidError("the file is not valid JSON: " + e.getOriginalMessage());
    }
    checkProperties(
        "the file", file, List.of(DIMENSIONS, EVENT_TYPES, AMOUNTS, METRICS, DECLARATIONS));
    List<Entry> entries = new ArrayList<>();
    for (String section : List.of(DIMENSIONS, EVENT_TYPES, AMOUNTS, METRICS)) {
      if (file.has(section) && !file.get(section).isObject()) {
        throw createMismatchError(section, file.get(section), "an object of fields by name");
      }
      file.path(section)
          .forEachEntry((name, value) -> entries.add(parseEntry(section, name, value)));
    }
    return new SchemaFile(entries);
  }

  private static Entry parseEntry(String section, String name, JsonNode value) {
    String path = section + "." + name;
    if (section.equals(METRICS) && !value.isObject()) {
      return new Entry(name, FieldKind.METRIC, readText(path, value), null, null);
    }
    String required =
        switch (section) {
          case DIMENSIONS -> "type";
          case EVENT_TYPES -> "metric";
          case AMOUNTS -> "money";
          default -> "formula";
        };
    checkProperties(
        path,
        value,
        section.equals(DIMENSIONS)
            ? List.of(required, "rollup", "retired")
            : List.of(required, "retired"));
    String requiredPath = path + "." + required;
    JsonNode requiredValue = value.path(required);
    FieldKind kind =
        switch (section) {
          case DIMENSIONS -> readDimensionKind(requiredPath, requiredValue);
          case EVENT_TYPES -> FieldKind.EVENT_TYPE;
          case AMOUNTS ->
              readFlag(requiredPath, requiredValue) ? FieldKind.MONEY : FieldKind.QUANTITY;
          default -> FieldKind.METRIC;
        };
    return new Entry(
        name,
        kind,
        kind.isDimension() || kind.isAmount() ? "" : readText(requiredPath, requiredValue),
        value.has("rollup") ? readFlag(path + ".rollup", value.get("rollup")) : null,
        value.has("retired") ? readFlag(path + ".retired", value.get("retired")) : null);
  }

  private static FieldKind readDimensionKind(String path, JsonNode value) {
    return Stream.of(FieldKind.STRING, FieldKind.INTEGER)
        .filter(kind -> kind.getApiName().equals(value.textValue()))
        .findFirst()
        .orElseThrow(() -> createMismatchError(path, value, "\"string\" or \"integer\""));
  }

  private static String readText(String path, JsonNode value) {
    if (!value.isTextual()) {
      throw createMismatchError(path, value, "a string");
    }
    return value.textValue().strip();
  }

  private static boolean readFlag(String path, JsonNode value) {
    if (!value.isBoolean()) {
      throw createMismatchError(path, value, "true or false");
    }
    return value.booleanValue();
  }

  private static void checkProperties(String path, JsonNode value, List<String> knownNames) {
    if (!value.isObject()) {
      throw createMismatchError(path, value, "an object");
    }
    value.forEachEntry(
        (name, _) -> {
          if (!knownNames.contains(name)) {
            throw createInvalidError(
                "%s has the unknown property '%s'; expected %s"
                    .formatted(path, name, String.join(", ", knownNames)));
          }
        });
  }

  private static ServiceException createMismatchError(
      String path, JsonNode value, String expected) {
    return createInvalidError(
        "%s is %s; expected %s"
            .formatted(path, value.isMissingNode() ? "missing" : value, expected));
  }
}
