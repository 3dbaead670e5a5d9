package com.caravel.adrollup.log;

import com.caravel.adrollup.log.SegmentFiles.WriteRejectedException;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.SerialExecutor;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments of one stream, and group commit to them. Event loop only.
 *
 * <p>Operations that change files run one at a time. Records that arrive during a commit are
 * written together by the next one. A run of records extends the open segment that ends where it
 * starts, or else starts a new segment, so the tail and the gaps of a stream fill independently.
 */
final class StreamLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamLog.class);
  private static final int MAX_OPEN_SEGMENTS = 4;
  private static final long MAX_SEGMENT_BYTES = 256 << 20;

  /** Receives each change in the loop task that makes it. */
  interface Listener {
    void onStored(StreamId stream, OffsetRange range, long sizeBytes);

    void onDeleted(Coverage deleted);

    void onCorruption(Coverage lost);
  }

  private record OpenFile(long start, DiskFile file, SegmentIndex index, long createdAtMs) {}

  private final NodeEnvironment environment;
  private final StreamId stream;
  private final SegmentFiles files;
  private final Listener listener;
  private final SerialExecutor executor;
  private final NavigableMap<Long, Segment> segmentsByStart = new TreeMap<>();
  // The least recently appended file is first.
  private final LinkedHashMap<Long, OpenFile> openFilesByStart = new LinkedHashMap<>();
  private final NavigableMap<Long, LogRecord> queuedRecords = new TreeMap<>();
  private @Nullable CompletableFuture<Void> nextCommit;
  private List<LogRecord> latestRun = List.of();
  private Map<Segment, SegmentIndex> lastSealedIndex = Map.of();

  StreamLog(NodeEnvironment environment, StreamId stream, Listener listener) {
    this.environment = environment;
    this.stream = stream;
    this.listener = listener;
    this.files = new SegmentFiles(environment.disk());
    this.executor = new SerialExecutor(environment.loop());
  }

  void putSegment(Segment segment) {
    segmentsByStart.put(segment.start(), segment);
  }

  Collection<Segment> getSegments() {
    return segmentsByStart.values();
  }

  @Nullable Segment findSegment(long offset) {
    Map.Entry<Long, Segment> entry = segmentsByStart.floorEntry(offset);
    return entry != null && offset < entry.getValue().end() ? entry.getValue() : null;
  }

  /** Returns the segment that contains offset, or else the next one. */
  @Nullable Segment findSegmentAtOrAfter(long offset) {
    Segment segment = findSegment(offset);
    Map.Entry<Long, Segment> next = segmentsByStart.higherEntry(offset);
    return segment != null || next == null ? segment : next.getValue();
  }

  /**
   * Returns the index of an open segment, or of the last sealed one, whose end mirrors still read.
   */
  @Nullable SegmentIndex findIndex(Segment segment) {
    OpenFile openFile = openFilesByStart.get(segment.start());
    return openFile == null ? lastSealedIndex.get(segment) : openFile.index();
  }

  /** Returns the consecutive records of the last durable write, until a segment is sealed. */
  List<LogRecord> getLatestRun() {
    return latestRun;
  }

  /** Completes once all records are on disk. Records that are already stored are skipped. */
  CompletableFuture<Void> writeRecords(List<LogRecord> records) {
    records.forEach(record -> queuedRecords.put(record.getOffset(), record));
    if (nextCommit == null) {
      nextCommit = executor.submit(this::commitQueuedRecords);
    }
    return nextCommit;
  }

  /** Deletes the segments that lie entirely in deletable. */
  CompletableFuture<Void> deleteSegments(Coverage deletable) {
    return executor.submit(
        () -> {
          Predicate<Segment> isDeletable = segment -> deletable.containsAll(segment.getCoverage());
          return sealFiles(openFile -> isDeletable.test(getSegment(openFile)))
              .thenCompose(
                  _ ->
                      deleteSealedSegments(
                          segmentsByStart.headMap(deletable.getEndOffset(stream)).values().stream()
                              .filter(isDeletable)
                              .toList()));
        });
  }

  /**
   * Seals the segments created before a monotonic time, so that a slow stream's data can expire.
   */
  CompletableFuture<Void> sealSegmentsCreatedBefore(long monotonicMs) {
    Predicate<OpenFile> isOld = openFile -> openFile.createdAtMs() < monotonicMs;
    return openFilesByStart.values().stream().anyMatch(isOld)
        ? executor.submit(() -> sealFiles(isOld))
        : CompletableFuture.allOf();
  }

  /** Verifies the segment that contains offset, and drops the records that it has lost. */
  CompletableFuture<Void> repairSegment(long offset) {
    return executor.submit(
        () ->
            sealFiles(openFile -> getSegment(openFile).equals(findSegment(offset)))
                .thenCompose(_ -> salvageSegment(offset)));
  }

  boolean hasSegment(Segment segment) {
    return segment.equals(segmentsByStart.get(segment.start()));
  }

  /**
   * Replaces the sealed segment original, unless it was deleted or repaired meanwhile.
   *
   * @param sourcePath a durable file with the records of replacement, which has the same offsets
   */
  CompletableFuture<Void> replaceSegment(Segment original, Segment replacement, String sourcePath) {
    return executor.submit(
        () ->
            !hasSegment(original)
                ? CompletableFuture.allOf()
                : environment
                    .loop()
                    .offload(
                        WorkerPool.DISK,
                        () -> {
                          files.replaceFile(original, sourcePath);
                          return true;
                        })
                    .thenAccept(
                        _ -> {
                          lastSealedIndex = Map.of();
                          putSegment(replacement);
                        }));
  }

  private CompletableFuture<Void> commitQueuedRecords() {
    List<LogRecord> records = new ArrayList<>(queuedRecords.values());
    records.removeIf(record -> findSegment(record.getOffset()) != null);
    queuedRecords.clear();
    nextCommit = null;
    return SerialExecutor.applyInOrder(
            LogRecord.splitIntoRuns(records),
            run -> sealFiles(this::mustSeal).thenCompose(_ -> appendRun(run)))
        .whenComplete(
            (_, failure) -> {
              if (failure != null && !(Futures.unwrap(failure) instanceof WriteRejectedException)) {
                environment.loop().halt(Futures.unwrap(failure));
              }
            });
  }

  private boolean mustSeal(OpenFile openFile) {
    return getSegment(openFile).sizeBytes()
            >= Math.min(environment.settings().get(LogSettings.SEGMENT_SIZE), MAX_SEGMENT_BYTES)
        || (openFilesByStart.size() > MAX_OPEN_SEGMENTS
            && openFilesByStart.firstEntry().getKey() == openFile.start());
  }

  private CompletableFuture<Void> appendRun(List<LogRecord> run) {
    long start = run.getFirst().getOffset();
    Segment previous = findSegment(start - 1);
    OpenFile existing = previous == null ? null : openFilesByStart.get(previous.start());
    Segment segment =
        existing == null ? new Segment(stream, start, start, 0, false) : getSegment(existing);
    return environment
        .loop()
        .offload(WorkerPool.DISK, () -> writeRun(segment, existing, run))
        .thenAccept(
            openFile -> {
              openFile.index().addRecords(run);
              latestRun = run;
              openFilesByStart.putLast(segment.start(), openFile);
              putSegment(segment.withRecords(run));
              listener.onStored(
                  stream, new OffsetRange(start, start + run.size()), LogRecord.sumSizes(run));
            });
  }

  private OpenFile writeRun(Segment segment, @Nullable OpenFile existing, List<LogRecord> run)
      throws IOException {
    ByteBuffer contents = LogRecord.encodeAll(run);
    if (existing == null) {
      return new OpenFile(
          segment.start(),
          files.createFile(segment, contents),
          new SegmentIndex(),
          environment.clock().getMonotonicMs());
    }
    files.appendDurably(segment, existing.file(), contents);
    return existing;
  }

  private CompletableFuture<Void> sealFiles(Predicate<OpenFile> predicate) {
    List<OpenFile> selected = new ArrayList<>(openFilesByStart.values());
    selected.removeIf(predicate.negate());
    return SerialExecutor.applyInOrder(
        selected,
        openFile -> {
          Segment segment = getSegment(openFile);
          return environment
              .loop()
              .offload(WorkerPool.DISK, () -> files.sealFile(segment, openFile.file()))
              .thenAccept(
                  renamed -> {
                    openFilesByStart.remove(renamed.start());
                    lastSealedIndex = Map.of(renamed, openFile.index());
                    latestRun = List.of();
                    putSegment(renamed);
                  });
        });
  }

  private CompletableFuture<Void> deleteSealedSegments(List<Segment> segments) {
    if (segments.isEmpty()) {
      return CompletableFuture.allOf();
    }
    for (Segment segment : segments) {
      segmentsByStart.remove(segment.start());
      listener.onDeleted(segment.getCoverage());
    }
    List<Segment> unshared =
        segments.stream()
            .filter(
                segment -> segment.location() == null || listSegmentsInFileOf(segment).isEmpty())
            .toList();
    return environment
        .loop()
        .offload(
            WorkerPool.DISK,
            () -> {
              files.deleteFiles(unshared);
              return segments;
            })
        .thenAccept(_ -> {});
  }

  private CompletableFuture<Void> salvageSegment(long offset) {
    Segment segment = findSegment(offset);
    if (segment == null) {
      return CompletableFuture.allOf();
    }
    List<Segment> originals = listSegmentsInFileOf(segment);
    Coverage stored = Segment.unionCoverages(originals);
    return environment
        .loop()
        .offload(
            WorkerPool.DISK,
            () ->
                new SegmentSalvager(environment.disk())
                    .salvageFile(segment, recordOffset -> stored.contains(stream, recordOffset)))
        .thenAccept(
            parts -> {
              originals.forEach(original -> segmentsByStart.remove(original.start()));
              parts.forEach(this::putSegment);
              Coverage lost = stored.difference(Segment.unionCoverages(parts));
              if (!lost.isEmpty()) {
                LOGGER.warn(
                    "File {} is corrupt or missing; copying batches {} from a peer",
                    segment.getPath(),
                    lost);
                listener.onCorruption(lost);
              }
            });
  }

  /** Completes once every operation submitted so far has ended. */
  CompletableFuture<Void> awaitOperations() {
    return executor.submit(CompletableFuture::allOf);
  }

  private List<Segment> listSegmentsInFileOf(Segment segment) {
    String path = segment.getPath();
    return getSegments().stream().filter(other -> other.getPath().equals(path)).toList();
  }

  private Segment getSegment(OpenFile openFile) {
    return Objects.requireNonNull(segmentsByStart.get(openFile.start()));
  }
}
