package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.AdvertiserZones;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.column.PackedColumn;
import com.caravel.adrollup.store.column.TableLocation;
import com.caravel.adrollup.store.column.TableWriter;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.file.DataFileWriter;
import com.caravel.adrollup.store.file.ParallelTasks;
import com.caravel.adrollup.store.file.SpillArena;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.TableScan;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the {@link CubeFile} of some segments, on several threads and in bounded memory. It sums
 * the tables of earlier cubes where it can, and reads raw rows otherwise.
 */
final class CubeBuilder implements Closeable {
  static final int MAX_SAMPLE_ROWS = 1 << 20;

  /**
   * With this many segments every section gets a base table, which spares a disk read in each. A
   * sealed day of as many rows has fewer segments, and gets the same tables.
   */
  private static final int MIN_SCATTERED_SEGMENT_COUNT = 32;

  /**
   * A summed section samples one row in this many, and any other large one in four times as many.
   */
  private static final int ROWS_PER_SAMPLE = 64;

  /** A provisional cube has the sections with this share of the rows, as a divisor. */
  private static final int PROVISIONAL_SHARE_DIVISOR = 32;

  private static final int MIN_SUMMED_SAMPLE_ROWS = 2048;

  private final StoreDirectory storeDirectory;
  private final CubeLimits limits;
  private final ParallelTasks tasks;
  private final SpillArena arena;
  private final DataFileWriter file;
  private final List<Segment> segments;
  private final RememberedPlans plans;
  private final List<Measure> amounts;

  /** The inputs whose cubes are summed, which are none if all rows are read. */
  private final List<CubeInput> inputs;

  private final long plannedRowCount;
  private final int spanClass;
  private final boolean isProvisional;
  private final long minSectionRowCount;
  private final long dayStartMs;
  private final boolean spansMostOfDay;
  private final boolean hasManySegments;
  private final List<Task> nextRound = Collections.synchronizedList(new ArrayList<>());

  private @Nullable DataFileWriter temporaryFile;

  /** Work for one thread. */
  @FunctionalInterface
  interface Action {
    void run() throws IOException;
  }

  private record Task(long rowCount, Action action) {}

  CubeBuilder(
      CubeFactory factory,
      SpillArena arena,
      DataFileWriter file,
      List<Segment> segments,
      List<CubeInput> summedInputs,
      boolean isProvisional) {
    this.isProvisional = isProvisional;
    storeDirectory = factory.directory();
    limits = factory.limits();
    tasks = factory.createTasks();
    plans = factory.plans();
    amounts =
        segments.stream()
            .flatMap(segment -> segment.getMeasures().stream())
            .filter(measure -> !measure.isCount())
            .distinct()
            .sorted()
            .toList();
    this.arena = arena;
    this.file = file;
    this.segments = segments;
    LongSummaryStatistics timesMs =
        segments.stream()
            .map(Segment::getMetadata)
            .flatMapToLong(metadata -> LongStream.of(metadata.minTimeMs(), metadata.maxTimeMs()))
            .summaryStatistics();
    dayStartMs = Grain.DAY.getCellStart(timesMs.getMin());
    spansMostOfDay = timesMs.getMax() - timesMs.getMin() >= CubeFactory.MIN_DAY_SPAN_MS;
    long rowCount = new CubeInput(segments, null).countRows();
    minSectionRowCount =
        isProvisional
            ? Math.max(limits.getMinParentRows(), rowCount / PROVISIONAL_SHARE_DIVISOR)
            : limits.minSectionRows();
    hasManySegments =
        spansMostOfDay
            && !isProvisional
            && summedInputs.isEmpty()
            && Math.max(segments.size(), rowCount / limits.getMinBaseRows())
                >= MIN_SCATTERED_SEGMENT_COUNT;
    spanClass = PackedColumn.getWidth((timesMs.getMax() - timesMs.getMin()) / TimeCells.QUARTER_MS);
    inputs = summedInputs;
    plannedRowCount = CubeInput.getMeanPlannedRowCount(summedInputs);
  }

  RememberedPlans getPlans() {
    return plans;
  }

  int getSpanClass() {
    return spanClass;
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
    return section.rowCount >= limits.getMinBaseRows() || hasManySegments();
  }

  private boolean hasManySegments() {
    return hasManySegments;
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
    findSummedParts(sections);
    List<LevelCodes> axes = numberValues(sections);
    DeclaredAxes declared =
        new DeclaredAxes(segments, storeDirectory.environment().topology().schema());
    for (SectionInput section : sections) {
      Translations translations = new Translations(axes, section.midnightQuarter, null);
      addTask(section.rowCount, () -> startSection(section, translations));
      declared.addTasks(this, section, translations, file);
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
        hasManySegments(),
        TableWriter.writeRows(file, CubeFile.DIRECTORY_COLUMN_COUNT, directory),
        levels,
        Cuboid.LEVEL_MASKS,
        amounts,
        plannedRowCount,
        isProvisional,
        declared.writeAxes(sections, file));
  }

  private List<SectionInput> listSections(AdvertiserZones zones) {
    List<SectionInput> sections = new ArrayList<>();
    new CubeInput(segments, null)
        .listScans()
        .forEach(
            (sectionId, scans) -> {
              long offsetMs =
                  zones.getOffsetMs(
                      scans.getFirst().getAdvertiser(), dayStartMs + Grain.DAY.getWidthMs() / 2);
              sections.add(
                  new SectionInput(
                      sectionId,
                      scans,
                      Math.floorMod(-offsetMs / TimeCells.QUARTER_MS, TimeCells.QUARTER_COUNT),
                      amounts));
            });
    sections.removeIf(section -> section.rowCount < minSectionRowCount && !hasManySegments());
    return sections;
  }

  private void findSummedParts(List<SectionInput> sections) {
    List<Map<Integer, List<TableScan>>> scansByInput =
        inputs.stream().map(CubeInput::listScans).toList();
    List<ReadBuffers> buffers = Stream.generate(ReadBuffers::new).limit(inputs.size()).toList();
    for (SectionInput section : sections) {
      SummedSection summed = new SummedSection(new ArrayList<>(), new ArrayList<>());
      for (int index = 0; index < inputs.size(); index++) {
        CubeFile cube = inputs.get(index).cube();
        List<TableScan> scans = scansByInput.get(index).getOrDefault(section.sectionId, List.of());
        SummedSection.Part part =
            cube == null || scans.isEmpty()
                ? null
                : SummedSection.Part.find(cube, buffers.get(index), section, scans);
        if (part == null) {
          summed.rawScans().addAll(scans);
        } else {
          summed.parts().add(part);
        }
      }
      if (summed.isSufficient(section.rowCount, limits)) {
        section.sumParts(summed);
      }
    }
  }

  /** Counts the events that no summed table has, and finds the tuples that all rows use. */
  private List<LevelCodes> numberValues(List<SectionInput> sections) throws IOException {
    Dictionary dictionary = segments.getFirst().getDictionary();
    CodeSet[] usedTuples =
        DimensionGroup.ALL.stream()
            .map(group -> new CodeSet(dictionary.getTupleCount(group)))
            .toArray(CodeSet[]::new);
    for (CubeInput input : inputs) {
      CubeFile cube = input.cube();
      if (cube != null) {
        addTask(input.countRows(), () -> collectTuples(cube, usedTuples));
      }
    }
    for (SectionInput section : sections) {
      int scansPerTask =
          Math.clamp(
              (long) section.scans.size() * MAX_SAMPLE_ROWS / section.rowCount,
              1,
              section.scans.size());
      section.listUncountedScans().stream()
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
                new LevelCodes(
                    dictionary,
                    group.getIndex(),
                    usedTuples[group.getIndex()],
                    /* sortsValues= */ !isProvisional,
                    arena));
    return List.of(axes);
  }

  private static void collectTuples(CubeFile cube, CodeSet[] usedTuples) {
    for (int axis = 0; axis < usedTuples.length; axis++) {
      Level level = cube.getLevel(axis, Cuboid.BASE.getLevel(axis));
      for (int start = 0; start < level.getCodeCount(); start += LevelCodes.BATCH_SIZE) {
        int[] tuples =
            level.readTuples(start, Math.min(level.getCodeCount(), start + LevelCodes.BATCH_SIZE));
        usedTuples[axis].addCodes(tuples, tuples.length);
      }
    }
  }

  private void inspectScans(SectionInput section, List<TableScan> scans, CodeSet[] usedTuples) {
    ReadBuffers buffers = new ReadBuffers();
    CodeBatch batch = new CodeBatch(section.rowCount, amounts);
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
    for (var sample : section.sampleRows(getSampleCount(section), translations).entrySet()) {
      new TableBuilder(this, section, sample.getKey(), translations, sample.getValue())
          .buildTables();
    }
  }

  private long getSampleCount(SectionInput section) {
    if (section.getSummed() != null) {
      return section.rowCount < limits.getMinParentRows()
          ? 0
          : Math.min(
              section.rowCount / 2,
              Math.clamp(
                  section.rowCount / ROWS_PER_SAMPLE, MIN_SUMMED_SAMPLE_ROWS, MAX_SAMPLE_ROWS / 4));
    }
    RowLayout widestLayout = new RowLayout(amounts, (2 << amounts.size()) - 1);
    return section.rowCount <= limits.getMaxTaskRows(widestLayout) / 2
        ? section.rowCount
        : Math.clamp(section.rowCount / (4 * ROWS_PER_SAMPLE), 64, MAX_SAMPLE_ROWS);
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
