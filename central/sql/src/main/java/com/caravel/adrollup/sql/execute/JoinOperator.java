package com.caravel.adrollup.sql.execute;

import com.caravel.adrollup.sql.parse.QuerySyntax;
import com.caravel.adrollup.sql.plan.Cursor;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Plan;
import com.caravel.adrollup.sql.report.RowDemand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A hash join. It keeps the rows of one input, and streams those of the other. */
final class JoinOperator {
  /** The most values by which the kept input restricts the reports of the streamed one. */
  private static final int MAX_RESTRICTION_VALUES = 10_000;

  private final PlanExecutor executor;
  private final Evaluator evaluator;
  private final Plan.Join join;
  private final Plan streamed;
  private final Plan kept;
  private final boolean keepsUnmatchedStreamed;
  private final boolean keepsUnmatchedKept;
  private final List<Expression> streamedKeys = new ArrayList<>();
  private final List<Expression> keptKeys = new ArrayList<>();
  private final List<Expression> otherConditions = new ArrayList<>();

  JoinOperator(PlanExecutor executor, Evaluator evaluator, Plan.Join join) {
    this.executor = executor;
    this.evaluator = evaluator;
    this.join = join;
    boolean streamsRight =
        !join.isLateral() && hasEventRows(join.right()) && !hasEventRows(join.left());
    streamed = streamsRight ? join.right() : join.left();
    kept = streamsRight ? join.left() : join.right();
    keepsUnmatchedStreamed = streamsRight ? join.type().keepsRight() : join.type().keepsLeft();
    keepsUnmatchedKept = streamsRight ? join.type().keepsLeft() : join.type().keepsRight();
  }

  Cursor open() {
    int[] keptIds = evaluator.listUsedColumns(kept);
    if (join.isLateral()) {
      return joinRows(
          () ->
              executor
                  .open(kept, RowDemand.ALL)
                  .filter(() -> evaluator.meetsAll(join.conditions())),
          keptIds);
    }
    splitConditions();
    List<Object[]> rows = new ArrayList<>();
    Map<List<Object>, List<Integer>> rowIndexesByKey = new HashMap<>();
    for (Cursor input = executor.open(kept, RowDemand.ALL); input.advance(); ) {
      rows.add(evaluator.keepRow(evaluator.saveRow(keptKeys, keptIds)));
      List<Object> key = Evaluator.toHashKey(Arrays.copyOf(rows.getLast(), keptKeys.size()));
      if (!key.contains(null)) {
        rowIndexesByKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(rows.size() - 1);
        evaluator.addMemory(Accumulator.BYTES);
      }
    }
    restrictScan(rows);
    BitSet matchedRows = new BitSet();
    int[] rowIndex = new int[1];
    Cursor matches =
        joinRows(
            () ->
                Cursor.of(
                        rowIndexesByKey
                            .getOrDefault(
                                Evaluator.toHashKey(evaluator.evaluateAll(streamedKeys)), List.of())
                            .iterator(),
                        index -> {
                          rowIndex[0] = index;
                          evaluator.restoreRow(rows.get(index), keptIds);
                        })
                    .filter(
                        () -> {
                          boolean isMatch = evaluator.meetsAll(otherConditions);
                          matchedRows.set(rowIndex[0], isMatch || matchedRows.get(rowIndex[0]));
                          return isMatch;
                        }),
            keptIds);
    Supplier<Cursor> unmatched =
        () -> {
          int[] streamedIds = evaluator.listUsedColumns(streamed);
          return Cursor.of(
              IntStream.range(0, keepsUnmatchedKept ? rows.size() : 0)
                  .filter(index -> !matchedRows.get(index))
                  .iterator(),
              index -> {
                evaluator.restoreRow(new Object[streamedIds.length], streamedIds);
                evaluator.restoreRow(rows.get(index), keptIds);
              });
        };
    return Cursor.concatenate(
        List.<Supplier<Cursor>>of(() -> matches, unmatched).iterator(), Supplier::get);
  }

  /** Returns each streamed row with the kept rows that {@code matcher} gives for it. */
  private Cursor joinRows(Supplier<Cursor> matcher, int[] keptIds) {
    Cursor input = executor.open(streamed, RowDemand.ALL);
    return new Cursor() {
      private Cursor matches = () -> false;

      @Override
      public boolean advance() {
        if (matches.advance()) {
          return true;
        }
        while (input.advance()) {
          matches = matcher.get();
          if (matches.advance()) {
            return true;
          }
          if (keepsUnmatchedStreamed) {
            matches = () -> false;
            evaluator.restoreRow(new Object[keptIds.length], keptIds);
            return true;
          }
        }
        return false;
      }
    };
  }

  private void splitConditions() {
    Set<Integer> streamedIds = streamed.collectColumns();
    Set<Integer> keptIds = kept.collectColumns();
    for (Expression condition : join.conditions()) {
      List<Expression> operands =
          condition instanceof Expression.Call call && call.hasName("=")
              ? call.arguments()
              : List.of();
      List<Expression> ordered =
          !operands.isEmpty() && operands.getFirst().readsAny(keptIds)
              ? operands.reversed()
              : operands;
      if (!ordered.isEmpty()
          && !ordered.getFirst().readsAny(keptIds)
          && !ordered.getLast().readsAny(streamedIds)) {
        streamedKeys.add(ordered.getFirst());
        keptKeys.add(ordered.getLast());
      } else {
        otherConditions.add(condition);
      }
    }
  }

  /** A join to a top-N subquery thus reads only the groups of those N values. */
  private void restrictScan(List<Object[]> rows) {
    for (int index = 0;
        !keepsUnmatchedStreamed
            && rows.size() <= MAX_RESTRICTION_VALUES
            && index < streamedKeys.size();
        index++) {
      int keyIndex = index;
      if (streamedKeys.get(index) instanceof Expression.Column column
          && isScanColumn(streamed, column.id())) {
        executor
            .getReader()
            .restrictColumn(
                column.id(),
                rows.stream()
                    .map(row -> row[keyIndex])
                    .filter(Objects::nonNull)
                    .distinct()
                    .toList());
      }
    }
  }

  /**
   * Returns whether removing a value's events from a scan removes only that value's rows from
   * {@code plan}.
   */
  private static boolean isScanColumn(Plan plan, int columnId) {
    return plan instanceof Plan.EventScan scan
        ? scan.columnsById().containsKey(columnId)
        : plan instanceof Plan.Join inner
            && inner.type() == QuerySyntax.JoinType.INNER
            && !inner.isLateral()
            && inner.listInputs().stream().anyMatch(input -> isScanColumn(input, columnId));
  }

  private static boolean hasEventRows(Plan plan) {
    return plan instanceof Plan.EventScan
        || (!(plan instanceof Plan.Aggregate || plan instanceof Plan.Limit)
            && plan.listInputs().stream().anyMatch(JoinOperator::hasEventRows));
  }
}
