package com.caravel.adrollup.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.query.result.Timestamp;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditProgressTest {
  private static final StreamId STREAM = new StreamId("east", "east-1", 1);
  private static final Timestamp NOW = new Timestamp(1_800_000_000_000L);

  @Test
  void listsOnlyTheBatchesDeletedAfterTheFirstCompleteAuditOfAnUpgradedCluster() {
    AuditProgress progress =
        new AuditProgress(1, 0, Coverage.of(STREAM, 10, 20), List.of(), true)
            .addResults(Coverage.EMPTY, Coverage.of(STREAM, 0, 5), false, NOW)
            .addResults(Coverage.EMPTY, Coverage.of(STREAM, 5, 10), true, NOW)
            .addResults(Coverage.EMPTY, Coverage.of(STREAM, 20, 30), true, NOW);

    assertThat(progress.audited()).isEqualTo(Coverage.of(STREAM, 0, 20));
    assertThat(progress.deleted())
        .extracting(UnauditedRange::ranges)
        .containsExactly(Coverage.of(STREAM, 20, 30));
  }

  @Test
  void stopsListingDeletedBatchesThatAReturningNodeSupplies() {
    AuditProgress progress =
        new AuditProgress(1, 0, Coverage.EMPTY, List.of(), false)
            .addResults(Coverage.EMPTY, Coverage.of(STREAM, 0, 10), true, NOW)
            .addResults(Coverage.of(STREAM, 4, 10), Coverage.EMPTY, true, NOW);

    assertThat(progress.deleted())
        .extracting(UnauditedRange::ranges)
        .containsExactly(Coverage.of(STREAM, 0, 4));
  }
}
