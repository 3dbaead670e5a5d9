package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.column.CacheSampler;
import com.caravel.adrollup.store.column.PackedColumn;
import com.caravel.adrollup.store.column.RowMasks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One thread's position in a {@link CubeScan}, with the columns that it has verified there. */
final class LeafReader {
  private static final int COLUMN_COUNT = Cuboid.AXIS_COUNT + 1 + Measure.MAX_AMOUNT_COUNT;

  private final IndexPage page = new IndexPage();
  private final PackedColumn[] columns = new PackedColumn[COLUMN_COUNT];
  private final List<int[]> idleScratchArrays = new ArrayList<>();
  private final List<long[]> idleMasks = new ArrayList<>();
  private @Nullable CubeScan scan;

  /** The scan's row at which each leaf of the page starts, and then the end of the last. */
  private int[] leafBounds = new int[1];

  private Region rowGroupRegion = Region.Constant.ALL;
  private @Nullable Region[] leafRegions = new Region[0];
  private int leafCount;
  private int leaf;
  private int loadedColumnMask;

  /** The leaves of the page before this one have been prefetched, or are not read. */
  private int prefetchedLeafCount;

  private final int[][] codesByAxis = new int[Cuboid.AXIS_COUNT][];

  /** The axes whose element of codesByAxis has the rows that are being selected. */
  private int decodedAxisMask;

  private int selectionStart;
  private int selectionCount;

  static LeafReader of(ReadBuffers buffers) {
    return buffers.getAttachment(LeafReader.class, LeafReader::new);
  }

  private LeafReader() {
    Arrays.setAll(columns, _ -> new PackedColumn());
  }

  /** Moves to the leaf that has row of newScan, and returns the row's index in it. */
  @SuppressWarnings("ReferenceEquality")
  int seekRow(CubeScan newScan, int row) {
    if (newScan != scan || row < leafBounds[0] || row >= leafBounds[leafCount]) {
      loadRowGroup(newScan, row);
    }
    if (row < leafBounds[leaf] || row >= leafBounds[leaf + 1]) {
      leaf = row < leafBounds[leaf] ? 0 : leaf;
      while (row >= leafBounds[leaf + 1]) {
        leaf++;
      }
      page.selectEntry(leaf);
      loadedColumnMask = 0;
    }
    return row - leafBounds[leaf];
  }

  /** Returns the scan's first row after this leaf. */
  int getEndRow() {
    return leafBounds[leaf + 1];
  }

  /** Returns the part of the scan's region that this leaf's bounds do not decide. */
  Region getRegion() {
    Region region = leafRegions[leaf];
    if (region == null) {
      region = rowGroupRegion.restrictTo(page);
      leafRegions[leaf] = region;
    }
    return region;
  }

  /** Returns the page in which this leaf's entry is selected. */
  IndexPage getEntry() {
    return page;
  }

  /** Implements {@link CubeScan#selectRows} for count rows of this leaf, from start. */
  int selectRows(int start, int count, int[] positions) {
    if (getRegion() == Region.Constant.ALL) {
      return count;
    }
    selectionStart = start;
    selectionCount = count;
    decodedAxisMask = 0;
    long[] mask = acquireMask();
    RowMasks.setRows(mask, count);
    getRegion().retainRows(this, mask);
    int selectedCount =
        RowMasks.countRows(mask) == count ? count : RowMasks.listRows(mask, positions);
    releaseMask(mask);
    return selectedCount;
  }

  /**
   * Returns the codes of the rows that {@link #selectRows} is testing. The caller must not modify
   * them.
   */
  int[] getTestedCodes(int axis) {
    if (codesByAxis[axis] == null) {
      codesByAxis[axis] = new int[PackedColumn.MAX_VALUE_COUNT];
    }
    if ((decodedAxisMask & (1 << axis)) == 0) {
      readCodes(axis, selectionStart, selectionCount, codesByAxis[axis]);
      decodedAxisMask |= 1 << axis;
    }
    return codesByAxis[axis];
  }

  void readCodes(int axis, int start, int count, int[] target) {
    loadColumn(axis).readInts(start, count, target);
  }

  /** Returns whether a measure is 0 in all rows of this leaf. */
  boolean isZero(int measure) {
    return page.isZero(measure);
  }

  /**
   * Reads count values of a measure from start, or at positions from there, and returns a bit count
   * that bounds the values' magnitudes.
   */
  int readMeasure(int measure, int start, int @Nullable [] positions, int count, long[] target) {
    int column = Cuboid.AXIS_COUNT + measure;
    int[] scratch = acquireScratch();
    if (positions == null) {
      loadColumn(column).readLongs(start, count, target, scratch);
    } else {
      loadColumn(column).readSelectedLongs(start, positions, count, target, scratch);
    }
    releaseScratch(scratch);
    int bitCount =
        Math.max(page.getWidth(column), PackedColumn.getWidth(Math.abs(page.getBase(column))));
    return bitCount == 0 ? 0 : Math.min(Long.SIZE, bitCount + 1);
  }

  int[] acquireScratch() {
    return idleScratchArrays.isEmpty()
        ? new int[PackedColumn.MAX_VALUE_COUNT]
        : idleScratchArrays.removeLast();
  }

  void releaseScratch(int[] scratch) {
    idleScratchArrays.add(scratch);
  }

  long[] acquireMask() {
    return idleMasks.isEmpty() ? new long[RowMasks.WORD_COUNT] : idleMasks.removeLast();
  }

  void releaseMask(long[] mask) {
    idleMasks.add(mask);
  }

  private PackedColumn loadColumn(int column) {
    if ((loadedColumnMask & (1 << column)) == 0) {
      page.loadColumn(column, columns[column]);
      loadedColumnMask |= 1 << column;
    }
    return columns[column];
  }

  /** Loads the page of leaves that has row. */
  private void loadRowGroup(CubeScan newScan, int row) {
    scan = null;
    int rowGroupIndex = newScan.findRowGroup(row);
    RowGroup rowGroup = newScan.getRowGroup(rowGroupIndex);
    leafCount = rowGroup.leafCount();
    page.load(newScan.getFile(), rowGroup.pageOffset(), leafCount);
    if (leafRegions.length < leafCount) {
      leafRegions = new Region[2 * leafCount];
      leafBounds = new int[2 * leafCount + 1];
    }
    leafBounds[0] = newScan.getStartRow(rowGroupIndex);
    for (int index = 0; index < leafCount; index++) {
      page.selectEntry(index);
      leafBounds[index + 1] = leafBounds[index] + (int) page.getRowCount();
      leafRegions[index] = null;
    }
    rowGroupRegion = rowGroup.region();
    prefetchedLeafCount = CacheSampler.CUBES.shouldPrefetch() ? 0 : leafCount;
    leaf = 0;
    page.selectEntry(0);
    loadedColumnMask = 0;
    scan = newScan;
  }

  /** Starts the disk reads of the page's matching leaves, from this one to the scan's endRow. */
  void prefetchLeaves(int endRow) {
    if (leaf < prefetchedLeafCount) {

      return;
    }
    ByteSource source = page.getFile().bytes();
    int firstLeaf = leaf;
    long runOffset = -1;
    for (; leaf < leafCount; leaf++) {
      page.selectEntry(leaf);
      if (leafBounds[leaf] < endRow && getRegion() != Region.Constant.NONE) {
        runOffset = runOffset < 0 ? page.getChildOffset() : runOffset;
      } else if (runOffset >= 0) {
        source.prefetchBytes(runOffset, page.getChildOffset(), CacheSampler.CUBES);
        runOffset = -1;
      }
      prefetchedLeafCount = leafBounds[leaf] < endRow ? leaf + 1 : prefetchedLeafCount;
    }
    if (runOffset >= 0) {
      source.prefetchBytes(runOffset, page.getPageOffset(), CacheSampler.CUBES);
    }
    leaf = firstLeaf;
    page.selectEntry(leaf);
  }
}
