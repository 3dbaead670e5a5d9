package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.event.Dimension;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The alternatives of an {@code any} that each list values of the same dimensions, such as pairs of
 * a creative and a placement. One lookup tests a row against all of them: a combination's number is
 * the sum of one <em>term</em> for each dimension's value. Immutable.
 */
public final class CombinationList {
  /** The term of a value that no alternative lists. It makes any number negative. */
  public static final long ABSENT_TERM = Long.MIN_VALUE / 4;

  private static final int MIN_ALTERNATIVE_COUNT = 4;

  /** The product of three counts of up to 2^20 values is far from the absent term. */
  private static final int MAX_DIMENSION_COUNT = 3;

  private static final int MAX_COMBINATION_COUNT = 1 << 20;

  private final List<Filter.Leaf> leaves;
  private final long[] multipliers;
  private final long[] sortedNumbers;

  /** The lists among the operands of an {@code any}, and its other operands. */
  public record Alternatives(List<CombinationList> lists, List<Filter> others) {}

  private CombinationList(List<List<Filter.Leaf>> alternatives) {
    int dimensionCount = alternatives.getFirst().size();
    leaves =
        IntStream.range(0, dimensionCount)
            .mapToObj(
                index -> mergeLeaves(alternatives.stream().map(all -> all.get(index)).toList()))
            .toList();
    multipliers = new long[dimensionCount];
    for (int index = 0; index < dimensionCount; index++) {
      multipliers[index] =
          index == 0 ? 1 : multipliers[index - 1] * countValues(leaves.get(index - 1));
    }
    sortedNumbers = alternatives.stream().flatMapToLong(this::streamNumbers).sorted().toArray();
  }

  public static Alternatives findLists(Filter.Any any) {
    Map<List<Dimension>, List<Filter>> operandsByDimensions = new LinkedHashMap<>();
    for (Filter operand : any.operands()) {
      operandsByDimensions
          .computeIfAbsent(
              listLeaves(operand).stream().map(Filter.Leaf::dimension).toList(),
              _ -> new ArrayList<>())
          .add(operand);
    }
    List<CombinationList> lists = new ArrayList<>();
    List<Filter> others = new ArrayList<>();
    operandsByDimensions.forEach(
        (dimensions, operands) -> {
          List<List<Filter.Leaf>> alternatives =
              operands.stream().map(CombinationList::listLeaves).toList();
          if (!dimensions.isEmpty()
              && operands.size() >= MIN_ALTERNATIVE_COUNT
              && alternatives.stream().mapToDouble(CombinationList::countCombinations).sum()
                  <= MAX_COMBINATION_COUNT) {
            lists.add(new CombinationList(alternatives));
          } else {
            others.addAll(operands);
          }
        });
    return new Alternatives(lists, others);
  }

  /** Returns for each dimension the {@code in} of all its values, which a match also passes. */
  public List<Filter.Leaf> getLeaves() {
    return leaves;
  }

  /** Returns the term of the value at valueIndex in the leaf at leafIndex. */
  public long getTerm(int leafIndex, int valueIndex) {
    return multipliers[leafIndex] * valueIndex;
  }

  public boolean containsNumber(long number) {
    return number >= 0 && Arrays.binarySearch(sortedNumbers, number) >= 0;
  }

  /** Returns the conjuncts of operand by dimension, or none unless it can be in a list. */
  private static List<Filter.Leaf> listLeaves(Filter operand) {
    List<Filter.Leaf> leaves =
        operand.getConjuncts().stream()
            .filter(
                conjunct -> conjunct instanceof Filter.IdIn || conjunct instanceof Filter.TextIn)
            .map(Filter.Leaf.class::cast)
            .filter(leaf -> countValues(leaf) > 0)
            .sorted(Comparator.comparing(Filter.Leaf::dimension))
            .toList();
    return leaves.size() <= MAX_DIMENSION_COUNT
            && leaves.stream().map(Filter.Leaf::dimension).distinct().count()
                == operand.getConjuncts().size()
        ? leaves
        : List.of();
  }

  private static int countValues(Filter.Leaf leaf) {
    return leaf instanceof Filter.IdIn ids
        ? ids.values().size()
        : ((Filter.TextIn) leaf).values().size();
  }

  private static double countCombinations(List<Filter.Leaf> alternative) {
    return alternative.stream()
        .mapToDouble(CombinationList::countValues)
        .reduce(1, (a, b) -> a * b);
  }

  private static Filter.Leaf mergeLeaves(List<Filter.Leaf> leaves) {
    Dimension dimension = leaves.getFirst().dimension();
    return dimension.isNumeric()
        ? new Filter.IdIn(
            dimension,
            leaves.stream().flatMap(leaf -> ((Filter.IdIn) leaf).values().stream()).toList())
        : new Filter.TextIn(
            dimension,
            leaves.stream().flatMap(leaf -> ((Filter.TextIn) leaf).values().stream()).toList());
  }

  private LongStream streamNumbers(List<Filter.Leaf> alternative) {
    LongStream numbers = LongStream.of(0);
    for (int index = 0; index < alternative.size(); index++) {
      long multiplier = multipliers[index];
      int[] valueIndexes = findIndexes(alternative.get(index), leaves.get(index));
      numbers =
          numbers.flatMap(
              number ->
                  Arrays.stream(valueIndexes).mapToLong(value -> number + multiplier * value));
    }
    return numbers;
  }

  private static int[] findIndexes(Filter.Leaf leaf, Filter.Leaf union) {
    return leaf instanceof Filter.IdIn ids
        ? findIndexes(ids.values(), ((Filter.IdIn) union).values())
        : findIndexes(((Filter.TextIn) leaf).values(), ((Filter.TextIn) union).values());
  }

  private static <T extends Comparable<T>> int[] findIndexes(List<T> values, List<T> sortedValues) {
    return values.stream()
        .mapToInt(value -> Collections.binarySearch(sortedValues, value))
        .toArray();
  }
}
