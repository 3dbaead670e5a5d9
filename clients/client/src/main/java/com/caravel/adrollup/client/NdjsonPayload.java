package com.caravel.adrollup.client;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.Arrays;

/** Events as lines of JSON. */
final class NdjsonPayload implements BatchPayload {
  private byte[] bytes;
  private int byteCount;

  NdjsonPayload(int expectedByteCount) {
    bytes = new byte[1024 + expectedByteCount + expectedByteCount / 16];
  }

  /** Appends json[0, length), which has no line feed, as one line. */
  void appendLine(byte[] json, int length) {
    int end = byteCount + length + 1;
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * end);
    }
    System.arraycopy(json, 0, bytes, byteCount, length);
    bytes[end - 1] = '\n';
    byteCount = end;
  }

  int getByteCount() {
    return byteCount;
  }

  @Override
  public String getContentType() {
    return "application/x-ndjson";
  }

  @Override
  public void seal() {}

  @Override
  public HttpRequest.BodyPublisher createBody(Compression compression) throws IOException {
    return compression.createBody(bytes, byteCount);
  }

  @Override
  public NdjsonPayload toNdjson() {
    return this;
  }
}
