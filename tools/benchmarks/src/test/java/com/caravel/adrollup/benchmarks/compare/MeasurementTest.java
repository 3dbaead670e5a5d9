package com.caravel.adrollup.benchmarks.compare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.List;
import org.junit.jupiter.api.Test;

class MeasurementTest {
  @Test
  void refusesPhasesThatNeedOtherData() {
    Measurement result = Measurement.createEmpty("system");
    assertThatThrownBy(() -> result.checkPhaseOrder(Phase.PEAK)).hasMessageContaining("PEAK");
    result.phases().add(Phase.LOAD);
    result.checkPhaseOrder(Phase.SCANS);
    result.phases().add(Phase.INGEST);
    result.checkPhaseOrder(Phase.PEAK);
    assertThatThrownBy(() -> result.checkPhaseOrder(Phase.SCANS)).hasMessageContaining("INGEST");
  }

  @Test
  void detectsDifferentAnswers() throws IOException {
    assertThat(compareClicks(7, 7)).isTrue();
    assertThat(compareClicks(7, 8)).isFalse();
  }

  private static boolean compareClicks(int firstCount, int secondCount) throws IOException {
    return new ComparisonTable(List.of(createResult(firstCount), createResult(secondCount)))
        .compareAnswers(new PrintWriter(Writer.nullWriter()));
  }

  private static Measurement createResult(int clickCount) {
    Measurement result = Measurement.createEmpty("system");
    result.answers().put("request", "[{\"clicks\":%d}]".formatted(clickCount));
    return result;
  }
}
