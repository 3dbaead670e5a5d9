package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A format of events. */
public enum InputFormat {
  /** One JSON object per line. */
  NDJSON,
  /** A JSON array of objects, or a sequence of objects. */
  JSON,
  /** Delimited text with a header. */
  CSV,
  /** One binary batch in the format of {@link BatchCodec}. */
  COLUMNAR;

  /** Returns the format of a Content-Type header, or throws {@code unsupported_media_type}. */
  public static InputFormat fromContentType(@Nullable String contentType) {
    String mediaType =
        contentType == null ? "" : contentType.split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
    return switch (mediaType) {
      case "application/x-ndjson", "application/ndjson", "application/jsonl" -> NDJSON;
      case "application/json" -> JSON;
      case "text/csv", "application/csv", "text/tab-separated-values" -> CSV;
      case BatchCodec.MEDIA_TYPE -> COLUMNAR;
      default ->
          throw new ServiceException(
              ErrorCategory.UNSUPPORTED_MEDIA_TYPE,
              "unsupported_media_type",
              "Content-Type is "
                  + ErrorText.quote(mediaType)
                  + "; expected application/x-ndjson, application/json or text/csv");
    };
  }
}
