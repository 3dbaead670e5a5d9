package com.caravel.adrollup.ingest;

import static com.caravel.adrollup.ingest.IngestFixture.LIVE;
import static com.caravel.adrollup.ingest.IngestFixture.assertRefused;
import static com.caravel.adrollup.ingest.IngestFixture.createEvent;
import static com.caravel.adrollup.ingest.IngestFixture.decodeEvents;
import static com.caravel.adrollup.ingest.IngestFixture.listErrors;
import static com.caravel.adrollup.ingest.IngestFixture.parseBody;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchCompression;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.batch.EventBatchBuilder;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.Tuples;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Columnar batches that the Java client would not write. */
class ColumnarInputTest {
  private static final Event EVENT = createEvent("x").setCountry("IN").build();

  @ParameterizedTest
  @CsvSource({
    "006162, invalid_value", // Hexadecimal digits as text.
    "0512, invalid_value", // Upper case without a letter.
    "06fa, invalid_value", // An odd length without the leading zero.
    "0300000000000000000000000000000000, invalid_value",
    "00c080, invalid_text",
    "00eda080, invalid_text",
    "0078e282, invalid_text"
  })
  void rejectsOnlyTheRowWithAnInvalidId(String idHex, String expectedCode) throws IOException {
    EventBatchBuilder builder = new EventBatchBuilder().addEvent(EVENT);
    byte[] id = HexFormat.of().parseHex(idHex);
    builder.setEncodedId(id, 0, id.length);
    for (DimensionGroup group : DimensionGroup.ALL) {
      byte[] tuple = Tuples.encode(EVENT, group);
      builder.setTuple(group, tuple, 0, tuple.length);
    }
    builder.finishRow(EVENT.eventTimeMs(), 0, 0, 0, 0, false);
    IngestResult result = parseBytes(encodeBatch(builder.build()));
    assertThat(listErrors(result)).containsExactly("2 " + expectedCode);
    assertThat(decodeEvents(result)).containsExactly(EVENT);
  }

  @Test
  void rejectsOnlyTheRowsOfATupleThatIsNotUtf8() throws IOException {
    EventBatch batch = createTwoCountryBatch();
    batch.getTuples(DimensionGroup.GEO).getBytes()[9] = (byte) 0xC3;
    IngestResult result = parseBytes(encodeBatch(batch));
    assertThat(listErrors(result)).containsExactly("2 invalid_text");
    assertThat(decodeEvents(result)).containsExactly(EVENT);
  }

  @Test
  void storesNoDuplicateOrUnusedTuple() throws IOException {
    EventBatch withDuplicate = createTwoCountryBatch();
    withDuplicate.getTuples(DimensionGroup.GEO).getBytes()[9] = 'N';
    EventBatch withUnused = createTwoCountryBatch();
    withUnused.getCodes(DimensionGroup.GEO)[1] = 0;
    for (EventBatch batch : List.of(withDuplicate, withUnused)) {
      assertThat(parseBytes(encodeBatch(batch)).batches())
          .extracting(EncodedBatch::bytes)
          .containsExactly(BatchCodec.encode(EventBatch.of(List.of(EVENT, EVENT))));
    }
  }

  @Test
  void ignoresATimeOfSavingInAColumnOrTheTrailer() throws IOException {
    for (ByteBuffer body :
        List.of(
            encodeBatch(EventBatch.of(List.of(EVENT.withSavedAtMs(1)))),
            BatchCodec.addSavedTime(encodeBatch(EventBatch.of(List.of(EVENT))), 1))) {
      assertThat(decodeEvents(parseBytes(body))).containsExactly(EVENT);
    }
  }

  @Test
  void refusesMalformedCompressedAndOversizedBatches() {
    assertRefused("invalid_batch", () -> parseBytes(ByteBuffer.wrap("{}".getBytes(UTF_8))));
    assertRefused("invalid_batch", () -> parseBytes(BatchCodec.encode(createTwoCountryBatch())));
    EventBatch tooManyRows =
        EventBatch.of(Collections.nCopies(IngestLimits.MAX_COLUMNAR_ROWS + 1, EVENT));
    assertRefused("invalid_batch", () -> parseBytes(encodeBatch(tooManyRows)));
    assertRefused(
        "request_too_large",
        () -> parseBytes(ByteBuffer.allocate(IngestLimits.MAX_COLUMNAR_BYTES + 1)));
    assertRefused(
        "invalid_parameter",
        () -> parseBody(BatchCodec.MEDIA_TYPE, new byte[0], Map.of("null_text", "-"), LIVE));
  }

  @Test
  void refusesALaterVersionAsAnUnsupportedMediaType() {
    ByteBuffer body = encodeBatch(createTwoCountryBatch()).put(8, (byte) 99);
    CRC32C checksum = new CRC32C();
    checksum.update(body.duplicate().position(8));
    body.putInt(4, (int) checksum.getValue());
    assertRefused("unsupported_media_type", () -> parseBytes(body));
  }

  /** Byte 9 of the GEO tuples is the last letter of the second row's country. */
  private static EventBatch createTwoCountryBatch() {
    return EventBatch.of(List.of(EVENT, EVENT.toBuilder().setCountry("ID").build()));
  }

  private static ByteBuffer encodeBatch(EventBatch batch) {
    return BatchCodec.encode(batch, BatchCompression.NONE);
  }

  private static IngestResult parseBytes(ByteBuffer body) throws IOException {
    byte[] bytes = new byte[body.remaining()];
    body.get(0, bytes);
    return parseBody(BatchCodec.MEDIA_TYPE, bytes, Map.of(), LIVE);
  }
}
