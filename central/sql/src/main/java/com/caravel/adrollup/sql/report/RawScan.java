package com.caravel.adrollup.sql.report;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.result.ReportRow;
import com.caravel.adrollup.sql.catalog.EventColumn;
import com.caravel.adrollup.sql.plan.Cursor;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Frame;
import com.caravel.adrollup.sql.plan.Plan;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the rows of {@code events} one by one, through the raw export. */
final class RawScan {
  /** Fewer events are read sooner than another report could narrow their range. */
  private static final long SMALL_EVENT_COUNT = 20_000;

  private static final long QUARTER_HOUR_MS = Duration.ofMinutes(15).toMillis();

  private final EventReader reader;
  private final Plan.EventScan scan;
  private final Frame frame;

  RawScan(EventReader reader, Plan.EventScan scan, Frame frame) {
    this.reader = reader;
    this.scan = scan;
    this.frame = frame;
  }

  Cursor open(EventSelection requested, RowDemand demand) {
    EventSelection selection = requested;
    if (selection.isEmpty()) {
      return () -> false;
    }
    if (!demand.orderBy().isEmpty()
        && demand.orderBy().getFirst().key() instanceof Expression.Column key
        && key.id() == scan.getId()
        && demand.rowCount() < Long.MAX_VALUE
        && demand.conditions().isEmpty()
        && selection.residualConditions().isEmpty()) {
      selection =
          narrowRange(selection, demand.rowCount(), demand.orderBy().getFirst().isDescending());
    }
    reader.checkCurrencies(scan, selection, false);
    ObjectNode request = selection.createRequest();
    if (selection.eventIds() != null) {
      selection.eventIds().forEach(request.putArray("event_ids")::add);
    }
    EventSource.RawEvents events = reader.openEvents(request);
    List<Map.Entry<Integer, EventColumn>> columns =
        scan.columnsById().entrySet().stream()
            .filter(entry -> frame.isColumnUsed(entry.getKey()))
            .toList();
    List<Expression> conditions = selection.residualConditions();
    return Cursor.of(
            events.events(),
            event -> {
              reader.countRawEvent();
              for (Map.Entry<Integer, EventColumn> column : columns) {
                frame.setColumn(column.getKey(), readValue(column.getValue(), event, events));
              }
            })
        .filter(() -> frame.meetsAll(conditions));
  }

  /**
   * Returns a short start or end of the range that has at least {@code eventCount} events, if it
   * can.
   */
  private EventSelection narrowRange(EventSelection selection, long eventCount, boolean keepsEnd) {
    TimeRange range = selection.range();
    List<ReportRow> days = reader.countEventsByDay(selection);
    // The innermost bound is within [lowMs, highMs]. Bounds on quarter hours use rollups.
    long lowMs = range.fromMs();
    long highMs = range.toMs();
    long keptCount = 0;
    for (ReportRow day : keepsEnd ? days.reversed() : days) {
      keptCount += day.getLowBits(Metric.EVENTS);
      if (keptCount >= eventCount) {
        lowMs = Math.max(lowMs, day.getLongKey(0));
        highMs = Math.min(highMs, day.getLongKey(0) + Duration.ofDays(1).toMillis());
        range =
            keepsEnd ? new TimeRange(lowMs, range.toMs()) : new TimeRange(range.fromMs(), highMs);
        break;
      }
    }
    while (keptCount - SMALL_EVENT_COUNT > eventCount && highMs - lowMs > 1) {
      long middleMs = (lowMs + highMs) >>> 1;
      middleMs -= highMs - lowMs > 2 * QUARTER_HOUR_MS ? middleMs % QUARTER_HOUR_MS : 0;
      TimeRange candidate =
          keepsEnd
              ? new TimeRange(middleMs, range.toMs())
              : new TimeRange(range.fromMs(), middleMs);
      long count = reader.countEvents(selection.withRange(candidate));
      if (count >= eventCount) {
        range = candidate;
        keptCount = count;
      }
      if ((count >= eventCount) == keepsEnd) {
        lowMs = middleMs;
      } else {
        highMs = middleMs;
      }
    }
    return selection.withRange(range);
  }

  private @Nullable Object readValue(
      EventColumn column, Event event, EventSource.RawEvents events) {
    return switch (column.kind()) {
      case NAME ->
          reader.findName(event.advertiser(), column.field(), (Long) column.reader().apply(event));
      case CURRENCY -> events.query().getCurrency(event.advertiser(), event.eventTimeMs());
      case STATUS, WATERMARK ->
          EventReader.describeAnswer(column, events.completeness(), events.query().toMs());
      default -> column.reader().apply(event);
    };
  }
}
