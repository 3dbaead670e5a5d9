package com.caravel.adrollup.transport.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.transport.WorkerPool;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ThreadEventLoopTest {
  @Test
  void onlyAnUnreadableMappingHaltsTheNode() {
    CompletableFuture<Throwable> haltCause = new CompletableFuture<>();
    try (ThreadEventLoop loop = new ThreadEventLoop(haltCause::complete)) {
      for (Error error :
          List.of(new StackOverflowError(), new UnsatisfiedLinkError(), new OutOfMemoryError())) {
        assertThatThrownBy(throwOnWorker(loop, error)::join).hasCause(error);
      }
      assertThat(haltCause).isNotDone();

      var _ = throwOnWorker(loop, new InternalError());
      assertThat(haltCause.join()).isInstanceOf(InternalError.class);
    }
  }

  private static CompletableFuture<Object> throwOnWorker(ThreadEventLoop loop, Error error) {
    return loop.offload(
            WorkerPool.FOLD,
            () -> {
              throw error;
            })
        .orTimeout(30, TimeUnit.SECONDS);
  }
}
