package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.model.BinarySearch;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * Estimates the keys and entries of every rollup of a section, from the entries of its base rollup.
 *
 * <p>An entry that shares a rollup's key with m others adds 1 / (m + 1) keys. For some <i>probe</i>
 * entries, m follows from the entries of a sample that agree with the probe on that rollup's
 * columns. Where too few agree, the last axis is taken to be independent of the others.
 */
final class RollupSizes {
  private static final int MAX_SAMPLE_SIZE = 16_384;
  private static final int MIN_PROBE_COUNT = 16;
  private static final int MAX_PROBE_COUNT = 256;
  private static final int ENTRIES_PER_PROBE = 512;
  private static final int MIN_TRUSTED_MATCH_COUNT = 3;

  final double[] keyCounts;
  final double[] entryCounts;

  private final RollupLattice lattice;
  private final RowLayout layout;
  private final int sampleSize;

  /** By axis and depth minus 1, the code of each sampled entry. */
  private final int[][][] sample;

  RollupSizes(RollupLattice lattice, RowLayout layout, RowSet entries, int[] dailySlots)
      throws IOException {
    this.lattice = lattice;
    this.layout = layout;
    keyCounts = new double[lattice.size];
    entryCounts = new double[lattice.size];
    sampleSize = (int) Math.min(MAX_SAMPLE_SIZE, entries.count());
    sample = new int[layout.axes.size()][][];
    Arrays.setAll(sample, axis -> new int[layout.axes.get(axis).getDepth()][sampleSize]);
    int[] slots = drawSample(entries);
    int[] slotCounts = new int[layout.typeCount * layout.cellCount];
    Arrays.stream(slots).forEach(slot -> slotCounts[slot]++);
    int[] dailyCounts = new int[slotCounts.length];
    Arrays.stream(slots).forEach(slot -> dailyCounts[dailySlots[slot]]++);
    int probeCount =
        Math.min(
            sampleSize,
            Math.clamp(entries.count() / ENTRIES_PER_PROBE, MIN_PROBE_COUNT, MAX_PROBE_COUNT));
    double entriesPerProbe = (double) entries.count() / probeCount;
    for (int index = 0; index < probeCount; index++) {
      int probe = (int) ((2L * index + 1) * sampleSize / (2L * probeCount));
      double slotShare = (double) slotCounts[slots[probe]] / sampleSize;
      double dailyShare = (double) dailyCounts[dailySlots[slots[probe]]] / sampleSize;
      double[] shares = estimateShares(probe);
      for (int id = 0; id < lattice.size; id++) {
        double otherCount = shares[id] * entries.count();
        keyCounts[id] += entriesPerProbe * expectReciprocal(otherCount);
        entryCounts[id] +=
            entriesPerProbe
                * expectReciprocal(otherCount * (lattice.isDaily(id) ? dailyShare : slotShare));
      }
    }
  }

  /** Approximates the mean of 1 / (m + 1) for a Poisson-distributed m. */
  private static double expectReciprocal(double mean) {
    return (2 + mean) / (2 + mean * (2 + mean));
  }

  /** Fills {@link #sample} with one entry from each equal part, and returns their slots. */
  private int[] drawSample(RowSet entries) throws IOException {
    long count = entries.count();
    RandomGenerator random = new SplittableRandom(count);
    long[] rows = new long[sampleSize];
    Arrays.setAll(
        rows,
        index -> random.nextLong(count * index / sampleSize, count * (index + 1) / sampleSize));
    int[] slots = new int[sampleSize];
    AtomicLong visitedCount = new AtomicLong();
    entries.visitChunks(
        chunk -> {
          long start = visitedCount.getAndAdd(chunk.count());
          for (int index = BinarySearch.findFirst(sampleSize, other -> rows[other] >= start);
              index < sampleSize && rows[index] < start + chunk.count();
              index++) {
            slots[index] = (int) chunk.getWord(rows[index] - start, layout.keyWordCount);
            copyCodes(chunk, rows[index] - start, index);
          }
        });
    return slots;
  }

  private void copyCodes(Rows rows, long row, int index) {
    for (int axis = 0; axis < sample.length; axis++) {
      int code = layout.getCode(rows.getWord(row, layout.getWord(axis)), axis);
      for (int depth = sample[axis].length; depth > 0; depth--) {
        sample[axis][depth - 1][index] = code;
        code = layout.axes.get(axis).getPrefixCode(code, depth, depth - 1);
      }
    }
  }

  /** Returns, by id, the share of the other entries that have the probe's key. */
  private double[] estimateShares(int probe) {
    int[] matchCounts = countMatches(probe);
    // An irregular base keeps a share of 0, since few events agree on all declared dimensions.
    double[] shares = new double[lattice.size];
    for (int id = 0; id < lattice.regularSize; id++) {
      int otherCount = matchCounts[id] - 1;
      if (otherCount >= MIN_TRUSTED_MATCH_COUNT) {
        shares[id] = (double) otherCount / sampleSize;
        continue;
      }
      double share = 0;
      double maxShare = (otherCount + 1.0) / sampleSize;
      for (int axis = 0; axis < sample.length; axis++) {
        int depth = lattice.depths[id][axis];
        int axisId = depth * lattice.steps[axis];
        if (axisId == id) {
          double uniformShare = 1.0 / layout.axes.get(axis).countCodes(depth);
          share = Math.max(share, Math.max((double) otherCount / sampleSize, uniformShare / 2));
        } else if (depth > 0) {
          share = Math.max(share, shares[id - axisId] * shares[axisId]);
        }
        if (depth > 0) {
          maxShare = Math.min(maxShare, shares[id - lattice.steps[axis]]);
        }
      }
      shares[id] = Math.min(share, maxShare);
    }
    if (lattice.isDaily(0)) {
      System.arraycopy(shares, 0, shares, lattice.regularSize, lattice.regularSize);
    }
    return shares;
  }

  /**
   * Counts, by id, the sampled entries that agree with the probe on all of the rollup's columns.
   */
  private int[] countMatches(int probe) {
    int[] deepestIds = new int[sampleSize];
    for (int axis = 0; axis < lattice.builtInAxisCount; axis++) {
      int step = lattice.steps[axis];
      for (int[] codes : Arrays.copyOf(sample[axis], lattice.maxDepths[axis])) {
        int code = codes[probe];
        for (int index = 0; index < sampleSize; index++) {
          deepestIds[index] += step & (((codes[index] ^ code) - 1) >> (Integer.SIZE - 1));
        }
      }
    }
    int[] counts = new int[lattice.size];
    for (int id : deepestIds) {
      counts[id]++;
    }
    for (int axis = lattice.builtInAxisCount; axis < sample.length; axis++) {
      int[] codes = sample[axis][0];
      int code = codes[probe];
      int step = lattice.steps[axis];
      for (int index = 0; index < sampleSize; index++) {
        counts[step + deepestIds[index]] += ((codes[index] ^ code) - 1) >>> (Integer.SIZE - 1);
      }
    }
    for (int axis = 0; axis < lattice.builtInAxisCount; axis++) {
      for (int id = lattice.regularSize - 1; id > 0; id--) {
        if (lattice.depths[id][axis] > 0) {
          counts[id - lattice.steps[axis]] += counts[id];
        }
      }
    }
    return counts;
  }
}
