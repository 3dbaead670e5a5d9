package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.result.KeyRestriction;
import com.caravel.adrollup.engine.result.RowScope;
import com.caravel.adrollup.model.query.CombinationList;
import com.caravel.adrollup.model.query.DerivedKey;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.serving.dictionary.ColumnValues;
import com.caravel.adrollup.serving.table.TupleFormat;
import com.caravel.adrollup.store.column.ByteOutput;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Evaluates a report's filter once for each distinct value, or for each key where those are fewer.
 *
 * @param rowCount about how many keys and entries the report reads without pruning
 */
record FilterCompiler(ReportQuery query, QueryAxes axes, long rowCount) {
  /** Testing a stored value costs about as much as adding this many tuples to a set. */
  private static final int CODES_PER_VALUE_TEST = 16;

  /** Returns the conjunction of {@code filter} and the restrictions of {@code scope} to values. */
  KeyFilter.Junction compileFilter(RowScope scope) {
    List<KeyFilter> conjuncts = new ArrayList<>(List.of(compileNode(query.filter(), false)));
    for (KeyRestriction restriction : scope.restrictions()) {
      if (restriction.relation() == KeyRestriction.Relation.IN) {
        QueryAxes.Column column =
            axes.findColumn((GroupKey) restriction.resolveKeys(query).getFirst().field());
        IntStream ranks = Arrays.stream(column.values().findRanks(restriction.decodeKeys(), 0));
        conjuncts.add(createSet(column, ranks, false));
      }
    }
    return join(true, conjuncts);
  }

  private KeyFilter compileNode(Filter filter, boolean negated) {
    return switch (filter) {
      case Filter.Not not -> compileNode(not.operand(), !negated);
      case Filter.All all -> compileJunction(all.operands(), !negated, negated);
      case Filter.Any any -> {
        CombinationList.Alternatives alternatives = CombinationList.findLists(any);
        yield joinOperands(
            Stream.concat(
                alternatives.lists().stream().map(list -> compileList(list, negated)),
                alternatives.others().stream().map(operand -> compileNode(operand, negated))),
            negated);
      }
      case Filter.TypeIn types -> {
        QueryAxes.Column column = axes.findColumn(DerivedKey.TYPE);
        List<String> names =
            types.types().stream().map(type -> QueryAxes.findTypeName(query, type)).toList();
        yield createSet(column, findTexts(column.values(), names), negated);
      }
      case Filter.Leaf leaf -> {
        QueryAxes.Column column = axes.findColumn(new DimensionKey(leaf.dimension()));
        ColumnValues values = column.values();
        boolean isSearchable = leaf instanceof Filter.TextIn || leaf instanceof Filter.StartsWith;
        long setCost =
            isSearchable
                ? values.getRanksByCode().length / CODES_PER_VALUE_TEST
                : values.getValueCount();
        yield leaf instanceof Filter.TextLeaf text && rowCount < setCost
            ? new KeyFilter.CodeTest(
                column.axis(),
                code -> matchesRank(values, text, values.getRanksByCode()[code]) != negated)
            : createSet(column, findRanks(values, leaf), negated);
      }
    };
  }

  private KeyFilter compileJunction(List<Filter> operands, boolean requiresAll, boolean negated) {
    return joinOperands(
        operands.stream().map(operand -> compileNode(operand, negated)), requiresAll);
  }

  private KeyFilter compileList(CombinationList list, boolean negated) {
    List<Filter.Leaf> leaves = list.getLeaves();
    List<Integer> listAxes = new ArrayList<>();
    List<IntToLongFunction> terms = new ArrayList<>();
    for (Filter.Leaf leaf : leaves) {
      int leafIndex = terms.size();
      QueryAxes.Column column = axes.findColumn(new DimensionKey(leaf.dimension()));
      int[] ranks =
          (leaf instanceof Filter.TextIn texts
                  ? findTexts(column.values(), texts.values())
                  : findRanks(column.values(), leaf))
              .toArray();
      int[] valueIndexesByRank = new int[column.values().getValueCount()];
      Arrays.fill(valueIndexesByRank, -1);
      for (int index = 0; index < ranks.length; index++) {
        if (ranks[index] >= 0) {
          valueIndexesByRank[ranks[index]] = index;
        }
      }
      int[] ranksByCode = column.values().getRanksByCode();
      listAxes.add(column.axis());
      terms.add(
          code -> {
            int valueIndex = valueIndexesByRank[ranksByCode[code]];
            return valueIndex < 0
                ? CombinationList.ABSENT_TERM
                : list.getTerm(leafIndex, valueIndex);
          });
    }
    return joinOperands(
        Stream.concat(
            leaves.stream().map(leaf -> compileNode(leaf, negated)),
            Stream.of(
                    new KeyFilter.Combinations(
                        listAxes, terms, number -> list.containsNumber(number) != negated))
                .filter(_ -> leaves.size() > 1)),
        !negated);
  }

  private static KeyFilter joinOperands(Stream<KeyFilter> operands, boolean requiresAll) {
    KeyFilter.Junction junction = join(requiresAll, operands.toList());
    return junction.operands().size() == 1 ? junction.operands().getFirst() : junction;
  }

  /** Returns a junction without nested ones of its kind, and with one set for each axis. */
  private static KeyFilter.Junction join(boolean requiresAll, List<KeyFilter> operands) {
    Map<Integer, KeyFilter.CodeSet> setsByAxis = new TreeMap<>();
    List<KeyFilter> others = new ArrayList<>();
    Deque<KeyFilter> pending = new ArrayDeque<>(operands);
    while (!pending.isEmpty()) {
      switch (pending.pop()) {
        case KeyFilter.CodeSet set ->
            setsByAxis.merge(set.axis, set, (left, right) -> left.combineWith(right, requiresAll));
        case KeyFilter.Junction junction when junction.requiresAll() == requiresAll ->
            pending.addAll(junction.operands());
        case KeyFilter other -> others.add(other);
      }
    }
    return new KeyFilter.Junction(
        requiresAll, Stream.concat(setsByAxis.values().stream(), others.stream()).toList());
  }

  /** Returns the ranks of the matching values, and a negative number for each that is absent. */
  private static IntStream findRanks(ColumnValues values, Filter.Leaf leaf) {
    return switch (leaf) {
      case Filter.IdIn ids ->
          ids.values().stream()
              .mapToInt(
                  id -> {
                    ByteOutput encoded = new ByteOutput();
                    TupleFormat.writeNumber(id, encoded);
                    return values.findRank(encoded);
                  });
      case Filter.IdBetween bounds ->
          IntStream.range(0, values.getValueCount())
              .filter(rank -> bounds.matchesId(values.getNumber(rank)));
      case Filter.TextIn texts ->
          findTexts(values, texts.values())
              .filter(rank -> rank >= 0 && matchesRank(values, texts, rank));
      case Filter.StartsWith prefixes
          when prefixes.values().stream()
              .allMatch(StandardCharsets.UTF_8.newEncoder()::canEncode) ->
          // The values with a prefix follow it directly.
          findTexts(values, prefixes.values())
              .flatMap(
                  rank ->
                      IntStream.iterate(
                          Math.max(rank, -1 - rank),
                          next ->
                              next < values.getValueCount() && matchesRank(values, prefixes, next),
                          next -> next + 1));
      case Filter.TextLeaf text ->
          IntStream.range(0, values.getValueCount())
              .filter(rank -> matchesRank(values, text, rank));
    };
  }

  private static boolean matchesRank(ColumnValues values, Filter.TextLeaf leaf, int rank) {
    return leaf.matchesText(new String(values.getText(rank), StandardCharsets.UTF_8));
  }

  private static IntStream findTexts(ColumnValues values, List<String> texts) {
    return texts.stream()
        .mapToInt(
            text -> {
              ByteOutput encoded = new ByteOutput();
              QueryAxes.writeText(text, encoded);
              return values.findRank(encoded);
            });
  }

  private static KeyFilter.CodeSet createSet(
      QueryAxes.Column column, IntStream ranks, boolean negated) {
    byte[] matchesByRank = new byte[column.values().getValueCount()];
    ranks.filter(rank -> rank >= 0).forEach(rank -> matchesByRank[rank] = 1);
    int[] ranksByCode = column.values().getRanksByCode();
    long[] words = new long[Math.ceilDiv(ranksByCode.length, Long.SIZE)];
    for (int index = 0; index < words.length; index++) {
      long word = 0;
      int end = Math.min(ranksByCode.length, (index + 1) * Long.SIZE);
      for (int code = index * Long.SIZE; code < end; code++) {
        word |= (long) matchesByRank[ranksByCode[code]] << code;
      }
      words[index] = negated ? ~word : word;
    }
    return new KeyFilter.CodeSet(column.axis(), words);
  }
}
