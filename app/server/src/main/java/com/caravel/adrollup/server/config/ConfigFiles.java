package com.caravel.adrollup.server.config;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.system.LocalDisk;
import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** Reads configuration values so that each error names its key, and writes private files. */
public final class ConfigFiles {
  /** Converts the text of a configuration value. */
  @FunctionalInterface
  public interface ValueParser<T> {
    T parse(String text) throws Exception;
  }

  private ConfigFiles() {}

  /** Applies parser to value, or throws an {@code invalid_configuration} error that names key. */
  public static <T> T parseValue(String key, String value, ValueParser<T> parser) {
    try {
      return parser.parse(value);
    } catch (Exception e) {
      throw createError(
          key,
          value,
          switch (e) {
            case NoSuchFileException _ -> "the file does not exist";
            case AccessDeniedException _ -> "permission denied";
            case JsonProcessingException error -> JsonErrors.describeFailure(error);
            default -> String.valueOf(e.getMessage());
          });
    }
  }

  public static ServiceException createError(String key, Object value, String reason) {
    return ServiceException.invalidRequest(
        "invalid_configuration", "Invalid %s=%s: %s".formatted(key, value, reason));
  }

  /** Maps the JSON file that key names to type. */
  public static <T> T readJson(String key, String file, Class<T> type) {
    return parseValue(
        key,
        file,
        path -> Json.fromBytes(ByteBuffer.wrap(Files.readAllBytes(Path.of(path))), type));
  }

  public static void writeJson(Path file, Object value) throws IOException {
    writeText(file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
  }

  /** Atomically and durably replaces file with one that only its owner can read. */
  public static void writeText(Path file, String text) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    LocalDisk disk = new LocalDisk(directory);
    // A temporary file is created with mode 0600.
    Path temporaryFile = Files.createTempFile(directory, null, null);
    Files.writeString(temporaryFile, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    disk.syncDirectory("");
  }
}
