package com.caravel.adrollup.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.store.HourDigest;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DigestSamplesTest {
  private static final long HOUR_MS = 3_600_000;

  @Test
  void sharesOnlyHoursWithADigestThatTheReferenceHasHad() {
    DigestSamples samples = new DigestSamples("a");
    samples.addSample("a", List.of(new HourDigest(0, 2, 7), new HourDigest(HOUR_MS, 1, 5)));
    for (String peer : List.of("b", "c")) {
      samples.addSample(peer, List.of(new HourDigest(0, 2, 8)));
    }
    assertThat(samples.findSharedHours()).containsEntry("b", Set.of()).containsEntry("c", Set.of());

    samples.addSample("a", List.of(new HourDigest(0, 3, 9)));
    samples.addSample("b", List.of(new HourDigest(0, 2, 7)));
    assertThat(samples.findSharedHours())
        .containsEntry("b", Set.of(0L))
        .containsEntry("c", Set.of());
    assertThat(samples.areAllHoursShared()).isFalse();
  }

  @Test
  void sharesNoHourIfTheReferenceDoesNotAnswer() {
    DigestSamples samples = new DigestSamples("a");
    samples.addSample("b", List.of(new HourDigest(0, 2, 7)));
    assertThat(samples.findSharedHours()).containsEntry("b", Set.of());
  }
}
