package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.file.DataFileWriter;
import com.caravel.adrollup.store.file.IntArray;
import com.caravel.adrollup.store.segment.TableScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the tables of one section for a {@link DeclaredAxis}: by campaign, the dimension, and hour
 * or day. The data decides: a table that is not far smaller than the raw rows is left out. All
 * event types are summed together, with the type as the code of the geography axis. Not
 * thread-safe.
 */
final class DeclaredTableBuilder {
  /** A dimension with more values in its dictionary gets no tables. */
  static final int MAX_VALUE_COUNT = 1 << 16;

  private static final int MIN_REDUCTION = 5;
  private static final int TYPE_AXIS = DimensionGroup.GEO.getIndex();
  private static final Cuboid BY_DAY = DeclaredAxis.getCuboid(0);
  private static final Cuboid BY_HOUR = DeclaredAxis.getCuboid(1);

  private final DimensionGroup group;
  private final SectionInput section;
  private final Translations translations;
  private final CubeLimits limits;
  private final RowLayout layout;
  private final CodeBatch batch;
  private final ReadBuffers buffers = new ReadBuffers();
  private final long maxRowCount;

  DeclaredTableBuilder(
      DimensionGroup group, SectionInput section, Translations translations, CubeLimits limits) {
    this.group = group;
    this.section = section;
    this.translations = translations;
    this.limits = limits;
    layout = section.getCommonLayout();
    batch = layout.createBatch(section.rowCount);
    maxRowCount = Math.min(section.rowCount / MIN_REDUCTION, limits.getMaxTaskRows(layout) / 2);
  }

  /** Appends the tables to file, which threads may share, and returns their roots. */
  List<TreeNode> writeTables(DataFileWriter file) throws IOException {
    List<TreeNode> roots = new ArrayList<>();
    CubeRows hours = sumSection(BY_HOUR);
    // The rows of one quarter hour are no fewer by day.
    CubeRows days =
        hours != null
            ? (spansSeveralQuarters() ? sumDays(hours) : null)
            : (spansSeveralHours() ? sumSection(BY_DAY) : null);
    if (hours != null) {
      writeTypes(hours, BY_HOUR, file, roots);
    }
    if (days != null && (hours == null || 2 * days.size() <= hours.size())) {
      writeTypes(days, BY_DAY, file, roots);
    }
    return roots;
  }

  private boolean spansSeveralHours() {
    return getMaxTimeMs() - getMinTimeMs() > Grain.HOUR.getWidthMs();
  }

  private boolean spansSeveralQuarters() {
    return getMaxTimeMs() >= Grain.QUARTER_HOUR.getCellEnd(getMinTimeMs());
  }

  private long getMinTimeMs() {
    return section.scans.stream().mapToLong(Scan::getMinTimeMs).min().orElseThrow();
  }

  private long getMaxTimeMs() {
    return section.scans.stream().mapToLong(Scan::getMaxTimeMs).max().orElseThrow();
  }

  /** Returns the rows of all types, or null if they are too many. */
  private @Nullable CubeRows sumSection(Cuboid target) {
    CubeRows rows = new CubeRows(0, layout);
    SummedSection summed = section.getSummed();
    List<TableScan> rawScans = new ArrayList<>(section.listUncountedScans());
    for (SummedSection.Part part :
        summed == null ? List.<SummedSection.Part>of() : summed.parts()) {
      CubeFile cube = part.section().file().findDeclaredTables(group);
      SummedSection.Part declared =
          cube == null ? null : SummedSection.Part.find(cube, buffers, section, part.scans());
      if (declared == null
          || declared.tables().stream().noneMatch(table -> table.cuboid().coversCuboid(target))) {
        rawScans.addAll(part.scans());
      } else if (rows.size() <= maxRowCount) {
        addTables(declared, target, rows);
      }
    }
    IntArray campaigns = findTranslation(translations, 0, Cuboid.BASE, target);
    IntArray cells = findTranslation(translations, Cuboid.TIME_AXIS, Cuboid.BASE, target);
    for (TableScan scan : rawScans) {
      for (int row = 0; row < scan.getRowCount() && rows.size() <= maxRowCount; row += batch.size) {
        batch.size = Math.min(scan.getRowCount() - row, scan.countBatchRows(buffers, row));
        batch.readCellsAndMeasures(scan, buffers, row);
        System.arraycopy(batch.types, 0, batch.codes[TYPE_AXIS], 0, batch.size);
        scan.readTupleCodes(buffers, DimensionGroup.AD, row, batch.size, batch.codes[0]);
        scan.readTupleCodes(buffers, group, row, batch.size, batch.codes[DeclaredAxis.AXIS]);
        translations.axes().getFirst().convertToRanks(batch.codes[0], batch.size);
        addBatch(campaigns, cells, rows);
      }
    }
    return rows.size() <= maxRowCount ? rows : null;
  }

  private void addTables(SummedSection.Part part, Cuboid target, CubeRows rows) {
    CubeFile cube = part.section().file();
    for (int typeCode : IntStream.range(0, EventType.MAX_COUNT).filter(part::hasType).toArray()) {
      CubeTable table = Objects.requireNonNull(part.findTable(typeCode, target));
      IntArray campaigns =
          findTranslation(translations.withSource(cube), 0, table.cuboid(), target);
      IntArray cells = findTranslation(translations, Cuboid.TIME_AXIS, table.cuboid(), target);
      for (RowGroup rowGroup : table.listRowGroups()) {
        rowGroup.readLeaves(
            cube.getTrees(),
            _ -> true,
            batch,
            () -> {
              Arrays.fill(batch.codes[TYPE_AXIS], 0, batch.size, typeCode);
              addBatch(campaigns, cells, rows);
            });
      }
    }
  }

  private CubeRows sumDays(CubeRows hours) {
    CubeRows days = new CubeRows(0, layout);
    IntArray cells = findTranslation(translations, Cuboid.TIME_AXIS, BY_HOUR, BY_DAY);
    for (int start = 0; start < hours.size(); start += batch.size) {
      hours.readRows(start, Math.min(hours.size(), start + batch.types.length), batch);
      addBatch(IntArray.EMPTY, cells, days);
    }
    return days;
  }

  private static IntArray findTranslation(Translations source, int axis, Cuboid from, Cuboid to) {
    return source.findTranslation(axis, from.getLevel(axis), to.getLevel(axis));
  }

  private void addBatch(IntArray campaigns, IntArray cells, CubeRows rows) {
    if (campaigns.getLength() > 0) {
      campaigns.translateCodes(batch.codes[0], batch.size);
    }
    if (cells.getLength() > 0) {
      cells.translateCodes(batch.codes[Cuboid.TIME_AXIS], batch.size);
    }
    rows.sumRows(batch);
  }

  private void writeTypes(CubeRows rows, Cuboid cuboid, DataFileWriter file, List<TreeNode> roots)
      throws IOException {
    for (int typeCode = 0; typeCode < EventType.MAX_COUNT; typeCode++) {
      if (section.countEvents(typeCode) == 0) {
        continue;
      }
      CubeRows table = rows.selectCode(TYPE_AXIS, typeCode);
      TreeNode root =
          TreeWriter.writeRoot(
              TreeWriter.writeRowGroups(table, Box.UNBOUNDED, limits.getMaxLeafRows(), file), file);
      root.tag = CubeTable.createTag(typeCode, cuboid);
      roots.add(root);
    }
  }
}
