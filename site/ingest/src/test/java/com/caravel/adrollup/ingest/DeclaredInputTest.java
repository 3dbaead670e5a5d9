package com.caravel.adrollup.ingest;

import static com.caravel.adrollup.ingest.IngestFixture.NDJSON;
import static com.caravel.adrollup.ingest.IngestFixture.NOW_MS;
import static com.caravel.adrollup.ingest.IngestFixture.assertRefused;
import static com.caravel.adrollup.ingest.IngestFixture.createLine;
import static com.caravel.adrollup.ingest.IngestFixture.decodeEvents;
import static com.caravel.adrollup.ingest.IngestFixture.listErrors;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchCompression;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.batch.EventBatchBuilder;
import com.caravel.adrollup.model.batch.NamedBatch;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.model.event.DeclaredValues;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.event.Tuples;
import com.caravel.adrollup.model.schema.EventJson;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.schema.SchemaDocument;
import com.caravel.adrollup.model.schema.SchemaFile;
import com.caravel.adrollup.model.schema.SchemaRules;
import com.caravel.adrollup.model.settings.Settings;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeclaredInputTest {
  private static final String FILE =
      """
      {"dimensions": {"deal_id": {"type": "string"}, "line_item": {"type": "integer"}},
       "event_types": {"video": {"metric": "videos"}, "video_end": {"metric": "video_ends"}},
       "amounts": {"fee_micros": {"money": true}}}""";
  private static final Schema SCHEMA = SchemaRules.createSchema(FILE, 0);

  @Test
  void readsTheLargestSchemaInEveryTextFormat() throws IOException {
    ObjectNode file = SchemaDocument.writeFile(Schema.BUILT_IN);
    ObjectNode line = (ObjectNode) Json.MAPPER.readTree(createLine("a"));
    for (int index = 0; index < 80; index++) {
      String name = "field_" + index;
      if (index < 16) {
        file.withObjectProperty("amounts").putObject(name).put("money", false);
        line.put(name, Long.MIN_VALUE + index);
      } else if (index % 4 == 0) {
        file.withObjectProperty("dimensions").putObject(name).put("type", "integer");
        line.put(name, Long.MAX_VALUE - index);
      } else {
        file.withObjectProperty("dimensions").putObject(name).put("type", "string");
        line.put(name, index + "é".repeat(Dimension.MAX_VALUE_BYTES / 2 - 1));
      }
    }
    Schema schema = SchemaRules.createSchema(file.toString(), 0);
    Event full = new EventJson(schema).readEvent(fillDefaults(line));
    Event plain = IngestFixture.createEvent("b").build();
    String csv =
        line.propertyStream().map(Map.Entry::getKey).collect(Collectors.joining(",", "", "\n"))
            + line.valueStream().map(JsonNode::asText).collect(Collectors.joining(",", "", "\n"))
            + "b,"
            + NOW_MS
            + ",click,7"
            + ",".repeat(80);

    assertThat(decodeEvents(parseBody(schema, NDJSON, line + "\n" + createLine("b"))))
        .containsExactly(full, plain);
    assertThat(
            decodeEvents(
                parseBody(schema, "application/json", "[" + line + "," + createLine("b") + "]")))
        .containsExactly(full, plain);
    assertThat(decodeEvents(parseBody(schema, "text/csv", csv))).containsExactly(full, plain);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "line_item":-1 | invalid_value
      "line_item":"x" | invalid_value
      "fee_micros":1.5 | invalid_value
      "deal_id":[] | invalid_value
      "deal_id":"a","deal_id":"a" | duplicate_field
      "dealId":"a" | unknown_field
      """)
  void rejectsAnInvalidValueWithoutAffectingTheNextEvent(String fields, String code)
      throws IOException {
    IngestResult result =
        parseBody(SCHEMA, NDJSON, addFields("a", fields) + "\n" + createLine("b"));

    assertThat(listErrors(result)).containsExactly("1 " + code);
    assertThat(decodeEvents(result)).containsExactly(IngestFixture.createEvent("b").build());
  }

  @Test
  void booleanIsTheSameValueAsItsText() throws IOException {
    List<Event> events =
        decodeEvents(
            parseBody(
                SCHEMA,
                NDJSON,
                addFields("a", "\"deal_id\":\"true\"")
                    + "\n"
                    + addFields("a", "\"deal_id\":true")
                    + "\n"
                    + addFields("a", "\"deal_id\":true,\"cost_micros\":0.0")));

    assertThat(events).hasSize(3).containsOnly(events.getFirst());
  }

  @Test
  void stagedFieldMakesTheRequestRetryable() throws IOException {
    Schema staged = SchemaRules.applyFile(Schema.BUILT_IN, SchemaFile.parseFile(FILE));

    assertThat(parseBody(staged, NDJSON, createLine("a")).acceptedCount()).isEqualTo(1);
    assertRefused(
        "schema_outdated", () -> parseBody(staged, NDJSON, addFields("a", "\"fee_micros\":1")));
    assertRefused(
        "schema_outdated",
        () -> parseBody(staged, NDJSON, createLine("a").replace("click", "video")));
  }

  @Test
  void lastCellMayBeTheStartOfALongerType() throws IOException {
    String text = "event_id,event_time,advertiser,type\na," + NOW_MS + ",7,video";
    ReadOptions options = ReadOptions.fromParameters(_ -> null, InputSchema.of(SCHEMA));

    assertThat(FileResult.readFile(text.getBytes(UTF_8), options).getErrorCodes())
        .containsExactly("unterminated_row");
    assertThat(FileResult.readFile((text + "_end").getBytes(UTF_8), options).getEvents())
        .hasSize(1);
  }

  @Test
  void clientBatchCannotHaveFieldsByNumber() {
    for (Event event :
        List.of(
            Event.builder("a", NOW_MS, EventType.fromCode(3), 7).build(),
            IngestFixture.createEvent("a").setDeclaredAmount(Measure.ofAmount(9), 1).build())) {
      byte[] batch =
          BatchCodec.encode(EventBatch.of(List.of(event)), BatchCompression.NONE).array();
      assertRefused(
          "unsupported_media_type",
          () ->
              IngestFixture.parseBody(
                  BatchCodec.MEDIA_TYPE, batch, Map.of(), IngestFixture.BACKFILL));
    }
  }

  @Test
  void clientBatchHasItsFieldsValidatedByName() throws IOException {
    List<NamedBatch.Field> fields =
        List.of(new NamedBatch.Field(NamedBatch.Kind.INTEGER, "line_item"));
    EventBatchBuilder builder = new EventBatchBuilder();
    for (byte[] tuple :
        List.of(
            Tuples.encodeDeclaredLong(5),
            Tuples.encodeDeclaredLong(-5),
            new byte[3],
            new byte[8])) {
      builder.addEvent(
          IngestFixture.createEvent("a")
              .setDeclared(DeclaredValues.of(new byte[][] {tuple}, new long[0]))
              .build());
    }
    byte[] batch = NamedBatch.encode(builder, fields).array();
    IngestResult result = parseBatch(SCHEMA, batch);

    assertThat(listErrors(result)).containsExactly("2 invalid_value", "3 invalid_value");
    assertThat(decodeEvents(result))
        .isEqualTo(
            decodeEvents(
                parseBody(
                    SCHEMA, NDJSON, addFields("a", "\"line_item\":5") + "\n" + createLine("a"))));
    Schema staged = SchemaRules.applyFile(Schema.BUILT_IN, SchemaFile.parseFile(FILE));
    assertRefused("unsupported_media_type", () -> parseBatch(staged, batch));
    assertRefused("unsupported_media_type", () -> parseBatch(Schema.BUILT_IN, batch));
    byte[] repeated =
        NamedBatch.encode(builder, List.of(fields.getFirst(), fields.getFirst())).array();
    assertRefused("invalid_batch", () -> parseBatch(SCHEMA, repeated));
    // Earlier releases answer this exception with 415.
    assertThatThrownBy(() -> BatchCodec.decodeUntrusted(ByteBuffer.wrap(batch), 10))
        .isInstanceOf(UnsupportedFormatException.class);
  }

  private static IngestResult parseBatch(Schema schema, byte[] batch) throws IOException {
    return IngestParser.parse(
        new ByteArrayInputStream(batch),
        IngestRequest.fromHeaders(
            BatchCodec.MEDIA_TYPE,
            null,
            ReadOptions.fromParameters(_ -> null, InputSchema.of(schema)),
            IngestFixture.BACKFILL,
            Settings.DEFAULTS));
  }

  private static ObjectNode fillDefaults(ObjectNode line) {
    return Json.MAPPER.<ObjectNode>valueToTree(IngestFixture.createEvent("a").build()).setAll(line);
  }

  private static String addFields(String id, String fields) {
    return createLine(id).replace("}", "," + fields + "}");
  }

  private static IngestResult parseBody(Schema schema, String contentType, String body)
      throws IOException {
    return IngestParser.parse(
        new ByteArrayInputStream(body.getBytes(UTF_8)),
        IngestRequest.fromHeaders(
            contentType,
            null,
            ReadOptions.fromParameters(_ -> null, InputSchema.of(schema)),
            IngestFixture.BACKFILL,
            Settings.DEFAULTS));
  }
}
