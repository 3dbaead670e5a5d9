package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.rollup.ValueOrder;
import com.caravel.adrollup.store.segment.TableScan;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Leaves out the rows of a sorted rollup that a filter's list of values excludes. The rows that
 * remain must still be filtered. Not thread-safe.
 */
final class ValueSkipping {
  /** A search costs about as much as scanning this many rows. */
  private static final int MIN_ROWS_PER_VALUE = 2048;

  private static final int MAX_VALUE_COUNT = 16;

  private final Filter filter;
  private final ReadBuffers buffers;
  private final int[] tupleCode = new int[1];

  ValueSkipping(Filter filter, ReadBuffers buffers) {
    this.filter = filter;
    this.buffers = buffers;
  }

  /** Adds to target the non-empty parts of rollup that may match the filter. */
  void addScans(TableScan rollup, List<Scan> target) {
    if (rollup.getRowCount() == 0) {
      return;
    }
    if (rollup.getSortedMask() == 0) {
      target.add(rollup);
      return;
    }
    Dimension dimension = ValueOrder.getSortDimension(rollup.getSortedMask());
    findHashes(rollup.getDictionary(), dimension)
        .ifPresentOrElse(
            hashes ->
                rollup
                    .splitByTime(buffers)
                    .forEach(cell -> addCell(cell, dimension, hashes, target)),
            () -> target.add(rollup));
  }

  /** Returns the distinct hashes of the only stored values of dimension that can match. */
  private Optional<int[]> findHashes(Dictionary dictionary, Dimension dimension) {
    return filter.getConjuncts().stream()
        .filter(conjunct -> conjunct instanceof Filter.Leaf leaf && leaf.dimension() == dimension)
        .flatMap(conjunct -> findValueCodes(dictionary, conjunct).stream())
        .findFirst()
        .map(
            codes ->
                codes
                    .filter(code -> code >= 0)
                    .map(code -> ValueOrder.hashValue(dictionary, dimension, code))
                    .distinct()
                    .toArray());
  }

  private static Optional<IntStream> findValueCodes(Dictionary dictionary, Filter leaf) {
    return switch (leaf) {
      case Filter.IdIn(Dimension dimension, List<Long> ids) when ids.size() <= MAX_VALUE_COUNT ->
          Optional.of(ids.stream().mapToInt(id -> dictionary.findValueCode(dimension, id)));
      case Filter.TextIn(Dimension dimension, List<String> texts)
          when texts.size() <= MAX_VALUE_COUNT ->
          Optional.of(texts.stream().mapToInt(text -> dictionary.findValueCode(dimension, text)));
      default -> Optional.empty();
    };
  }

  private void addCell(TableScan cell, Dimension dimension, int[] hashes, List<Scan> target) {
    if (cell.getRowCount() < MIN_ROWS_PER_VALUE * hashes.length) {
      target.add(cell);
      return;
    }
    for (int hash : hashes) {
      int startRow = findRow(cell, dimension, 0, hash);
      int endRow = findRow(cell, dimension, startRow, hash + 1);
      if (startRow < endRow) {
        target.add(cell.selectRows(startRow, endRow));
      }
    }
  }

  /** Returns the first row from startRow whose value has at least hash, or else the row count. */
  private int findRow(TableScan cell, Dimension dimension, int startRow, int hash) {
    Dictionary dictionary = cell.getDictionary();
    int low = startRow;
    int high = cell.getRowCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      cell.readTupleCodes(buffers, dimension.getGroup(), middle, 1, tupleCode);
      int valueCode = dictionary.getValueCode(dimension, tupleCode[0]);
      if (ValueOrder.hashValue(dictionary, dimension, valueCode) < hash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
