package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.ScanSource;
import com.caravel.adrollup.store.cube.CubeFile;
import com.caravel.adrollup.store.cube.CubePlanner;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.memtable.MemtableView;
import com.caravel.adrollup.store.row.SectionSums;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.StoreView;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Plans a request of all advertisers that reads no other dimension, as billing does. A scan for
 * each advertiser in each file would cost far more than the rows, so it adds up the {@link
 * FileSums} of the files that lie within one time bucket. Not thread-safe.
 */
final class AdvertiserTotals {
  /** One task sums at most this many raw rows, since it runs before admission. */
  private static final long MAX_TASK_ROW_COUNT = 1 << 23;

  /** The preparations of one plan sum at most this many. */
  private static final long MAX_PREPARED_ROW_COUNT = 1 << 26;

  private record Key(Dictionary dictionary, long bucketEndMs) {}

  /** The sums of some files and memtables, and a time in their bucket. */
  private record Bucket(long timeMs, List<SectionSums> parts) {}

  private final ScanRequest request;
  private final ReadBuffers buffers;
  private final boolean isApplicable;
  private final Map<Key, Bucket> bucketsByKey = new LinkedHashMap<>();
  private long newRowCount;

  AdvertiserTotals(ScanRequest request, ReadBuffers buffers) {
    this.request = request;
    this.buffers = buffers;
    isApplicable =
        request.advertiser() == null
            && request.detail() == ScanRequest.Detail.SUMS
            && Set.of(Dimension.ADVERTISER).containsAll(request.dimensions())
            && request.condition().getConjuncts().isEmpty();
  }

  /** See {@link ScanSource#listPreparations}. */
  List<Runnable> listPreparations(StoreView view) {
    List<Runnable> tasks = new ArrayList<>();
    if (!isApplicable) {
      return tasks;
    }
    for (List<Partition> partitions :
        view.version().getDays(request.fromMs(), request.toMs()).values()) {
      partitions.stream()
          .filter(partition -> !partition.hasExpired() && !partition.hasArchivedRows())
          .forEach(partition -> addPreparations(partition, tasks));
    }
    for (MemtableView memtable : view.listMemtables()) {
      if (memtable.overlapsRange(request.fromMs(), request.toMs())) {
        tasks.addAll(memtable.listSumPreparations());
      }
    }
    return tasks;
  }

  private void addPreparations(Partition partition, List<Runnable> tasks) {
    if (partition.rollups() instanceof CubeFile cube
        && !FileSums.INSTANCE.containsFile(cube.getFile())
        && isInOneBucket(partition.getMinTimeMs(), partition.getMaxTimeMs())) {
      tasks.add(createTask(worker -> worker.sumCube(partition, cube)));
    }
    for (Segment segment :
        partition.rollups() == null ? partition.segments() : List.<Segment>of()) {
      long rowCount = segment.getMetadata().rows().rowCount();
      if (rowCount <= Math.min(MAX_TASK_ROW_COUNT, MAX_PREPARED_ROW_COUNT - newRowCount)
          && !FileSums.INSTANCE.containsFile(segment.getFile())
          && isInOneBucket(segment.getMetadata().minTimeMs(), segment.getMetadata().maxTimeMs())) {
        newRowCount += rowCount;
        tasks.add(createTask(worker -> worker.sumSegment(segment)));
      }
    }
  }

  /** Each task needs its own buffers. */
  private Runnable createTask(Function<AdvertiserTotals, Optional<SectionSums>> action) {
    return () -> {
      var _ = action.apply(new AdvertiserTotals(request, new ReadBuffers()));
    };
  }

  /** Adds what it can of {@code partition}, and returns the rest. */
  Optional<Partition> addPartition(Partition partition) {
    if (!isApplicable || partition.hasExpired() || partition.hasArchivedRows()) {
      return Optional.of(partition);
    }
    if (partition.rollups() != null) {
      boolean isAdded = partition.rollups() instanceof CubeFile cube && tryAddCube(partition, cube);
      return isAdded ? Optional.empty() : Optional.of(partition);
    }
    List<Segment> remaining = new ArrayList<>(partition.segments());
    remaining.removeIf(this::tryAddSegment);
    return remaining.isEmpty()
        ? Optional.empty()
        : Optional.of(partition.withFiles(remaining, null, partition.purgedCount()));
  }

  /** Returns false, having added nothing, if the memtable's rows need ordinary scans. */
  boolean tryAddMemtable(MemtableView memtable) {
    if (!isApplicable || !memtable.overlapsRange(request.fromMs(), request.toMs())) {
      return false;
    }
    long minTimeMs = Math.max(request.fromMs(), memtable.getMinTimeMs());
    Optional<List<SectionSums>> parts =
        isInOneBucket(minTimeMs, Math.min(request.toMs() - 1, memtable.getMaxTimeMs()))
            ? memtable.sumSections(request.fromMs(), request.toMs())
            : Optional.empty();
    parts.orElse(List.of()).forEach(part -> addSums(memtable.getDictionary(), minTimeMs, part));
    return parts.isPresent();
  }

  /** Adds the scans of everything that has been added to {@code target}. */
  void planScans(List<Scan> target) {
    bucketsByKey.forEach(
        (key, bucket) -> {
          for (SectionSums sums : joinSums(bucket.parts)) {
            for (int entry = 0; entry < sums.getEntryCount(); entry++) {
              long advertiser = Sections.getAdvertiser(key.dictionary, sums.getSectionId(entry));
              target.add(
                  new SectionSumScan(key.dictionary, advertiser, bucket.timeMs, sums, entry));
            }
          }
        });
  }

  private boolean tryAddSegment(Segment segment) {
    long minTimeMs = segment.getMetadata().minTimeMs();
    long rowCount =
        FileSums.INSTANCE.containsFile(segment.getFile())
            ? 0
            : segment.getMetadata().rows().rowCount();
    if (!isInOneBucket(minTimeMs, segment.getMetadata().maxTimeMs())
        || newRowCount + rowCount > MAX_TASK_ROW_COUNT) {
      return false;
    }
    newRowCount += rowCount;
    return tryAddSums(segment.getDictionary(), minTimeMs, sumSegment(segment));
  }

  private Optional<SectionSums> sumSegment(Segment segment) {
    return FileSums.INSTANCE.getSums(
        segment.getFile(),
        buffers,
        () ->
            new FileSums.Contents(
                segment.listSections(buffers),
                sectionId ->
                    planSegments(List.of(segment), sectionId, Long.MIN_VALUE, Long.MAX_VALUE),
                segment.getMeasures()));
  }

  private Optional<SectionSums> sumCube(Partition partition, CubeFile cube) {
    return FileSums.INSTANCE.getSums(cube.getFile(), buffers, () -> describeCube(partition, cube));
  }

  private boolean tryAddCube(Partition partition, CubeFile cube) {
    return isInOneBucket(partition.getMinTimeMs(), partition.getMaxTimeMs())
        && tryAddSums(
            partition.getDictionary(), partition.getMinTimeMs(), sumCube(partition, cube));
  }

  private FileSums.Contents describeCube(Partition partition, CubeFile cube) {
    long dayStartMs = partition.getDayStartMs();
    CubePlanner planner =
        new CubePlanner(
            new ScanRequest(
                null,
                dayStartMs,
                dayStartMs + Grain.DAY.getWidthMs(),
                Set.of(),
                ScanRequest.SINGLE_BUCKET,
                /* rawOnly= */ false),
            dayStartMs);
    IntStream sectionIds =
        partition.segments().stream()
            .flatMapToInt(segment -> segment.listSections(buffers))
            .distinct();
    return new FileSums.Contents(
        sectionIds,
        sectionId -> {
          List<Scan> scans = new ArrayList<>();
          long advertiser = Sections.getAdvertiser(partition.getDictionary(), sectionId);
          planner
              .planSection(cube, buffers, sectionId, advertiser, scans)
              .forEach(
                  range ->
                      scans.addAll(
                          planSegments(
                              partition.segments(), sectionId, range.fromMs(), range.toMs())));
          return scans;
        },
        partition.getMeasures());
  }

  private List<Scan> planSegments(List<Segment> segments, int sectionId, long fromMs, long toMs) {
    List<Scan> scans = new ArrayList<>();
    for (Segment segment : segments) {
      long advertiser = Sections.getAdvertiser(segment.getDictionary(), sectionId);
      segment.addScan(buffers, sectionId, advertiser, fromMs, toMs, scans);
    }
    return scans;
  }

  private boolean isInOneBucket(long minTimeMs, long maxTimeMs) {
    return minTimeMs >= request.fromMs()
        && maxTimeMs < request.toMs()
        && maxTimeMs < request.bucketEnd().applyAsLong(minTimeMs);
  }

  private boolean tryAddSums(Dictionary dictionary, long timeMs, Optional<SectionSums> sums) {
    sums.ifPresent(part -> addSums(dictionary, timeMs, part));
    return sums.isPresent();
  }

  private void addSums(Dictionary dictionary, long timeMs, SectionSums part) {
    bucketsByKey
        .computeIfAbsent(
            new Key(dictionary, request.bucketEnd().applyAsLong(timeMs)),
            _ -> new Bucket(timeMs, new ArrayList<>()))
        .parts
        .add(part);
  }

  /** Returns the sum of {@code parts}, or those themselves if it exceeds 64 bits. */
  private static List<SectionSums> joinSums(List<SectionSums> parts) {
    if (parts.size() == 1) {
      return parts;
    }
    try {
      SectionSums total = new SectionSums();
      parts.forEach(total::addSums);
      return List.of(total);
    } catch (ArithmeticException _) {
      return parts;
    }
  }
}
