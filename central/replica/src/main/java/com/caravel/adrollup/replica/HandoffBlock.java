package com.caravel.adrollup.replica;

import com.caravel.adrollup.mirror.BatchFrame;
import com.caravel.adrollup.mirror.BatchRun;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries of a {@link HandoffLog}. Their {@link BatchFrame}s are in memory, or in a
 * file that is one checksummed Zstandard frame. No other process reads that file, so it has no
 * version. Event loop only.
 */
final class HandoffBlock {
  private static final String DIRECTORY = "handoff";
  private static final int COMPRESSION_LEVEL = 1;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  /** The frames of run are byteCount bytes at position in the block's uncompressed contents. */
  private record Entry(BatchRun run, int position, int byteCount) {}

  private final NodeEnvironment environment;
  private final String path;
  private final long startMs;
  private final List<Entry> entries = new ArrayList<>();
  private @Nullable List<ByteBuffer> frames = new ArrayList<>();
  private Coverage coverage = Coverage.EMPTY;
  private Coverage cumulativeCoverage;
  private int contentBytes;
  private long fileBytes;
  private CompletableFuture<?> fileWrite = CompletableFuture.allOf();
  private boolean writeStarted;

  HandoffBlock(NodeEnvironment environment, long number, Coverage earlierCoverage) {
    this.environment = environment;
    path = DIRECTORY + "/" + number;
    startMs = environment.clock().getMonotonicMs();
    cumulativeCoverage = earlierCoverage;
  }

  /** Deletes the files of an earlier process. Blocks. */
  static void deleteAllFiles(Disk disk) throws IOException {
    for (String name : disk.list(DIRECTORY)) {
      disk.delete(DIRECTORY + "/" + name);
    }
  }

  void addEntry(BatchRun run, byte[] runFrames) {
    Objects.requireNonNull(frames).add(ByteBuffer.wrap(runFrames));
    entries.add(new Entry(run, contentBytes, runFrames.length));
    contentBytes += runFrames.length;
    coverage = coverage.union(run.toCoverage());
    cumulativeCoverage = cumulativeCoverage.union(run.toCoverage());
  }

  long getStartMs() {
    return startMs;
  }

  Coverage getCoverage() {
    return coverage;
  }

  /** Returns the batches of this block and all earlier ones. */
  Coverage getCumulativeCoverage() {
    return cumulativeCoverage;
  }

  int getContentBytes() {
    return contentBytes;
  }

  /** Returns the heap that the block takes, or its file's size once it has one. */
  long getSizeBytes() {
    return frames == null ? fileBytes : contentBytes + (long) ENTRY_OVERHEAD_BYTES * entries.size();
  }

  /** Moves the frames to the file, without a sync. No entry may be added afterwards. */
  CompletableFuture<?> writeFile() {
    List<ByteBuffer> contents = Objects.requireNonNull(frames);
    writeStarted = true;
    fileWrite =
        environment
            .loop()
            .offload(WorkerPool.DISK, () -> writeContents(contents))
            .thenAccept(
                byteCount -> {
                  fileBytes = byteCount;
                  frames = null;
                });
    return fileWrite;
  }

  /** Deletes the file, if any, once it is written. A file that remains is deleted by a restart. */
  void deleteFile() {
    if (writeStarted) {
      var _ =
          fileWrite
              .handle((_, _) -> true)
              .thenCompose(
                  _ ->
                      environment
                          .loop()
                          .offload(
                              WorkerPool.DISK,
                              () -> {
                                environment.disk().delete(path);
                                return true;
                              }));
    }
  }

  /** Returns the entries that have a batch of requested. Fails if the file is unreadable. */
  CompletableFuture<Message<List<BatchRun>>> readEntries(Coverage requested) {
    List<Integer> indexes =
        IntStream.range(0, entries.size())
            .filter(index -> requested.intersects(entries.get(index).run().toCoverage()))
            .boxed()
            .toList();
    List<Entry> selected = indexes.stream().map(entries::get).toList();
    List<BatchRun> runs = selected.stream().map(Entry::run).toList();
    if (frames != null) {
      return CompletableFuture.completedFuture(
          new Message<>(
              runs, indexes.stream().map(frames::get).map(ByteBuffer::duplicate).toList()));
    }
    int byteCount = contentBytes;
    return environment
        .loop()
        .offload(
            WorkerPool.DISK,
            () -> ByteBuffer.wrap(Zstd.decompress(environment.disk().readAll(path), byteCount)))
        .thenApply(
            contents ->
                new Message<>(
                    runs,
                    selected.stream()
                        .map(entry -> contents.slice(entry.position(), entry.byteCount()))
                        .toList()));
  }

  private long writeContents(List<ByteBuffer> contents) throws IOException {
    byte[] compressed;
    try (ZstdCompressCtx compressor = new ZstdCompressCtx()) {
      compressed =
          compressor
              .setLevel(COMPRESSION_LEVEL)
              .setChecksum(true)
              .compress(Message.concatenateBuffers(contents).array());
    }
    environment.disk().createDirectory(DIRECTORY);
    try (DiskFile file = environment.disk().create(path)) {
      file.append(ByteBuffer.wrap(compressed));
    }
    return compressed.length;
  }
}
