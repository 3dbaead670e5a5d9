package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Event;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompressedFileTest {
  private static final int ROW_COUNT = 10_000;
  private static final String TEXT =
      IntStream.range(0, ROW_COUNT)
          .mapToObj(index -> "e" + index + ",1800000000000,click,7,250000\n")
          .collect(joining("", "event_id,event_time,type,advertiser,cost_micros\n", ""));

  @TempDir private Path directory;

  static byte[] compressText(String text, String encoding) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output =
        encoding.equals("gzip")
            ? new GZIPOutputStream(bytes)
            : new ZstdOutputStream(bytes).setChecksum(true)) {
      output.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  private void readContent(byte[] content, boolean isFile, FileResult result) throws IOException {
    new EventFiles(null, UTF_8, ReadOptions.DEFAULTS)
        .readEvents(
            new ByteArrayInputStream(content),
            isFile ? Files.write(directory.resolve("events"), content) : null,
            result,
            _ -> {});
  }

  @ParameterizedTest
  @CsvSource({"gzip, true", "gzip, false", "zstd, true", "zstd, false"})
  void rejectsARowThatWasTruncatedBeforeCompression(String encoding, boolean isFile)
      throws IOException {
    FileResult result = new FileResult();
    readContent(compressText(TEXT.substring(0, TEXT.length() - 4), encoding), isFile, result);
    assertThat(result.getErrorCodes()).containsExactly("unterminated_row");
    assertThat(result.getEvents()).hasSize(ROW_COUNT - 1);
  }

  @ParameterizedTest
  @CsvSource({"gzip, true", "gzip, false", "zstd, true", "zstd, false"})
  void flippedBitGivesNoEventOrTheOriginalOnes(String encoding, boolean isFile) throws IOException {
    byte[] original = compressText(TEXT, encoding);
    FileResult intactResult = new FileResult();
    readContent(original, isFile, intactResult);
    List<Event> expectedEvents = intactResult.getEvents();
    assertThat(expectedEvents).hasSize(ROW_COUNT);
    SplittableRandom random = new SplittableRandom(1);
    for (int attempt = 0; attempt < 10; attempt++) {
      byte[] content = original.clone();
      content[random.nextInt(content.length / 4, content.length)] ^=
          (byte) (1 << random.nextInt(8));
      FileResult result = new FileResult();
      try {
        readContent(content, isFile, result);
        assertThat(result.getEvents()).isEqualTo(expectedEvents);
      } catch (IOException _) {
        assertThat(result.getEvents().size()).isZero();
      }
    }
  }
}
