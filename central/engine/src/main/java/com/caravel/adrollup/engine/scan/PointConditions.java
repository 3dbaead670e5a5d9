package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeGrain;
import com.caravel.adrollup.store.RowCondition;
import com.caravel.adrollup.store.StoreDictionary;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * Creates the {@link RowCondition.Points} of {@code groups}, whose columns are the first keys of
 * {@code query}.
 */
public record PointConditions(ReportQuery query, PartialResult groups, int keyCount) {
  /** A dimension whose values have more tuples than this is left out. */
  private static final int MAX_TUPLE_COUNT = 1 << 15;

  /** Returns a condition that applies to tables of {@code minRowsPerPoint} for each group. */
  public RowCondition createCondition(long minRowsPerPoint) {
    List<RowCondition.Coordinate> coordinates = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      if (query.groupBy().get(keyIndex) instanceof DimensionKey(Dimension dimension)
          && dimension != Dimension.ADVERTISER) {
        coordinates.add(createCoordinate(dimension, keyIndex));
      }
    }
    return new RowCondition.Points(
        groups.getRowCount(), coordinates, indexByTime(), minRowsPerPoint * groups.getRowCount());
  }

  private RowCondition.Coordinate createCoordinate(Dimension dimension, int keyIndex) {
    Map<Object, Integer> indexesByValue = new LinkedHashMap<>();
    int[] valuesByPoint = new int[groups.getRowCount()];
    Arrays.setAll(
        valuesByPoint,
        row ->
            indexesByValue.computeIfAbsent(
                dimension.isNumeric()
                    ? groups.getLongKey(keyIndex, row)
                    : new String(groups.getTextKey(keyIndex, row), StandardCharsets.UTF_8),
                _ -> indexesByValue.size()));
    Map<StoreDictionary, List<int[]>> tuples = new ConcurrentHashMap<>();
    return new RowCondition.Coordinate(
        dimension,
        valuesByPoint,
        dictionary ->
            tuples.computeIfAbsent(
                dictionary, _ -> findTuples(dictionary, dimension, indexesByValue.keySet())));
  }

  private static List<int[]> findTuples(
      StoreDictionary dictionary, Dimension dimension, Set<Object> values) {
    List<int[]> tuplesByValue = new ArrayList<>();
    int remainingCount = MAX_TUPLE_COUNT;
    for (Object value : values) {
      int code =
          value instanceof Long id
              ? dictionary.findValueCode(dimension, id)
              : dictionary.findValueCode(dimension, (String) value);
      tuplesByValue.add(
          code < 0
              ? new int[0]
              : dictionary.findTuples(dimension, code).limit(remainingCount + 1L).toArray());
      remainingCount -= tuplesByValue.getLast().length;
      if (remainingCount < 0) {
        return List.of();
      }
    }
    return tuplesByValue;
  }

  private LongFunction<BitSet> indexByTime() {
    List<Integer> keyIndexes =
        IntStream.range(0, keyCount)
            .filter(index -> query.groupBy().get(index) instanceof TimeGrain)
            .boxed()
            .toList();
    Map<List<Long>, BitSet> pointsByKeys = new HashMap<>();
    IntStream.range(0, groups.getRowCount())
        .forEach(
            row ->
                pointsByKeys
                    .computeIfAbsent(
                        keyIndexes.stream().map(index -> groups.getLongKey(index, row)).toList(),
                        _ -> new BitSet())
                    .set(row));
    List<LongUnaryOperator> keyReaders =
        keyIndexes.stream()
            .map(
                index ->
                    KeyConditions.createKeyReader(query, (TimeGrain) query.groupBy().get(index)))
            .toList();
    return timeMs ->
        pointsByKeys.getOrDefault(
            keyReaders.stream().map(reader -> reader.applyAsLong(timeMs)).toList(), new BitSet());
  }
}
