package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.column.ByteOutput;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Gatherers;

/** A written leaf or page, with the fields of its entry in an {@link IndexPage}. */
final class TreeNode {
  private static final int MAX_PAGE_ENTRY_COUNT = 32;

  final int[] lows = new int[Cuboid.AXIS_COUNT];
  final int[] highs = new int[Cuboid.AXIS_COUNT];
  final long[] bases;
  final int[] widths;
  long offset;
  long rowCount;
  int entryCount;
  int height;
  int tag;

  TreeNode(int measureCount) {
    bases = new long[measureCount];
    widths = new int[measureCount];
  }

  /** Appends a page for children to output, whose first byte has startOffset. */
  static TreeNode writePage(List<TreeNode> children, long startOffset, ByteOutput output) {
    TreeNode page = new TreeNode(children.getFirst().bases.length);
    page.offset = startOffset + output.getLength();
    page.entryCount = children.size();
    Arrays.fill(page.lows, Integer.MAX_VALUE);
    for (TreeNode child : children) {
      page.rowCount += child.rowCount;
      page.height = Math.max(page.height, child.height + 1);
      for (int axis = 0; axis < Cuboid.AXIS_COUNT; axis++) {
        page.lows[axis] = Math.min(page.lows[axis], child.lows[axis]);
        page.highs[axis] = Math.max(page.highs[axis], child.highs[axis]);
      }
      for (int measure = 0; measure < page.widths.length; measure++) {
        page.widths[measure] |= child.widths[measure] != 0 || child.bases[measure] != 0 ? 1 : 0;
      }
    }
    IndexPage.writePage(children, page.offset, output);
    return page;
  }

  /** Appends the levels of pages that join the given pages to one tree, and returns its root. */
  static TreeNode writeUpperLevels(List<TreeNode> pages, long startOffset, ByteOutput output) {
    List<TreeNode> level = pages;
    while (level.size() > 1) {
      level =
          level.stream()
              .gather(Gatherers.windowFixed(MAX_PAGE_ENTRY_COUNT))
              .map(children -> writePage(children, startOffset, output))
              .toList();
    }
    return level.getFirst();
  }
}
