package com.caravel.adrollup.sql.execute;

import com.caravel.adrollup.sql.catalog.CatalogRows;
import com.caravel.adrollup.sql.catalog.Table;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.function.SqlFunction;
import com.caravel.adrollup.sql.parse.QuerySyntax;
import com.caravel.adrollup.sql.plan.BoundQuery;
import com.caravel.adrollup.sql.plan.Cursor;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Ordering;
import com.caravel.adrollup.sql.plan.Plan;
import com.caravel.adrollup.sql.report.AggregateInput;
import com.caravel.adrollup.sql.report.AggregateSplitter;
import com.caravel.adrollup.sql.report.AmountUsage;
import com.caravel.adrollup.sql.report.EventReader;
import com.caravel.adrollup.sql.report.EventSource;
import com.caravel.adrollup.sql.report.ReportCompiler;
import com.caravel.adrollup.sql.report.RowDemand;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Opens the operators of one execution. */
final class PlanExecutor {
  private final ExecutionContext context;
  private final Evaluator evaluator;
  private final EventReader reader;
  private final Map<Integer, Supplier<Cursor>> replacementsByScan = new HashMap<>();
  private final Map<Integer, CorrelatedScan> rawScans = new HashMap<>();
  private int scanCount;
  private boolean repeatsOperators;

  PlanExecutor(BoundQuery query, List<?> parameters, ExecutionContext context, EventSource source) {
    this.context = context;
    query.visitAll(operator -> scanCount += operator instanceof Plan.EventScan ? 1 : 0, _ -> {});
    AtomicInteger topLevelScanCount = new AtomicInteger();
    query
        .plan()
        .visitOperators(
            operator -> {
              topLevelScanCount.addAndGet(operator instanceof Plan.EventScan ? 1 : 0);
              repeatsOperators |=
                  (operator instanceof Plan.Join join && join.isLateral())
                      || (operator instanceof Plan.Aggregate aggregate
                          && AggregateSplitter.splitCalls(aggregate).size() > 1);
            });
    evaluator = new Evaluator(query, parameters, context, source, this::open);
    reader =
        new EventReader(
            source,
            evaluator,
            context,
            new AmountUsage(query),
            scanCount == 1 && topLevelScanCount.get() == 1 && !repeatsOperators);
  }

  Evaluator getEvaluator() {
    return evaluator;
  }

  EventReader getReader() {
    return reader;
  }

  /** Returns whether the remaining rows can be computed while the client receives them. */
  boolean isStreamable() {
    return scanCount == 0 || reader.isStreamable();
  }

  Cursor open(Plan plan, RowDemand demand) {
    context.countStep();
    return switch (plan) {
      case Plan.EventScan scan ->
          replacementsByScan
              .getOrDefault(
                  scan.getId(),
                  () ->
                      rawScans
                          .computeIfAbsent(
                              scan.getId(), _ -> new CorrelatedScan(scan, reader, evaluator))
                          .open(demand))
              .get();
      case Plan.TableScan scan -> openTable(scan);
      case Plan.RowList list ->
          Cursor.of(list.rows().iterator(), row -> setColumns(list, evaluator.evaluateAll(row)));
      case Plan.FunctionScan scan -> openFunction(scan);
      case Plan.Selection selection ->
          open(selection.input(), demand.addConditions(selection.listExpressions()))
              .filter(() -> evaluator.meetsAll(selection.listExpressions()));
      case Plan.Projection projection ->
          open(projection.input(), RowDemand.ALL)
              .filter(
                  () -> {
                    setColumns(projection, evaluator.evaluateAll(projection.listExpressions()));
                    return true;
                  });
      case Plan.Join join -> new JoinOperator(this, evaluator, join).open();
      case Plan.Aggregate aggregate -> openAggregate(aggregate, demand);
      case Plan.Window window ->
          new WindowOperator(window, evaluator).open(open(window.input(), RowDemand.ALL));
      case Plan.Sort sort -> openSort(sort, demand.getPrefixLength());
      case Plan.DistinctOn distinct ->
          removeDuplicates(
              open(distinct.input(), RowDemand.ALL),
              () -> evaluator.evaluateAll(distinct.listExpressions()));
      case Plan.Limit limit -> openLimit(limit, demand.getPrefixLength());
      case Plan.SetOperation operation -> openSetOperation(operation);
    };
  }

  private void setColumns(Plan plan, Object[] values) {
    context.countStep();
    for (int index = 0; index < values.length; index++) {
      evaluator.setColumn(plan.listOwnColumns().get(index), values[index]);
    }
  }

  private Cursor openTable(Plan.TableScan scan) {
    Table table = scan.table();
    return Cursor.of(
        context.listRows(table).iterator(),
        row ->
            setColumns(
                scan,
                table.columns().stream()
                    .map(
                        column ->
                            row.containsKey(column.name())
                                ? row.get(column.name())
                                : CatalogRows.getDefaultValue(table, column))
                    .toArray()));
  }

  private Cursor openFunction(Plan.FunctionScan scan) {
    Object result = evaluator.evaluate(Expression.Call.ofUncached(scan.call()));
    Iterator<?> values =
        scan.call().function().form() != SqlFunction.Form.SET
            ? Collections.singleton(result).iterator()
            : result == null ? Collections.emptyIterator() : (Iterator<?>) result;
    AtomicLong ordinality = new AtomicLong();
    return Cursor.of(
        values, value -> setColumns(scan, new Object[] {value, ordinality.incrementAndGet()}));
  }

  private Cursor openAggregate(Plan.Aggregate aggregate, RowDemand demand) {
    List<Plan.Aggregate> parts = AggregateSplitter.splitCalls(aggregate);
    if (parts.size() > 1) {
      List<AggregateInput> inputs =
          parts.stream()
              .map(part -> ReportCompiler.compileAggregate(part, RowDemand.ALL, reader, evaluator))
              .filter(Objects::nonNull)
              .toList();
      // If one part needs every raw event, that read answers the others too.
      if (inputs.size() == parts.size()) {
        List<Cursor> partRows =
            IntStream.range(0, parts.size())
                .mapToObj(index -> openGroups(parts.get(index), inputs.get(index)))
                .toList();
        return () -> partRows.stream().allMatch(Cursor::advance);
      }
    }
    return openGroups(
        aggregate, ReportCompiler.compileAggregate(aggregate, demand, reader, evaluator));
  }

  private Cursor openGroups(Plan.Aggregate aggregate, @Nullable AggregateInput reportInput) {
    AggregateOperator operator = new AggregateOperator(aggregate, evaluator, reportInput);
    if (reportInput == null) {
      return operator.collectGroups(open(aggregate.input(), RowDemand.ALL));
    }
    replacementsByScan.put(reportInput.scan().getId(), reportInput.scanRows());
    Cursor input = open(aggregate.input(), RowDemand.ALL);
    Cursor groups =
        reportInput.hasRowPerGroup() ? operator.streamGroups(input) : operator.collectGroups(input);
    replacementsByScan.remove(reportInput.scan().getId());
    return groups;
  }

  private Cursor openSort(Plan.Sort sort, long rowCount) {
    AtomicInteger sortedKeyCount = new AtomicInteger();
    RowDemand demand = new RowDemand(List.of(), sort.orderBy(), rowCount, sortedKeyCount::set);
    Cursor input = open(sort.input(), demand);
    if (sortedKeyCount.get() == sort.orderBy().size()) {
      return input;
    }
    int[] ids = evaluator.listUsedColumns(sort.input());
    List<Object[]> rows =
        sortRows(
            sort, input, ids, sortedKeyCount.get() > 0 ? demand.getCandidateCount() : rowCount);
    // A row beyond the candidates can be in the result only if it ties with the last of them.
    if (sortedKeyCount.get() > 0
        && rows.size() == demand.getCandidateCount()
        && Ordering.createComparator(sort.orderBy().subList(0, sortedKeyCount.get()))
                .compare(rows.get((int) rowCount - 1), rows.getLast())
            == 0) {
      rows = sortRows(sort, open(sort.input(), RowDemand.ALL), ids, rowCount);
    }
    return Cursor.of(rows.iterator(), row -> evaluator.restoreRow(row, ids));
  }

  /** Keeps at most twice the {@code rowCount} first rows. */
  private List<Object[]> sortRows(Plan.Sort sort, Cursor input, int[] ids, long rowCount) {
    List<Expression> keys = sort.listExpressions();
    Comparator<Object[]> order = Ordering.createComparator(sort.orderBy());
    List<Object[]> rows = new ArrayList<>();
    while (input.advance()) {
      rows.add(evaluator.keepRow(evaluator.saveRow(keys, ids)));
      if (rows.size() / 2 > rowCount) {
        rows.sort(order);
        while (rows.size() > rowCount) {
          evaluator.addMemory(-Evaluator.estimateBytes(rows.removeLast()));
        }
      }
    }
    rows.sort(order);
    return rows;
  }

  private Cursor openLimit(Plan.Limit plan, long demandedCount) {
    long limit =
        Math.min(
            demandedCount,
            evaluator.evaluate(plan.limit()) instanceof Long count ? count : Long.MAX_VALUE);
    long offset = evaluator.evaluate(plan.offset()) instanceof Long count ? count : 0;
    if (limit < 0 || offset < 0) {
      throw SqlState.INVALID_PARAMETER_VALUE.createError("LIMIT and OFFSET must not be negative");
    }
    if (limit == 0) {
      return () -> false;
    }
    long end = limit + Math.min(offset, Long.MAX_VALUE - limit);
    Cursor input = open(plan.input(), RowDemand.ofCount(end));
    AtomicLong readCount = new AtomicLong();
    Cursor prefix = () -> readCount.getAndIncrement() < end && input.advance();
    return prefix.filter(() -> readCount.get() > offset);
  }

  private Cursor removeDuplicates(Cursor input, Supplier<Object[]> keyReader) {
    Set<List<Object>> seenKeys = new HashSet<>();
    return input.filter(
        () -> {
          Object[] keys = keyReader.get();
          boolean isNew = seenKeys.add(Evaluator.toHashKey(keys));
          evaluator.addMemory(isNew ? Evaluator.estimateBytes(keys) : 0);
          return isNew;
        });
  }

  private Cursor openSetOperation(Plan.SetOperation operation) {
    int[] ids = operation.listOwnColumns().stream().mapToInt(Integer::intValue).toArray();
    Supplier<Object[]> currentRow = () -> evaluator.saveRow(List.of(), ids);
    Function<Boolean, Cursor> opener =
        isLeft ->
            open(isLeft ? operation.left() : operation.right(), RowDemand.ALL)
                .filter(
                    () -> {
                      setColumns(
                          operation,
                          evaluator.evaluateAll(
                              isLeft ? operation.leftOutputs() : operation.rightOutputs()));
                      return true;
                    });
    if (operation.operator() == QuerySyntax.SetOperator.UNION) {
      Cursor rows = Cursor.concatenate(List.of(true, false).iterator(), opener);
      return operation.isAll() ? rows : removeDuplicates(rows, currentRow);
    }
    Map<List<Object>, Long> rightCounts = new HashMap<>();
    for (Cursor right = opener.apply(false); right.advance(); ) {
      rightCounts.merge(Evaluator.toHashKey(evaluator.keepRow(currentRow.get())), 1L, Long::sum);
    }
    Cursor left =
        operation.isAll() ? opener.apply(true) : removeDuplicates(opener.apply(true), currentRow);
    return left.filter(
        () -> {
          Long remainingCount =
              rightCounts.computeIfPresent(
                  Evaluator.toHashKey(currentRow.get()), (_, count) -> count - 1);
          return (remainingCount != null && remainingCount >= 0)
              == (operation.operator() == QuerySyntax.SetOperator.INTERSECT);
        });
  }
}
