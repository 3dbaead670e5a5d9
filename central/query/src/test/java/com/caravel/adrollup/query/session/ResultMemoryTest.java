package com.caravel.adrollup.query.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ResultMemoryTest {
  @Test
  void fullMemoryDelaysOnlyLaterRootSessionsWithLargeResults() {
    ResultMemory memory = new ResultMemory(10 << 20);
    memory.reserveBytes("subtree", 2 << 20, false);
    memory.reserveBytes("first", 1 << 20, true);
    memory.reserveBytes("second", 99 << 20, true);
    assertThat(memory.awaitCapacity("second")).isDone();

    memory.reserveBytes("third", 4 << 20, true);
    memory.reserveBytes("closed", 1 << 20, true);
    memory.reserveBytes("small", 100 << 10, true);
    assertThat(List.of("subtree", "first", "small", "new"))
        .allMatch(session -> memory.awaitCapacity(session).isDone());
    CompletableFuture<Boolean> second = memory.awaitCapacity("second");
    CompletableFuture<Boolean> third = memory.awaitCapacity("third");
    CompletableFuture<Boolean> closed = memory.awaitCapacity("closed");

    memory.releaseBytes("closed");
    assertThat(closed).isDone();
    assertThat(second).isNotDone();

    memory.releaseBytes("first");
    assertThat(second).isDone();
    assertThat(third).isNotDone();

    memory.releaseBytes("subtree");
    assertThat(third).isDone();
  }
}
