package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContentEncodingTest {
  private static String decompressPrefix(
      String encoding, byte[] content, int prefixLength, int maxReadBytes) throws IOException {
    InputStream input =
        new ByteArrayInputStream(content, 0, prefixLength) {
          @Override
          public synchronized int read(byte[] target, int offset, int length) {
            return super.read(target, offset, Math.min(length, maxReadBytes));
          }
        };
    try (InputStream text = ContentEncoding.fromHeader(encoding).decompress(input)) {
      return new String(text.readAllBytes(), UTF_8);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd"})
  void rejectsATruncatedLaterMemberAtEveryReadSize(String encoding) throws IOException {
    ByteArrayOutputStream members = new ByteArrayOutputStream();
    members.write(CompressedFileTest.compressText("first\n", encoding));
    int secondMemberOffset = members.size();
    members.write(CompressedFileTest.compressText("second\n", encoding));
    byte[] content = members.toByteArray();

    for (int readBytes = 1; readBytes <= content.length; readBytes++) {
      int maxReadBytes = readBytes;
      assertThat(decompressPrefix(encoding, content, content.length, maxReadBytes))
          .isEqualTo("first\nsecond\n");
      for (int length = secondMemberOffset + 1; length < content.length; length++) {
        int prefixLength = length;
        assertThatIOException()
            .as("prefixLength %d, maxReadBytes %d", prefixLength, maxReadBytes)
            .isThrownBy(() -> decompressPrefix(encoding, content, prefixLength, maxReadBytes));
      }
    }
  }
}
