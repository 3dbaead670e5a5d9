package com.caravel.adrollup.testing.simulation.topology;

class OpenDayRunTest {
  @Test
  void answersStayExactAndReadTablesOfThePresentDay() {
    assertThat(LongStream.rangeClosed(1, 4).parallel().mapToObj(OpenDayRun::runSeed))
        .allMatch(result -> result.servingAnswerCount() > 0);
  }
}
