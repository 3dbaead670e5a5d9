package com.caravel.adrollup.store.row;

import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.store.column.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** The rows [startRow, endRow) of source, which belong to one section. */
public record RowRun(SortedRows source, int sectionId, int startRow, int endRow) {
  private static final int MAX_NEAR_STEP_ROWS = 16 * Table.BLOCK_ROW_COUNT;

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
    // Called several times for each section, where a stream would cost more than its rows.
    List<RowRun> selected = new ArrayList<>();
    for (RowRun run : runs) {
      if (condition.test(run.sectionId)) {
        selected.add(run);
      }
    }
    return selected;
  }

  public static long countRows(List<RowRun> runs) {
    return runs.stream().mapToLong(RowRun::getRowCount).sum();
  }

  public static int getMaxIdWordCount(List<RowRun> runs) {
    return runs.stream().mapToInt(run -> run.source.getIdWordCount()).max().orElse(1);
  }

  public static DeclaredColumns getDeclaredColumns(List<RowRun> runs) {
    return runs.stream()
        .map(run -> run.source.getDeclaredColumns())
        .reduce(DeclaredColumns.NONE, DeclaredColumns::union);
  }

  /**
   * Returns the non-empty parts whose times are among timesMs, which are distinct and ascending.
   */
  public List<RowRun> selectTimes(long[] timesMs) {
    List<RowRun> parts = new ArrayList<>();
    int index = 0;
    for (int row = startRow; row < endRow && index < timesMs.length; ) {
      long timeMs = source.readTimeMs(row);
      int position = Arrays.binarySearch(timesMs, index, timesMs.length, timeMs);
      index = position < 0 ? -position - 1 : position + 1;
      if (position >= 0) {
        int end = findNearRow(row, timeMs + 1);
        parts.add(new RowRun(source, sectionId, row, end));
        row = end;
      } else if (index < timesMs.length) {
        row = findNearRow(row, timesMs[index]);
      }
    }
    return parts;
  }

  /**
   * Works like {@link SortedRows#findRow} from fromRow on, and reads little if the result is near.
   */
  private int findNearRow(int fromRow, long timeMs) {
    int start = fromRow;
    int end = Math.min(endRow, (fromRow | (Table.BLOCK_ROW_COUNT - 1)) + 1);
    for (long step = Table.BLOCK_ROW_COUNT;
        end < endRow && source.readTimeMs(end - 1) < timeMs;
        step *= 2) {
      if (step > MAX_NEAR_STEP_ROWS) {
        return source.findRow(end, endRow, timeMs);
      }
      start = end;
      end = (int) Math.min(endRow, end + step);
    }
    while (start < end) {
      int middle = (start + end) >>> 1;
      if (source.readTimeMs(middle) < timeMs) {
        start = middle + 1;
      } else {
        end = middle;
      }
    }
    return start;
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
