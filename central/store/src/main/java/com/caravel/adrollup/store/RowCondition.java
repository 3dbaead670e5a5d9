package com.caravel.adrollup.store;

import com.caravel.adrollup.model.event.Dimension;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** A predicate over rows, in a form with which a cube can skip whole blocks. Thread-safe. */
public sealed interface RowCondition {
  static RowCondition matchAll() {
    return new Junction(true, List.of());
  }

  /** Returns the conjunction of operands, without nested conjunctions. */
  static RowCondition allOf(List<RowCondition> operands) {
    List<RowCondition> conjuncts =
        operands.stream().flatMap(operand -> operand.getConjuncts().stream()).toList();
    return conjuncts.size() == 1 ? conjuncts.getFirst() : new Junction(true, conjuncts);
  }

  static RowCondition anyOf(List<RowCondition> operands) {
    return operands.size() == 1 ? operands.getFirst() : new Junction(false, List.copyOf(operands));
  }

  default RowCondition and(RowCondition other) {
    return allOf(List.of(this, other));
  }

  /** Returns the conditions whose conjunction this is. */
  default List<RowCondition> getConjuncts() {
    return this instanceof Junction junction && junction.requiresAll()
        ? junction.operands()
        : List.of(this);
  }

  /** Returns the conditions at the leaves of this one's tree of junctions. */
  default Stream<RowCondition> streamLeaves() {
    return this instanceof Junction junction
        ? junction.operands().stream().flatMap(RowCondition::streamLeaves)
        : Stream.of(this);
  }

  default Set<Dimension> getDimensions() {
    Set<Dimension> dimensions = new TreeSet<>();
    switch (this) {
      case Junction junction ->
          junction.operands().forEach(operand -> dimensions.addAll(operand.getDimensions()));
      case Values values -> dimensions.add(values.dimension());
      case Combinations combinations -> dimensions.addAll(combinations.dimensions());
      case Points points ->
          points.coordinates().forEach(coordinate -> dimensions.add(coordinate.dimension()));
      case Times _, Types _ -> {}
    }
    return dimensions;
  }

  default RowCondition negate() {
    return switch (this) {
      case Junction junction ->
          new Junction(
              !junction.requiresAll(),
              junction.operands().stream().map(RowCondition::negate).toList());
      case Values values -> new Values(values.dimension(), values.tupleSets(), !values.negated());
      case Combinations combinations ->
          new Combinations(
              combinations.dimensions(),
              combinations.termsByTuple(),
              combinations.numberTest().negate());
      case Times times -> new Times(times.predicate().negate());
      case Types types -> new Types(~types.typeMask());
      case Points _ -> matchAll().negate();
    };
  }

  /** Holds if all operands do, or without requiresAll if any does. */
  record Junction(boolean requiresAll, List<RowCondition> operands) implements RowCondition {}

  /**
   * Holds if a row's tuple is in the set for its dictionary, or with negated if it is not.
   * Membership must depend only on the tuple's value of dimension.
   */
  record Values(Dimension dimension, Function<StoreDictionary, TupleSet> tupleSets, boolean negated)
      implements RowCondition {}

  /**
   * Holds if numberTest accepts the sum of one term for each of dimensions.
   *
   * @param termsByTuple returns for each dimension the term of a tuple in a dictionary, which must
   *     depend only on the tuple's value of that dimension
   */
  record Combinations(
      List<Dimension> dimensions,
      Function<StoreDictionary, List<IntToLongFunction>> termsByTuple,
      LongPredicate numberTest)
      implements RowCondition {}

  /** Tests the event time. The result must be the same throughout each of the request's buckets. */
  record Times(LongPredicate predicate) implements RowCondition {}

  /**
   * Always holds, but allows a cube to leave out any row that does not have all values of some
   * point. The sums of other groups than the points' are then meaningless.
   *
   * @param pointsByTimeMs returns the points that have a time's bucket; the caller must not modify
   *     them
   * @param minTableRowCount the size of a table from which locating the points pays
   */
  record Points(
      int pointCount,
      List<Coordinate> coordinates,
      LongFunction<BitSet> pointsByTimeMs,
      long minTableRowCount)
      implements RowCondition {}

  /**
   * The values of one dimension in {@link Points}.
   *
   * @param valuesByPoint each point's index into the result of tuplesByValue
   * @param tuplesByValue returns each value's tuples in a dictionary, or no values if they have too
   *     many
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Coordinate(
      Dimension dimension,
      int[] valuesByPoint,
      Function<StoreDictionary, List<int[]>> tuplesByValue) {}

  /** Holds if typeMask has the bit of the event type's code. */
  record Types(int typeMask) implements RowCondition {
    public boolean acceptsType(int typeCode) {
      return ((typeMask >>> typeCode) & 1) != 0;
    }
  }
}
