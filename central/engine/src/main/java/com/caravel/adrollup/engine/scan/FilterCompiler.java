package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.store.StoreDictionary;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Translates a {@link Filter} to predicates over one dictionary's codes. */
public final class FilterCompiler {
  private final ScanSet scans;
  private final StoreDictionary dictionary;

  private FilterCompiler(ScanSet scans) {
    this.scans = scans;
    dictionary = scans.getDictionary();
  }

  /** Returns predicates that must all hold, those likely to reject the most rows first. */
  public static List<RowPredicate> compileConjuncts(Filter filter, ScanSet scans) {
    return new FilterCompiler(scans).compileFilter(filter, false);
  }

  /** Pushes negation down to the leaves by De Morgan's laws, and returns a conjunction. */
  private List<RowPredicate> compileFilter(Filter filter, boolean negated) {
    return switch (filter) {
      case Filter.Not not -> compileFilter(not.operand(), !negated);
      case Filter.All all ->
          negated
              ? compileDisjunction(all.operands(), true)
              : compileConjunction(all.operands(), false);
      case Filter.Any any ->
          negated
              ? compileConjunction(any.operands(), true)
              : compileDisjunction(any.operands(), false);
      case Filter.TypeIn(List<EventType> types) ->
          List.of(
              CodePredicate.ofCodes(
                  RowBatch::readTypeCodes,
                  EventType.COUNT,
                  code -> types.contains(EventType.fromCode(code)) != negated,
                  false,
                  scans));
      case Filter.Leaf leaf -> List.of(compileLeaf(leaf, negated));
    };
  }

  private List<RowPredicate> compileConjunction(List<Filter> operands, boolean negated) {
    return operands.stream()
        .sorted(Comparator.comparingDouble(operand -> negated ? 1 : estimateSelectivity(operand)))
        .flatMap(operand -> compileFilter(operand, negated).stream())
        .toList();
  }

  private List<RowPredicate> compileDisjunction(List<Filter> operands, boolean negated) {
    List<RowPredicate> alternatives =
        operands.stream()
            .map(operand -> RowPredicate.allOf(compileFilter(operand, negated)))
            .toList();
    return List.of(RowPredicate.anyOf(alternatives));
  }

  private RowPredicate compileLeaf(Filter.Leaf leaf, boolean negated) {
    Dimension dimension = leaf.dimension();
    IntPredicate evaluator =
        switch (leaf) {
          case Filter.IdIn ids ->
              matchCodes(
                  ids.values().stream().mapToInt(id -> dictionary.findValueCode(dimension, id)));
          case Filter.TextIn texts ->
              matchCodes(
                  texts.values().stream()
                      .mapToInt(text -> dictionary.findValueCode(dimension, text)));
          case Filter.TextLeaf pattern ->
              code ->
                  pattern.matchesText(
                      new String(dictionary.getUtf8(dimension, code), StandardCharsets.UTF_8));
        };
    boolean readsValues = !(leaf instanceof Filter.IdIn || leaf instanceof Filter.TextIn);
    return CodePredicate.ofValues(
        dimension, negated ? evaluator.negate() : evaluator, readsValues, scans);
  }

  private static IntPredicate matchCodes(IntStream codes) {
    int[] sortedCodes = codes.sorted().toArray();
    return code -> Arrays.binarySearch(sortedCodes, code) >= 0;
  }

  private double estimateSelectivity(Filter filter) {
    return switch (filter) {
      case Filter.IdIn ids ->
          ids.values().size() / (1.0 + dictionary.getValueCount(ids.dimension()));
      case Filter.TextIn texts ->
          texts.values().size() / (1.0 + dictionary.getValueCount(texts.dimension()));
      default -> 1;
    };
  }
}
