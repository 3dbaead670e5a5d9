package com.caravel.adrollup.serving.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ExportQueueTest {
  private final List<CompletableFuture<Boolean>> startedReads = new ArrayList<>();
  private boolean hasBacklog = true;
  private final ExportQueue queue = new ExportQueue(() -> hasBacklog);

  @Test
  void readsRunOneAtATimeUntilTheBacklogEnds() {
    for (int index = 0; index < 4; index++) {
      var _ = queue.runRead(this::startRead);
    }
    assertThat(startedReads).hasSize(1);

    startedReads.getLast().completeExceptionally(new IllegalStateException("The seal is gone"));
    assertThat(startedReads).hasSize(2);

    hasBacklog = false;
    startedReads.getLast().complete(true);
    assertThat(startedReads).hasSize(4);
  }

  private CompletableFuture<Boolean> startRead() {
    startedReads.add(new CompletableFuture<>());
    return startedReads.getLast();
  }
}
