package com.caravel.adrollup.serving.dictionary;

import com.caravel.adrollup.serving.table.TupleFormat;
import com.caravel.adrollup.serving.table.TupleList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Distinct tuples, whose codes ascend with their values, and indexes of them. Thread-safe. */
public final class TupleDictionary {
  /** A column's ranks, value offsets and hashes, and its share of the projections. */
  private static final int INDEX_BYTES_PER_VALUE = 28;

  final TupleList tuples;

  private final TupleFormat format;
  private final Map<Integer, ColumnValues> columns = new ConcurrentHashMap<>();
  private final Map<List<Integer>, Projection> projections = new ConcurrentHashMap<>();

  TupleDictionary(TupleFormat format, TupleList tuples) {
    this.format = format;
    this.tuples = tuples;
  }

  /**
   * Returns the dictionary of {@code tuples}, and writes the code of each to {@code codes}. Equal
   * tuples get one code.
   */
  public static TupleDictionary sortTuples(TupleFormat format, TupleList tuples, int[] codes) {
    TupleList sorted = new TupleList();
    for (int index : tuples.sortTuples()) {
      codes[index] =
          sorted.addSortedTuple(tuples.getBytes(), tuples.getStart(index), tuples.getEnd(index));
    }
    return new TupleDictionary(format, sorted);
  }

  public int getCodeCount() {
    return tuples.size();
  }

  public ColumnValues getColumn(int column) {
    return columns.computeIfAbsent(column, _ -> new ColumnValues(format, tuples, column));
  }

  /** Returns the projection on {@code columnIndexes}, which ascend. */
  public Projection getProjection(List<Integer> columnIndexes) {
    return projections.computeIfAbsent(
        columnIndexes,
        _ ->
            new Projection(
                getCodeCount(),
                columnIndexes.stream().map(this::getColumn).toList(),
                columnIndexes.size() == format.getColumnCount()));
  }

  /** Builds the indexes that reports have needed of {@code other}. */
  void buildIndexesOf(TupleDictionary other) {
    other.columns.keySet().forEach(this::getColumn);
    other.projections.keySet().forEach(this::getProjection);
  }

  /** Returns the heap size once the indexes are built. */
  long estimateByteSize() {
    return tuples.estimateByteSize()
        + (long) INDEX_BYTES_PER_VALUE * format.getColumnCount() * getCodeCount();
  }
}
