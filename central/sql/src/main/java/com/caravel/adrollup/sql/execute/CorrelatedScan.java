package com.caravel.adrollup.sql.execute;

import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.plan.Cursor;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Plan;
import com.caravel.adrollup.sql.report.EventReader;
import com.caravel.adrollup.sql.report.RowDemand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Opens a scan of raw events whose conditions may read the row of an enclosing query. Each row
 * costs one request, until those have cost about as much as reading the events of all rows. If an
 * equality relates the two, the events are then kept in a hash table.
 */
final class CorrelatedScan {
  /** The events are counted at this request, so that a few rows cost no further report. */
  private static final int MIN_REQUEST_COUNT = 4;

  /** A request takes about as long as this many events. */
  private static final int EVENTS_PER_REQUEST = 1_000;

  private final Plan.EventScan scan;
  private final EventReader reader;
  private final Evaluator evaluator;
  private final Plan.EventScan uncorrelated;
  private final List<Expression> innerKeys = new ArrayList<>();
  private final List<Expression> outerKeys = new ArrayList<>();
  private final List<Expression> otherConditions = new ArrayList<>();
  private long requestCount;
  private long maxRequestCount = Long.MAX_VALUE;
  private int[] columnIds = {};
  private @Nullable Map<List<Object>, List<Object[]>> rowsByKey;

  CorrelatedScan(Plan.EventScan scan, EventReader reader, Evaluator evaluator) {
    this.scan = scan;
    this.reader = reader;
    this.evaluator = evaluator;
    Set<Integer> ownIds = scan.columnsById().keySet();
    List<Expression> ownConditions = new ArrayList<>();
    for (Expression condition : scan.conditions()) {
      if (ownIds.containsAll(condition.collectColumns())) {
        ownConditions.add(condition);
        continue;
      }
      List<Expression> operands =
          condition instanceof Expression.Call call && call.hasName("=")
              ? scan.isReadBy(call.getArgument(0)) ? call.arguments() : call.arguments().reversed()
              : List.of();
      // Another expression could fail for an event that no row selects.
      if (!operands.isEmpty()
          && scan.findColumn(operands.getFirst()) != null
          && !scan.isReadBy(operands.getLast())) {
        innerKeys.add(operands.getFirst());
        outerKeys.add(operands.getLast());
      } else {
        otherConditions.add(condition);
      }
    }
    uncorrelated = new Plan.EventScan(scan.columnsById(), ownConditions);
  }

  Cursor open(RowDemand demand) {
    if (innerKeys.isEmpty() || !reader.mayWidenScan(scan)) {
      return reader.openRawScan(scan, demand);
    }
    if (++requestCount == MIN_REQUEST_COUNT) {
      maxRequestCount = computeMaxRequestCount();
    }
    if (requestCount <= maxRequestCount) {
      return reader.openRawScan(scan, demand);
    }
    rowsByKey = rowsByKey == null ? readRows() : rowsByKey;
    List<Object[]> rows =
        rowsByKey.getOrDefault(Evaluator.toHashKey(evaluator.evaluateAll(outerKeys)), List.of());
    return Cursor.of(rows.iterator(), row -> evaluator.restoreRow(row, columnIds))
        .filter(() -> evaluator.meetsAll(otherConditions));
  }

  private long computeMaxRequestCount() {
    try {
      return reader.countWidenedScan(uncorrelated).stream()
          .map(count -> count / EVENTS_PER_REQUEST)
          .findAny()
          .orElse(Long.MAX_VALUE);
    } catch (SqlException _) {
      // The wider range may be partial or expired. Any other failure recurs in the next request.
      return Long.MAX_VALUE;
    }
  }

  private Map<List<Object>, List<Object[]>> readRows() {
    Map<List<Object>, List<Object[]>> rows = new HashMap<>();
    columnIds = evaluator.listUsedColumns(scan);
    for (Cursor events = reader.openWidenedScan(uncorrelated); events.advance(); ) {
      Object[] row = evaluator.saveRow(innerKeys, columnIds);
      List<Object> key = Evaluator.toHashKey(Arrays.copyOf(row, innerKeys.size()));
      if (!key.contains(null)) {
        evaluator.retainMemory(Evaluator.estimateBytes(row) + Accumulator.BYTES);
        rows.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(row);
      }
    }
    return rows;
  }
}
