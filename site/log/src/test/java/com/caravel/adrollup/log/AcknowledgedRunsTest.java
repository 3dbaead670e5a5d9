package com.caravel.adrollup.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.coverage.OffsetRange;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AcknowledgedRunsTest {
  @Test
  void runContainsOnlyAcknowledgedOffsets() {
    AcknowledgedRuns runs = new AcknowledgedRuns();
    LongStream.of(0, 2, 3, 5).forEach(runs::addOffset);
    assertThat(runs.getRunEndingWith(3)).isEqualTo(new OffsetRange(2, 4));
    runs.addOffset(1);
    assertThat(runs.getRunEndingWith(3)).isEqualTo(new OffsetRange(0, 4));
    assertThat(runs.getRunEndingWith(5)).isEqualTo(new OffsetRange(5, 6));
  }
}
