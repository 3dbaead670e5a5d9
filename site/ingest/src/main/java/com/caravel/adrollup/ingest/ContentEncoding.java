package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The compression of a request body or an input file. */
public enum ContentEncoding {
  IDENTITY,
  GZIP,
  ZSTD;

  private static final int MAX_FILE_WINDOW_LOG = 31;

  /** Returns the encoding of a Content-Encoding header, or throws {@code unsupported_encoding}. */
  public static ContentEncoding fromHeader(@Nullable String header) {
    String name = header == null ? "" : header.strip().toLowerCase(Locale.ROOT);
    return switch (name) {
      case "", "identity" -> IDENTITY;
      case "gzip", "x-gzip" -> GZIP;
      case "zstd" -> ZSTD;
      default ->
          throw new ServiceException(
              ErrorCategory.UNSUPPORTED_MEDIA_TYPE,
              "unsupported_encoding",
              "Content-Encoding is " + ErrorText.quote(name) + "; expected gzip, zstd or identity");
    };
  }

  /** Works like {@link #decompress}, and also allows the 2 GiB window of {@code zstd --long=31}. */
  InputStream decompressFile(InputStream input) throws IOException {
    InputStream content = decompress(input);
    return content instanceof ZstdInputStreamNoFinalizer zstd
        ? zstd.setLongMax(MAX_FILE_WINDOW_LOG)
        : content;
  }

  /** Returns the decompressed form of input. Closing the result frees native memory. */
  public InputStream decompress(InputStream input) throws IOException {
    return switch (this) {
      case IDENTITY -> input;
      case GZIP -> new StrictGzipInputStream(input);
      case ZSTD -> new ZstdInputStreamNoFinalizer(input, RecyclingBufferPool.INSTANCE);
    };
  }
}
