package com.caravel.adrollup.transport;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Functions on {@link CompletableFuture}. Those that call a task turn its exceptions into a failed
 * future, and also the errors that one request can cause: a stack overflow, exhausted direct memory
 * and a library that cannot be loaded. Other errors, such as an unreadable mapped page, halt the
 * node.
 */
public final class Futures {
  private Futures() {}

  /** Returns the original exception of a failed future. */
  public static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    boolean wrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    return wrapper && cause != null ? unwrap(cause) : failure;
  }

  /** Returns the future of action, or a failed future if action throws. */
  public static <T> CompletableFuture<T> invokeSafely(Callable<CompletableFuture<T>> action) {
    try {
      return action.call();
    } catch (Exception | StackOverflowError | OutOfMemoryError | LinkageError e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Calls action on executor, for a method that only that executor's thread may call. */
  public static <T> CompletableFuture<T> composeOn(
      Executor executor, Supplier<CompletableFuture<T>> action) {
    return CompletableFuture.completedFuture(action).thenComposeAsync(Supplier::get, executor);
  }

  /** Calls task now, and returns an action that completes result with the outcome. */
  public static <T extends @Nullable Object> Runnable callDeferred(
      Callable<T> task, CompletableFuture<T> result) {
    try {
      T value = task.call();
      return () -> result.complete(value);
    } catch (Exception | StackOverflowError | OutOfMemoryError | LinkageError e) {
      return () -> result.completeExceptionally(e);
    }
  }

  /** Completes once all futures have: with their results in order, or with one failure. */
  public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::resultNow).toList());
  }

  /** Runs step again, on loop, each time its result is true. Memory use is constant. */
  public static CompletableFuture<Void> repeatWhile(
      EventLoop loop, Callable<CompletableFuture<Boolean>> step) {
    CompletableFuture<Boolean> lastResult = new CompletableFuture<>();
    runStep(loop, step, lastResult);
    return lastResult.thenAccept(_ -> {});
  }

  private static void runStep(
      EventLoop loop,
      Callable<CompletableFuture<Boolean>> step,
      CompletableFuture<Boolean> lastResult) {
    var _ =
        invokeSafely(step)
            .whenCompleteAsync(
                (repeat, failure) -> {
                  if (failure != null) {
                    lastResult.completeExceptionally(failure);
                  } else if (repeat) {
                    runStep(loop, step, lastResult);
                  } else {
                    lastResult.complete(false);
                  }
                },
                loop);
  }

  /** Blocks until future completes, and rethrows its unchecked failure. Not for the event loop. */
  public static <T> T await(CompletableFuture<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw unwrap(e) instanceof RuntimeException cause
          ? cause
          : new CompletionException(unwrap(e));
    }
  }
}
