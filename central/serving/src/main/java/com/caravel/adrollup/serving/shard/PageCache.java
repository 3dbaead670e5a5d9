package com.caravel.adrollup.serving.shard;

import com.caravel.adrollup.serving.shard.SealProtocol.ExportResponse;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Timer;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the pages into which one read of a seal was split, until the builder of each partition has
 * fetched its own. Each page is served once. A missing page is read again, so the cache may drop
 * any. Confined to the event loop.
 */
final class PageCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(PageCache.class);
  private static final String DIRECTORY = "serving/pages";
  private static final long TIMEOUT_MS = Duration.ofMinutes(10).toMillis();
  private static final int MAX_ENTRY_COUNT = 8_192;

  /** Pages that total less, such as fingerprints, stay in the heap. */
  private static final int MIN_FILE_BYTES = 4 << 10;

  /** The files take at most the inverse of this share of the free disk space. */
  private static final int FREE_SPACE_DIVISOR = 8;

  /** The result of one read: a page for each partition, and the position of the next read. */
  record Pages(List<ByteBuffer> payloads, ExportResponse response) {}

  /** The pages are in the file at {@code path} if there are no {@code payloads}. */
  private record StoredPages(
      ExportResponse response, List<ByteBuffer> payloads, String path, List<Integer> lengths) {}

  private static final class Entry {
    final BitSet requestedIndexes = new BitSet();
    final CompletableFuture<StoredPages> pages;
    @Nullable Timer timer;
    int servedCount;

    Entry(CompletableFuture<StoredPages> pages) {
      this.pages = pages;
    }
  }

  private final EventLoop loop;
  private final Disk disk;
  private final SequencedMap<Object, Entry> entries = new LinkedHashMap<>();
  private final AtomicLong fileBytes = new AtomicLong();
  private final CompletableFuture<?> cleanup;
  private long fileCount;

  /** Starts to delete the files of earlier processes. */
  PageCache(NodeEnvironment environment) {
    loop = environment.loop();
    disk = environment.disk();
    cleanup =
        loop.offload(
                WorkerPool.DISK,
                () -> {
                  for (String name : disk.list(DIRECTORY)) {
                    disk.delete(DIRECTORY + "/" + name);
                  }
                  return true;
                })
            .exceptionally(_ -> false);
  }

  /** Returns page {@code index} of the read that {@code key} names, which reader can perform. */
  CompletableFuture<Message<ExportResponse>> fetchPage(
      Object key, int index, Supplier<CompletableFuture<Pages>> reader) {
    Entry cached = entries.get(key);
    if (cached == null) {
      CompletableFuture<Pages> pages = Futures.invokeSafely(reader::get);
      Entry entry = new Entry(cleanup.thenCompose(_ -> pages).thenCompose(this::storePages));
      entries.put(key, entry);
      entry.timer = loop.schedule(TIMEOUT_MS, () -> removeEntry(key, entry));
      var _ =
          entry.pages.whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  removeEntry(key, entry);
                }
              });
      if (entries.size() > MAX_ENTRY_COUNT) {
        removeEntry(entries.firstEntry().getKey(), entries.firstEntry().getValue());
      }
      entry.requestedIndexes.set(index);
      return pages
          .thenApply(read -> new Message<>(read.response(), read.payloads().get(index).slice()))
          .whenComplete((_, _) -> recordDelivery(key, entry));
    }
    if (cached.requestedIndexes.get(index)) {
      return readPage(index, reader);
    }
    cached.requestedIndexes.set(index);
    return cached
        .pages
        .thenCompose(stored -> loadPage(stored, index))
        .whenComplete((_, _) -> recordDelivery(key, cached))
        .exceptionallyCompose(_ -> readPage(index, reader));
  }

  /** Drops all pages, and deletes their files. */
  void clearPages() {
    new LinkedHashMap<>(entries).forEach(this::removeEntry);
  }

  private static CompletableFuture<Message<ExportResponse>> readPage(
      int index, Supplier<CompletableFuture<Pages>> reader) {
    return reader
        .get()
        .thenApply(pages -> new Message<>(pages.response(), pages.payloads().get(index)));
  }

  private CompletableFuture<StoredPages> storePages(Pages pages) {
    List<Integer> lengths = pages.payloads().stream().map(ByteBuffer::remaining).toList();
    long byteCount = sumLengths(lengths);
    if (byteCount < MIN_FILE_BYTES) {
      return CompletableFuture.completedFuture(
          new StoredPages(pages.response(), pages.payloads(), "", lengths));
    }
    String path = DIRECTORY + "/" + fileCount++;
    return loop.offload(
        WorkerPool.DISK,
        () -> {
          if (fileBytes.get() + byteCount > disk.getUsableBytes() / FREE_SPACE_DIVISOR) {
            throw new IOException("The disk has no room for byteCount=" + byteCount);
          }
          disk.createDirectory(DIRECTORY);
          try (DiskFile file = disk.create(path)) {
            for (ByteBuffer payload : pages.payloads()) {
              file.append(payload.slice());
            }
          } catch (IOException e) {
            disk.delete(path);
            throw e;
          }
          fileBytes.addAndGet(byteCount);
          return new StoredPages(pages.response(), List.of(), path, lengths);
        });
  }

  private CompletableFuture<Message<ExportResponse>> loadPage(StoredPages stored, int index) {
    if (!stored.payloads().isEmpty()) {
      return CompletableFuture.completedFuture(
          new Message<>(stored.response(), stored.payloads().get(index).slice()));
    }
    return loop.offload(
        WorkerPool.DISK,
        () -> {
          ByteBuffer payload = ByteBuffer.allocate(stored.lengths().get(index));
          try (DiskFile file = disk.open(stored.path())) {
            file.read(sumLengths(stored.lengths().subList(0, index)), payload);
          }
          return new Message<>(stored.response(), payload.flip());
        });
  }

  private void recordDelivery(Object key, Entry entry) {
    int servedCount = ++entry.servedCount;
    var _ =
        entry.pages.thenAccept(
            stored -> {
              if (servedCount == stored.lengths().size()) {
                removeEntry(key, entry);
              }
            });
  }

  private void removeEntry(Object key, Entry entry) {
    if (entries.remove(key, entry)) {
      Objects.requireNonNull(entry.timer).cancel();
      var _ =
          entry.pages.thenAccept(
              stored -> {
                if (stored.payloads().isEmpty()) {
                  var _ = loop.offload(WorkerPool.DISK, () -> deleteFile(stored));
                }
              });
    }
  }

  private boolean deleteFile(StoredPages stored) {
    fileBytes.addAndGet(-sumLengths(stored.lengths()));
    try {
      disk.delete(stored.path());
    } catch (IOException e) {
      LOGGER.warn("Deleting path={} failed", stored.path(), e);
    }
    return true;
  }

  private static long sumLengths(List<Integer> lengths) {
    return lengths.stream().mapToLong(Integer::longValue).sum();
  }
}
