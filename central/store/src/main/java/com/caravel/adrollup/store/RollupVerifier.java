package com.caravel.adrollup.store;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Measure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Recounts each rollup from the smallest larger one that covers it, or else from raw rows, without
 * any of the store's aggregation code.
 *
 * <p>A table's checksum is the sum over its rows of hash(cell) times a random linear combination of
 * the measures. It is linear, so raw rows and a correct rollup agree. The coefficients are new in
 * each instance, so a wrong, missing or misplaced cell almost certainly changes it.
 */
public final class RollupVerifier {
  private static final int BATCH_ROW_COUNT = Scan.MAX_BATCH_ROW_COUNT;

  private final ReadBuffers buffers = new ReadBuffers();
  private final Map<Measure, Long> measureFactors = new TreeMap<>();
  private final Map<Dimension, Long> dimensionFactors = new TreeMap<>();
  private final int[] codes = new int[BATCH_ROW_COUNT];
  private final long[] values = new long[BATCH_ROW_COUNT];
  private final long[] weights = new long[BATCH_ROW_COUNT];

  public RollupVerifier(RandomGenerator random) {
    Measure.BUILT_IN.stream()
        .forEach(measure -> measureFactors.put(measure, random.nextLong() | 1));
    Dimension.BUILT_IN.stream()
        .forEach(dimension -> dimensionFactors.put(dimension, random.nextLong() | 1));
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
    List<RollupSet.Cells> rollups =
        set.rollups().stream()
            .sorted(Comparator.comparingLong(RollupSet.Cells::countRows))
            .toList();
    Map<List<Scan>, List<RollupSet.Cells>> rollupsBySource = new LinkedHashMap<>();
    for (int index = 0; index < rollups.size(); index++) {
      RollupSet.Cells rollup = rollups.get(index);
      List<Scan> source =
          rollups.stream()
              .skip(index + 1L)
              .filter(larger -> larger.coversRollup(rollup))
              .findFirst()
              .map(RollupSet.Cells::scans)
              .orElse(set.rawScans());
      rollupsBySource.computeIfAbsent(source, _ -> new ArrayList<>()).add(rollup);
    }
    long[] differences = new long[rollups.size()];
    rollupsBySource.forEach(
        (source, covered) -> {
          long[] expectedChecksums = computeChecksums(source, covered, partIndex, partCount);
          for (int index = 0; index < covered.size(); index++) {
            RollupSet.Cells rollup = covered.get(index);
            differences[set.rollups().indexOf(rollup)] =
                computeChecksums(rollup.scans(), List.of(rollup), partIndex, partCount)[0]
                    - expectedChecksums[index];
          }
        });
    return differences;
  }

  /** Returns the checksum of scans when grouped as each of groupings. */
  private long[] computeChecksums(
      List<Scan> scans, List<RollupSet.Cells> groupings, int partIndex, int partCount) {
    long[] checksums = new long[groupings.size()];
    for (Scan scan : scans) {
      int endRow = (int) (scan.getRowCount() * (partIndex + 1L) / partCount);
      for (int startRow = (int) ((long) scan.getRowCount() * partIndex / partCount), rowCount;
          startRow < endRow;
          startRow += rowCount) {
        rowCount = Math.min(scan.countBatchRows(buffers, startRow), endRow - startRow);
        addBatch(scan, startRow, rowCount, groupings, checksums);
      }
    }
    return checksums;
  }

  private void addBatch(
      Scan scan, int startRow, int rowCount, List<RollupSet.Cells> groupings, long[] checksums) {
    computeWeights(scan, startRow, rowCount);
    Map<Dimension, long[]> termsByDimension = new TreeMap<>();
    Map<List<Long>, long[]> timesByCells = new HashMap<>();
    for (int index = 0; index < checksums.length; index++) {
      RollupSet.Cells grouping = groupings.get(index);
      System.arraycopy(
          timesByCells.computeIfAbsent(
              grouping.cellStartsMs(), _ -> readCellStarts(scan, startRow, rowCount, grouping)),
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
      checksums[index] +=
          sumWeightedHashes(
              rowCount,
              grouping.typeCode() < 0 || scan.isRollup()
                  ? weights
                  : selectWeights(scan, startRow, rowCount, grouping.typeCode()));
    }
  }

  /** Returns the weights of the raw rows of typeCode, and 0 for the others. */
  private long[] selectWeights(Scan scan, int startRow, int rowCount, int typeCode) {
    scan.readTypeCodes(buffers, startRow, rowCount, codes);
    long[] selected = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      selected[row] = codes[row] == typeCode ? weights[row] : 0;
    }
    return selected;
  }

  private long sumWeightedHashes(int rowCount, long[] rowWeights) {
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      long hash = (values[row] ^ (values[row] >>> 32)) * 0x9e3779b97f4a7c15L;
      sum += ((hash ^ (hash >>> 29)) | 1) * rowWeights[row];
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

  private long[] readCellStarts(Scan scan, int startRow, int rowCount, RollupSet.Cells grouping) {
    long[] timesMs = new long[rowCount];
    scan.readTimesMs(buffers, startRow, rowCount, timesMs);
    if (!grouping.scans().contains(scan)) {
      long[] startsMs = grouping.cellStartsMs().stream().mapToLong(Long::longValue).toArray();
      int cell = 0;
      for (int row = 0; row < rowCount; row++) {
        if (timesMs[row] < startsMs[cell]
            || (cell + 1 < startsMs.length && timesMs[row] >= startsMs[cell + 1])) {
          int position = Arrays.binarySearch(startsMs, timesMs[row]);
          cell = Math.max(0, position >= 0 ? position : -position - 2);
        }
        timesMs[row] = startsMs[cell];
      }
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
