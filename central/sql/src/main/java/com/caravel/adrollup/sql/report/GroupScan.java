package com.caravel.adrollup.sql.report;

import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeGrain;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.result.ReportRow;
import com.caravel.adrollup.sql.catalog.EventColumn;
import com.caravel.adrollup.sql.plan.Cursor;
import com.caravel.adrollup.sql.plan.Frame;
import com.caravel.adrollup.sql.plan.Plan;
import com.caravel.adrollup.sql.type.SqlType;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of reports in place of the events of a scan. A row's columns have the values that
 * its events share, or their sums.
 */
final class GroupScan {
  private final EventReader reader;
  private final Frame frame;
  private final int eventCountId;
  private final Map<Integer, EventColumn> columnsById = new LinkedHashMap<>();
  private final List<String> keys = new ArrayList<>();
  private final List<String> metrics = new ArrayList<>();

  /** The types into which each row is divided by its counts, which rollups have. */
  private final List<EventColumn> splitTypes;

  private final boolean readsType;

  /**
   * Selects the report's keys and metrics for the columns {@code readIds}.
   *
   * @param eventCountId the column that receives the number of a row's events
   */
  GroupScan(
      EventReader reader,
      Plan.EventScan scan,
      Frame frame,
      Set<Integer> readIds,
      boolean readsType,
      boolean readsEventCount,
      boolean hasOneAdvertiser,
      int eventCountId) {
    this.reader = reader;
    this.frame = frame;
    this.readsType = readsType;
    this.eventCountId = eventCountId;
    Set<String> keySet = new LinkedHashSet<>();
    scan.columnsById()
        .forEach(
            (id, column) -> {
              if (readIds.contains(id)) {
                columnsById.put(id, column);
                switch (column.kind()) {
                  case DIMENSION, CURRENCY -> keySet.add(column.name());
                  case NAME ->
                      keySet.addAll(
                          hasOneAdvertiser
                              ? List.of(column.field())
                              : List.of(EventColumn.ADVERTISER, column.field()));
                  case AMOUNT -> metrics.add(column.name());
                  case COUNT -> metrics.addAll(readsType ? List.of() : List.of(column.name()));
                  default -> {}
                }
              }
            });
    keys.addAll(keySet);
    splitTypes =
        readsType
                && metrics.isEmpty()
                && scan.columnsById().values().stream()
                    .noneMatch(
                        column ->
                            column.kind() == EventColumn.Kind.TYPE && column.field().isEmpty())
            ? scan.columnsById().values().stream()
                .filter(column -> column.kind() == EventColumn.Kind.COUNT)
                .toList()
            : List.of();
    splitTypes.forEach(column -> metrics.add(column.name()));
    if (readsType && splitTypes.isEmpty()) {
      keys.add(EventColumn.TYPE);
    }
    // A report without keys has a row even if no event matches.
    if (splitTypes.isEmpty() && (readsEventCount || metrics.isEmpty() || keys.isEmpty())) {
      metrics.add(Metric.EVENTS.getFieldName());
    }
  }

  List<String> getKeys() {
    return keys;
  }

  ObjectNode createRequest(EventSelection selection, TimeUsage.Buckets buckets) {
    TimeGrain grain = buckets.grain();
    return grain == null
        ? selection.createReportRequest(keys, metrics)
        : selection
            .createReportRequest(
                Stream.concat(keys.stream(), Stream.of(grain.getFieldName())).toList(), metrics)
            .put("time_zone", buckets.zone().id());
  }

  Cursor readRows(Report report) {
    List<Metric> sums = report.query().metrics();
    if (!splitTypes.isEmpty()) {
      return Cursor.concatenate(
          report.rows().iterator(),
          row ->
              Cursor.of(
                  IntStream.range(0, sums.size())
                      .filter(index -> row.getLowBits(sums.get(index)) > 0)
                      .iterator(),
                  index ->
                      loadRow(
                          report,
                          row,
                          splitTypes.get(index).field(),
                          row.getLowBits(sums.get(index)))));
    }
    boolean hasEventCount = sums.contains(Metric.EVENTS);
    boolean isEmpty =
        report.query().groupBy().isEmpty()
            && report.rows().stream().allMatch(row -> row.getLowBits(Metric.EVENTS) == 0);
    return Cursor.of(
        isEmpty ? Collections.emptyIterator() : report.rows().iterator(),
        row ->
            loadRow(
                report,
                row,
                readsType ? readText(row, EventColumn.TYPE) : "",
                hasEventCount ? row.getLowBits(Metric.EVENTS) : 1));
  }

  private void loadRow(Report report, ReportRow row, String type, long eventCount) {
    frame.getContext().countStep();
    frame.setColumn(eventCountId, eventCount);
    columnsById.forEach((id, column) -> frame.setColumn(id, readValue(column, report, row, type)));
  }

  private @Nullable Object readValue(
      EventColumn column, Report report, ReportRow row, String type) {
    ReportQuery query = report.query();
    return switch (column.kind()) {
      // The first bucket can start before the range, and so before a threshold that divides it.
      case TIME ->
          Instant.ofEpochMilli(
              query.groupBy().size() > keys.size()
                  ? Math.max(query.fromMs(), row.getLongKey(keys.size()))
                  : query.fromMs());
      case TYPE -> type;
      case DIMENSION, CURRENCY ->
          column.type() == SqlType.TEXT
              ? readText(row, column.name())
              : Long.valueOf(row.getLongKey(keys.indexOf(column.name())));
      case NAME ->
          reader.findName(
              query.advertiser() != null
                  ? query.advertiser()
                  : row.getLongKey(keys.indexOf(EventColumn.ADVERTISER)),
              column.field(),
              row.getLongKey(keys.indexOf(column.field())));
      case COUNT ->
          readsType
              ? Long.valueOf(type.equals(column.field()) ? 1 : 0)
              : readSum(column, query, row);
      case AMOUNT -> readSum(column, query, row);
      case STATUS, WATERMARK ->
          EventReader.describeAnswer(column, report.completeness(), query.toMs());
      case ID -> throw new IllegalStateException("No report has the column " + column.name());
    };
  }

  private BigDecimal readSum(EventColumn column, ReportQuery query, ReportRow row) {
    Metric sum = query.metrics().get(metrics.indexOf(column.name()));
    return row.fitsInLong(sum)
        ? BigDecimal.valueOf(row.getLowBits(sum))
        : new BigDecimal(row.getExactSum(sum));
  }

  private String readText(ReportRow row, String key) {
    return new String(row.getTextKey(keys.indexOf(key)), StandardCharsets.UTF_8);
  }
}
