package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.scan.KeyEncoder;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import java.util.function.IntUnaryOperator;

/**
 * The last group of a top-N so far, against which other groups are compared without materializing
 * them. It needs a narrow {@link SumLayout}. Not thread-safe.
 */
final class Cutoff {
  private final Term[] terms;

  /**
   * Compares one sort key of a group with the cutoff's; a positive result means that it follows.
   */
  @FunctionalInterface
  private interface Term {
    int compareGroup(long key, long[] sums, int offset);
  }

  Cutoff(ReportQuery query, SumLayout layout, KeyEncoder encoder, GroupBuffer groups, int row) {
    terms =
        query.getTotalOrder().stream()
            .map(
                sortKey ->
                    switch (sortKey.field()) {
                      case Metric metric ->
                          createMetricTerm(
                              MetricReader.of(metric, layout),
                              sortKey.descending(),
                              groups.sums,
                              row * layout.stride);
                      case GroupKey key ->
                          new KeyTerm(
                              encoder,
                              query.groupBy().indexOf(key),
                              sortKey.descending(),
                              groups.keys[row]);
                    })
            .toArray(Term[]::new);
  }

  boolean excludesGroup(long key, long[] sums, int offset) {
    for (Term term : terms) {
      int comparison = term.compareGroup(key, sums, offset);
      if (comparison != 0) {
        return comparison > 0;
      }
    }
    return false;
  }

  private static Term createMetricTerm(
      MetricReader reader, boolean descending, long[] cutoffSums, int cutoffOffset) {
    long cutoffRank = reader.readRank(cutoffSums, cutoffOffset, descending);
    return (_, sums, offset) -> Long.compare(reader.readRank(sums, offset, descending), cutoffRank);
  }

  /** Caches comparisons by code, because millions of groups may tie on the preceding metric. */
  private static final class KeyTerm implements Term {
    private static final int MAX_CACHED_CODE_COUNT = 1 << 16;
    private static final int UNCACHED_COMPARISON_COUNT = 256;

    private final KeyEncoder encoder;
    private final int keyIndex;
    private final int direction;
    private final IntUnaryOperator comparator;
    private int missCount;

    /** The comparison plus 2, or 0 if it is unknown. */
    private byte[] cache = new byte[0];

    KeyTerm(KeyEncoder encoder, int keyIndex, boolean descending, long cutoffKey) {
      this.encoder = encoder;
      this.keyIndex = keyIndex;
      direction = descending ? -1 : 1;
      comparator =
          encoder
              .getFields()
              .get(keyIndex)
              .createComparator(encoder.decodeField(cutoffKey, keyIndex));
    }

    @Override
    public int compareGroup(long key, long[] sums, int offset) {
      int code = encoder.decodeField(key, keyIndex);
      if (code < cache.length && cache[code] != 0) {
        return cache[code] - 2;
      }
      int comparison = direction * Integer.signum(comparator.applyAsInt(code));
      if (code < cache.length) {
        cache[code] = (byte) (comparison + 2);
      } else if (++missCount == UNCACHED_COMPARISON_COUNT) {
        cache =
            new byte
                [Math.min(MAX_CACHED_CODE_COUNT, encoder.getFields().get(keyIndex).getCodeCount())];
      }
      return comparison;
    }
  }
}
