package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.store.RowCondition;
import java.util.Arrays;
import java.util.List;

/** A condition on rows, evaluated a batch at a time. Thread-safe. */
@FunctionalInterface
public interface RowPredicate {
  /**
   * Sets {@code matches[i]} to 1 if the i-th selected row of {@code batch} matches, or else to 0.
   */
  void evaluateRows(RowBatch batch, int[] matches);

  /** Returns {@code condition} for rows that the store has not tested. */
  static RowPredicate compileCondition(RowCondition condition) {
    return switch (condition) {
      case RowCondition.Junction junction -> {
        List<RowPredicate> operands =
            junction.operands().stream().map(RowPredicate::compileCondition).toList();
        yield requireMatches(operands, junction.requiresAll() ? operands.size() : 1);
      }
      case RowCondition.Values values -> (batch, matches) -> batch.matchValues(values, matches);
      case RowCondition.Combinations combinations ->
          (batch, matches) -> batch.matchCombinations(combinations, matches);
      case RowCondition.Times times ->
          (batch, matches) -> batch.matchTimes(times.predicate(), matches);
      case RowCondition.Points _ ->
          (batch, matches) -> Arrays.fill(matches, 0, batch.getSelectedCount(), 1);
      case RowCondition.Types types ->
          (batch, matches) -> {
            int[] typeCodes = batch.readTypeCodes();
            for (int row = 0; row < batch.getSelectedCount(); row++) {
              matches[row] = (types.typeMask() >>> typeCodes[row]) & 1;
            }
          };
    };
  }

  /** Matches the rows in which one of {@code sums} is not 0. */
  static RowPredicate matchAnyNonZero(List<Metric> sums) {
    return requireMatches(sums.stream().map(RowPredicate::matchNonZero).toList(), 1);
  }

  private static RowPredicate matchNonZero(Metric sum) {
    Measure measure = sum.getMeasure();
    return (batch, matches) -> {
      long[] values = batch.readMeasure(measure);
      int count = batch.getSelectedCount();
      for (int row = 0; row < count; row++) {
        matches[row] = (int) ((values[row] | -values[row]) >>> (Long.SIZE - 1));
      }
    };
  }

  private static RowPredicate requireMatches(List<RowPredicate> operands, int minCount) {
    return operands.size() == 1 ? operands.getFirst() : new CompoundPredicate(operands, minCount);
  }
}
