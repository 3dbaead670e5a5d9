package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.column.PackedColumn;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Builds the tables of one section's events of one type.
 *
 * <p>A table that fits in one task's memory is built by that task, which goes on to the rollups
 * that derive from it. A larger one is divided into boxes, which parallel tasks build. Its rollups
 * start in a later round, and read it from the file.
 */
final class TableBuilder {
  /** What all tables may take, in a partition that spans most of its day. */
  private static final double MAX_BYTES_PER_EVENT = 11.25;

  /** The budget of rollups in other partitions, and in sections without {@link Cuboid#BASE}. */
  private static final double MIN_ROLLUP_ROWS_PER_EVENT = 0.2;

  /**
   * The dashboard's breakdowns, which a section without {@link Cuboid#BASE} gets beyond its budget.
   */
  private static final List<Cuboid> STANDARD_CUBOIDS =
      List.of(
          findCuboid(Dimension.CREATIVE),
          findCuboid(Dimension.PUBLISHER),
          findCuboid(Dimension.REGION),
          findCuboid(Dimension.CAMPAIGN, Dimension.COUNTRY));

  /** A standard rollup must be this many times smaller than the raw rows. */
  private static final int MIN_STANDARD_REDUCTION = 5;

  /** Raw rows are ordered only by time, so all boxes of one time range read the same rows. */
  private static final int MAX_READS_PER_RAW_ROW = 8;

  /**
   * Up to this many reads are worth keeping a range of time from falling below {@link
   * #MIN_TIME_SHARE}.
   */
  private static final int MAX_READS_PER_DENSE_RAW_ROW = 80;

  /** Shorter ranges of time would leave too few splits for the other axes. */
  private static final double MIN_TIME_SHARE = 1.0 / 14;

  /** What rollups save per row, over all tables, by having fewer columns. */
  private static final double OMITTED_COLUMN_BYTES = 0.3;

  private static final int SPLIT_SAMPLE_COUNT = 255;
  private static final Cuboid BILLING_CUBOID = findCuboid(Dimension.CAMPAIGN);

  private final CubeBuilder owner;
  private final CubeLimits limits;
  private final SectionInput section;
  private final int typeCode;
  private final long eventCount;
  private final Translations translations;

  /** All events if they fit in one task, and otherwise a sample. */
  private final CubeRows sample;

  /** The part of a table that one task builds. */
  private record Part(Box box, double rowCount, List<TreeNode> stripes) {}

  TableBuilder(
      CubeBuilder owner,
      SectionInput section,
      int typeCode,
      Translations translations,
      CubeRows sample) {
    this.owner = owner;
    this.section = section;
    this.typeCode = typeCode;
    this.translations = translations;
    this.sample = sample;
    limits = owner.getLimits();
    eventCount = section.countEvents(typeCode);
  }

  /** Builds the tables, or leaves tasks for them with the owner. */
  void buildTables() throws IOException {
    boolean isComplete = sample.size() == eventCount;
    RowSource events =
        isComplete
            ? new RowSource.HeapRows(Cuboid.BASE, sample)
            : new RowSource.Events(section.scans, typeCode, eventCount);
    // Without its base table a rare type would need the raw rows of all types.
    boolean hasBase = owner.needsBase(section) || eventCount <= section.rowCount / 8;
    BuildPlan root = planTables(hasBase);
    if (hasBase) {
      buildTable(root, events);
    } else {
      buildChildren(root, events);
    }
  }

  private BuildPlan planTables(boolean hasBase) {
    BuildPlan root = new BuildPlan(Cuboid.BASE, (double) eventCount);
    if (eventCount < limits.getMinParentRows() || sample.size() == 0) {
      if (eventCount >= limits.minSectionRows() || !hasBase) {
        root.children().add(new BuildPlan(BILLING_CUBOID, 1));
      }
      return root;
    }
    double[] rowCounts =
        SizeModel.estimateRowCounts(
            sample.selectEvenly(Math.clamp(eventCount / 8, 4096, CubeBuilder.MAX_SAMPLE_ROWS)),
            eventCount,
            translations);
    double baseRowCount = hasBase ? rowCounts[Cuboid.BASE.getId()] : eventCount;
    double budgetRows = MIN_ROLLUP_ROWS_PER_EVENT * eventCount;
    if (owner.needsBase(section) && owner.spansMostOfDay()) {
      budgetRows =
          Math.max(
              budgetRows,
              MAX_BYTES_PER_EVENT * eventCount / estimateRowBytes(baseRowCount) - baseRowCount);
    }
    root = new BuildPlan(Cuboid.BASE, baseRowCount);
    List<Cuboid> rollups =
        new ArrayList<>(
            RollupChooser.chooseRollups(
                rowCounts, (long) baseRowCount, budgetRows, limits.getMinParentRows()));
    for (Cuboid standard : STANDARD_CUBOIDS) {
      if (!hasBase && rollups.stream().noneMatch(rollup -> rollup.coversCuboid(standard))) {
        Cuboid.ALL.reversed().stream()
            .filter(
                cuboid ->
                    cuboid.getDimensions().equals(standard.getDimensions())
                        && cuboid.getLevel(Cuboid.TIME_AXIS) < TimeCells.QUARTER_LEVEL
                        && MIN_STANDARD_REDUCTION * rowCounts[cuboid.getId()] <= eventCount)
            .findFirst()
            .ifPresent(rollups::add);
      }
    }
    root.addRollups(rollups, rowCounts);
    return root;
  }

  /** Returns the coarsest cuboid that has dimensions. */
  private static Cuboid findCuboid(Dimension... dimensions) {
    return Cuboid.ALL.stream()
        .filter(cuboid -> cuboid.getDimensions().containsAll(List.of(dimensions)))
        .findFirst()
        .orElseThrow();
  }

  /** Each halving of a leaf's share of the table saves about a bit of the codes. */
  private double estimateRowBytes(double baseRowCount) {
    CubeRows leaf = sample.selectEvenly(PackedColumn.MAX_VALUE_COUNT);
    double savedBits = PackedColumn.getWidth((long) baseRowCount / leaf.size());
    return Math.max(
        4,
        (double) TreeWriter.measureLeaf(leaf) / leaf.size()
            - savedBits / Byte.SIZE
            - OMITTED_COLUMN_BYTES);
  }

  private void buildChildren(BuildPlan parent, RowSource source) throws IOException {
    for (BuildPlan child : parent.children()) {
      if (source instanceof RowSource.HeapRows) {
        buildTable(child, source);
      } else {
        owner.addTask(source.countRows(), () -> buildTable(child, source));
      }
    }
  }

  private void buildTable(BuildPlan plan, RowSource source) throws IOException {
    double rowCount = Math.min(plan.rowCount(), (double) source.countRows());
    List<Part> parts = new ArrayList<>();
    if (source instanceof RowSource.HeapRows || rowCount <= getMaxPartRows()) {
      parts.add(new Part(Box.UNBOUNDED, rowCount, new ArrayList<>()));
      CubeRows rows = buildPart(plan, parts.getFirst(), source);
      finishTable(plan, parts, rows);
      return;
    }
    CubeRows distinctSample = new CubeRows(sample.size());
    new RowSource.HeapRows(Cuboid.BASE, sample)
        .readRows(plan.cuboid(), Box.UNBOUNDED, translations, distinctSample::sumRows);
    double partShare = getMaxPartRows() / section.rowCount;
    double maxTimeShare =
        source instanceof RowSource.Events
            ? Math.clamp(
                MIN_TIME_SHARE,
                MAX_READS_PER_RAW_ROW * partShare,
                MAX_READS_PER_DENSE_RAW_ROW * partShare)
            : 1;
    divideBox(
        distinctSample,
        0,
        distinctSample.size(),
        Box.UNBOUNDED,
        rowCount / Math.max(1, distinctSample.size()),
        maxTimeShare,
        parts);
    AtomicInteger remainingCount = new AtomicInteger(parts.size());
    for (Part part : parts) {
      owner.addTask(
          source.countRows() / parts.size(),
          () -> {
            buildPart(plan, part, source);
            if (remainingCount.decrementAndGet() == 0) {
              finishTable(plan, parts, null);
            }
          });
    }
  }

  /** Leaves room for errors of the estimates. */
  private double getMaxPartRows() {
    return 0.75 * limits.getMaxTaskRows();
  }

  private void divideBox(
      CubeRows rows,
      int start,
      int end,
      Box box,
      double rowsPerSample,
      double maxTimeShare,
      List<Part> parts) {
    Box.Split split = null;
    if ((end - start) * rowsPerSample > getMaxPartRows()) {
      split =
          box.getShare(Cuboid.TIME_AXIS) > maxTimeShare
              ? rows.findSplit(start, end, Cuboid.TIME_AXIS, SPLIT_SAMPLE_COUNT)
              : null;
      split = split != null ? split : rows.findSplit(start, end, box, SPLIT_SAMPLE_COUNT);
    }
    if (split == null) {
      parts.add(
          new Part(
              box, Math.min(getMaxPartRows(), (end - start) * rowsPerSample), new ArrayList<>()));
      return;
    }
    int middle = rows.partitionRows(start, end, split);
    divideBox(rows, start, middle, box.selectHalf(split, true), rowsPerSample, maxTimeShare, parts);
    divideBox(rows, middle, end, box.selectHalf(split, false), rowsPerSample, maxTimeShare, parts);
  }

  /**
   * Writes part. If it has more rows than expected, it becomes several trees, in which keys repeat.
   *
   * @return its rows, unless it became several trees
   */
  private @Nullable CubeRows buildPart(BuildPlan plan, Part part, RowSource source)
      throws IOException {
    CubeRows rows = new CubeRows(Math.min(source.countRows(), (long) (1.2 * part.rowCount())));
    try {
      source.readRows(
          plan.cuboid(),
          part.box(),
          translations,
          batch -> {
            if (rows.size() > limits.getMaxTaskRows()) {
              writeRows(plan, rows, part);
              rows.clear();
            }
            rows.sumRows(batch);
          });
      boolean isWhole = part.stripes().isEmpty();
      if (!plan.isTemporary() || !isWhole || !part.box().equals(Box.UNBOUNDED)) {
        writeRows(plan, rows, part);
      }
      return isWhole ? rows : null;
    } catch (UncheckedIOException e) {
      throw Objects.requireNonNull(e.getCause());
    }
  }

  private void writeRows(BuildPlan plan, CubeRows rows, Part part) {
    rows.releaseSlots();
    try {
      part.stripes()
          .addAll(
              TreeWriter.writeStripes(
                  rows, part.box(), limits.getMaxLeafRows(), owner.getFile(plan)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void finishTable(BuildPlan plan, List<Part> parts, @Nullable CubeRows rows)
      throws IOException {
    List<TreeNode> stripes = parts.stream().flatMap(part -> part.stripes().stream()).toList();
    if (!plan.isTemporary()) {
      TreeNode root = TreeWriter.writeRoot(stripes, owner.getFile(plan));
      root.tag = CubeTable.createTag(typeCode, plan.cuboid());
      section.addTable(root);
    }
    if (rows != null) {
      buildChildren(plan, new RowSource.HeapRows(plan.cuboid(), rows));
    } else if (!plan.children().isEmpty()) {
      buildChildren(
          plan, new RowSource.StoredRows(plan.cuboid(), owner.mapWrittenBytes(plan), stripes));
    }
  }
}
