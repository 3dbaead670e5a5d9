package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.RollupSet;
import com.caravel.adrollup.store.Scan;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Recounts raw rows against each of their rollups, without any of the store's aggregation code.
 *
 * <p>A table's checksum is the sum over its rows of hash(cell) times a random linear combination of
 * the measures. It is linear, so raw rows and a correct rollup agree. The coefficients are new in
 * each instance, so a wrong, missing or misplaced cell almost certainly changes it.
 */
final class RollupVerifier {
  private static final int BATCH_ROW_COUNT = 1024;

  private final ReadBuffers buffers = new ReadBuffers();
  private final Map<Measure, Long> measureFactors = new EnumMap<>(Measure.class);
  private final Map<Dimension, Long> dimensionFactors = new EnumMap<>(Dimension.class);
  private final int[] codes = new int[BATCH_ROW_COUNT];
  private final long[] values = new long[BATCH_ROW_COUNT];
  private final long[] weights = new long[BATCH_ROW_COUNT];

  RollupVerifier(RandomGenerator random) {
    Arrays.stream(Measure.values())
        .forEach(measure -> measureFactors.put(measure, random.nextLong() | 1));
    Arrays.stream(Dimension.values())
        .forEach(dimension -> dimensionFactors.put(dimension, random.nextLong() | 1));
  }

  List<RollupSet.Cells> findWrongRollups(RollupSet set) {
    List<RollupSet.Cells> rollups = set.rollups();
    if (rollups.isEmpty()) {
      return rollups;
    }
    long[] expectedChecksums = computeChecksums(set.rawScans(), rollups);
    return IntStream.range(0, rollups.size())
        .filter(
            index ->
                computeChecksums(List.of(rollups.get(index).scan()), List.of(rollups.get(index)))[0]
                    != expectedChecksums[index])
        .mapToObj(rollups::get)
        .toList();
  }

  /** Returns the checksum of scans when grouped as each of groupings. */
  private long[] computeChecksums(List<Scan> scans, List<RollupSet.Cells> groupings) {
    long[] checksums = new long[groupings.size()];
    for (Scan scan : scans) {
      for (int startRow = 0; startRow < scan.getRowCount(); startRow += BATCH_ROW_COUNT) {
        addBatch(
            scan,
            startRow,
            Math.min(BATCH_ROW_COUNT, scan.getRowCount() - startRow),
            groupings,
            checksums);
      }
    }
    return checksums;
  }

  private void addBatch(
      Scan scan, int startRow, int rowCount, List<RollupSet.Cells> groupings, long[] checksums) {
    computeWeights(scan, startRow, rowCount);
    Map<Dimension, long[]> termsByDimension = new EnumMap<>(Dimension.class);
    Map<Long, long[]> cellStartsByWidth = new HashMap<>();
    for (int index = 0; index < checksums.length; index++) {
      RollupSet.Cells grouping = groupings.get(index);
      System.arraycopy(
          cellStartsByWidth.computeIfAbsent(
              grouping.cellWidthMs(), widthMs -> readCellStarts(scan, startRow, rowCount, widthMs)),
          0,
          values,
          0,
          rowCount);
      for (Dimension dimension : grouping.dimensions()) {
        long[] terms =
            termsByDimension.computeIfAbsent(
                dimension, _ -> readKeyTerms(scan, startRow, rowCount, dimension));
        for (int row = 0; row < rowCount; row++) {
          values[row] += terms[row];
        }
      }
      checksums[index] += sumWeightedHashes(rowCount);
    }
  }

  private long sumWeightedHashes(int rowCount) {
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      long hash = (values[row] ^ (values[row] >>> 32)) * 0x9e3779b97f4a7c15L;
      sum += ((hash ^ (hash >>> 29)) | 1) * weights[row];
    }
    return sum;
  }

  private void computeWeights(Scan scan, int startRow, int rowCount) {
    Arrays.fill(weights, 0, rowCount, 0);
    for (var entry : measureFactors.entrySet()) {
      long factor = entry.getValue();
      scan.readMeasure(buffers, entry.getKey(), startRow, rowCount, values);
      for (int row = 0; row < rowCount; row++) {
        weights[row] += values[row] * factor;
      }
    }
  }

  private long[] readCellStarts(Scan scan, int startRow, int rowCount, long widthMs) {
    long[] timesMs = new long[rowCount];
    scan.readTimesMs(buffers, startRow, rowCount, timesMs);
    if (!scan.isRollup()) {
      Arrays.setAll(timesMs, row -> timesMs[row] - Math.floorMod(timesMs[row], widthMs));
    }
    return timesMs;
  }

  private long[] readKeyTerms(Scan scan, int startRow, int rowCount, Dimension dimension) {
    scan.readTupleCodes(buffers, dimension.getGroup(), startRow, rowCount, codes);
    scan.getDictionary().projectCodes(dimension, codes, rowCount, codes);
    long factor = Objects.requireNonNull(dimensionFactors.get(dimension));
    long[] terms = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      terms[row] = codes[row] * factor;
    }
    return terms;
  }
}
