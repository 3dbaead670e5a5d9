package com.caravel.adrollup.sql.report;

import com.caravel.adrollup.model.query.CurrencyCheck;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeGrain;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.result.ReportRow;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.sql.catalog.EventColumn;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.plan.Cursor;
import com.caravel.adrollup.sql.plan.Frame;
import com.caravel.adrollup.sql.plan.Plan;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes the reads of one execution, and checks their currencies and completeness. */
public final class EventReader {
  private static final int MAX_READ_COUNT = 2_000;
  private static final long BYTES_PER_NAME = 96;

  private record NameKey(long advertiser, String dimension) {}

  private final EventSource source;
  private final Frame frame;
  private final ReadLog log;
  private final AmountUsage amountUsage;
  private final boolean hasSingleScan;
  private final Map<NameKey, Map<Long, String>> names = new HashMap<>();
  private final Map<Integer, List<Object>> joinValuesByColumn = new HashMap<>();
  private final Set<EventSelection> combinedSelections = new LinkedHashSet<>();
  private final Set<Integer> aggregatedScanIds = new HashSet<>();
  private int readCount;
  private boolean hasFinishedReading;
  private boolean readsRawEvents;
  private long pendingEventCount;

  /** {@code hasSingleScan} says that the plan opens only one scan, and opens it once. */
  public EventReader(
      EventSource source,
      Frame frame,
      ReadLog log,
      AmountUsage amountUsage,
      boolean hasSingleScan) {
    this.source = source;
    this.frame = frame;
    this.log = log;
    this.amountUsage = amountUsage;
    this.hasSingleScan = hasSingleScan;
  }

  /**
   * Returns whether the rest of the execution reads only what is in memory, or streams raw events.
   */
  public boolean isStreamable() {
    return hasFinishedReading || readsRawEvents;
  }

  /** Lets the next scan of a column skip events without one of {@code values}. */
  public void restrictColumn(int columnId, List<Object> values) {
    joinValuesByColumn.put(columnId, values);
  }

  /** Notes that the statement has produced a row, so the raw events so far were not in vain. */
  public void recordOutputRow() {
    pendingEventCount = 0;
  }

  /** Returns the raw events of {@code scan}. */
  public Cursor openRawScan(Plan.EventScan scan, RowDemand demand) {
    long floorMs =
        aggregatedScanIds.contains(scan.getId())
            ? getLimits().rollupFloorMs()
            : getLimits().rawFloorMs();
    return new RawScan(this, scan, frame).open(selectEvents(scan).applyFloor(floorMs), demand);
  }

  /**
   * Returns whether the events that {@code scan} selects now may be taken from a read without some
   * of its conditions. That read would check the currencies of other events, and start at the raw
   * floor.
   */
  public boolean mayWidenScan(Plan.EventScan scan) {
    if (aggregatedScanIds.contains(scan.getId())
        || amountUsage.isCombined(scan)
        || amountUsage.findGrouping(scan) != null) {
      return false;
    }
    long floorMs = getLimits().rawFloorMs();
    return floorMs <= TimeThresholds.ALL_TIME.fromMs()
        || selectWidenedEvents(scan).range().fromMs() >= floorMs;
  }

  /** Returns the events that {@link #openWidenedScan} reads, unless they are too many to keep. */
  public OptionalLong countWidenedScan(Plan.EventScan scan) {
    EventSelection selection = selectWidenedEvents(scan);
    long count = selection.isEmpty() ? 0 : countEvents(selection);
    return pendingEventCount + count < getLimits().maxResultRows()
        ? OptionalLong.of(count)
        : OptionalLong.empty();
  }

  /** Works like {@link #openRawScan}, without the restrictions of joins, which hold only once. */
  public Cursor openWidenedScan(Plan.EventScan scan) {
    return new RawScan(this, scan, frame).open(selectWidenedEvents(scan), RowDemand.ALL);
  }

  private EventSelection selectWidenedEvents(Plan.EventScan scan) {
    return EventSelection.compileConditions(scan, frame, source.listAdvertisers(), Map.of())
        .applyFloor(getLimits().rawFloorMs());
  }

  long countEvents(EventSelection selection) {
    return fetchReport(
            selection.createReportRequest(List.of(), List.of(Metric.EVENTS.getFieldName())), false)
        .rows()
        .getFirst()
        .getLowBits(Metric.EVENTS);
  }

  /**
   * Makes raw events of {@code scan} start where a report would, so that its sums agree or fail.
   */
  void markAggregated(Plan.EventScan scan) {
    aggregatedScanIds.add(scan.getId());
  }

  EventSelection selectEvents(Plan.EventScan scan) {
    Map<Integer, List<Object>> joinValues = new HashMap<>(joinValuesByColumn);
    joinValues.keySet().retainAll(scan.columnsById().keySet());
    joinValuesByColumn.keySet().removeAll(joinValues.keySet());
    return EventSelection.compileConditions(scan, frame, source.listAdvertisers(), joinValues);
  }

  EventSource.Limits getLimits() {
    return source.getLimits();
  }

  /** Runs a report. If it {@code isWholeScan}, its scan makes no other read. */
  Report fetchReport(ObjectNode request, boolean isWholeScan) {
    ReportQuery query = source.parseReport(request);
    boolean isOnlyRead = isWholeScan && hasSingleScan && readCount == 0;
    countRead("/v1/query", request);
    Report report = source.fetchReport(query, isOnlyRead);
    hasFinishedReading = isOnlyRead;
    log.recordAnswer(report.completeness(), query);
    frame.retainMemory(report.heapBytes());
    return report;
  }

  /** Returns the UTC days that have events, in order, with the metric {@code events}. */
  List<ReportRow> countEventsByDay(EventSelection selection) {
    return fetchReport(
            selection.createReportRequest(
                List.of(TimeGrain.DAY.getFieldName()), List.of(Metric.EVENTS.getFieldName())),
            false)
        .rows();
  }

  /** Lets the next read be the only one again, after one that has failed. */
  void forgetFailedRead() {
    readCount--;
  }

  boolean isBeforeOnlyRead() {
    return hasSingleScan && readCount == 0;
  }

  EventSource.RawEvents openEvents(ObjectNode request) {
    countRead("/v1/raw/export", request);
    EventSource.RawEvents events = source.openEvents(request);
    readsRawEvents = true;
    log.recordAnswer(events.completeness(), events.query());
    return events;
  }

  /** Raw events may stream to the client, but they are no substitute for a large report. */
  void countRawEvent() {
    frame.getContext().countStep();
    if (++pendingEventCount > getLimits().maxResultRows()) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "no report can answer this statement, and it needs more than max_result_rows=%d raw events for one row"
              .formatted(getLimits().maxResultRows()),
          "Narrow the range or the filters. Reports sum amounts and counts by dimensions and times; they cannot read one event's amount, id or exact time.");
    }
  }

  /**
   * Has the report API check the currencies of the sums of {@code scan}.
   *
   * @param isOneReport whether the rows of a report, which is checked itself, are the first sums
   */
  void checkCurrencies(Plan.EventScan scan, EventSelection selection, boolean isOneReport) {
    AmountUsage.Grouping grouping = amountUsage.findGrouping(scan);
    List<String> amounts =
        scan.columnsById().entrySet().stream()
            .filter(entry -> entry.getValue().isMoney() && frame.isColumnUsed(entry.getKey()))
            .map(entry -> entry.getValue().name())
            .toList();
    if (amountUsage.isCombined(scan) && combinedSelections.add(selection)) {
      checkRequest(combineSelections().createReportRequest(List.of(), amounts));
    }
    if (grouping != null
        && grouping != AmountUsage.Grouping.BY_CURRENCY
        && (!isOneReport || amountUsage.hasRepeatedSums(scan))) {
      checkRequest(
          selection.createReportRequest(
              grouping == AmountUsage.Grouping.MIXED ? List.of() : List.of(EventColumn.ADVERTISER),
              amounts));
    }
  }

  /** Returns the name of {@code id}, whose advertiser a read has returned, or null. */
  @Nullable String findName(long advertiser, String dimension, long id) {
    return names
        .computeIfAbsent(
            new NameKey(advertiser, dimension),
            _ -> {
              Map<Long, String> namesById = source.readNames(advertiser, dimension);
              frame.retainMemory(
                  BYTES_PER_NAME
                      + namesById.values().stream()
                          .mapToLong(name -> BYTES_PER_NAME + 2L * name.length())
                          .sum());
              return namesById;
            })
        .get(id);
  }

  /**
   * Returns the value of a column that describes the answer for a range that ends at {@code toMs}.
   */
  static @Nullable Object describeAnswer(EventColumn column, Completeness completeness, long toMs) {
    Timestamp watermark = completeness.watermark();
    return column.kind() == EventColumn.Kind.STATUS
        ? getStatus(completeness, toMs).toString()
        : watermark == null ? null : Instant.ofEpochMilli(watermark.epochMs());
  }

  /**
   * A snapshot serves many ranges, so the status that comes with it can be that of a longer one.
   */
  public static Completeness.Status getStatus(Completeness completeness, long toMs) {
    Timestamp watermark = completeness.watermark();
    return completeness.status() == Completeness.Status.CURRENT
            && watermark != null
            && watermark.epochMs() >= toMs
        ? Completeness.Status.COMPLETE
        : completeness.status();
  }

  /** Only the events show whether an advertiser without a currency has amounts. */
  private void checkRequest(ObjectNode request) {
    if (CurrencyCheck.needsEventCheck(source.parseReport(request))) {
      var _ = fetchReport(request, false);
    }
  }

  private EventSelection combineSelections() {
    List<ObjectNode> alternatives = new ArrayList<>();
    for (EventSelection selection : combinedSelections) {
      List<ObjectNode> filters = new ArrayList<>(selection.filters());
      if (!selection.advertisers().isEmpty()) {
        filters.add(
            FilterCompiler.createLeaf(EventColumn.ADVERTISER, "in", selection.advertisers()));
      }
      alternatives.add(FilterCompiler.createJunction("all", filters));
    }
    TimeRange range =
        new TimeRange(
            combinedSelections.stream()
                .mapToLong(selection -> selection.range().fromMs())
                .min()
                .orElseThrow(),
            combinedSelections.stream()
                .mapToLong(selection -> selection.range().toMs())
                .max()
                .orElseThrow());
    return new EventSelection(
        source.listAdvertisers(),
        range,
        List.of(FilterCompiler.createJunction("any", alternatives)),
        null,
        List.of());
  }

  private void countRead(String route, ObjectNode request) {
    if (++readCount > MAX_READ_COUNT) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "the statement needs more than %d reports".formatted(MAX_READ_COUNT),
          "Replace a correlated subquery by a join.");
    }
    log.recordRequest(route, request);
  }
}
