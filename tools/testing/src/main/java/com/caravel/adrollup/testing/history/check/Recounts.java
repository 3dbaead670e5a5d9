package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.record.Block;
import com.caravel.adrollup.testing.history.record.Grouping;
import com.caravel.adrollup.testing.history.record.Query;
import com.caravel.adrollup.testing.history.record.Variant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Computes and caches the rows that reports have once everything that was sent is saved. */
final class Recounts {
  private record Selection(Grouping grouping, List<SliceHistory> slices) {}

  private final WriteIndex writes;
  private final Map<Selection, Map<String, Sums>> rowsBySelection = new HashMap<>();

  Recounts(WriteIndex writes) {
    this.writes = writes;
  }

  /** Returns all groups of the events that query selects, whatever its ranking. */
  Map<String, Sums> getRows(Query query) {
    return rowsBySelection.computeIfAbsent(
        new Selection(query.grouping(), writes.selectSlices(query)), Recounts::recountEvents);
  }

  /** Returns the groups of all events. */
  Map<String, Sums> getRows(Grouping grouping) {
    return getRows(Query.selectAll(grouping, false, 0));
  }

  private static Map<String, Sums> recountEvents(Selection selection) {
    Map<Grouping.Key, Sums> sumsByKey =
        selection.slices.parallelStream()
            .collect(
                HashMap::new,
                (sums, slice) -> addCountedEvents(slice, selection.grouping, sums),
                (sums, other) -> other.forEach((key, row) -> sums.merge(key, row, Sums::plus)));
    Map<String, Sums> rows = new HashMap<>();
    sumsByKey.forEach((key, sums) -> rows.put(selection.grouping.formatKey(key), sums));
    return rows;
  }

  private static void addCountedEvents(
      SliceHistory slice, Grouping grouping, Map<Grouping.Key, Sums> sumsByKey) {
    Block block = slice.block;
    Variant winner = slice.getWinner();
    int firstIndex = slice.index * block.sliceSize();
    if (winner == Variant.ORIGINAL && grouping.isConstantInSlice()) {
      sumsByKey.merge(
          grouping.getKey(block, firstIndex, winner), slice.getOriginalSums(), Sums::plus);
    } else if (winner != Variant.VOID) {
      int declaredMetricCount = grouping.declaredFields().listMetrics().size();
      for (int index = firstIndex; index < firstIndex + block.sliceSize(); index++) {
        sumsByKey.merge(
            grouping.getKey(block, index, winner),
            Sums.ofEvent(block, index, winner, declaredMetricCount),
            Sums::plus);
      }
    }
  }
}
