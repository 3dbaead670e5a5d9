package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.settings.Settings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedBatchesTest {
  private static final IngestRequest REQUEST =
      IngestRequest.fromHeaders(
          "text/csv", null, ReadOptions.DEFAULTS, EventRules.UNRESTRICTED, Settings.DEFAULTS);

  private final SharedBatches batches = new SharedBatches();

  @Test
  void keepsNoRowOrTupleOfARefusedRequest() throws IOException {
    batches.addRequest(createBody(1, 2), REQUEST, _ -> {});
    assertThatThrownBy(
            () ->
                batches.addRequest(
                    createBody(2, 3),
                    REQUEST,
                    _ -> {
                      throw new IllegalStateException("refused");
                    }))
        .hasMessage("refused");
    assertThat(batches.addRequest(createBody(3, 1), REQUEST, _ -> {}).acceptedCount()).isEqualTo(1);

    List<EncodedBatch> encoded = batches.encodeBatches();
    assertThat(encoded).hasSize(1);
    EventBatch batch = BatchCodec.decode(encoded.getFirst().bytes());
    assertThat(batch.getAdvertisers()).containsExactly(1, 1, 3);
    assertThat(batch.getTuples(DimensionGroup.AD).getTupleCount()).isEqualTo(2);
  }

  @Test
  void dividesRowsAtTheBatchLimit() throws IOException {
    batches.addRequest(createBody(1, IngestLimits.MAX_BATCH_ROWS - 1), REQUEST, _ -> {});
    batches.addRequest(createBody(2, 3), REQUEST, _ -> {});
    assertThat(batches.encodeBatches())
        .extracting(EncodedBatch::eventCount)
        .containsExactly(IngestLimits.MAX_BATCH_ROWS, 2);
  }

  private static InputStream createBody(long advertiser, int rowCount) {
    String row = "a,1799419501123,click,%d\n".formatted(advertiser);
    return new ByteArrayInputStream(
        ("event_id,event_time,type,advertiser\n" + row.repeat(rowCount)).getBytes(UTF_8));
  }
}
