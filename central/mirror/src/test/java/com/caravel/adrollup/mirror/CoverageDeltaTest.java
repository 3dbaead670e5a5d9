package com.caravel.adrollup.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.simulation.Simulation;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CoverageDeltaTest {
  @Test
  void restoresEveryCoverageAndOmitsSealedStreams() {
    Simulation simulation = new Simulation(1);
    var encoder = new CoverageDelta.Encoder(simulation.getMachine("central-1").start());
    Coverage sealed =
        BatchRun.unionAll(
            LongStream.range(0, 500)
                .mapToObj(
                    incarnation ->
                        new BatchRun(new StreamId("east", "east-1", incarnation), 0, 100)));
    CoverageDelta.Base base = CoverageDelta.Base.EMPTY;
    int largeMessageCount = 0;
    for (int index = 0; index < 150; index++) {
      Coverage expected =
          sealed.with(new StreamId("east", "east-2", 0), 0, simulation.getRandom().nextInt(100));
      CoverageDelta delta = encoder.encodeCoverage(expected, base.id());
      assertThat(delta.decodeCoverage(base)).isEqualTo(expected);
      base = delta.resolveBase(base);
      largeMessageCount += Json.toBytes(delta).length > 200 ? 1 : 0;
      simulation.runFor(1_000);
    }
    assertThat(largeMessageCount).isEqualTo(1);
  }
}
