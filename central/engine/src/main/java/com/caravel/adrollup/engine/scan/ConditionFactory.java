package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.CombinationList;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.store.RowCondition;
import com.caravel.adrollup.store.StoreDictionary;
import com.caravel.adrollup.store.TupleSet;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates the {@link RowCondition}s of one query, whose tables come from {@code memory}. */
public record ConditionFactory(DictionaryCache dictionaries, MemoryQuota.Account memory) {
  /** Testing a text costs as much as looking up this many rows' cached results. */
  private static final int ROWS_PER_TEXT_TEST = 8;

  /** Up to this many values, a text test's results are kept in a table with a byte for each. */
  private static final int MAX_TABLE_VALUE_COUNT = 1 << 22;

  /** Beyond that, it is cached if each value is in at least this many tuples. */
  private static final int MIN_TUPLES_PER_CACHED_VALUE = 2;

  private static final int MAX_CACHED_VALUE_COUNT = 1 << 14;

  /** Returns {@code filter} with the conjuncts that are likely to reject the most rows first. */
  public RowCondition compileFilter(Filter filter) {
    return switch (filter) {
      case Filter.Not not -> compileFilter(not.operand()).negate();
      case Filter.All all ->
          RowCondition.allOf(
              all.operands().stream()
                  .sorted(Comparator.comparingInt(ConditionFactory::rankSelectivity))
                  .map(this::compileFilter)
                  .toList());
      case Filter.Any any -> {
        CombinationList.Alternatives alternatives = CombinationList.findLists(any);
        yield RowCondition.anyOf(
            Stream.concat(
                    alternatives.lists().stream().map(this::compileList),
                    alternatives.others().stream().map(this::compileFilter))
                .toList());
      }
      case Filter.TypeIn(List<EventType> types) ->
          new RowCondition.Types(types.stream().mapToInt(type -> 1 << type.getCode()).sum());
      case Filter.IdBetween bounds ->
          matchValues(
              bounds.dimension(),
              view -> code -> bounds.matchesId(view.getLong(bounds.dimension(), code)));
      case Filter.IdIn ids -> matchCodes(ids);
      case Filter.TextIn texts -> matchCodes(texts);
      case Filter.TextLeaf pattern ->
          matchSets(pattern.dimension(), dictionary -> matchPattern(dictionary, pattern));
    };
  }

  /**
   * Matches the rows whose value code passes the test that {@code tests} gives for its dictionary.
   */
  RowCondition matchValues(
      Dimension dimension, Function<DictionaryCache.View, IntPredicate> tests) {
    return matchSets(
        dimension, view -> new ValueSet(view, dimension, tests.apply(view), 0, memory));
  }

  private RowCondition matchSets(
      Dimension dimension, Function<DictionaryCache.View, TupleSet> viewSets) {
    Map<StoreDictionary, TupleSet> sets = new ConcurrentHashMap<>();
    Function<StoreDictionary, TupleSet> setFactory = viewSets.compose(dictionaries::createView);
    return new RowCondition.Values(
        dimension, dictionary -> sets.computeIfAbsent(dictionary, setFactory), false);
  }

  private ValueSet matchPattern(StoreDictionary dictionary, Filter.TextLeaf pattern) {
    Dimension dimension = pattern.dimension();
    IntPredicate test =
        code ->
            pattern.matchesText(
                new String(dictionary.getUtf8(dimension, code), StandardCharsets.UTF_8));
    int valueCount = dictionary.getValueCount(dimension);
    if (valueCount <= MAX_TABLE_VALUE_COUNT && memory.tryReserve(valueCount)) {
      return new ValueSet(
          dictionary,
          dimension,
          cacheAllResults(test, valueCount),
          (long) ROWS_PER_TEXT_TEST * valueCount,
          memory);
    }
    boolean hasRepeatedValues =
        valueCount <= dictionary.getTupleCount(dimension.getGroup()) / MIN_TUPLES_PER_CACHED_VALUE;
    return new ValueSet(
        dictionary,
        dimension,
        hasRepeatedValues ? cacheRecentResults(test, valueCount) : test,
        0,
        memory);
  }

  /** An element is 0 until it is tested, then 1 or -1. Racing threads write the same value. */
  private static IntPredicate cacheAllResults(IntPredicate test, int valueCount) {
    byte[] results = new byte[valueCount];
    return code -> {
      // The dictionary may have grown since valueCount was read.
      if (code >= results.length) {
        return test.test(code);
      }
      byte result = results[code];
      if (result == 0) {
        result = (byte) (test.test(code) ? 1 : -1);
        results[code] = result;
      }
      return result > 0;
    };
  }

  private IntPredicate cacheRecentResults(IntPredicate test, int valueCount) {
    CodeCache cache =
        new CodeCache(
            Math.min(valueCount, MAX_CACHED_VALUE_COUNT), memory, code -> test.test(code) ? 1 : 0);
    return code -> cache.applyAsInt(code) == 1;
  }

  private RowCondition matchCodes(Filter.Leaf leaf) {
    return matchSets(
        leaf.dimension(),
        view -> ValueSet.ofCodes(view, leaf.dimension(), findCodes(view, leaf), memory));
  }

  /** Returns the code of each value of an {@code in}, which is negative if dictionary lacks it. */
  private static IntStream findCodes(StoreDictionary dictionary, Filter.Leaf leaf) {
    Dimension dimension = leaf.dimension();
    return leaf instanceof Filter.IdIn ids
        ? ids.values().stream().mapToInt(id -> dictionary.findValueCode(dimension, id))
        : ((Filter.TextIn) leaf)
            .values().stream().mapToInt(text -> dictionary.findValueCode(dimension, text));
  }

  /** The conjuncts for single dimensions skip blocks, and leave few rows for the lookup. */
  private RowCondition compileList(CombinationList list) {
    List<Filter.Leaf> leaves = list.getLeaves();
    RowCondition values = RowCondition.allOf(leaves.stream().map(this::matchCodes).toList());
    if (leaves.size() == 1) {
      return values;
    }
    Map<StoreDictionary, List<IntToLongFunction>> terms = new ConcurrentHashMap<>();
    Function<StoreDictionary, List<IntToLongFunction>> termFactory =
        dictionary ->
            IntStream.range(0, leaves.size())
                .mapToObj(index -> createTerms(dictionaries.createView(dictionary), list, index))
                .toList();
    return values.and(
        new RowCondition.Combinations(
            leaves.stream().map(Filter.Leaf::dimension).toList(),
            dictionary -> terms.computeIfAbsent(dictionary, termFactory),
            list::containsNumber));
  }

  private static IntToLongFunction createTerms(
      StoreDictionary dictionary, CombinationList list, int leafIndex) {
    Filter.Leaf leaf = list.getLeaves().get(leafIndex);
    int[] codes = findCodes(dictionary, leaf).toArray();
    // Each entry has a code above its value's index.
    long[] entries =
        IntStream.range(0, codes.length)
            .filter(index -> codes[index] >= 0)
            .mapToLong(index -> ((long) codes[index] << Integer.SIZE) | index)
            .sorted()
            .toArray();
    int[] sortedCodes =
        Arrays.stream(entries).mapToInt(entry -> (int) (entry >>> Integer.SIZE)).toArray();
    return tuple -> {
      int position =
          Arrays.binarySearch(sortedCodes, dictionary.getValueCode(leaf.dimension(), tuple));
      return position < 0
          ? CombinationList.ABSENT_TERM
          : list.getTerm(leafIndex, (int) entries[position]);
    };
  }

  private static int rankSelectivity(Filter filter) {
    return filter instanceof Filter.Leaf leaf
            && (leaf instanceof Filter.IdIn || leaf instanceof Filter.TextIn)
        ? leaf.dimension().getGroup().getIndex()
        : DimensionGroup.MAX_COUNT;
  }
}
