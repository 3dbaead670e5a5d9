package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.column.PackedColumn;
import java.util.List;
import java.util.function.Predicate;

/**
 * Up to {@link #MAX_ROW_COUNT} adjacent rows of a table: some leaves, followed by their page.
 *
 * @param region the part of a scan's region that the row group's bounds do not decide
 */
record RowGroup(
    long pageOffset, int leafCount, int rowCount, int lowCell, int highCell, Region region) {
  static final int MAX_ROW_COUNT = 1 << 15;

  static RowGroup of(TreeNode page) {
    return new RowGroup(
        page.offset,
        page.entryCount,
        (int) page.rowCount,
        page.lows[Cuboid.TIME_AXIS],
        page.highs[Cuboid.TIME_AXIS],
        Region.Constant.ALL);
  }

  /** Adds the row groups that intersect region, under the selected entry of parent, to target. */
  static void collectRowGroups(
      TreeFile source, IndexPage parent, Region region, List<RowGroup> target) {
    Region remaining = region.restrictTo(parent);
    if (remaining == Region.Constant.NONE) {
      return;
    }
    int entryCount = parent.getChildEntryCount();
    if (parent.getHeight() == 1) {
      target.add(
          new RowGroup(
              parent.getChildOffset(),
              entryCount,
              (int) parent.getRowCount(),
              parent.getLow(Cuboid.TIME_AXIS),
              parent.getHigh(Cuboid.TIME_AXIS),
              remaining));
      return;
    }
    IndexPage page = new IndexPage();
    page.load(source, parent.getChildOffset(), entryCount);
    for (int entry = 0; entry < entryCount; entry++) {
      page.selectEntry(entry);
      collectRowGroups(source, page, remaining, target);
    }
  }

  /** Returns the number of rows in the leaves that intersect the region. Overwrites page. */
  int countReadRows(TreeFile source, IndexPage page) {
    if (region == Region.Constant.ALL || leafCount == 1) {
      return rowCount;
    }
    page.load(source, pageOffset, leafCount);
    int readCount = 0;
    for (int leaf = 0; leaf < leafCount; leaf++) {
      page.selectEntry(leaf);
      readCount += region.restrictTo(page) == Region.Constant.NONE ? 0 : (int) page.getRowCount();
    }
    return readCount;
  }

  /** Reads each leaf whose entry isNeeded accepts into batch, and calls action. */
  void readLeaves(
      TreeFile source, Predicate<IndexPage> isNeeded, CodeBatch batch, Runnable action) {
    IndexPage page = new IndexPage();
    PackedColumn column = new PackedColumn();
    page.load(source, pageOffset, leafCount);
    boolean isPrefetched = leafCount == 1;
    for (int leaf = 0; leaf < leafCount; leaf++) {
      page.selectEntry(leaf);
      if (isNeeded.test(page)) {
        if (!isPrefetched) {
          source.bytes().prefetchBytes(page.getChildOffset(), pageOffset);
          isPrefetched = true;
        }
        batch.readLeaf(page, column);
        action.run();
      }
    }
  }

  /** Returns this row group without its rows outside the time cells [startCell, endCell). */
  RowGroup restrictToCells(int startCell, int endCell) {
    if (lowCell >= startCell && highCell < endCell) {
      return this;
    }
    Region cells = new Region.Ranges(Cuboid.TIME_AXIS, new int[] {startCell, endCell}, 0, 2);
    return new RowGroup(
        pageOffset,
        leafCount,
        rowCount,
        Math.max(lowCell, startCell),
        Math.min(highCell, endCell - 1),
        Region.join(true, List.of(cells, region)));
  }
}
