package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.store.AdvertiserZones;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.column.TableLocation;
import com.caravel.adrollup.store.column.TableWriter;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.file.DataFileWriter;
import com.caravel.adrollup.store.file.ParallelTasks;
import com.caravel.adrollup.store.file.SpillArena;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.TableScan;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Writes the {@link CubeFile} of some segments, on several threads and in bounded memory. */
final class CubeBuilder implements Closeable {
  static final int MAX_SAMPLE_ROWS = 1 << 20;

  /**
   * With this many segments every section gets a base table, which spares a disk read in each. A
   * sealed day of as many rows has fewer segments, and gets the same tables.
   */
  private static final int MIN_SCATTERED_SEGMENT_COUNT = 32;

  private static final long MIN_DAY_SPAN_MS = Duration.ofHours(12).toMillis();

  private final StoreDirectory storeDirectory;
  private final CubeLimits limits;
  private final ParallelTasks tasks;
  private final SpillArena arena;
  private final DataFileWriter file;
  private final List<Segment> segments;
  private final long dayStartMs;
  private final boolean spansMostOfDay;
  private final boolean isScattered;
  private final List<Task> nextRound = Collections.synchronizedList(new ArrayList<>());

  private @Nullable DataFileWriter temporaryFile;

  /** Work for one thread. */
  @FunctionalInterface
  interface Action {
    void run() throws IOException;
  }

  private record Task(long rowCount, Action action) {}

  CubeBuilder(
      StoreDirectory storeDirectory,
      CubeLimits limits,
      ParallelTasks tasks,
      SpillArena arena,
      DataFileWriter file,
      List<Segment> segments) {
    this.storeDirectory = storeDirectory;
    this.limits = limits;
    this.tasks = tasks;
    this.arena = arena;
    this.file = file;
    this.segments = segments;
    LongSummaryStatistics timesMs =
        segments.stream()
            .map(Segment::getMetadata)
            .flatMapToLong(metadata -> LongStream.of(metadata.minTimeMs(), metadata.maxTimeMs()))
            .summaryStatistics();
    dayStartMs = Grain.DAY.getCellStart(timesMs.getMin());
    spansMostOfDay = timesMs.getMax() - timesMs.getMin() >= MIN_DAY_SPAN_MS;
    long rowCount =
        segments.stream().mapToLong(segment -> segment.getMetadata().rows().rowCount()).sum();
    isScattered =
        spansMostOfDay
            && Math.max(segments.size(), rowCount / limits.getMinBaseRows())
                >= MIN_SCATTERED_SEGMENT_COUNT;
  }

  CubeLimits getLimits() {
    return limits;
  }

  /** Returns the file for the table of plan, which is also the lock of its writers. */
  synchronized DataFileWriter getFile(BuildPlan plan) throws IOException {
    if (!plan.isTemporary()) {
      return file;
    }
    if (temporaryFile == null) {
      temporaryFile = new DataFileWriter(storeDirectory, ".tmp");
    }
    return temporaryFile;
  }

  /** Deletes the temporary tables. */
  @Override
  public synchronized void close() throws IOException {
    if (temporaryFile != null) {
      temporaryFile.close();
    }
  }

  boolean spansMostOfDay() {
    return spansMostOfDay;
  }

  boolean needsBase(SectionInput section) {
    return section.rowCount >= limits.getMinBaseRows() || isScattered();
  }

  private boolean isScattered() {
    return isScattered;
  }

  ByteSource mapWrittenBytes(BuildPlan plan) throws IOException {
    DataFileWriter target = getFile(plan);
    synchronized (target) {
      return target.mapWrittenBytes();
    }
  }

  /** Adds a task that reads about rowCount rows to the next round. */
  void addTask(long rowCount, Action action) {
    nextRound.add(new Task(rowCount, action));
  }

  CubeFile.Metadata writeBody(AdvertiserZones zones) throws IOException {
    List<SectionInput> sections = listSections(zones);
    List<LevelCodes> axes = numberValues(sections);
    for (SectionInput section : sections) {
      addTask(
          section.rowCount,
          () -> startSection(section, new Translations(axes, section.midnightQuarter)));
    }
    runRounds();
    List<long[]> directory = new ArrayList<>();
    for (SectionInput section : sections) {
      section.writeTables(file, directory);
    }
    List<List<TableLocation>> levels = new ArrayList<>();
    for (LevelCodes axis : axes) {
      levels.add(axis.writeLevels(file));
    }
    return new CubeFile.Metadata(
        dayStartMs,
        isScattered(),
        TableWriter.writeRows(file, CubeFile.DIRECTORY_COLUMN_COUNT, directory),
        levels);
  }

  private List<SectionInput> listSections(AdvertiserZones zones) {
    Map<Integer, List<TableScan>> scansBySection = new TreeMap<>();
    ReadBuffers buffers = new ReadBuffers();
    for (Segment segment : segments) {
      for (int sectionId :
          segment.listSections(buffers).filter(id -> Sections.getEventWeight(id) != 0).toArray()) {
        segment.addScan(
            buffers,
            sectionId,
            Sections.getAdvertiser(segment.getDictionary(), sectionId),
            Long.MIN_VALUE,
            Long.MAX_VALUE,
            scansBySection.computeIfAbsent(sectionId, _ -> new ArrayList<>()));
      }
    }
    List<SectionInput> sections = new ArrayList<>();
    scansBySection.forEach(
        (sectionId, scans) -> {
          long offsetMs =
              zones.getOffsetMs(
                  scans.getFirst().getAdvertiser(), dayStartMs + Grain.DAY.getWidthMs() / 2);
          sections.add(
              new SectionInput(
                  sectionId,
                  scans,
                  Math.floorMod(-offsetMs / TimeCells.QUARTER_MS, TimeCells.QUARTER_COUNT)));
        });
    sections.removeIf(section -> section.rowCount < limits.minSectionRows() && !isScattered());
    return sections;
  }

  /** Reads all rows, to count each section's events and to find the tuples that they use. */
  private List<LevelCodes> numberValues(List<SectionInput> sections) throws IOException {
    Dictionary dictionary = segments.getFirst().getDictionary();
    CodeSet[] usedTuples =
        DimensionGroup.ALL.stream()
            .map(group -> new CodeSet(dictionary.getTupleCount(group)))
            .toArray(CodeSet[]::new);
    for (SectionInput section : sections) {
      int scansPerTask =
          Math.clamp(
              (long) section.scans.size() * MAX_SAMPLE_ROWS / section.rowCount,
              1,
              section.scans.size());
      section.scans.stream()
          .gather(Gatherers.windowFixed(scansPerTask))
          .forEach(
              scans -> addTask(section.rowCount, () -> inspectScans(section, scans, usedTuples)));
    }
    runRounds();
    LevelCodes[] axes = new LevelCodes[DimensionGroup.COUNT];
    tasks.processAll(
        DimensionGroup.ALL,
        group ->
            axes[group.getIndex()] =
                new LevelCodes(dictionary, group.getIndex(), usedTuples[group.getIndex()], arena));
    return List.of(axes);
  }

  private static void inspectScans(
      SectionInput section, List<TableScan> scans, CodeSet[] usedTuples) {
    ReadBuffers buffers = new ReadBuffers();
    CodeBatch batch = new CodeBatch(section.rowCount);
    for (TableScan scan : scans) {
      batch.readScan(
          scan,
          buffers,
          0,
          scan.getRowCount(),
          () -> {
            section.inspectBatch(batch);
            for (int axis = 0; axis < usedTuples.length; axis++) {
              usedTuples[axis].addCodes(batch.codes[axis], batch.size);
            }
          });
    }
  }

  private void startSection(SectionInput section, Translations translations) throws IOException {
    long sampleCount =
        section.rowCount <= limits.getMaxTaskRows() / 2
            ? section.rowCount
            : Math.min(MAX_SAMPLE_ROWS, Math.max(64, section.rowCount / 256));
    List<CubeRows> samples = section.sampleRows(sampleCount, translations);
    for (int typeCode = 0; typeCode < EventType.BUILT_IN_COUNT; typeCode++) {
      if (section.countEvents(typeCode) > 0) {
        new TableBuilder(this, section, typeCode, translations, samples.get(typeCode))
            .buildTables();
      }
    }
  }

  private void runRounds() throws IOException {
    while (!nextRound.isEmpty()) {
      List<Task> round =
          nextRound.stream().sorted(Comparator.comparingLong(Task::rowCount).reversed()).toList();
      nextRound.clear();
      tasks.processAll(round, task -> task.action().run());
    }
  }
}
