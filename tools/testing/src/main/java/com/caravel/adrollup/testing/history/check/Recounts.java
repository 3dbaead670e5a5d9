package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.record.Block;
import com.caravel.adrollup.testing.history.record.Grouping;
import com.caravel.adrollup.testing.history.record.Query;
import com.caravel.adrollup.testing.history.record.Variant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
    int declaredMetricCount = selection.grouping.declaredFields().listMetrics().size();
    Map<Grouping.Key, Sums> sumsByKey =
        selection.slices.parallelStream()
            .flatMap(slice -> listCountedEvents(slice, selection.grouping, declaredMetricCount))
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Sums::plus));
    Map<String, Sums> rows = new HashMap<>();
    sumsByKey.forEach((key, sums) -> rows.put(selection.grouping.formatKey(key), sums));
    return rows;
  }

  private static Stream<Map.Entry<Grouping.Key, Sums>> listCountedEvents(
      SliceHistory slice, Grouping grouping, int declaredMetricCount) {
    Block block = slice.block;
    Variant winner = slice.getWinner();
    return IntStream.range(0, winner == Variant.VOID ? 0 : block.sliceSize())
        .map(offset -> slice.index * block.sliceSize() + offset)
        .mapToObj(
            index ->
                Map.entry(
                    grouping.getKey(block, index, winner),
                    Sums.ofEvent(block, index, winner, declaredMetricCount)));
  }
}
