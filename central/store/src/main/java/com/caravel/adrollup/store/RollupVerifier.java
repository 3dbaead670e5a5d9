package com.caravel.adrollup.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Recounts each rollup from the smallest larger one that covers it, or else from raw rows, without
 * any of the store's aggregation code. It compares their {@link RollupChecksums}. Not thread-safe.
 */
public final class RollupVerifier {
  private final RollupChecksums checksums;

  public RollupVerifier(RandomGenerator random) {
    checksums = new RollupChecksums(random);
  }

  /**
   * Returns at least one rollup if any is wrong. Those that a wrong one covers may be listed too.
   */
  public List<RollupSet.Cells> findWrongRollups(RollupSet set) {
    long[] differences = computeDifferences(set, 0, 1);
    return IntStream.range(0, differences.length)
        .filter(index -> differences[index] != 0)
        .mapToObj(set.rollups()::get)
        .toList();
  }

  /**
   * Reads one of partCount parts of every scan, and returns a number for each of the set's rollups.
   * Over all parts, from instances with equal coefficients, they add up to 0 if the rollups are
   * right.
   */
  public long[] computeDifferences(RollupSet set, int partIndex, int partCount) {
    List<RollupSet.Cells> rollups = set.rollups();
    List<Integer> order =
        IntStream.range(0, rollups.size())
            .boxed()
            .sorted(Comparator.comparingLong(index -> rollups.get(index).countRows()))
            .toList();
    // The key -1 stands for the raw rows. A table is read once, for itself and those that it
    // covers.
    Map<Integer, List<Integer>> indexesBySource = new TreeMap<>();
    for (int position = 0; position < order.size(); position++) {
      int index = order.get(position);
      int source =
          order.stream()
              .skip(position + 1L)
              .filter(larger -> rollups.get(larger).coversRollup(rollups.get(index)))
              .findFirst()
              .orElse(-1);
      indexesBySource.computeIfAbsent(source, _ -> new ArrayList<>()).add(index);
      indexesBySource.computeIfAbsent(index, _ -> new ArrayList<>()).add(index);
    }
    long[] differences = new long[rollups.size()];
    indexesBySource.forEach(
        (source, indexes) -> {
          long[] sums =
              checksums.computeChecksums(
                  source < 0 ? set.rawScans() : rollups.get(source).scans(),
                  set.measures(),
                  indexes.stream().map(rollups::get).toList(),
                  indexes.indexOf(source),
                  partIndex,
                  partCount);
          for (int position = 0; position < sums.length; position++) {
            int index = indexes.get(position);
            differences[index] += index == source ? sums[position] : -sums[position];
          }
        });
    return differences;
  }
}
