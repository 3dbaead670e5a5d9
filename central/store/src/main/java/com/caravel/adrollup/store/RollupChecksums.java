package com.caravel.adrollup.store;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Computes checksums of rows as a rollup groups them. Not thread-safe.
 *
 * <p>A checksum is the sum over the rows of hash(cell) times a random linear combination of the
 * measures. It is linear, so raw rows and a correct rollup agree. The coefficients are new in each
 * instance, so a wrong, missing or misplaced cell almost certainly changes it.
 */
final class RollupChecksums {
  private static final int BATCH_ROW_COUNT = Scan.MAX_BATCH_ROW_COUNT;
  private static final int QUARTER_MS = (int) Grain.QUARTER_HOUR.getWidthMs();
  private static final int QUARTER_COUNT = (int) (Grain.DAY.getWidthMs() / QUARTER_MS);

  private final ReadBuffers buffers = new ReadBuffers();
  private final long seed;
  private final long[] countFactorsByType = new long[EventType.MAX_COUNT];
  private final int[] codes = new int[BATCH_ROW_COUNT];
  private final int[] valueCodes = new int[BATCH_ROW_COUNT];
  private final int[] types = new int[BATCH_ROW_COUNT];
  private final long[] timesMs = new long[BATCH_ROW_COUNT];
  private final long[] values = new long[BATCH_ROW_COUNT];
  private final long[] weights = new long[BATCH_ROW_COUNT];
  private final long[] typeWeights = new long[BATCH_ROW_COUNT];

  /** For each set of dimensions of one group, what its values add to the key of each batch row. */
  private final Map<List<Dimension>, long[]> termsByDimensions = new HashMap<>();

  /** A grouping's key is the sum of terms. */
  private record Grouping(int index, int typeCode, List<long[]> terms) {}

  /** The start of each quarter hour's cell, and the same for each batch row. */
  @SuppressWarnings("ArrayRecordComponent")
  private record CellTerms(long dayStartMs, long[] startsByQuarter, long[] terms) {}

  RollupChecksums(RandomGenerator random) {
    seed = random.nextLong();
    Arrays.setAll(
        countFactorsByType, typeCode -> getFactor(Measure.ofCount(EventType.fromCode(typeCode))));
  }

  /**
   * Returns for each of rollups the checksum of one of partCount parts of every scan.
   *
   * @param ownIndex the rollup whose rows the scans are, or -1. Its times are not rounded to cells.
   */
  long[] computeChecksums(
      List<Scan> scans,
      List<Measure> measures,
      List<RollupSet.Cells> rollups,
      int ownIndex,
      int partIndex,
      int partCount) {
    Map<DimensionGroup, Set<List<Dimension>>> dimensionsByGroup = new TreeMap<>();
    Map<List<Long>, CellTerms> cellTerms = new HashMap<>();
    List<Grouping> groupings = new ArrayList<>();
    for (RollupSet.Cells rollup : rollups) {
      List<long[]> terms = new ArrayList<>();
      terms.add(
          groupings.size() == ownIndex
              ? timesMs
              : cellTerms.computeIfAbsent(rollup.cellStartsMs(), RollupChecksums::createCellTerms)
                  .terms);
      rollup.dimensions().stream()
          .collect(Collectors.groupingBy(Dimension::getGroup))
          .forEach(
              (group, dimensions) -> {
                dimensionsByGroup.computeIfAbsent(group, _ -> new HashSet<>()).add(dimensions);
                terms.add(
                    termsByDimensions.computeIfAbsent(dimensions, _ -> new long[BATCH_ROW_COUNT]));
              });
      groupings.add(new Grouping(groupings.size(), rollup.typeCode(), terms));
    }
    groupings.sort(Comparator.comparingInt(Grouping::typeCode));
    long[] checksums = new long[rollups.size()];
    for (Scan scan : scans) {
      int endRow = (int) (scan.getRowCount() * (partIndex + 1L) / partCount);
      for (int startRow = (int) ((long) scan.getRowCount() * partIndex / partCount), rowCount;
          startRow < endRow;
          startRow += rowCount) {
        rowCount = Math.min(scan.countBatchRows(buffers, startRow), endRow - startRow);
        readWeights(scan, measures, startRow, rowCount);
        scan.readTimesMs(buffers, startRow, rowCount, timesMs);
        for (CellTerms cells : cellTerms.values()) {
          findCells(cells, rowCount);
        }
        for (var entry : dimensionsByGroup.entrySet()) {
          scan.readTupleCodes(buffers, entry.getKey(), startRow, rowCount, codes);
          for (List<Dimension> dimensions : entry.getValue()) {
            computeKeyTerms(scan.getDictionary(), dimensions, rowCount);
          }
        }
        addBatch(groupings, /* selectsTypes= */ !scan.isRollup(), rowCount, checksums);
      }
    }
    return checksums;
  }

  private void addBatch(
      List<Grouping> groupings, boolean selectsTypes, int rowCount, long[] checksums) {
    int selectedTypeCode = -1;
    for (Grouping grouping : groupings) {
      if (selectsTypes && grouping.typeCode != selectedTypeCode) {
        selectedTypeCode = grouping.typeCode;
        for (int row = 0; row < rowCount; row++) {
          typeWeights[row] = types[row] == selectedTypeCode ? weights[row] : 0;
        }
      }
      long[] keys = grouping.terms.getFirst();
      for (int index = 1; index < grouping.terms.size(); index++) {
        addTerms(keys, grouping.terms.get(index), rowCount, values);
        keys = values;
      }
      checksums[grouping.index] +=
          sumWeightedHashes(keys, selectedTypeCode < 0 ? weights : typeWeights, rowCount);
    }
  }

  private static void addTerms(long[] first, long[] second, int rowCount, long[] target) {
    for (int row = 0; row < rowCount; row++) {
      target[row] = first[row] + second[row];
    }
  }

  private static long sumWeightedHashes(long[] keys, long[] rowWeights, int rowCount) {
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      long hash = (keys[row] ^ (keys[row] >>> 32)) * 0x9e3779b97f4a7c15L;
      sum += ((hash ^ (hash >>> 29)) | 1) * rowWeights[row];
    }
    return sum;
  }

  private void readWeights(Scan scan, List<Measure> measures, int startRow, int rowCount) {
    if (scan.isRollup()) {
      Arrays.fill(weights, 0, rowCount, 0);
    } else {
      scan.readTypeCodes(buffers, startRow, rowCount, types);
      for (int row = 0; row < rowCount; row++) {
        weights[row] = countFactorsByType[types[row]];
      }
    }
    for (Measure measure : measures) {
      if ((scan.isRollup() || !measure.isCount())
          && scan.readMeasure(buffers, measure, startRow, rowCount, values) > 0) {
        addProducts(values, getFactor(measure), rowCount, weights);
      }
    }
  }

  private static void addProducts(long[] source, long factor, int rowCount, long[] target) {
    for (int row = 0; row < rowCount; row++) {
      target[row] += source[row] * factor;
    }
  }

  private static void addProducts(int[] source, long factor, int rowCount, long[] target) {
    for (int row = 0; row < rowCount; row++) {
      target[row] += source[row] * factor;
    }
  }

  private static CellTerms createCellTerms(List<Long> cellStartsMs) {
    long dayStartMs = Grain.DAY.getCellStart(cellStartsMs.getFirst());
    long[] startsByQuarter = new long[QUARTER_COUNT];
    for (long startMs : cellStartsMs) {
      Arrays.fill(
          startsByQuarter, (int) (startMs - dayStartMs) / QUARTER_MS, QUARTER_COUNT, startMs);
    }
    return new CellTerms(dayStartMs, startsByQuarter, new long[BATCH_ROW_COUNT]);
  }

  private void findCells(CellTerms cells, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int quarter = (int) (timesMs[row] - cells.dayStartMs) / QUARTER_MS;
      cells.terms[row] = cells.startsByQuarter[Math.clamp(quarter, 0, QUARTER_COUNT - 1)];
    }
  }

  /** Computes the terms of dimensions from their group's tuples in codes. */
  private void computeKeyTerms(
      StoreDictionary dictionary, List<Dimension> dimensions, int rowCount) {
    long[] terms = Objects.requireNonNull(termsByDimensions.get(dimensions));
    Arrays.fill(terms, 0, rowCount, 0);
    DimensionGroup group = dimensions.getFirst().getGroup();
    // All rows have one advertiser. A tuple's own code saves a cache miss for each of its values.
    if (dimensions.size() == group.getDimensionCount() - (group == DimensionGroup.AD ? 1 : 0)) {
      addProducts(codes, getFactor(dimensions.getFirst()), rowCount, terms);
      return;
    }
    for (Dimension dimension : dimensions) {
      dictionary.projectCodes(dimension, codes, rowCount, valueCodes);
      addProducts(valueCodes, getFactor(dimension), rowCount, terms);
    }
  }

  private long getFactor(Measure measure) {
    return createFactor(measure.getIndex());
  }

  private long getFactor(Dimension dimension) {
    return createFactor(Measure.MAX_COUNT + dimension.getNumber());
  }

  private long createFactor(int number) {
    return new SplittableRandom(seed + number).nextLong() | 1;
  }
}
