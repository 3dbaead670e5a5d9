package com.caravel.adrollup.export.spill;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PartialResultCodec;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.SumColumn;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import java.io.IOException;
import java.util.Comparator;

/**
 * A position in a sorted run, which is a range of a file's blocks. It holds one block in memory.
 */
final class RunCursor {
  private final BlockFile file;
  private final int endBlockIndex;
  private int blockIndex;
  private PartialResult block;
  private int rowIndex;

  RunCursor(BlockFile file, int startBlockIndex, int endBlockIndex) throws IOException {
    this.file = file;
    this.endBlockIndex = endBlockIndex;
    blockIndex = startBlockIndex;
    block = PartialResultCodec.decodeResult(file.readBlock(blockIndex));
  }

  /** Returns the comparator of the cursors' current rows in the total order of {@code query}. */
  static Comparator<RunCursor> createComparator(ReportQuery query) {
    Comparator<RunCursor> comparator = (_, _) -> 0;
    for (SortKey sortKey : query.getTotalOrder()) {
      Comparator<RunCursor> ascending = createAscendingComparator(query, sortKey);
      comparator =
          comparator.thenComparing(sortKey.descending() ? ascending.reversed() : ascending);
    }
    return comparator;
  }

  PartialResult getBlock() {
    return block;
  }

  /** Returns the index of the current block in the file. */
  int getBlockIndex() {
    return blockIndex;
  }

  int getRowIndex() {
    return rowIndex;
  }

  /** Moves to the next row, or returns false at the end of the run. */
  boolean advanceRow() throws IOException {
    if (++rowIndex < block.getRowCount()) {
      return true;
    }
    if (++blockIndex == endBlockIndex) {
      return false;
    }
    block = PartialResultCodec.decodeResult(file.readBlock(blockIndex));
    rowIndex = 0;
    return true;
  }

  private static Comparator<RunCursor> createAscendingComparator(
      ReportQuery query, SortKey sortKey) {
    return switch (sortKey.field()) {
      case Metric ratio when ratio.isRatio() ->
          Comparator.comparingLong(
              cursor ->
                  ResultFinisher.encodeRatio(
                      cursor.block.getRatio(ratio, cursor.rowIndex), sortKey.descending()));
      case Metric sum ->
          (left, right) ->
              compareSums(
                  left.block.getSums(sum), left.rowIndex, right.block.getSums(sum), right.rowIndex);
      case GroupKey key -> {
        int keyIndex = query.groupBy().indexOf(key);
        yield (left, right) ->
            left.block
                .getKeyColumn(keyIndex)
                .compareValues(left.rowIndex, right.block.getKeyColumn(keyIndex), right.rowIndex);
      }
    };
  }

  private static int compareSums(SumColumn left, int leftRow, SumColumn right, int rightRow) {
    return left.fitsInLong(leftRow) && right.fitsInLong(rightRow)
        ? Long.compare(left.getLong(leftRow), right.getLong(rightRow))
        : left.getBigInteger(leftRow).compareTo(right.getBigInteger(rightRow));
  }
}
