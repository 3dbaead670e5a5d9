package com.caravel.adrollup.ingest;

import static com.caravel.adrollup.ingest.IngestFixture.NOW_MS;
import static com.caravel.adrollup.ingest.IngestFixture.assertRefused;
import static com.caravel.adrollup.ingest.IngestFixture.createEvent;
import static com.caravel.adrollup.ingest.IngestFixture.createLine;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.batch.EventBatchBuilder;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DuckDB wrote the Parquet fixture from events.sql, which is beside it. */
class EventFilesTest implements EventSink {
  private static final String CSV = "event_id,event_time,type,advertiser\na,1800000000000,click,7";

  private final EventBatchBuilder builder = new EventBatchBuilder();
  private final List<String> rejections = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();

  @Override
  public void acceptEvent(long line, EventRecord event) {
    event.appendTo(builder);
  }

  @Override
  public void rejectRecord(LineError error, Supplier<String> recordText) {
    rejections.add(error.line() + " " + error.code() + " " + recordText.get());
  }

  private void readContent(byte[] content, ReadOptions options) throws IOException {
    new EventFiles(null, UTF_8, options)
        .readEvents(new ByteArrayInputStream(content), null, this, warnings::add);
  }

  private static byte[] readFixture() throws IOException {
    try (InputStream input = EventFilesTest.class.getResourceAsStream("/events.parquet")) {
      return input.readAllBytes();
    }
  }

  @Test
  void readsZstandardWithALongWindow() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new ZstdOutputStream(bytes)) {
      output.write((CSV + "\n").getBytes(UTF_8));
    }
    byte[] content = bytes.toByteArray();
    // The frame header's window descriptor, as zstd --long=30 writes it.
    content[5] = (byte) ((30 - 10) << 3);

    readContent(content, ReadOptions.DEFAULTS);
    assertThat(builder.getRowCount()).isEqualTo(1);
  }

  @Test
  void detectsTextFormatsAndAppliesMappingsAndDefaults() throws IOException {
    String json = createLine("a").replace("event_id", "id").replace(":7", ":null");
    for (String text :
        List.of(
            json + "\n{\n",
            " [" + json + "]",
            "[title]\nID;event_time;type\na;" + NOW_MS + ";click\n\"b;\";1")) {
      readContent(
          text.getBytes(UTF_8),
          ReadOptions.DEFAULTS.withFields(
              Map.of("id", EventField.EVENT_ID),
              Map.of(EventField.ADVERTISER, "7", EventField.TYPE, "impression")));
    }
    assertThat(builder.build().toEvents())
        .isEqualTo(Collections.nCopies(3, createEvent("a").build()));
    assertThat(rejections).containsExactly("2 malformed_json {", "4 wrong_column_count \"b;\";1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"utc_time", "local_time", "local_nanos", "epoch_ms"})
  void readsParquetTypes(String timeColumn) throws IOException {
    Set<String> ignoredFields =
        new HashSet<>(List.of("tags", "utc_time", "local_time", "local_nanos", "epoch_ms"));
    ignoredFields.remove(timeColumn);
    readContent(
        readFixture(),
        ReadOptions.fromParameters(
                Map.of(
                        "ignore_fields",
                        String.join(",", ignoredFields),
                        "time_zone",
                        "Europe/Berlin")
                    ::get)
            .withFields(Map.of(timeColumn, EventField.EVENT_TIME), Map.of()));
    assertThat(builder.build().toEvents())
        .as("%s", rejections)
        .containsExactly(
            createEvent("123e4567-e89b-12d3-a456-426614174000")
                .setCampaign(12)
                .setCountry("北京")
                .setCostMicros(4_000_000_000L)
                .setRevenueMicros(150)
                .build());
    assertThat(rejections).hasSize(2);
    assertThat(rejections.get(0)).startsWith("2 invalid_value").contains("\"campaign\":\"1.2E17\"");
    assertThat(rejections.get(1))
        .startsWith("3 invalid_value")
        .contains("\"revenue_micros\":\"1.50\"");
  }

  @Test
  void refusesUnknownColumnsAndTruncatedParquet() {
    assertRefused(
        "unknown_field",
        () -> {
          readContent(readFixture(), ReadOptions.DEFAULTS);
          return null;
        });
    assertRefused(
        "malformed_parquet",
        () -> {
          readContent(Arrays.copyOf(readFixture(), 500), ReadOptions.DEFAULTS);
          return null;
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void byteOrderMarkSelectsTheCharset(Charset charset) throws IOException {
    readContent(("\uFEFF" + CSV + "\n").getBytes(charset), ReadOptions.DEFAULTS);
    readContent(("\uFEFF" + createLine("a")).getBytes(charset), ReadOptions.DEFAULTS);
    assertThat(builder.build().toEvents())
        .isEqualTo(Collections.nCopies(2, createEvent("a").build()));
    assertThat(warnings).isEmpty();
  }

  @Test
  void readsPartitionColumnsFromDirectoryNames() throws IOException {
    readText(
        CSV + "\n",
        "x/dt=2027-01-15/campaign=12/placement=a%2Fb+5%/os=__HIVE_DEFAULT_PARTITION__/0.csv");
    assertThat(builder.build().toEvents())
        .containsExactly(createEvent("a").setCampaign(12).setPlacement("a/b+5%").build());
    assertThatThrownBy(() -> readText(CSV, "x/campaign_id=12/0.csv"))
        .hasMessageContaining("unknown partition column 'campaign_id'");
  }

  @Test
  void namesAnUnsupportedContainer() {
    assertThatThrownBy(() -> readText("PK\3\4" + CSV, "events.csv.zip"))
        .hasMessageContaining("ZIP");
  }

  @Test
  void refusesTheLastRowOfAGrowingFile(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("events.csv"), CSV);
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    readText(CSV, file.toString());
    assertThat(warnings).singleElement().asString().contains("unterminated");
    assertThat(rejections).singleElement().asString().startsWith("2 unterminated_row");

    Files.writeString(file, CSV + "7\n");
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    assertThatThrownBy(() -> readText(CSV, file.toString()))
        .hasMessageContaining("still being written");
    assertThat(builder.getRowCount()).isZero();
  }

  private void readText(String text, String path) throws IOException {
    new EventFiles(null, UTF_8, ReadOptions.DEFAULTS)
        .readEvents(
            new ByteArrayInputStream(text.getBytes(UTF_8)), Path.of(path), this, warnings::add);
  }
}
