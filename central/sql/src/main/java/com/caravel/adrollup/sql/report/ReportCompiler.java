package com.caravel.adrollup.sql.report;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.query.result.ReportRow;
import com.caravel.adrollup.sql.catalog.EventColumn;
import com.caravel.adrollup.sql.plan.AggregateCall;
import com.caravel.adrollup.sql.plan.Cursor;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Frame;
import com.caravel.adrollup.sql.plan.Ordering;
import com.caravel.adrollup.sql.plan.Plan;
import com.caravel.adrollup.sql.type.SqlType;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles an aggregate over {@code events} to reports. They group by every dimension and bucket of
 * time that the aggregate's expressions distinguish. Those expressions then run once for each row
 * of a report instead of each event, and sums and counts use the row's sums.
 *
 * <p>Whatever a report cannot express is thus computed from a finer report. When the report API
 * gains a shape, {@link FilterCompiler}, {@link TimeUsage} or {@link RankingCompiler} can push it
 * down, and nothing else changes.
 */
public final class ReportCompiler {
  /** With more reports than this, reading a few raw events can be faster. */
  private static final int FEW_SLICES = 8;

  private static final long EVENTS_PER_SLICE = 2_000;

  private final EventReader reader;
  private final Frame frame;
  private final Plan.Aggregate aggregate;
  private final Plan.EventScan scan;
  private final List<Expression> perEventExpressions = new ArrayList<>();
  private final List<Supplier<@Nullable Object>> arguments = new ArrayList<>();

  /** No report has event ids, so their column is free for the number of a row's events. */
  private final Expression.Column eventCountColumn;

  private boolean readsEventCount;
  private Set<Integer> readSumIds = Set.of();

  private ReportCompiler(
      EventReader reader, Frame frame, Plan.Aggregate aggregate, Plan.EventScan scan) {
    this.reader = reader;
    this.frame = frame;
    this.aggregate = aggregate;
    this.scan = scan;
    eventCountColumn =
        new Expression.Column(listIds(EventColumn.Kind.ID).iterator().next(), SqlType.INT8);
  }

  /**
   * Returns the input for {@code aggregate}, or null if it has no scan that reports can replace.
   */
  public static @Nullable AggregateInput compileAggregate(
      Plan.Aggregate aggregate, RowDemand demand, EventReader reader, Frame frame) {
    List<Expression> pathExpressions = new ArrayList<>();
    Plan.EventScan scan = findScan(aggregate.input(), pathExpressions);
    if (scan != null && aggregate.calls().stream().anyMatch(call -> !call.hasName("min", "max"))) {
      reader.markAggregated(scan);
    }
    return scan == null
        ? null
        : new ReportCompiler(reader, frame, aggregate, scan).compile(pathExpressions, demand);
  }

  /** Finds a scan below operators that treat equal rows alike, and collects what those read. */
  private static Plan.@Nullable EventScan findScan(Plan plan, List<Expression> expressions) {
    if (!(plan instanceof Plan.Join
        || plan instanceof Plan.Selection
        || plan instanceof Plan.Projection)) {
      return plan instanceof Plan.EventScan scan ? scan : null;
    }
    for (Plan input : plan.listInputs()) {
      Plan.EventScan scan = findScan(input, expressions);
      if (scan != null) {
        expressions.addAll(plan.listExpressions());
        if (plan instanceof Plan.Join join) {
          join.right()
              .collectOuterColumns(List.of())
              .forEach(id -> expressions.add(new Expression.Column(id, SqlType.UNKNOWN)));
        }
        return scan;
      }
    }
    return null;
  }

  private @Nullable AggregateInput compile(List<Expression> pathExpressions, RowDemand demand) {
    // Only conditions that are known now can be analyzed; a lateral join sets columns later.
    Set<Integer> inputIds = aggregate.input().collectColumns();
    if (scan.conditions().stream()
        .anyMatch(
            condition ->
                condition.collectColumns().stream()
                    .anyMatch(
                        id -> inputIds.contains(id) && !scan.columnsById().containsKey(id)))) {
      return null;
    }
    EventSelection selection =
        reader.selectEvents(scan).applyFloor(reader.getLimits().rollupFloorMs());
    List<Expression> shared =
        Stream.of(pathExpressions, selection.residualConditions(), aggregate.keys())
            .flatMap(List::stream)
            .toList();
    // Counts are sums, unless an expression needs the type, which determines them.
    boolean isCompiled =
        compileCalls(shared, listIds(EventColumn.Kind.AMOUNT, EventColumn.Kind.COUNT));
    boolean readsType = readsAny(listIds(EventColumn.Kind.TYPE, EventColumn.Kind.COUNT));
    if (readsType) {
      isCompiled = compileCalls(shared, listIds(EventColumn.Kind.AMOUNT));
    }
    if (!isCompiled || readsAny(listIds(EventColumn.Kind.AMOUNT, EventColumn.Kind.ID))) {
      return null;
    }
    TimeUsage timeUsage = new TimeUsage(scan, frame, value -> !value.readsAny(inputIds));
    perEventExpressions.forEach(timeUsage::addExpression);
    TimeUsage.Buckets buckets = selectBuckets(timeUsage, selection);
    if (buckets == null) {
      return compileTimeExtremes(selection);
    }
    Set<Integer> readIds = new HashSet<>(readSumIds);
    perEventExpressions.forEach(value -> value.visitColumns(readIds::add));

    GroupScan groups =
        new GroupScan(
            reader,
            scan,
            frame,
            readIds,
            readsType,
            readsEventCount,
            selection.advertisers().size() == 1,
            eventCountColumn.id());
    Map<Expression, String> fieldsByKey = mapKeys(timeUsage, buckets);
    boolean hasRowPerGroup =
        aggregate.input() instanceof Plan.EventScan
            && aggregate.groupingSets().size() == 1
            && buckets.slices().equals(List.of(selection.range()))
            && !readsType
            && fieldsByKey.values().containsAll(groups.getKeys())
            && (buckets.grain() == null
                || fieldsByKey.containsValue(buckets.grain().getFieldName()));
    Predicate<ObjectNode> ranking =
        hasRowPerGroup && !fieldsByKey.isEmpty() && selection.residualConditions().isEmpty()
            ? request ->
                new RankingCompiler(aggregate, scan, frame, fieldsByKey).addRanking(request, demand)
            : _ -> false;
    frame.markColumnUsed(eventCountColumn.id());
    return new AggregateInput(
        scan,
        () -> openGroups(groups, buckets, ranking, hasRowPerGroup),
        arguments,
        this::getEventCount,
        hasRowPerGroup && !aggregate.keys().isEmpty());
  }

  /** Selects the events again, because a join may have restricted them meanwhile. */
  private Cursor openGroups(
      GroupScan groups,
      TimeUsage.Buckets buckets,
      Predicate<ObjectNode> ranking,
      boolean isOneReport) {
    EventSelection requested = reader.selectEvents(scan);
    EventSelection selection = requested.applyFloor(reader.getLimits().rollupFloorMs());
    if (buckets.slices().isEmpty()) {
      return () -> false;
    }
    reader.checkCurrencies(scan, selection, isOneReport);
    Function<EventSelection, Cursor> opener =
        slice -> {
          ObjectNode request = groups.createRequest(slice, buckets);
          boolean mayReadAgain = ranking.test(request);
          return groups.readRows(
              reader.fetchReport(request, buckets.slices().size() == 1 && !mayReadAgain));
        };
    Cursor rows =
        !buckets.slices().equals(List.of(selection.range()))
            ? Cursor.concatenate(
                buckets.slices().iterator(), slice -> opener.apply(selection.withRange(slice)))
            : aggregate.calls().isEmpty() && !requested.hasLowerBound()
                ? openValueList(requested, opener)
                : opener.apply(selection);
    return rows.filter(() -> frame.meetsAll(selection.residualConditions()));
  }

  /** Lists values without a lower bound from the time since which the cluster has kept them. */
  private Cursor openValueList(EventSelection requested, Function<EventSelection, Cursor> opener) {
    EventSelection recent = requested.applyFloor(reader.getLimits().rawFloorMs());
    boolean canRetry = reader.isBeforeOnlyRead() && !recent.isEmpty();
    try {
      return opener.apply(requested.applyFloor(reader.getLimits().rollupFloorMs()));
    } catch (ServiceException e) {
      if (!canRetry || !e.getCode().equals("data_expired")) {
        throw e;
      }
      reader.forgetFailedRead();
      return opener.apply(recent);
    }
  }

  /**
   * Answers min and max of the time alone from the raw events at the ends of the range, or returns
   * null.
   */
  private @Nullable AggregateInput compileTimeExtremes(EventSelection requested) {
    if (!(aggregate.input() instanceof Plan.EventScan)
        || !aggregate.keys().isEmpty()
        || !requested.residualConditions().isEmpty()
        || !aggregate.calls().stream()
            .allMatch(call -> AggregateSplitter.isTimeExtreme(call, scan))) {
      return null;
    }
    List<RowDemand> ends =
        aggregate.calls().stream()
            .map(
                call ->
                    new RowDemand(
                        List.of(),
                        List.of(
                            new Ordering(call.arguments().getFirst(), call.hasName("max"), false)),
                        1,
                        _ -> {}))
            .toList();
    return new AggregateInput(
        scan,
        () -> Cursor.concatenate(ends.iterator(), end -> reader.openRawScan(scan, end)),
        arguments,
        () -> 1,
        false);
  }

  /** Returns null if raw events must answer, or would be faster than a report for each slice. */
  private TimeUsage.@Nullable Buckets selectBuckets(TimeUsage timeUsage, EventSelection selection) {
    TimeUsage.Buckets buckets =
        selection.isEmpty()
            ? new TimeUsage.Buckets(null, Zone.UTC, List.of())
            : timeUsage.createBuckets(selection.range());
    if (buckets == null || buckets.slices().size() <= FEW_SLICES) {
      return buckets;
    }
    List<ReportRow> days = reader.countEventsByDay(selection);
    TreeSet<Long> dayStartsMs =
        days.stream().map(day -> day.getLongKey(0)).collect(Collectors.toCollection(TreeSet::new));
    List<TimeRange> slices =
        buckets.slices().stream()
            .filter(
                slice ->
                    !dayStartsMs
                        .subSet(slice.fromMs() - Duration.ofDays(1).toMillis() + 1, slice.toMs())
                        .isEmpty())
            .toList();
    long eventCount = days.stream().mapToLong(day -> day.getLowBits(Metric.EVENTS)).sum();
    boolean prefersRawEvents =
        slices.size() > FEW_SLICES
            && selection.range().fromMs() >= reader.getLimits().rawFloorMs()
            && eventCount
                <= Math.min(EVENTS_PER_SLICE * slices.size(), reader.getLimits().maxResultRows());
    return prefersRawEvents ? null : new TimeUsage.Buckets(buckets.grain(), buckets.zone(), slices);
  }

  /**
   * Returns false if a call needs each event, as one that depends on the number of equal values.
   */
  private boolean compileCalls(List<Expression> shared, Set<Integer> summedIds) {
    GroupTotals totals = new GroupTotals(frame, summedIds, this::getEventCount);
    perEventExpressions.clear();
    perEventExpressions.addAll(shared);
    arguments.clear();
    readsEventCount = false;
    for (AggregateCall call : aggregate.calls()) {
      Expression argument =
          call.arguments().isEmpty()
              ? new Expression.Constant(true, SqlType.BOOL)
              : call.arguments().getFirst();
      boolean isWeighted = call.hasName("sum", "avg", "count") && !call.isDistinct();
      if (!isWeighted
          && !call.isDistinct()
          && !call.hasName("min", "max", "bool_and", "bool_or", "every", "grouping")) {
        return false;
      }
      readsEventCount |= isWeighted && !call.hasName("sum");
      perEventExpressions.addAll(Stream.ofNullable(call.filter()).toList());
      if (call.hasName("count")
          && isWeighted
          && aggregate.input() instanceof Plan.EventScan
          && scan.isColumn(argument, EventColumn::isNeverNull)) {
        arguments.add(() -> true);
      } else if (isWeighted
          && (!call.hasName("count")
              || (argument.readsAny(summedIds)
                  && argument.type().getCategory() == SqlType.Category.NUMBER))) {
        arguments.add(totals.compileTotal(argument)::compute);
      } else {
        perEventExpressions.addAll(call.listExpressions());
        arguments.add(() -> frame.evaluate(argument));
      }
    }
    perEventExpressions.addAll(totals.listPerEventExpressions());
    readsEventCount |= totals.readsEventCount();
    readSumIds = totals.getReadSumIds();
    return true;
  }

  /** Returns the report's field for each key that has the same groups, in the same order. */
  private Map<Expression, String> mapKeys(TimeUsage timeUsage, TimeUsage.Buckets buckets) {
    Map<Expression, String> fields = new HashMap<>();
    for (Expression key : aggregate.keys()) {
      EventColumn column = scan.findColumn(key);
      if (column != null
          && (column.kind() == EventColumn.Kind.DIMENSION
              || column.kind() == EventColumn.Kind.CURRENCY)) {
        fields.put(key, column.name());
      } else if (buckets.grain() != null && timeUsage.identifiesBuckets(key, buckets)) {
        fields.put(key, buckets.grain().getFieldName());
      }
    }
    return fields;
  }

  /** A row that an outer join has extended with nulls counts once. */
  private long getEventCount() {
    return frame.evaluate(eventCountColumn) instanceof Long count ? count : 1;
  }

  private boolean readsAny(Set<Integer> ids) {
    return perEventExpressions.stream().anyMatch(value -> value.readsAny(ids));
  }

  private Set<Integer> listIds(EventColumn.Kind... kinds) {
    return scan.columnsById().entrySet().stream()
        .filter(entry -> Arrays.asList(kinds).contains(entry.getValue().kind()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
