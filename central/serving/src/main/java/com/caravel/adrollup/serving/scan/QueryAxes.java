package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.DerivedKey;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeBuckets;
import com.caravel.adrollup.model.query.TimeGrain;
import com.caravel.adrollup.serving.dictionary.ColumnValues;
import com.caravel.adrollup.serving.dictionary.MergedDictionary;
import com.caravel.adrollup.serving.dictionary.Translation;
import com.caravel.adrollup.serving.dictionary.TupleDictionary;
import com.caravel.adrollup.serving.dictionary.UnionCache;
import com.caravel.adrollup.serving.table.Axis;
import com.caravel.adrollup.serving.table.TupleFormat;
import com.caravel.adrollup.serving.table.TupleList;
import com.caravel.adrollup.store.column.ByteOutput;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The axes of one report, each with a dictionary for all of its sources: the advertiser and its
 * currency, the event type, the time keys, and then the stored axes. Immutable.
 */
final class QueryAxes {
  static final int ADVERTISER = 0;
  static final int TYPE = 1;
  static final int TIME = 2;
  static final int FIRST_STORED = 3;

  private final List<TupleDictionary> dictionaries = new ArrayList<>();

  /** By axis, the key that each column stands for. */
  private final List<List<? extends GroupKey>> keys = new ArrayList<>();

  /** A column of an axis. */
  record Column(int axis, int index, ColumnValues values) {}

  /** Creates the dictionaries, and fills in the translations and time codes of {@code sources}. */
  QueryAxes(ReportQuery query, List<Source> sources, UnionCache unions) {
    addConstantAxis(
        List.of(new DimensionKey(Dimension.ADVERTISER), DerivedKey.CURRENCY),
        List.of(true, false),
        sources,
        (source, tuple) -> {
          long advertiser = source.section.advertiser();
          TupleFormat.writeNumber(advertiser, tuple);
          writeText(query.getCurrency(advertiser, query.fromMs()), tuple);
        });
    addConstantAxis(
        List.of(DerivedKey.TYPE),
        List.of(false),
        sources,
        (source, tuple) ->
            writeText(findTypeName(query, source.getType(source.typeIndexes[0])), tuple));
    addTimeAxis(query, sources.stream().map(source -> source.runs).distinct().toList());
    for (Axis axis : Axis.listAxes(query.getRequiredDimensions())) {
      int index = dictionaries.size();
      MergedDictionary union =
          unions.getUnion(
              axis, sources.stream().map(source -> source.getStoredDictionary(index)).toList());
      for (Source source : sources) {
        source.translations[index] = union.getTranslation(source.getStoredDictionary(index));
      }
      dictionaries.add(union.dictionary());
      keys.add(axis.dimensions().stream().map(DimensionKey::new).toList());
    }
  }

  /** Only a report by type needs the names, which its schema may be too old to have. */
  static String findTypeName(ReportQuery query, EventType type) {
    return query.groupBy().contains(DerivedKey.TYPE)
        ? query.schema().getTypeName(type)
        : type.toString();
  }

  static void writeText(String text, ByteOutput target) {
    TupleFormat.writeText(text.getBytes(StandardCharsets.UTF_8), target);
  }

  int getAxisCount() {
    return dictionaries.size();
  }

  TupleDictionary getDictionary(int axis) {
    return dictionaries.get(axis);
  }

  /** Returns the column of a key that the report groups or filters by. */
  Column findColumn(GroupKey key) {
    int axis = 0;
    while (!keys.get(axis).contains(key)) {
      axis++;
    }
    int index = keys.get(axis).indexOf(key);
    return new Column(axis, index, dictionaries.get(axis).getColumn(index));
  }

  /** Adds an axis on which each source has one tuple. */
  private void addConstantAxis(
      List<GroupKey> axisKeys,
      List<Boolean> numericColumns,
      List<Source> sources,
      BiConsumer<Source, ByteOutput> encoder) {
    int[] codes =
        addAxis(
            axisKeys,
            numericColumns,
            sources.size(),
            (index, tuple) -> encoder.accept(sources.get(index), tuple));
    for (int index = 0; index < codes.length; index++) {
      sources.get(index).translations[dictionaries.size() - 1] = new Translation(codes[index]);
    }
  }

  private void addTimeAxis(ReportQuery query, List<CellRuns> allRuns) {
    List<TimeGrain> grains = query.getTimeGrains();
    TimeBuckets buckets = TimeBuckets.of(query);
    long[] bucketKeys =
        allRuns.stream().flatMapToLong(runs -> Arrays.stream(runs.bucketKeys)).toArray();
    int[] codes =
        addAxis(
            grains,
            Collections.nCopies(grains.size(), true),
            bucketKeys.length,
            (index, tuple) -> {
              for (TimeGrain grain : grains) {
                TupleFormat.writeNumber(buckets.getKeyValue(grain, bucketKeys[index]), tuple);
              }
            });
    int start = 0;
    for (CellRuns runs : allRuns) {
      System.arraycopy(codes, start, runs.timeCodes, 0, runs.getRunCount());
      start += runs.getRunCount();
    }
  }

  /** Adds an axis of {@code count} encoded tuples, and returns their codes. */
  private int[] addAxis(
      List<? extends GroupKey> axisKeys,
      List<Boolean> numericColumns,
      int count,
      BiConsumer<Integer, ByteOutput> encoder) {
    TupleList tuples = new TupleList();
    ByteOutput tuple = new ByteOutput();
    for (int index = 0; index < count; index++) {
      tuple.setLength(0);
      encoder.accept(index, tuple);
      tuples.addTuple(tuple.getBytes(), 0, tuple.getLength());
    }
    int[] codes = new int[count];
    dictionaries.add(TupleDictionary.sortTuples(new TupleFormat(numericColumns), tuples, codes));
    keys.add(axisKeys);
    return codes;
  }
}
