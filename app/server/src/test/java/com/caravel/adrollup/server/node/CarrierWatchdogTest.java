package com.caravel.adrollup.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;

class CarrierWatchdogTest {
  private static final CompletableFuture<Boolean> PINNED = new CompletableFuture<>();
  private static final CompletableFuture<Boolean> RELEASE = new CompletableFuture<>();

  /** A virtual thread that waits in a class initializer keeps its carrier. */
  private static final class PinningClass {
    static {
      PINNED.complete(true);
      RELEASE.join();
    }
  }

  @Test
  void runsVirtualThreadWhileEveryCarrierIsPinned() throws InterruptedException {
    VirtualThreadSchedulerMXBean scheduler =
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int parallelism = scheduler.getParallelism();
    Thread.startVirtualThread(PinningClass::new);
    PINNED.join();
    for (int index = 1; index < parallelism; index++) {
      Thread.startVirtualThread(PinningClass::new);
    }
    while (scheduler.getMountedVirtualThreadCount() < parallelism) {
      Thread.sleep(10);
    }
    try {
      Thread releaser = Thread.startVirtualThread(() -> RELEASE.complete(true));
      assertThat(releaser.join(Duration.ofMillis(300))).isFalse();

      try (var _ = new CarrierWatchdog()) {
        assertThat(releaser.join(Duration.ofSeconds(30))).isTrue();
      }
    } finally {
      RELEASE.complete(true);
    }
  }
}
