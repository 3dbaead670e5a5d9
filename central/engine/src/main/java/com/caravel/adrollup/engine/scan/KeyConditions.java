package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.TextColumn;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.ReportField;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import com.caravel.adrollup.model.query.TimeBucket;
import com.caravel.adrollup.model.query.TimeBuckets;
import com.caravel.adrollup.model.query.TimeGrain;
import com.caravel.adrollup.store.RowCondition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Creates conditions that keep or drop whole groups of {@code query}, from the keys of a result.
 */
public record KeyConditions(ConditionFactory factory, ReportQuery query) {
  /** Returns whether conditions on {@code key} can be created. */
  public static boolean supportsKey(ReportField key) {
    return key instanceof DimensionKey || key instanceof TimeGrain;
  }

  /**
   * Matches the groups that do not follow {@code row} of {@code groups} in {@code order}, which has
   * only keys.
   */
  public RowCondition matchKeysUpTo(List<SortKey> order, PartialResult groups, int row) {
    List<RowCondition> conjuncts = new ArrayList<>();
    List<RowCondition> earlierKeyPrecedes = new ArrayList<>();
    for (SortKey sortKey : order) {
      int keyIndex = query.groupBy().indexOf((GroupKey) sortKey.field());
      int sign = sortKey.descending() ? -1 : 1;
      List<RowCondition> alternatives = new ArrayList<>(earlierKeyPrecedes);
      alternatives.add(
          compareKey(groups, keyIndex, row, comparison -> Integer.signum(comparison) != sign));
      conjuncts.add(RowCondition.anyOf(alternatives));
      earlierKeyPrecedes.add(
          compareKey(groups, keyIndex, row, comparison -> Integer.signum(comparison) == -sign));
    }
    return RowCondition.allOf(conjuncts);
  }

  /** Matches at least the groups whose value of each key occurs in some row of {@code groups}. */
  public RowCondition matchValues(PartialResult groups) {
    return RowCondition.allOf(
        IntStream.range(0, query.groupBy().size())
            .filter(keyIndex -> supportsKey(query.groupBy().get(keyIndex)))
            .mapToObj(keyIndex -> matchValues(groups, keyIndex))
            .toList());
  }

  /**
   * Matches the groups whose key at {@code keyIndex} has a value of that column of {@code groups}.
   */
  public RowCondition matchValues(PartialResult groups, int keyIndex) {
    GroupKey key = query.groupBy().get(keyIndex);
    if (groups.getKeyColumn(keyIndex) instanceof TextColumn texts) {
      return factory.compileFilter(
          new Filter.TextIn(((DimensionKey) key).dimension(), texts.listDistinctValues()));
    }
    Set<Long> values =
        IntStream.range(0, groups.getRowCount())
            .mapToObj(row -> groups.getLongKey(keyIndex, row))
            .collect(Collectors.toSet());
    return key instanceof DimensionKey(Dimension dimension)
        ? factory.compileFilter(new Filter.IdIn(dimension, List.copyOf(values)))
        : matchTimeKey((TimeGrain) key, values::contains);
  }

  /**
   * Matches the rows for which {@code test} accepts the comparison of their key with {@code row}'s.
   */
  private RowCondition compareKey(PartialResult groups, int keyIndex, int row, IntPredicate test) {
    GroupKey key = query.groupBy().get(keyIndex);
    if (key instanceof DimensionKey(Dimension dimension) && !dimension.isNumeric()) {
      byte[] reference = groups.getTextKey(keyIndex, row);
      return factory.matchValues(
          dimension,
          dictionary -> {
            IntUnaryOperator comparator = dictionary.createComparator(dimension, reference);
            return code -> test.test(comparator.applyAsInt(code));
          });
    }
    long reference = groups.getLongKey(keyIndex, row);
    LongPredicate valueTest = value -> test.test(Long.compare(value, reference));
    return key instanceof DimensionKey(Dimension dimension)
        ? factory.matchValues(
            dimension, dictionary -> code -> valueTest.test(dictionary.getLong(dimension, code)))
        : matchTimeKey((TimeGrain) key, valueTest);
  }

  private RowCondition matchTimeKey(TimeGrain grain, LongPredicate valueTest) {
    LongUnaryOperator keyReader = createKeyReader(query, grain);
    return new RowCondition.Times(timeMs -> valueTest.test(keyReader.applyAsLong(timeMs)));
  }

  /** Returns a thread-safe function from a row's time to its value of {@code grain}. */
  static LongUnaryOperator createKeyReader(ReportQuery query, TimeGrain grain) {
    record Interval(long endMs, long value) {}
    TimeBuckets buckets = TimeBuckets.of(query);
    // All workers of a scan read it for nearly every row of a cube, so a hit takes no lock.
    NavigableMap<Long, Interval> intervalsByStartMs = new ConcurrentSkipListMap<>();
    return rowTimeMs -> {
      long timeMs = Math.max(rowTimeMs, query.fromMs());
      Map.Entry<Long, Interval> known = intervalsByStartMs.floorEntry(timeMs);
      if (known != null && timeMs < known.getValue().endMs) {
        return known.getValue().value;
      }
      synchronized (buckets) {
        TimeBucket bucket = buckets.findBucket(timeMs);
        long value = buckets.getKeyValue(grain, bucket.key());
        intervalsByStartMs.put(bucket.startMs(), new Interval(bucket.endMs(), value));
        return value;
      }
    };
  }
}
