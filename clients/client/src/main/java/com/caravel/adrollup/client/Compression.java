package com.caravel.adrollup.client;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.http.HttpRequest;
import java.util.Arrays;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** The compression of request bodies. docs/client.md gives each one's CPU cost and ratio. */
public enum Compression {
  NONE("identity"),
  GZIP("gzip"),
  /** Needs the optional dependency com.github.luben:zstd-jni. */
  ZSTD("zstd");

  private final String contentEncoding;

  Compression(String contentEncoding) {
    this.contentEncoding = contentEncoding;
  }

  String getContentEncoding() {
    return contentEncoding;
  }

  /** Returns bytes[0, length) as a request body that can be sent repeatedly. */
  HttpRequest.BodyPublisher createBody(byte[] bytes, int length) throws IOException {
    return switch (this) {
      case NONE -> RequestBodies.wrapBytes(bytes, length);
      case GZIP -> {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream(length / 3);
        try (OutputStream output = new FastGzipOutputStream(compressed)) {
          output.write(bytes, 0, length);
        }
        yield HttpRequest.BodyPublishers.ofByteArray(compressed.toByteArray());
      }
      case ZSTD ->
          HttpRequest.BodyPublishers.ofByteArray(Zstd.compress(Arrays.copyOf(bytes, length), 1));
    };
  }

  private static final class FastGzipOutputStream extends GZIPOutputStream {
    FastGzipOutputStream(OutputStream output) throws IOException {
      super(output, 16 << 10);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
