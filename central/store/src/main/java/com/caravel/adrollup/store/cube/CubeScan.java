package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.StoreDictionary;
import com.caravel.adrollup.store.column.CacheSampler;
import com.caravel.adrollup.store.row.Sections;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The row groups of a {@link CubeTable} that intersect a region. */
final class CubeScan implements Scan {
  private static final int SAMPLED_ROW_GROUP_COUNT = 8;

  /** About the size of a row in the widest tables. */
  private static final int BYTES_PER_ROW = 7;

  private final CubeTable table;
  private final TreeFile file;
  private final Adjustment adjustment;
  private final List<RowGroup> rowGroups;
  private final int[] startRows;
  private final int lowCell;
  private final int highCell;
  private final int readRowCount;

  /** Creates a scan of those rows of row groups whose cells are in [minCell, maxCell]. */
  private CubeScan(
      CubeTable table, Adjustment adjustment, List<RowGroup> rowGroups, int minCell, int maxCell) {
    this.table = table;
    this.adjustment = adjustment;
    this.rowGroups = rowGroups;
    file = table.section().file().getTrees();
    startRows = new int[rowGroups.size() + 1];
    int low = maxCell;
    int high = minCell;
    for (int index = 0; index < rowGroups.size(); index++) {
      RowGroup rowGroup = rowGroups.get(index);
      startRows[index + 1] = Math.addExact(startRows[index], rowGroup.rowCount());
      low = Math.min(low, rowGroup.lowCell());
      high = Math.max(high, rowGroup.highCell());
    }
    lowCell = Math.max(low, minCell);
    highCell = Math.min(high, maxCell);
    readRowCount = sampleReadRows();
  }

  /** Returns scans of the rows of table in region. The section's page must be loaded in page. */
  static List<Scan> create(CubeTable table, IndexPage page, Region region, Adjustment adjustment) {
    return create(table, page, region, adjustment, 0, table.getCells().getCellCount() - 1);
  }

  /** Works like the other overload, for a region within the time cells [minCell, maxCell]. */
  static List<Scan> create(
      CubeTable table,
      IndexPage page,
      Region region,
      Adjustment adjustment,
      int minCell,
      int maxCell) {
    List<RowGroup> rowGroups = new ArrayList<>();
    page.selectEntry(table.entry());
    RowGroup.collectRowGroups(table.section().file().getTrees(), page, region, rowGroups);

    List<Scan> scans = new ArrayList<>(1);
    int maxRowGroupCount = Integer.MAX_VALUE / 2 / RowGroup.MAX_ROW_COUNT;
    for (int start = 0; start < rowGroups.size(); start += maxRowGroupCount) {
      scans.add(
          new CubeScan(
              table,
              adjustment,
              rowGroups.subList(start, Math.min(rowGroups.size(), start + maxRowGroupCount)),
              minCell,
              maxCell));
    }
    return scans;
  }

  TreeFile getFile() {
    return file;
  }

  RowGroup getRowGroup(int index) {
    return rowGroups.get(index);
  }

  int getStartRow(int rowGroupIndex) {
    return startRows[rowGroupIndex];
  }

  int findRowGroup(int row) {
    int position = Arrays.binarySearch(startRows, row);
    return position >= 0 ? position : -position - 2;
  }

  @Override
  public StoreDictionary getDictionary() {
    return table.section().file().getDictionary();
  }

  @Override
  public long getAdvertiser() {
    return table.section().advertiser();
  }

  @Override
  public int getRowCount() {
    return startRows[rowGroups.size()];
  }

  @Override
  public int estimateReadRowCount() {
    return readRowCount;
  }

  @Override
  public long estimateReadBytes() {
    return (long) BYTES_PER_ROW * readRowCount;
  }

  @Override
  public int getTypeMask() {
    return 1 << getTypeCode();
  }

  @Override
  public boolean isRollup() {
    return true;
  }

  @Override
  public boolean isClustered() {
    return true;
  }

  @Override
  public boolean isRetraction() {
    return adjustment.isSubtracted() != Sections.isRetraction(table.section().sectionId());
  }

  @Override
  public boolean isTimeOrdered() {
    return false;
  }

  @Override
  public long getMinTimeMs() {
    return adjustment.getTimeMs(table, lowCell);
  }

  @Override
  public long getMaxTimeMs() {
    return adjustment.getTimeMs(table, highCell);
  }

  @Override
  public int getTypeCode() {
    return table.typeCode();
  }

  @Override
  public boolean mayHaveNegativeAmounts(ReadBuffers buffers) {
    return table.section().hasProperty(CubeSection.NEGATIVE_AMOUNT_BIT);
  }

  @Override
  public long[] getCellStartsMs() {
    long[] startsMs = new long[table.getCells().getCellCount()];
    Arrays.setAll(startsMs, cell -> adjustment.getTimeMs(table, cell));
    return startsMs;
  }

  @Override
  public void announceRead(ReadBuffers buffers, int startRow, int endRow) {
    for (int index = findRowGroup(startRow); startRows[index] < endRow; index++) {
      RowGroup rowGroup = rowGroups.get(index);
      file.bytes()
          .prefetchBytes(
              rowGroup.pageOffset(),
              rowGroup.pageOffset() + file.getPageBytes(rowGroup.leafCount()),
              CacheSampler.CUBES);
    }
  }

  @Override
  public int skipRows(ReadBuffers buffers, int startRow, int endRow) {
    LeafReader leaf = LeafReader.of(buffers);
    int row = startRow;
    for (; row < endRow; row = leaf.getEndRow()) {
      leaf.seekRow(this, row);
      leaf.prefetchLeaves(endRow);
      if (leaf.getRegion() != Region.Constant.NONE) {
        break;
      }
    }
    return row;
  }

  @Override
  public int countBatchRows(ReadBuffers buffers, int startRow) {
    LeafReader leaf = LeafReader.of(buffers);
    leaf.seekRow(this, startRow);
    return leaf.getEndRow() - startRow;
  }

  @Override
  public int selectRows(ReadBuffers buffers, int startRow, int rowCount, int[] positions) {
    LeafReader leaf = LeafReader.of(buffers);
    return leaf.selectRows(leaf.seekRow(this, startRow), rowCount, positions);
  }

  /**
   * Takes the whole row groups that start in [startRow, endRow), so adjacent ranges lose no row.
   */
  @Override
  public List<Scan> splitByBucket(
      ReadBuffers buffers, int startRow, int endRow, LongUnaryOperator bucketEnd) {
    List<RowGroup> selected =
        rowGroups.subList(findRowGroup(startRow - 1) + 1, findRowGroup(endRow - 1) + 1);
    List<Scan> parts = new ArrayList<>();
    for (int cell = lowCell; cell <= highCell && !selected.isEmpty(); ) {
      int startCell = cell;
      long endMs = bucketEnd.applyAsLong(adjustment.getTimeMs(table, cell));
      while (cell <= highCell && adjustment.getTimeMs(table, cell) < endMs) {
        cell++;
      }
      List<RowGroup> part = new ArrayList<>();
      for (RowGroup rowGroup : selected) {
        if (rowGroup.lowCell() < cell && rowGroup.highCell() >= startCell) {
          part.add(rowGroup.restrictToCells(startCell, cell));
        }
      }
      if (!part.isEmpty()) {
        parts.add(new CubeScan(table, adjustment, part, startCell, cell - 1));
      }
    }
    return parts;
  }

  @Override
  public long readTimeMs(ReadBuffers buffers, int row) {
    long[] timesMs = new long[1];
    readTimesMs(buffers, row, 1, timesMs);
    return timesMs[0];
  }

  @Override
  public void readTimesMs(ReadBuffers buffers, int startRow, int rowCount, long[] target) {
    int[] cells = LeafReader.of(buffers).acquireScratch();
    readTimeCells(buffers, startRow, rowCount, cells);
    long[] startsMs = getCellStartsMs();
    for (int row = 0; row < rowCount; row++) {
      target[row] = startsMs[cells[row]];
    }
    LeafReader.of(buffers).releaseScratch(cells);
  }

  @Override
  public void readTimeCells(ReadBuffers buffers, int startRow, int rowCount, int[] target) {
    LeafReader leaf = LeafReader.of(buffers);
    leaf.readCodes(Cuboid.TIME_AXIS, leaf.seekRow(this, startRow), rowCount, target);
  }

  @Override
  public int @Nullable [] readTupleIndexes(
      ReadBuffers buffers, DimensionGroup group, int startRow, int rowCount, int[] target) {
    LeafReader leaf = LeafReader.of(buffers);
    int axis = table.findAxis(group);
    leaf.readCodes(axis, leaf.seekRow(this, startRow), rowCount, target);
    Level level = table.getLevel(axis);
    int[] tuples = level.findTuples(0);
    if (tuples == null) {
      level.convertToTuples(target, rowCount);
    }
    return tuples;
  }

  @Override
  public void readTupleCodes(
      ReadBuffers buffers, DimensionGroup group, int startRow, int rowCount, int[] target) {
    int[] tuples = readTupleIndexes(buffers, group, startRow, rowCount, target);
    if (tuples != null) {
      CodeBatch.translateCodes(target, rowCount, tuples);
    }
  }

  @Override
  public void readTypeCodes(ReadBuffers buffers, int startRow, int rowCount, int[] target) {
    Arrays.fill(target, 0, rowCount, table.typeCode());
  }

  @Override
  public int readMeasure(
      ReadBuffers buffers, Measure measure, int startRow, int rowCount, long[] target) {
    return readSelectedMeasure(buffers, measure, startRow, null, rowCount, target);
  }

  /** Without positions, it reads consecutive rows. */
  @Override
  public int readSelectedMeasure(
      ReadBuffers buffers,
      Measure measure,
      int startRow,
      int @Nullable [] positions,
      int rowCount,
      long[] target) {
    int column =
        measure.isCount()
            ? (measure.getTypeCode() == table.typeCode() ? CodeBatch.COUNT : -1)
            : file.findAmount(measure);
    if (column < 0) {
      Arrays.fill(target, 0, rowCount, 0);
      return 0;
    }
    LeafReader leaf = LeafReader.of(buffers);

    return leaf.readMeasure(column, leaf.seekRow(this, startRow), positions, rowCount, target);
  }

  @Override
  public boolean mayHaveRevenue(ReadBuffers buffers, int row) {
    LeafReader leaf = LeafReader.of(buffers);
    leaf.seekRow(this, row);
    return !leaf.isZero(CodeBatch.REVENUE);
  }

  private int sampleReadRows() {
    IndexPage page = new IndexPage();
    int sampleCount = Math.min(SAMPLED_ROW_GROUP_COUNT, Math.ceilDiv(rowGroups.size(), 2));
    long sampledRowCount = 0;
    long sampledReadCount = 0;
    for (int sample = 0; sample < sampleCount; sample++) {
      RowGroup rowGroup = rowGroups.get((2 * sample + 1) * rowGroups.size() / (2 * sampleCount));
      sampledRowCount += rowGroup.rowCount();
      // Testing a leaf's bounds costs as much as reading a hundredth of its rows.
      sampledReadCount +=
          Math.min(
              rowGroup.rowCount(),
              rowGroup.countReadRows(file, page) + rowGroup.rowCount() / 128 + 1);
    }
    return (int) (getRowCount() * sampledReadCount / sampledRowCount);
  }
}
