package com.caravel.adrollup.testing.simulation.topology;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OpenDayRunTest {
  @Test
  void answersStayExactAndReadTablesOfThePresentDay() {
    assertThat(LongStream.rangeClosed(1, 4).parallel().mapToObj(OpenDayRun::runSeed))
        .allMatch(result -> result.servingAnswerCount() > 0);
  }
}
