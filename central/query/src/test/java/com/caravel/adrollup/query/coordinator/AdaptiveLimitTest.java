package com.caravel.adrollup.query.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AdaptiveLimitTest {
  private final AdaptiveLimit limit = new AdaptiveLimit(8);
  private long nextId;

  @Test
  void admitsABurstBesideLongReports() {
    assertThat(offerQueries(7, 0)).isEqualTo(7);
    assertThat(offerQueries(200, 30_000)).isEqualTo(200);
  }

  @Test
  void limitsAFloodUntilItsAnswersAreQuickOrItEnds() {
    assertThat(offerQueries(10, 0)).isEqualTo(10);
    assertThat(offerQueries(10, 600)).isZero();

    answerQueries(700);
    assertThat(offerQueries(100, 700)).isEqualTo(8);

    answerQueries(710);
    assertThat(offerQueries(100, 710)).isEqualTo(16);

    answerQueries(1_000);
    assertThat(offerQueries(100, 2_000)).isEqualTo(100);
  }

  private int offerQueries(int queryCount, long nowMs) {
    int admittedCount = 0;
    while (admittedCount < queryCount && limit.admitsQuery(nowMs)) {
      limit.addQuery(nextId++, nowMs);
      admittedCount++;
    }
    return admittedCount;
  }

  private void answerQueries(long nowMs) {
    LongStream.range(0, nextId).forEach(id -> limit.removeQuery(id, nowMs, true));
  }
}
