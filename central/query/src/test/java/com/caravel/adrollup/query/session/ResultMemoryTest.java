package com.caravel.adrollup.query.session;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ResultMemoryTest {
  @Test
  void fullMemoryRefusesOnlyLargeResultsOfLaterSessions() {
    ResultMemory memory = new ResultMemory(10 << 20);
    memory.reserveBytes("first", 1 << 20);
    memory.reserveBytes("second", 99 << 20);
    memory.reserveBytes("third", 4 << 20);
    memory.reserveBytes("first", 4 << 20);
    memory.reserveBytes("small", 100 << 10);
    assertThatThrownBy(() -> memory.reserveBytes("fourth", 2 << 20))
        .hasMessageContaining("overloaded");
    memory.releaseBytes("first");
    memory.releaseBytes("second");
    memory.reserveBytes("fourth", 2 << 20);
    assertThatThrownBy(() -> memory.reserveBytes("fifth", 4 << 20))
        .hasMessageContaining("overloaded");
  }
}
