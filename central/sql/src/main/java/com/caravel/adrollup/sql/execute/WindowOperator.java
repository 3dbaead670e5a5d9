package com.caravel.adrollup.sql.execute;

import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.plan.Cursor;
import com.caravel.adrollup.sql.plan.Ordering;
import com.caravel.adrollup.sql.plan.Plan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes one window function, after sorting all rows by its partition and order. */
final class WindowOperator {
  private final Plan.Window plan;
  private final Evaluator evaluator;
  private final int[] ids;
  private final List<Ordering> order;

  WindowOperator(Plan.Window plan, Evaluator evaluator) {
    this.plan = plan;
    this.evaluator = evaluator;
    ids = evaluator.listUsedColumns(plan.input());
    order =
        Stream.concat(
                plan.partitionBy().stream().map(key -> new Ordering(key, false, false)),
                plan.orderBy().stream())
            .toList();
  }

  Cursor open(Cursor input) {
    List<Object[]> rows = new ArrayList<>();
    while (input.advance()) {
      rows.add(evaluator.keepRow(evaluator.saveRow(Ordering.listKeys(order), ids)));
    }
    rows.sort(Ordering.createComparator(order));
    List<Integer> starts = findGroupStarts(rows, order.subList(0, plan.partitionBy().size()));
    return Cursor.concatenate(
        IntStream.range(1, starts.size()).iterator(),
        index -> new Partition(rows.subList(starts.get(index - 1), starts.get(index))));
  }

  /** Returns the index of each row that differs from its predecessor, and then the row count. */
  private static List<Integer> findGroupStarts(List<Object[]> rows, List<Ordering> keys) {
    Comparator<Object[]> comparator = Ordering.createComparator(keys);
    return IntStream.rangeClosed(0, rows.size())
        .filter(
            index ->
                index == 0
                    || index == rows.size()
                    || comparator.compare(rows.get(index - 1), rows.get(index)) != 0)
        .boxed()
        .toList();
  }

  private final class Partition implements Cursor {
    private final List<Object[]> rows;
    private final List<Integer> peerStarts;
    private int rowIndex = -1;
    private int peerIndex;

    /** Has the rows [accumulatedStart, accumulatedEnd), so that a growing frame adds each once. */
    private Accumulator accumulator = new Accumulator(plan.call(), evaluator);

    private int accumulatedStart;
    private int accumulatedEnd;

    Partition(List<Object[]> rows) {
      this.rows = rows;
      peerStarts = findGroupStarts(rows, order);
    }

    @Override
    public boolean advance() {
      if (++rowIndex == rows.size()) {
        return false;
      }
      peerIndex += rowIndex == peerStarts.get(peerIndex + 1) ? 1 : 0;
      Object result =
          computeResult(
              findFrameBound(plan.frame().start()), findFrameBound(plan.frame().end() + 1));
      evaluator.restoreRow(rows.get(rowIndex), ids);
      evaluator.setColumn(plan.resultId(), result);
      return true;
    }

    private int findFrameBound(long distance) {
      return plan.frame().countsRows()
          ? Math.clamp(rowIndex + distance, 0, rows.size())
          : peerStarts.get(Math.clamp(peerIndex + distance, 0, peerStarts.size() - 1));
    }

    private @Nullable Object computeResult(int start, int end) {
      int argumentCount = plan.call().arguments().size();
      return switch (plan.call().name()) {
        case "row_number" -> rowIndex + 1L;
        case "rank" -> peerStarts.get(peerIndex) + 1L;
        case "dense_rank" -> peerIndex + 1L;
        case "percent_rank" -> (double) peerStarts.get(peerIndex) / Math.max(1, rows.size() - 1);
        case "cume_dist" -> (double) peerStarts.get(peerIndex + 1) / rows.size();
        case "ntile" ->
            evaluateAt(0, 0) instanceof Long count
                ? Long.valueOf(findTile(requirePositive(count)))
                : null;
        case "first_value" -> start < end ? evaluateAt(start, 0) : null;
        case "last_value" -> start < end ? evaluateAt(end - 1, 0) : null;
        case "nth_value" ->
            evaluateAt(rowIndex, 1) instanceof Long position
                    && requirePositive(position) <= end - start
                ? evaluateAt(start + position.intValue() - 1, 0)
                : null;
        case "lag", "lead" -> {
          Long distance = argumentCount == 1 ? Long.valueOf(1) : (Long) evaluateAt(rowIndex, 1);
          long target =
              distance == null ? 0 : rowIndex + (plan.call().hasName("lag") ? -distance : distance);
          yield distance == null
              ? null
              : target >= 0 && target < rows.size()
                  ? evaluateAt((int) target, 0)
                  : argumentCount == 3 ? evaluateAt(rowIndex, 2) : null;
        }
        default -> aggregateFrame(start, end);
      };
    }

    /** The first tiles have one more row than the others. */
    private long findTile(long tileCount) {
      long size = rows.size() / tileCount;
      long largeCount = rows.size() % tileCount;
      return 1
          + (rowIndex < largeCount * (size + 1)
              ? rowIndex / (size + 1)
              : (rowIndex - largeCount) / size);
    }

    private @Nullable Object aggregateFrame(int start, int end) {
      if (start != accumulatedStart) {
        accumulator = new Accumulator(plan.call(), evaluator);
        accumulatedStart = start;
        accumulatedEnd = start;
      }
      for (; accumulatedEnd < end; accumulatedEnd++) {
        evaluator.restoreRow(rows.get(accumulatedEnd), ids);
        if (Accumulator.acceptsRow(plan.call(), evaluator)) {
          accumulator.addValue(Accumulator.evaluateArgument(plan.call(), evaluator), 1);
        }
      }
      return accumulator.computeResult();
    }

    private @Nullable Object evaluateAt(int index, int argumentIndex) {
      evaluator.restoreRow(rows.get(index), ids);
      return evaluator.evaluate(plan.call().arguments().get(argumentIndex));
    }

    private long requirePositive(long argument) {
      if (argument <= 0) {
        throw SqlState.INVALID_PARAMETER_VALUE.createError(
            "argument of " + plan.call().name() + " must be greater than zero");
      }
      return argument;
    }
  }
}
