package com.caravel.adrollup.billing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.transport.SystemThreads;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PendingComputationsTest {
  private static final long TIMEOUT_MS = 60_000;

  private final AtomicLong nowMs = new AtomicLong();
  private final PendingComputations<String, String> computations =
      new PendingComputations<>(SystemThreads.INSTANCE, nowMs::get);
  private final CompletableFuture<String> slowResult = new CompletableFuture<>();

  @AfterEach
  void endComputations() {
    slowResult.complete("unused");
  }

  @Test
  void repeatedRequestTakesTheOutcomeOfAComputationThatOutlastedItsRequest() throws Exception {
    assertPending("march", slowResult::get);
    nowMs.addAndGet(10 * PendingComputations.OUTCOME_LIFETIME_MS);
    assertPending("march", () -> "second");
    assertThat(computations.awaitOutcome("april", () -> "other", TIMEOUT_MS)).isEqualTo("other");

    slowResult.complete("first");

    assertThat(computations.awaitOutcome("march", () -> "third", TIMEOUT_MS)).isEqualTo("first");
    assertThat(computations.awaitOutcome("march", () -> "fourth", TIMEOUT_MS)).isEqualTo("fourth");
  }

  @Test
  void failureIsReportedOnce() throws Exception {
    assertPending(
        "march",
        () -> {
          throw new IOException(slowResult.get());
        });
    slowResult.complete("unreadable");

    assertThatThrownBy(() -> computations.awaitOutcome("march", () -> "second", TIMEOUT_MS))
        .isInstanceOf(IOException.class)
        .hasMessage("unreadable");
    assertThat(computations.awaitOutcome("march", () -> "third", TIMEOUT_MS)).isEqualTo("third");
  }

  @Test
  void staleOutcomeIsDiscarded() throws Exception {
    CompletableFuture<Thread> worker = new CompletableFuture<>();
    assertPending(
        "march",
        () -> {
          worker.complete(Thread.currentThread());
          return slowResult.get();
        });
    slowResult.complete("stale");
    worker.get().join();

    nowMs.addAndGet(PendingComputations.OUTCOME_LIFETIME_MS);

    assertThat(computations.awaitOutcome("march", () -> "fresh", TIMEOUT_MS)).isEqualTo("fresh");
  }

  @Test
  void limitsThePendingComputations() {
    for (int index = 0; index < PendingComputations.MAX_PENDING_COUNT; index++) {
      assertPending("key-" + index, slowResult::get);
    }

    assertThatThrownBy(() -> computations.awaitOutcome("other", () -> "value", TIMEOUT_MS))
        .hasMessageContaining("8 other statements");
  }

  private void assertPending(String key, Callable<String> task) {
    assertThatThrownBy(() -> computations.awaitOutcome(key, task, 10))
        .hasFieldOrPropertyWithValue("code", StatementService.STATEMENT_PENDING);
  }
}
