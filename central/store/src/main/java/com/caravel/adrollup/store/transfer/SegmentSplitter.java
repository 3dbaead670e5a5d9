package com.caravel.adrollup.store.transfer;

import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.SegmentWriter;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.store.version.Manifest.PartitionEntry;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Replaces the segments that a child shard has received by the rows of its own hash range. */
public final class SegmentSplitter {
  /** A joining replica answers no query, and these threads yield to the node's other work. */
  private static final WorkerPool POOL = WorkerPool.LOW_PRIORITY_QUERY;

  private record Task(FileEntry segment, Dictionary dictionary) {}

  private final StoreDirectory directory;
  private final StagedFiles staged;
  private final HashRange range;
  private final List<DictionaryFile> dictionaries = new ArrayList<>();
  private final List<Task> tasks = new ArrayList<>();

  private SegmentSplitter(StoreDirectory directory, StagedFiles staged, HashRange range) {
    this.directory = directory;
    this.staged = staged;
    this.range = range;
  }

  /** Filters, in parallel, the segments of incoming that staged has not filtered before. */
  public static CompletableFuture<?> filterSegments(
      StoreDirectory directory, StagedFiles staged, Manifest incoming, HashRange range) {
    SegmentSplitter splitter = new SegmentSplitter(directory, staged, range);
    EventLoop loop = directory.environment().loop();
    return loop.offload(POOL, () -> splitter.planTasks(incoming))
        .thenCompose(
            _ ->
                Futures.collectAll(
                    IntStream.range(0, Math.ceilDiv(3 * loop.getParallelism(POOL), 4))
                        .mapToObj(_ -> Futures.repeatWhile(loop, splitter::runNextTask))
                        .toList()))
        .whenComplete((_, _) -> splitter.dictionaries.forEach(DictionaryFile::closeIfUnused));
  }

  private boolean planTasks(Manifest incoming) throws IOException {
    Predicate<FileEntry> isPending =
        segment ->
            !directory.getDisk().exists(StoreDirectory.getPath(staged.getFilteredName(segment)));
    Manifest pending =
        incoming.selectPartitions(partition -> partition.segments().stream().anyMatch(isPending));
    dictionaries.addAll(
        DictionaryFile.openAll(
            directory, pending.dictionaries().stream().map(staged::getReceivedEntry).toList()));
    for (PartitionEntry partition : pending.partitions()) {
      Dictionary dictionary = dictionaries.get(partition.dictionaryIndex()).dictionary();
      partition.segments().stream()
          .filter(isPending)
          .forEach(segment -> tasks.add(new Task(segment, dictionary)));
    }
    tasks.sort(Comparator.comparingLong(task -> task.segment().sizeBytes()));
    return true;
  }

  private CompletableFuture<Boolean> runNextTask() {
    if (tasks.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    Task task = tasks.removeLast();
    return directory.environment().loop().offload(POOL, () -> filterSegment(task));
  }

  /** A row and its retraction have one identity, so each segment can be filtered on its own. */
  private boolean filterSegment(Task task) throws IOException {
    Disk disk = directory.getDisk();
    FileEntry received = staged.getReceivedEntry(task.segment());
    String resultPath = StoreDirectory.getPath(staged.getFilteredName(task.segment()));
    try {
      FileEntry output = writeRange(Segment.open(directory, received, task.dictionary()));
      if (output == null) {
        disk.create(resultPath).close();
      } else {
        disk.rename(StoreDirectory.getPath(output.name()), resultPath);
      }
    } finally {
      // After a failure the file may be corrupt, so it is copied again.
      disk.delete(StoreDirectory.getPath(received.name()));
    }
    return true;
  }

  private @Nullable FileEntry writeRange(Segment input) throws IOException {
    try {
      return SegmentWriter.writeHashRange(directory, input, range);
    } finally {
      input.getFile().release();
    }
  }
}
