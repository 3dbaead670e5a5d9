package com.caravel.adrollup.export.spill;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.model.query.ReportQuery;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * Sorts a report that does not fit in memory: it writes sorted runs, then merges them in one pass
 * with one small block of each in memory. Methods block; one worker at a time may call them.
 */
public final class ExternalSorter {
  /** The number of rows in each block of the output but the last. */
  public static final int OUTPUT_BLOCK_ROWS = 4_096;

  private static final int MAX_RUN_BLOCK_ROWS = 1_024;
  private static final long MAX_RUN_BLOCK_BYTES = 96 << 10;

  /** The rows [startRow, startRow + rowCount) of a run's block that go into one output block. */
  private static final class Slice {
    final PartialResult block;
    final int startRow;
    final IntStream.Builder outputRows = IntStream.builder();
    int rowCount;

    Slice(RunCursor cursor) {
      block = cursor.getBlock();
      startRow = cursor.getRowIndex();
    }
  }

  private final ReportQuery query;
  private final BlockFile runs;
  private final BlockFile output;
  private final PriorityQueue<RunCursor> cursors;

  public ExternalSorter(ReportQuery query, SpillDirectory directory) throws IOException {
    this.query = query;
    runs = directory.createFile();
    output = directory.createFile();
    cursors = new PriorityQueue<>(RunCursor.createComparator(query));
  }

  /** Adds {@code groups}, none of which may be in another run. */
  public void addRun(PartialResult groups) throws IOException {
    int[] rows = ResultFinisher.findLeadingRows(query, groups, query.limit());
    int startBlockIndex = runs.getBlockCount();
    int blockRows =
        Math.clamp(
            MAX_RUN_BLOCK_BYTES * groups.getRowCount() / Math.max(1, groups.estimateByteSize()),
            1,
            MAX_RUN_BLOCK_ROWS);
    for (int start = 0; start < rows.length; start += blockRows) {
      runs.appendBlock(
          groups.selectRows(
              Arrays.copyOfRange(rows, start, Math.min(rows.length, start + blockRows))));
    }
    if (rows.length > 0) {
      cursors.add(new RunCursor(runs, startBlockIndex, runs.getBlockCount()));
    }
  }

  /** Makes {@code rows} the whole output, in their order and whatever the limit. */
  public void setOrderedRows(PartialResult rows) throws IOException {
    for (int start = 0; start < rows.getRowCount(); start += OUTPUT_BLOCK_ROWS) {
      int end = Math.min(rows.getRowCount(), start + OUTPUT_BLOCK_ROWS);
      output.appendBlock(rows.selectRows(IntStream.range(start, end).toArray()));
    }
  }

  /**
   * Writes the next block of the output, or returns false if it is complete up to the query's
   * limit.
   */
  public boolean mergeBlock() throws IOException {
    int rowCount = (int) Math.min(OUTPUT_BLOCK_ROWS, getFinalRowCount() - output.getRowCount());
    if (rowCount == 0) {
      return false;
    }
    Map<Integer, Slice> slicesByBlock = new LinkedHashMap<>();
    for (int outputRow = 0; outputRow < rowCount; outputRow++) {
      RunCursor cursor = cursors.remove();
      Slice slice = slicesByBlock.computeIfAbsent(cursor.getBlockIndex(), _ -> new Slice(cursor));
      slice.outputRows.add(outputRow);
      slice.rowCount++;
      if (cursor.advanceRow()) {
        cursors.add(cursor);
      }
    }
    output.appendBlock(interleaveSlices(slicesByBlock.values(), rowCount));
    return true;
  }

  /** Returns the number of rows that the output has once the present runs are merged. */
  public long getFinalRowCount() {
    return Math.max(output.getRowCount(), Math.min(runs.getRowCount(), query.limit()));
  }

  public BlockFile getOutput() {
    return output;
  }

  public void deleteRuns() throws IOException {
    cursors.clear();
    runs.deleteFile();
  }

  private static PartialResult interleaveSlices(Collection<Slice> slices, int rowCount) {
    ResultMerger merger =
        new ResultMerger(
            slices.stream()
                .map(
                    slice ->
                        slice.block.selectRows(
                            IntStream.range(slice.startRow, slice.startRow + slice.rowCount)
                                .toArray()))
                .toList());
    int[] outputRows = slices.stream().flatMapToInt(slice -> slice.outputRows.build()).toArray();
    int[] mergedRows = new int[rowCount];
    for (int inputRow = 0; inputRow < rowCount; inputRow++) {
      mergedRows[outputRows[inputRow]] = merger.getMergedRow(inputRow);
    }
    return merger.buildResult().selectRows(mergedRows);
  }
}
