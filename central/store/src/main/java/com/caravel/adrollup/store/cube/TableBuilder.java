package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.segment.TableScan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the tables of one section's events of one type.
 *
 * <p>A table that fits in one task's memory is built by that task, which goes on to the rollups
 * that derive from it. A larger one is divided into boxes, which parallel tasks build. Its rollups
 * start in a later round, and read it from the file.
 */
final class TableBuilder {

  /** Raw rows are ordered only by time, so all boxes of one time range read the same rows. */
  private static final int MAX_READS_PER_RAW_ROW = 8;

  /**
   * Up to this many reads are worth keeping a range of time from falling below {@link
   * #MIN_TIME_SHARE}.
   */
  private static final int MAX_READS_PER_DENSE_RAW_ROW = 80;

  /** Shorter ranges of time would leave too few splits for the other axes. */
  private static final double MIN_TIME_SHARE = 1.0 / 14;

  private static final int SPLIT_SAMPLE_COUNT = 255;

  private final CubeBuilder owner;
  private final CubeLimits limits;
  private final SectionInput section;
  private final int typeCode;
  private final long eventCount;
  private final Translations translations;

  /** All events if they fit in one task, and otherwise a sample. */
  private final CubeRows sample;

  private final RowLayout layout;

  /** The part of a table that one task builds. */
  private record Part(Box box, double rowCount, List<TreeNode> rowGroups) {}

  private interface PartWriter {
    void writePart(int index, Part part) throws IOException;
  }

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
    layout = sample.getLayout();
    limits = owner.getLimits();
    eventCount = section.countEvents(typeCode);
  }

  /** Builds the tables, or leaves tasks for them with the owner. */
  void buildTables() throws IOException {
    SummedSection summed = section.getSummed();
    RowSource events =
        sample.size() == eventCount
            ? new RowSource.HeapRows(Cuboid.BASE, sample)
            : summed == null
                ? new RowSource.Events(section.scans, typeCode, layout, eventCount)
                : new RowSource.SummedRows(summed, typeCode, layout, eventCount);
    // Without its base table a rare type would need the raw rows of all types.
    boolean isRare = eventCount <= section.rowCount / 8;
    TablePlanner planner =
        new TablePlanner(
            limits, translations, sample, eventCount, owner.needsBase(section) || isRare);
    if (summed != null && (!isRare || eventCount >= limits.getMinBaseRows())) {
      sumTables(summed, planner, events);
    } else if (planner.hasBase()) {
      buildTable(planTables(planner), events);
    } else {
      buildChildren(planTables(planner), events);
    }
  }

  private BuildPlan planTables(TablePlanner planner) {
    if (!planner.hasRollups()) {
      return planner.planBilling();
    }
    if (owner.spansMostOfDay()) {
      return planner.planTables(/* hasDayBudget= */ owner.needsBase(section));
    }
    Scan scan = section.scans.getFirst();
    return owner
        .getPlans()
        .getPlan(
            new RememberedPlans.Key(
                scan.getAdvertiser(),
                scan.isRetraction(),
                typeCode,
                planner.hasBase(),
                owner.getSpanClass()),
            eventCount,
            () -> planner.planTables(/* hasDayBudget= */ false));
  }

  /** Sums the rollups from those of earlier cubes, which are far smaller than the base table. */
  private void sumTables(SummedSection summed, TablePlanner planner, RowSource events)
      throws IOException {
    BuildPlan root =
        planner.hasRollups()
            ? planner.planSums(summed.countSourceRows(typeCode))
            : planner.planBilling();
    if (planner.hasBase()) {
      joinBaseTables(summed, root.rowCount());
    }
    buildChildren(root, events);
  }

  /**
   * Joins the trees of the earlier base tables, and new ones of the other rows. Their union would
   * have only a few percent fewer rows, and its tree would be divided by time about as often.
   */
  private void joinBaseTables(SummedSection summed, double baseRowCount) {
    List<CubeTable> tables = summed.listBaseTables(typeCode);
    List<TableScan> scans = summed.listScansWithoutBase(typeCode);
    RowSource rawRows =
        new RowSource.Events(scans, typeCode, layout, SummedSection.countRows(scans));
    BuildPlan plan = new BuildPlan(Cuboid.BASE, baseRowCount);
    List<Part> parts = new ArrayList<>();
    tables.forEach(
        table -> parts.add(new Part(Box.UNBOUNDED, (double) table.rowCount(), new ArrayList<>())));
    if (!scans.isEmpty()) {
      parts.addAll(divideTable(plan, rawRows));
    }
    buildParts(
        plan,
        parts,
        eventCount,
        (index, part) -> {
          if (index < tables.size()) {
            copyTable(plan, part, tables.get(index));
          } else {
            buildPart(plan, part, rawRows);
          }
        });
  }

  private void copyTable(BuildPlan plan, Part part, CubeTable table) throws IOException {
    CubeFile cube = table.section().file();
    BoxSelector selector =
        new BoxSelector(translations.withSource(cube), plan.cuboid(), plan.cuboid(), part.box());
    for (RowGroup rowGroup : table.listRowGroups()) {
      part.rowGroups()
          .add(
              TreeWriter.copyRowGroup(
                  cube.getTrees(), rowGroup, selector, layout, owner.getFile(plan)));
    }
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
    List<Part> parts = divideTable(plan, source);
    if (parts.size() == 1) {
      finishTable(plan, parts, buildPart(plan, parts.getFirst(), source));
    } else {
      buildParts(plan, parts, source.countRows(), (_, part) -> buildPart(plan, part, source));
    }
  }

  private List<Part> divideTable(BuildPlan plan, RowSource source) {
    double rowCount = Math.min(plan.rowCount(), (double) source.countRows());
    if (source instanceof RowSource.HeapRows || rowCount <= getMaxPartRows()) {
      return List.of(new Part(Box.UNBOUNDED, rowCount, new ArrayList<>()));
    }
    List<Part> parts = new ArrayList<>();
    CubeRows distinctSample = new CubeRows(sample.size(), layout);
    new RowSource.HeapRows(Cuboid.BASE, sample)
        .readRows(plan.cuboid(), Box.UNBOUNDED, translations, distinctSample::sumRows);
    double partShare = getMaxPartRows() / section.rowCount;
    double maxTimeShare =
        source instanceof RowSource.Events
                || (source instanceof RowSource.SummedRows && plan.cuboid() == Cuboid.BASE)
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
    return parts;
  }

  /** Adds a task for each of parts, which together read rowCount rows. The last ends the table. */
  private void buildParts(BuildPlan plan, List<Part> parts, long rowCount, PartWriter writer) {
    AtomicInteger remainingCount = new AtomicInteger(parts.size());
    for (int index : IntStream.range(0, parts.size()).toArray()) {
      owner.addTask(
          rowCount / parts.size(),
          () -> {
            writer.writePart(index, parts.get(index));
            if (remainingCount.decrementAndGet() == 0) {
              finishTable(plan, parts, null);
            }
          });
    }
  }

  /** Leaves room for errors of the estimates. */
  private double getMaxPartRows() {
    return 0.75 * limits.getMaxTaskRows(layout);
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
    CubeRows rows =
        new CubeRows(Math.min(source.countRows(), (long) (1.2 * part.rowCount())), layout);
    try {
      source.readRows(
          plan.cuboid(),
          part.box(),
          translations,
          batch -> {
            if (rows.size() > limits.getMaxTaskRows(layout)) {
              writeRows(plan, rows, part);
              rows.clear();
            }
            rows.sumRows(batch);
          });
      boolean isWhole = part.rowGroups().isEmpty();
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
      part.rowGroups()
          .addAll(
              TreeWriter.writeRowGroups(
                  rows, part.box(), limits.getMaxLeafRows(), owner.getFile(plan)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void finishTable(BuildPlan plan, List<Part> parts, @Nullable CubeRows rows)
      throws IOException {
    List<TreeNode> rowGroups = parts.stream().flatMap(part -> part.rowGroups().stream()).toList();
    if (!plan.isTemporary()) {
      TreeNode root = TreeWriter.writeRoot(rowGroups, owner.getFile(plan));
      root.tag = CubeTable.createTag(typeCode, plan.cuboid());
      section.addTable(root);
    }
    if (rows != null) {
      buildChildren(plan, new RowSource.HeapRows(plan.cuboid(), rows));
    } else if (!plan.children().isEmpty()) {
      buildChildren(
          plan,
          new RowSource.StoredRows(
              plan.cuboid(),
              new TreeFile(owner.mapWrittenBytes(plan), layout.amounts()),
              rowGroups.stream().map(RowGroup::of).toList(),
              layout));
    }
  }
}
