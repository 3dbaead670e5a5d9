package com.caravel.adrollup.store.row;

import com.caravel.adrollup.store.column.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** The rows [startRow, endRow) of source, which belong to one section. */
public record RowRun(SortedRows source, int sectionId, int startRow, int endRow) {
  /** Returns the non-empty parts of runs whose times are in [fromMs, toMs). */
  public static List<RowRun> sliceRuns(List<RowRun> runs, long fromMs, long toMs) {
    List<RowRun> slices = new ArrayList<>();
    for (RowRun run : runs) {
      int start = run.source.findRow(run.startRow, run.endRow, fromMs);
      int end = run.source.findRow(start, run.endRow, toMs);
      if (start < end) {
        slices.add(new RowRun(run.source, run.sectionId, start, end));
      }
    }
    return slices;
  }

  /** Returns the first time of runs that is at least fromMs, or else Long.MAX_VALUE. */
  public static long findFirstTimeMs(List<RowRun> runs, long fromMs) {
    long firstMs = Long.MAX_VALUE;
    for (RowRun run : runs) {
      int row = run.source.findRow(run.startRow, run.endRow, fromMs);
      if (row < run.endRow) {
        firstMs = Math.min(firstMs, run.source.readTimeMs(row));
      }
    }
    return firstMs;
  }

  /** Returns the runs whose section ids meet condition. */
  public static List<RowRun> selectRuns(List<RowRun> runs, IntPredicate condition) {
    return runs.stream().filter(run -> condition.test(run.sectionId)).toList();
  }

  public static long countRows(List<RowRun> runs) {
    return runs.stream().mapToLong(RowRun::getRowCount).sum();
  }

  public static int getMaxIdWordCount(List<RowRun> runs) {
    return runs.stream().mapToInt(run -> run.source.getIdWordCount()).max().orElse(1);
  }

  /**
   * Returns the non-empty parts whose times are among timesMs, which are distinct and ascending.
   */
  public List<RowRun> selectTimes(long[] timesMs) {
    List<RowRun> parts = new ArrayList<>();
    int row = startRow;
    for (int index = 0; index < timesMs.length && row < endRow; index++) {
      int start = source.findRow(row, endRow, timesMs[index]);
      row = source.findRow(start, endRow, timesMs[index] + 1);
      if (start < row) {
        parts.add(new RowRun(source, sectionId, start, row));
      }
    }
    return parts;
  }

  /** Returns up to maxRowCount of the first rows, all from one block of the source. */
  public RowRun takeBlock(int maxRowCount) {
    int count =
        Math.min(
            Math.min(maxRowCount, getRowCount()),
            Table.BLOCK_ROW_COUNT - startRow % Table.BLOCK_ROW_COUNT);
    return new RowRun(source, sectionId, startRow, startRow + count);
  }

  public RowRun skipRows(int count) {
    return new RowRun(source, sectionId, startRow + count, endRow);
  }

  public int getRowCount() {
    return endRow - startRow;
  }

  public long getAdvertiser() {
    return Sections.getAdvertiser(source.getDictionary(), sectionId);
  }
}
