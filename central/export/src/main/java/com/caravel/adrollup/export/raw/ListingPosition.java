package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.LogPosition;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** Converts the position of a listing's first page to and from its text in a cursor. */
final class ListingPosition {
  private static final int MAX_JSON_BYTES = 4 << 20;

  private ListingPosition() {}

  /** Throws IOException or IllegalArgumentException unless text is from {@link #encodeText}. */
  static LogPosition decodeText(String text) throws IOException {
    try (InputStream json =
        new InflaterInputStream(new ByteArrayInputStream(Base64.getUrlDecoder().decode(text)))) {
      return Json.fromBytes(ByteBuffer.wrap(json.readNBytes(MAX_JSON_BYTES)), LogPosition.class);
    }
  }

  /** Returns the compressed JSON in URL-safe Base64. */
  static String encodeText(LogPosition position) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream json = new DeflaterOutputStream(bytes)) {
      json.write(Json.toBytes(position));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.toByteArray());
  }
}
