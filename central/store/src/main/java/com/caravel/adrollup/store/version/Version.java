package com.caravel.adrollup.store.version;

import com.caravel.adrollup.store.ArchiveId;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.archive.ArchivedFile;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.store.segment.Segment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Immutable {@link Contents}, indexed by day, whose files stay mapped while it has references. */
public final class Version {
  /** The totals of a version's files. */
  public record Sizes(
      long eventCount,
      int segmentCount,
      long rawBytes,
      long filterBytes,
      long rollupBytes,
      long dictionaryBytes) {}

  private final Contents contents;
  private final Sizes sizes;

  /** The files of {@link Partition#isHistory}, which consecutive versions mostly share. */
  private final FileGroup history;

  private final FileGroup recent;
  private final NavigableSet<Long> archivedDayEndsMs;
  private final NavigableMap<Long, List<Partition>> partitionsByDay;
  private final Set<Dictionary> memtableDictionaries;
  private final AtomicInteger referenceCount;
  private final List<ReplacedSeal> replacedSeals;

  /** The days that must not be read, by their start, each with the reason. */
  private final NavigableMap<Long, String> excludedDays;

  /** Creates a version with one reference, which takes its own reference to each file. */
  public Version(Contents contents) {
    this(contents, null);
  }

  private Version(Contents contents, @Nullable Version previous) {
    partitionsByDay = new TreeMap<>();
    memtableDictionaries = new CopyOnWriteArraySet<>();
    referenceCount = new AtomicInteger(1);
    excludedDays = Collections.emptyNavigableMap();
    this.contents = contents;
    List<Partition> historyPartitions = contents.listPartitions(/* isHistory= */ true);
    history =
        previous == null
            ? new FileGroup(historyPartitions)
            : previous.history.shareOrCreate(historyPartitions);
    recent = new FileGroup(contents.listPartitions(/* isHistory= */ false));
    archivedDayEndsMs = new TreeSet<>(history.getArchivedDayEndsMs());
    archivedDayEndsMs.addAll(recent.getArchivedDayEndsMs());
    contents.dictionaries().forEach(DictionaryFile::retain);
    sizes = addSizes(history.getSizes(), recent.getSizes(), contents);
    for (Partition partition : contents.partitions()) {
      partitionsByDay
          .computeIfAbsent(partition.getDayStartMs(), _ -> new ArrayList<>())
          .add(partition);
    }
    replacedSeals =
        previous == null
            ? List.of()
            : ReplacedSeal.listSuccessors(previous, this, !history.equals(previous.history));
  }

  private Version(Version original, NavigableMap<Long, String> excludedDays) {
    this.excludedDays = excludedDays;
    contents = original.contents;
    sizes = original.sizes;
    history = original.history;
    recent = original.recent;
    archivedDayEndsMs = original.archivedDayEndsMs;
    partitionsByDay = original.partitionsByDay;
    memtableDictionaries = original.memtableDictionaries;
    referenceCount = original.referenceCount;
    replacedSeals = original.replacedSeals;
  }

  /**
   * Returns this version, with the same references, but {@link #getDays} throws for the given days.
   */
  public Version excludeDays(NavigableMap<Long, String> problemsByDay) {
    return problemsByDay.isEmpty() ? this : new Version(this, problemsByDay);
  }

  /** Works like the constructor, at a cost that does not grow with the files of old days. */
  public Version createSuccessor(Contents newContents) {
    return new Version(newContents, this);
  }

  public List<ReplacedSeal> getReplacedSeals() {
    return replacedSeals;
  }

  public Sizes getSizes() {
    return sizes;
  }

  public Contents getContents() {
    return contents;
  }

  /** Returns the partitions of each UTC day that overlaps [fromMs, toMs), by the day's start. */
  public NavigableMap<Long, List<Partition>> getDays(long fromMs, long toMs) {
    Map.Entry<Long, String> excluded = excludedDays.lowerEntry(toMs);
    if (excluded != null && Grain.DAY.getCellEnd(excluded.getKey()) > fromMs) {
      throw new CorruptStoreException(excluded.getValue());
    }
    Long firstDayMs = partitionsByDay.floorKey(fromMs);
    long startMs =
        firstDayMs != null && Grain.DAY.getCellEnd(firstDayMs) > fromMs ? firstDayMs : fromMs;
    return Collections.unmodifiableNavigableMap(
        partitionsByDay.subMap(startMs, true, fromMs < toMs ? toMs : startMs, false));
  }

  public List<Partition> getDay(long dayStartMs) {
    return Collections.unmodifiableList(partitionsByDay.getOrDefault(dayStartMs, List.of()));
  }

  /** Returns the segments that may have rows in [fromMs, toMs). */
  public List<Segment> findSegments(long fromMs, long toMs) {
    List<Segment> segments = new ArrayList<>();
    for (List<Partition> partitions : getDays(fromMs, toMs).values()) {
      partitions.forEach(partition -> segments.addAll(partition.segments()));
    }
    segments.removeIf(segment -> !segment.overlapsRange(fromMs, toMs));
    return segments;
  }

  public List<ArchivedFile> getArchivedFiles() {
    return Stream.concat(history.getArchivedFiles().stream(), recent.getArchivedFiles().stream())
        .toList();
  }

  public Map<Long, List<ArchiveId>> listArchivedDays() {
    Map<Long, List<ArchiveId>> idsByDay = new TreeMap<>();
    partitionsByDay.forEach(
        (dayStartMs, partitions) ->
            Partition.listFiles(partitions).stream()
                .flatMap(file -> Stream.ofNullable(file.getArchivedFile()))
                .forEach(
                    file ->
                        idsByDay
                            .computeIfAbsent(dayStartMs, _ -> new ArrayList<>())
                            .add(file.id())));
    return idsByDay;
  }

  /** Returns the end of the last day that has archived rows, or Long.MIN_VALUE. */
  public long getArchivedEndMs() {
    return archivedDayEndsMs.isEmpty() ? Long.MIN_VALUE : archivedDayEndsMs.last();
  }

  /** Returns whether a day that overlaps [fromMs, toMs) has archived rows. */
  public boolean hasArchivedRows(long fromMs, long toMs) {
    Long dayEndMs = archivedDayEndsMs.higher(fromMs);
    return dayEndMs != null && dayEndMs - Grain.DAY.getWidthMs() < toMs;
  }

  /** Keeps the dictionary of a memtable readable for as long as this version's files. */
  public void retainDictionary(Dictionary dictionary) {
    if (memtableDictionaries.add(dictionary)) {
      dictionary.retain();
    }
  }

  /** Adds a reference. The caller must hold one already. */
  public void retain() {
    referenceCount.incrementAndGet();
  }

  public void release() {
    if (referenceCount.decrementAndGet() == 0) {
      history.release();
      recent.release();
      replacedSeals.forEach(seal -> seal.getDifference().release());
      contents.dictionaries().forEach(DictionaryFile::release);
      memtableDictionaries.forEach(Dictionary::release);
    }
  }

  private static Sizes addSizes(Sizes first, Sizes second, Contents contents) {
    return new Sizes(
        first.eventCount + second.eventCount,
        first.segmentCount + second.segmentCount,
        first.rawBytes + second.rawBytes,
        first.filterBytes + second.filterBytes,
        first.rollupBytes + second.rollupBytes,
        contents.dictionaries().stream().mapToLong(file -> file.entry().sizeBytes()).sum());
  }
}
