package com.caravel.adrollup.cli.schema;

import static com.caravel.adrollup.cli.schema.SchemaCluster.formatEvent;
import static com.caravel.adrollup.cli.schema.SchemaCluster.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.Main;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SchemaInferenceTest {
  private final StringWriter notes = new StringWriter();

  @TempDir private Path directory;

  @Test
  void guessesEachKindOfFieldInJson() throws IOException {
    String events =
        IntStream.range(0, 2_000)
            .mapToObj(
                index ->
                    formatEvent(
                        "e" + index,
                        index % 3 == 0 ? "viewable" : "click",
                        "'dealId': 'd%d', 'line_item': %d, 'page_url': 'p%d', 'fee_micros': 5, 'view_time_ms': 9, 'is_app': true, 'score': 0.5, 'extra': {}, 'user_id': 1, 'clicks': 1"
                            .formatted(index % 7, index % 5, index)))
            .collect(Collectors.joining());

    assertThat(inferSchema("events.ndjson", events))
        .isEqualTo(
            parseJson(
                """
            {'dimensions': {'deal_id': {'type': 'string'}, 'line_item': {'type': 'integer'},
                            'page_url': {'type': 'string', 'rollup': false}, 'is_app': {'type': 'string'}},
             'event_types': {'viewable': {'metric': 'viewables'}},
             'amounts': {'fee_micros': {'money': true}, 'view_time_ms': {'money': false}},
             'metrics': {}}"""));
    assertThat(notes.toString())
        .contains(
            "dealId=deal_id",
            "'score' is left",
            "'extra' is left",
            "'user_id' is left",
            "'clicks' is left");
  }

  @Test
  void keepsCodesAndVersionsAsStringsInCsv() throws IOException {
    String events =
        """
        event_id,event_time,type,advertiser,Zip Code,app_version
        a,2026-01-20T10:00:00Z,Skip,1,01067,2.0
        b,yesterday,click,1,10115,3
        """;

    assertThat(inferSchema("events.csv", events))
        .isEqualTo(
            parseJson(
                """
            {'dimensions': {'zip_code': {'type': 'string'}, 'app_version': {'type': 'string'}},
             'event_types': {'skip': {'metric': 'skips'}}, 'amounts': {}, 'metrics': {}}"""));
    assertThat(notes.toString()).contains("line 3: event_time");
  }

  @Test
  void failsWithoutAValidRecord() throws IOException {
    assertThat(runInfer("events.ndjson", "{'id': 'a', 'deal': 'd'}\n", 1)).isEmpty();
    assertThat(notes.toString()).contains("no valid record. Line 1: ", "--map");
    assertThat(runInfer("empty.ndjson", "", 1)).isEmpty();
    assertThat(runInfer("events.csv", "a,b\n1,2\n", 1)).isEmpty();
    assertThat(notes.toString()).contains("has no records", "state --columns");
  }

  private JsonNode inferSchema(String fileName, String content) throws IOException {
    return parseJson(runInfer(fileName, content, 0));
  }

  private String runInfer(String fileName, String content, int expectedExitCode)
      throws IOException {
    Path file = Files.writeString(directory.resolve(fileName), content.replace('\'', '"'));
    StringWriter output = new StringWriter();
    int exitCode =
        Main.createCommandLine(new SchemaCommand())
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(notes, true))
            .execute("infer", file.toString());
    assertThat(exitCode).as("%s", notes).isEqualTo(expectedExitCode);
    return output.toString();
  }
}
