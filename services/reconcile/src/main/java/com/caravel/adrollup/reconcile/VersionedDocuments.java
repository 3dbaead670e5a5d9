package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;

/** Parses JSON documents that have a {@code format_version}. */
public final class VersionedDocuments {
  private VersionedDocuments() {}

  /** Throws {@link UnsupportedFormatException} if content is newer than maxFormatVersion. */
  public static <T> T parseDocument(byte[] content, int maxFormatVersion, Class<T> type)
      throws IOException {
    JsonNode document = Json.MAPPER.readTree(content);
    int formatVersion = document.path("format_version").asInt();
    if (formatVersion > maxFormatVersion) {
      throw new UnsupportedFormatException(
          "The document " + type.getSimpleName(), formatVersion, maxFormatVersion);
    }
    return Json.MAPPER.treeToValue(document, type);
  }
}
