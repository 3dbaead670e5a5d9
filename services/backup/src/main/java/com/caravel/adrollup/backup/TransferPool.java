package com.caravel.adrollup.backup;

import com.caravel.adrollup.store.archive.Archive;
import com.caravel.adrollup.store.archive.PartScheduler;
import com.caravel.adrollup.store.archive.PartScheduler.PartConsumer;
import com.caravel.adrollup.transport.MemoryBudget;
import com.caravel.adrollup.transport.SystemThreads;
import com.caravel.adrollup.transport.Threads;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * Transfers files on several threads, with a bounded number of parts in memory. Each stream serves
 * one file while others are waiting, and then helps with the remaining ones. Thread-safe.
 */
final class TransferPool implements PartScheduler, AutoCloseable {
  /** At S3's 85 MB/s per request, this leaves a fifth of 10 Gbit/s to queries. */
  private static final int MAX_NODE_STREAM_COUNT = 12;

  private static final int MAX_COMMAND_STREAM_COUNT = 32;

  /** A command has no other large use of its heap, but may run beside a node. */
  private static final int COMMAND_HEAP_DIVISOR = 16;

  private static final String THREAD_NAME = "transfer";

  private final Semaphore streams;
  private final ExecutorService fileExecutor;
  private final ExecutorService partExecutor;
  private final Runnable progressListener;

  /** Transfers one file. */
  @FunctionalInterface
  interface FileTask<T> {
    void transferFile(T file) throws IOException;
  }

  private TransferPool(
      int maxStreamCount, long memoryBytes, ThreadFactory threads, Runnable progressListener) {
    this.progressListener = progressListener;
    int streamCount = Math.clamp(memoryBytes / BackupWriter.CHUNK_BYTES, 1, maxStreamCount);

    streams = new Semaphore(streamCount, /* fair= */ true);
    fileExecutor = Executors.newFixedThreadPool(streamCount, threads);
    partExecutor = Executors.newFixedThreadPool(streamCount, threads);
  }

  /** Creates a pool beside a running replica. progressListener runs after each part and file. */
  static TransferPool createForNode(Threads threads, Runnable progressListener) {
    return new TransferPool(
        MAX_NODE_STREAM_COUNT,
        (MemoryBudget.BACKUPS.getBytes() - Archive.SCRUB_BYTES),
        threads.createFactory(THREAD_NAME, Threads.Kind.BACKGROUND),
        progressListener);
  }

  static TransferPool createForCommand() {
    return new TransferPool(
        MAX_COMMAND_STREAM_COUNT,
        Runtime.getRuntime().maxMemory() / COMMAND_HEAP_DIVISOR,
        SystemThreads.INSTANCE.createFactory(THREAD_NAME, Threads.Kind.COMPUTING),
        () -> {});
  }

  /** Runs task for each of files, largest first. After a failure, the pool must be closed. */
  <T> void transferFiles(Collection<T> files, ToLongFunction<T> sizeOfFile, FileTask<T> task)
      throws IOException {
    var completions = new ExecutorCompletionService<Boolean>(fileExecutor);
    for (T file : files.stream().sorted(Comparator.comparingLong(sizeOfFile).reversed()).toList()) {
      var _ =
          completions.submit(
              () -> {
                streams.acquire();
                try {
                  task.transferFile(file);
                  progressListener.run();
                  return true;
                } finally {
                  streams.release();
                }
              });
    }
    try {
      for (int index = 0; index < files.size(); index++) {
        var _ = getResult(completions.take());
      }
    } catch (InterruptedException e) {
      throw convertInterrupt();
    }
  }

  /** The caller's own stream carries one part, and idle streams the following ones. */
  @Override
  public void processParts(int[] indexes, PartTask task, PartConsumer consumer) throws IOException {
    ArrayDeque<Future<byte[]>> startedParts = new ArrayDeque<>();
    try {
      for (int position = 0; position < indexes.length; position++) {
        Future<byte[]> started = startedParts.poll();
        if (started != null) {
          streams.release();
        }
        while (position + 1 + startedParts.size() < indexes.length
            && streams.tryAcquire(0, TimeUnit.SECONDS)) {
          int index = indexes[position + 1 + startedParts.size()];
          startedParts.add(partExecutor.submit(() -> task.processPart(index)));
        }
        consumer.acceptPart(
            started == null ? task.processPart(indexes[position]) : getResult(started));
        progressListener.run();
      }
    } catch (InterruptedException e) {
      throw convertInterrupt();
    } finally {
      startedParts.forEach(part -> part.cancel(false));
      streams.release(startedParts.size());
    }
  }

  /** Returns once no task is running. */
  @Override
  public void close() {
    for (ExecutorService executor : List.of(fileExecutor, partExecutor)) {
      executor.shutdownNow();
      executor.close();
    }
  }

  private static <T> T getResult(Future<T> future) throws IOException, InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw e.getCause() instanceof RuntimeException failure
          ? failure
          : new IllegalStateException(e.getCause());
    }
  }

  private static InterruptedIOException convertInterrupt() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("The transfer was interrupted");
  }
}
