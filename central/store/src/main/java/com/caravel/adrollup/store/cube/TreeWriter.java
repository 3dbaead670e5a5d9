package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.column.ByteOutput;
import com.caravel.adrollup.store.column.PackedColumn;
import com.caravel.adrollup.store.file.DataFileWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Arranges rows as a k-d tree, and encodes its leaves and row groups. Not thread-safe. */
final class TreeWriter {
  private static final int SAMPLE_COUNT = 31;

  private final ByteOutput output = new ByteOutput();
  private final CodeBatch batch;
  private final long[] values;
  private final List<TreeNode> rowGroups = new ArrayList<>();

  private TreeWriter(CodeBatch batch) {
    this.batch = batch;
    values = new long[batch.types.length];
  }

  /** Reorders rows, appends them to file, and returns their row groups. Threads may share file. */
  static List<TreeNode> writeRowGroups(
      CubeRows rows, Box box, int maxLeafRowCount, DataFileWriter file) throws IOException {
    TreeWriter writer = new TreeWriter(rows.getLayout().createBatch(rows.size()));
    if (rows.size() > 0) {
      writer.writeNode(rows, 0, rows.size(), box, maxLeafRowCount, null);
    }
    return writer.drainRowGroups(file);
  }

  /**
   * Appends the leaves of a row group of source to file, with the codes of translations, and
   * returns the new row group. Translations keep the order of codes, so the leaves still form a k-d
   * tree.
   */
  static TreeNode copyRowGroup(
      TreeFile source,
      RowGroup rowGroup,
      BoxSelector translations,
      RowLayout layout,
      DataFileWriter file)
      throws IOException {
    TreeWriter writer = new TreeWriter(layout.createBatch(rowGroup.rowCount()));
    List<TreeNode> leaves = new ArrayList<>();
    rowGroup.readLeaves(
        source,
        _ -> true,
        writer.batch,
        () -> {
          translations.selectRows(writer.batch);
          leaves.add(writer.writeBatch());
        });
    writer.rowGroups.add(TreeNode.writePage(leaves, 0, writer.output));
    return writer.drainRowGroups(file).getFirst();
  }

  /**
   * Appends the pages above row groups to file, which threads may share, and returns their root.
   */
  static TreeNode writeRoot(List<TreeNode> rowGroups, DataFileWriter file) throws IOException {
    ByteOutput pages = new ByteOutput();
    synchronized (file) {
      TreeNode root = TreeNode.writeUpperLevels(rowGroups, file.getPosition(), pages);
      pages.drainTo(file);
      return root;
    }
  }

  /** Returns the bytes that rows would take as one leaf. */
  static int measureLeaf(CubeRows rows) {
    TreeWriter writer = new TreeWriter(rows.getLayout().createBatch(rows.size()));
    var _ = writer.writeLeaf(rows, 0, rows.size());
    return writer.output.getLength();
  }

  private List<TreeNode> drainRowGroups(DataFileWriter file) throws IOException {
    synchronized (file) {
      rowGroups.forEach(rowGroup -> rowGroup.offset += file.getPosition());
      output.drainTo(file);
    }
    return rowGroups;
  }

  /**
   * Writes the rows [start, end), and adds their leaves to those of the current row group, if any.
   */
  private void writeNode(
      CubeRows rows,
      int start,
      int end,
      Box box,
      int maxLeafRowCount,
      @Nullable List<TreeNode> leaves) {
    if (leaves == null
        && end - start
            <= maxLeafRowCount * (RowGroup.MAX_ROW_COUNT / PackedColumn.MAX_VALUE_COUNT)) {
      List<TreeNode> rowGroupLeaves = new ArrayList<>();
      writeNode(rows, start, end, box, maxLeafRowCount, rowGroupLeaves);
      rowGroups.add(TreeNode.writePage(rowGroupLeaves, 0, output));
    } else if (leaves != null && end - start <= maxLeafRowCount) {
      leaves.add(writeLeaf(rows, start, end));
    } else {
      Box.Split split = rows.findSplit(start, end, box, SAMPLE_COUNT);
      int middle = split == null ? (start + end) >>> 1 : rows.partitionRows(start, end, split);
      if (split != null
          && Math.min(middle - start, end - middle) < (end - start) / (8 * SAMPLE_COUNT)) {
        // The sample was misleading. Halving bounds the depth of the tree for any input.
        split = null;
        middle = (start + end) >>> 1;
      }
      writeNode(
          rows,
          start,
          middle,
          split == null ? box : box.selectHalf(split, true),
          maxLeafRowCount,
          leaves);
      writeNode(
          rows,
          middle,
          end,
          split == null ? box : box.selectHalf(split, false),
          maxLeafRowCount,
          leaves);
    }
  }

  private TreeNode writeLeaf(CubeRows rows, int start, int end) {
    rows.readRows(start, end, batch);
    return writeBatch();
  }

  private TreeNode writeBatch() {
    TreeNode leaf = new TreeNode(batch.measures.length);
    leaf.offset = output.getLength();
    leaf.rowCount = batch.size;
    for (int column = 0; column < Cuboid.AXIS_COUNT + batch.measures.length; column++) {
      int measure = column - Cuboid.AXIS_COUNT;
      long[] source = measure < 0 ? widenCodes(batch.codes[column]) : batch.measures[measure];
      long low = Long.MAX_VALUE;
      long high = Long.MIN_VALUE;
      for (int row = 0; row < batch.size; row++) {
        low = Math.min(low, source[row]);
        high = Math.max(high, source[row]);
      }
      int width = PackedColumn.getWidth(high - low);
      if (measure < 0) {
        leaf.lows[column] = (int) low;
        leaf.highs[column] = (int) high;
      } else {
        leaf.bases[measure] = low;
        leaf.widths[measure] = width;
      }
      PackedColumn.writeValues(source, batch.size, low, width, output);
    }
    return leaf;
  }

  private long[] widenCodes(int[] codes) {
    for (int row = 0; row < batch.size; row++) {
      values[row] = codes[row];
    }
    return values;
  }
}
