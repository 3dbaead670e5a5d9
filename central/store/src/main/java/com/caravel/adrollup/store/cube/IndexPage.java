package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.store.column.ByteOutput;
import com.caravel.adrollup.store.column.LittleEndian;
import com.caravel.adrollup.store.column.PackedColumn;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A verified copy of the entries that describe the children of one node of a table's tree. A child
 * is a leaf, which has rows, or another page. Not thread-safe.
 *
 * <p>A leaf has one {@link PackedColumn} for the codes of each axis, whose base is the entry's
 * lowest code, and then one for each of the m measures of its {@link TreeFile}. A page is the int32
 * CRC-32C of its entries, and then those:
 *
 * <pre>
 * offset  field, little-endian
 * 0       int32[5] lowest code of each axis
 * 20      int32[5] highest code of each axis
 * 40      int64    row count, times 2^16, plus a tag
 * 48      int64    distance from the child's start to this page's, times 2^16, plus the number of
 *                  the child's entries, which is 0 for a leaf
 * 56      int64[m] base of each measure
 * 56 + 8m int8[m]  width of each measure. For a page the base is 0, and the width is 0 only if the
 *                  measure is 0 in every row.
 * 56 + 9m int8     height: 0 for a leaf, 1 for a page of leaves, and so on
 * </pre>
 */
final class IndexPage {

  private static final int HIGHS_OFFSET = 20;
  private static final int ROW_COUNT_OFFSET = 40;
  private static final int DISTANCE_OFFSET = 48;
  private static final int BASES_OFFSET = 56;

  private byte[] bytes = new byte[0];
  private @Nullable TreeFile file;
  private int measureCount;
  private long pageOffset;

  /** The offset of the selected entry in bytes. */
  private int position;

  static int getByteCount(int entryCount, int measureCount) {
    return Integer.BYTES + entryCount * (BASES_OFFSET + (Long.BYTES + 1) * measureCount + 1);
  }

  /** Appends a page for children to output, at pageOffset in the space of their offsets. */
  static void writePage(List<TreeNode> children, long pageOffset, ByteOutput output) {
    int start = output.getLength();
    output.writeInt(0);
    for (TreeNode child : children) {
      for (int code : child.lows) {
        output.writeInt(code);
      }
      for (int code : child.highs) {
        output.writeInt(code);
      }
      output.writeLong((child.rowCount << Character.SIZE) | child.tag);
      output.writeLong(((pageOffset - child.offset) << Character.SIZE) | child.entryCount);
      for (long base : child.bases) {
        output.writeLong(base);
      }
      byte[] widths = new byte[child.widths.length + 1];
      for (int measure = 0; measure < child.widths.length; measure++) {
        widths[measure] = (byte) child.widths[measure];
      }
      widths[child.widths.length] = (byte) child.height;
      output.writeBytes(widths, widths.length);
    }
    LittleEndian.setInt(
        output.getBytes(),
        start,
        Checksums.computeChecksum(
            output.getBytes(), start + Integer.BYTES, output.getLength() - start - Integer.BYTES));
  }

  void load(TreeFile source, long offset, int entryCount) {
    file = source;
    measureCount = source.getMeasureCount();
    int length = source.getPageBytes(entryCount);
    if (bytes.length < length) {
      bytes = new byte[length + length / 2];
    }
    source.bytes().copyVerified(offset, bytes, length, "index page");
    pageOffset = offset;
  }

  /** Selects the entry that the getters describe. */
  void selectEntry(int entry) {
    position = getByteCount(entry, measureCount);
  }

  TreeFile getFile() {
    return Objects.requireNonNull(file);
  }

  /** Returns whether a measure is 0 in all rows under the selected entry. */
  boolean isZero(int measure) {
    return getWidth(Cuboid.AXIS_COUNT + measure) == 0 && getBase(Cuboid.AXIS_COUNT + measure) == 0;
  }

  long getPageOffset() {
    return pageOffset;
  }

  int getLow(int axis) {
    return LittleEndian.getInt(bytes, position + axis * Integer.BYTES);
  }

  int getHigh(int axis) {
    return LittleEndian.getInt(bytes, position + HIGHS_OFFSET + axis * Integer.BYTES);
  }

  long getRowCount() {
    return LittleEndian.getLong(bytes, position + ROW_COUNT_OFFSET) >>> Character.SIZE;
  }

  int getTag() {
    return (char) LittleEndian.getLong(bytes, position + ROW_COUNT_OFFSET);
  }

  long getChildOffset() {
    return pageOffset
        - (LittleEndian.getLong(bytes, position + DISTANCE_OFFSET) >>> Character.SIZE);
  }

  int getChildEntryCount() {
    return (char) LittleEndian.getLong(bytes, position + DISTANCE_OFFSET);
  }

  int getHeight() {
    return bytes[getWidthsPosition() + measureCount];
  }

  /** Returns the base of a column: an axis, or {@link Cuboid#AXIS_COUNT} plus a measure. */
  long getBase(int column) {
    return column < Cuboid.AXIS_COUNT
        ? getLow(column)
        : LittleEndian.getLong(
            bytes, position + BASES_OFFSET + (column - Cuboid.AXIS_COUNT) * Long.BYTES);
  }

  /** Loads a column of the selected entry, which must be a leaf, into target. */
  void loadColumn(int column, PackedColumn target) {
    int rowCount = (int) getRowCount();
    long offset = getChildOffset();
    for (int earlier = 0; earlier < column; earlier++) {
      offset += PackedColumn.getByteCount(rowCount, getWidth(earlier));
    }
    target.load(getFile().bytes(), offset, rowCount, getBase(column), getWidth(column));
  }

  int getWidth(int column) {
    return column < Cuboid.AXIS_COUNT
        ? PackedColumn.getWidth(getHigh(column) - getLow(column))
        : bytes[getWidthsPosition() + column - Cuboid.AXIS_COUNT];
  }

  private int getWidthsPosition() {
    return position + BASES_OFFSET + measureCount * Long.BYTES;
  }
}
