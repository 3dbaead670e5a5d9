package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.file.IntArray;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Estimates the rows of every cuboid from a sample of events.
 *
 * <p>An event that shares its row with m others adds 1 / (m + 1) rows. For a few of the sample's
 * events, m is taken to be Poisson distributed. Its mean follows from the frequency of the event's
 * value on each axis, and from one factor for the correlation of each pair of levels.
 */
final class SizeModel {
  private static final int MAX_PROBE_COUNT = 192;
  private static final int MAX_PAIR_SAMPLE_COUNT = 2048;

  /** With fewer pairs of equal values than this, two levels count as independent. */
  private static final int MIN_COLLISION_COUNT = 16;

  /** The count assumed for a value that the sample has only in the probe itself. */
  private static final double UNSEEN_COUNT = 0.2;

  private SizeModel() {}

  /** Returns the estimates by cuboid id. The sample has the codes of {@link Cuboid#BASE}. */
  static double[] estimateRowCounts(CubeRows sample, long eventCount, Translations translations) {
    int probeCount = Math.min(MAX_PROBE_COUNT, sample.size());
    int pairSampleCount =
        Math.min(sample.size(), Math.clamp(eventCount / 64, 256, MAX_PAIR_SAMPLE_COUNT));
    double[][][] frequencies = new double[Cuboid.AXIS_COUNT][][];
    int[][][] pairSamples = new int[Cuboid.AXIS_COUNT][][];
    for (int axis = 0; axis < Cuboid.AXIS_COUNT; axis++) {
      frequencies[axis] = new double[Cuboid.countLevels(axis)][];
      pairSamples[axis] = new int[Cuboid.countLevels(axis)][];
      for (int level = 0; level < Cuboid.countLevels(axis); level++) {
        int[] codes =
            readCodes(
                sample,
                axis,
                translations.findTranslation(axis, Cuboid.BASE.getLevel(axis), level));
        frequencies[axis][level] = estimateFrequencies(codes, selectEvenly(codes, probeCount));
        pairSamples[axis][level] = selectEvenly(codes, pairSampleCount);
      }
    }
    Map<List<int[]>, Double> liftsByPair = new HashMap<>();
    double[] rowCounts = new double[Cuboid.ALL.size()];
    for (Cuboid cuboid : Cuboid.ALL) {
      double[] shares = frequencies[0][cuboid.getLevel(0)].clone();
      for (int axis = 1; axis < Cuboid.AXIS_COUNT; axis++) {
        double lift = 1;
        for (int earlier = 0; earlier < axis; earlier++) {
          lift =
              Math.max(
                  lift,
                  liftsByPair.computeIfAbsent(
                      List.of(
                          pairSamples[earlier][cuboid.getLevel(earlier)],
                          pairSamples[axis][cuboid.getLevel(axis)]),
                      pair -> estimateLift(pair.getFirst(), pair.getLast())));
        }
        double[] axisShares = frequencies[axis][cuboid.getLevel(axis)];
        for (int probe = 0; probe < probeCount; probe++) {
          shares[probe] =
              Math.min(shares[probe] * Math.min(1, axisShares[probe] * lift), axisShares[probe]);
        }
      }
      double rowShareSum = 0;
      for (double share : shares) {
        // This is within 6% of (1 - e^-mean) / mean.
        double mean = share * (eventCount - 1);
        rowShareSum += (2 + mean) / (2 + mean * (2 + mean));
      }
      rowCounts[cuboid.getId()] = Math.max(1, eventCount * rowShareSum / probeCount);
    }
    return rowCounts;
  }

  private static int[] readCodes(CubeRows sample, int axis, IntArray translation) {
    int[] codes = new int[sample.size()];
    for (int row = 0; row < codes.length; row++) {
      int code = sample.getCode(row, axis);
      codes[row] = translation.getLength() == 0 ? code : translation.get(code);
    }
    return codes;
  }

  private static int[] selectEvenly(int[] codes, int count) {
    return IntStream.range(0, count)
        .map(index -> codes[(int) ((long) index * codes.length / count)])
        .toArray();
  }

  private static double[] estimateFrequencies(int[] codes, int[] probes) {
    int[] counts = new int[Arrays.stream(probes).max().orElseThrow() + 2];
    for (int code : codes) {
      counts[Math.min(code, counts.length - 1)]++;
    }
    return Arrays.stream(probes)
        .mapToDouble(
            code -> Math.max(UNSEEN_COUNT, counts[code] - 1) / Math.max(1, codes.length - 1))
        .toArray();
  }

  /** Returns how much more often two events agree in both codes than if these were independent. */
  private static double estimateLift(int[] first, int[] second) {
    double pairCount = first.length * (first.length - 1) / 2.0;
    double jointCount = countCollisions(first, second);
    return jointCount < MIN_COLLISION_COUNT
        ? 1
        : jointCount * pairCount / countCollisions(first, first) / countCollisions(second, second);
  }

  private static long countCollisions(int[] first, int[] second) {
    long[] keys = new long[4 * Integer.highestOneBit(first.length)];
    int[] counts = new int[keys.length];
    long collisionCount = 0;
    for (int row = 0; row < first.length; row++) {
      long key = ((long) first[row] << Integer.SIZE) | second[row];
      int slot = (int) ((key * 0x9E3779B97F4A7C15L) >>> 48) & (keys.length - 1);
      while (counts[slot] > 0 && keys[slot] != key) {
        slot = (slot + 1) & (keys.length - 1);
      }
      keys[slot] = key;
      collisionCount += counts[slot]++;
    }
    return collisionCount;
  }
}
