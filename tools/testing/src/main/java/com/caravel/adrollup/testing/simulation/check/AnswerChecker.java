package com.caravel.adrollup.testing.simulation.check;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeGrain;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.result.ReportRow;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation.Invariant;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks a report against the history. Each row must count every event acknowledged before its
 * site's watermark and may count any other sent event, once. Without writes in progress these
 * bounds are equal.
 */
public final class AnswerChecker {
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  private record Bounds(long minCount, long maxCount, long minCostMicros, long maxCostMicros) {
    static final Bounds ZERO = createExact(0, 0);

    static Bounds createExact(long count, long costMicros) {
      return new Bounds(count, count, costMicros, costMicros);
    }

    static Bounds createForBody(@Nullable Event body, Metric amount) {
      return body == null || body.isVoid()
          ? ZERO
          : createExact(1, body.getMeasure(amount.getMeasure()));
    }

    Bounds add(Bounds other) {
      return new Bounds(
          minCount + other.minCount,
          maxCount + other.maxCount,
          minCostMicros + other.minCostMicros,
          maxCostMicros + other.maxCostMicros);
    }

    Bounds union(Bounds other) {
      return new Bounds(
          Math.min(minCount, other.minCount),
          Math.max(maxCount, other.maxCount),
          Math.min(minCostMicros, other.minCostMicros),
          Math.max(maxCostMicros, other.maxCostMicros));
    }
  }

  private final History history;

  public AnswerChecker(History history) {
    this.history = history;
  }

  /**
   * Checks the rows of a report in UTC that has no limit, and filters only by {@link
   * Filter.TextIn}.
   */
  public void checkRows(Report report) {
    Map<List<Object>, Bounds> expectedByKey = computeBounds(report);
    Bounds rowTotal = Bounds.ZERO;
    for (ReportRow row : report.rows()) {
      List<Object> key = readKey(report.query(), row);
      Bounds sums = readSums(report.query(), row);
      rowTotal = rowTotal.add(sums);
      if (sums.maxCount() == 0 && !key.isEmpty()) {

        throw new InvariantViolation(
            Invariant.ANSWER, "key=%s has no event in %s".formatted(key, report.query()));
      }
      checkRow(
          report, key, Objects.requireNonNullElse(expectedByKey.remove(key), Bounds.ZERO), sums);
    }
    expectedByKey.forEach((key, expected) -> checkRow(report, key, expected, Bounds.ZERO));
    ReportRow totals = report.summary().totals();
    // Rows and totals are separate calls, which agree only if they read the same snapshots.
    if (totals != null) {
      checkRow(report, List.of("totals"), rowTotal, readSums(report.query(), totals));
    }
  }

  /** Checks that a report is partial if any site's watermark is before minWatermarkMs. */
  public void checkStatus(Report report, long minWatermarkMs) {
    if (report.completeness().status() != Completeness.Status.PARTIAL
        && Collections.min(readWatermarks(report).values()) < minWatermarkMs) {
      throw new InvariantViolation(
          Invariant.ANSWER, "A site is delayed, but the answer has " + report.completeness());
    }
  }

  /** Returns the declared amount of query, which then stands for the cost in all bounds. */
  private static Metric getAmount(ReportQuery query) {
    return query.metrics().stream()
        .filter(Metric::isDeclared)
        .findFirst()
        .orElse(Metric.COST_MICROS);
  }

  private static Bounds readSums(ReportQuery query, ReportRow row) {
    return Bounds.createExact(
        query.metrics().contains(Metric.EVENTS)
            ? row.getLowBits(Metric.EVENTS)
            : row.getLowBits(Metric.IMPRESSIONS)
                + row.getLowBits(Metric.CLICKS)
                + row.getLowBits(Metric.CONVERSIONS),
        row.getLowBits(getAmount(query)));
  }

  private static void checkRow(Report report, List<Object> key, Bounds expected, Bounds actual) {
    if (!expected.union(actual).equals(expected)) {
      throw new InvariantViolation(
          Invariant.ANSWER,
          "key=%s has count=%d and costMicros=%d, expected %s, in %s with %s"
              .formatted(
                  key,
                  actual.minCount(),
                  actual.minCostMicros(),
                  expected,
                  report.query(),
                  report.completeness()));
    }
  }

  private Map<List<Object>, Bounds> computeBounds(Report report) {
    ReportQuery query = report.query();
    Map<String, Long> watermarksMs = readWatermarks(report);
    Map<EventIdentity, Event> requiredBodies =
        history.selectWinners(
            batch -> batch.acknowledgedAtMs() < watermarksMs.getOrDefault(batch.site(), 0L));
    Map<List<Object>, Bounds> boundsByKey = new LinkedHashMap<>();
    history
        .getSentBodies()
        .forEach(
            (identity, bodies) -> {
              Event firstBody = bodies.iterator().next();
              if (isSelected(query, firstBody)) {
                Event required = requiredBodies.get(identity);
                Bounds bounds = Bounds.createForBody(required, getAmount(query));
                for (Event body : bodies) {
                  if (required == null || History.WINNER_FIRST.compare(body, required) < 0) {
                    bounds = bounds.union(Bounds.createForBody(body, getAmount(query)));
                  }
                }
                boundsByKey.merge(computeKey(query, firstBody), bounds, Bounds::add);
              }
            });
    return boundsByKey;
  }

  private static Map<String, Long> readWatermarks(Report report) {
    Map<String, Long> watermarksMs = new HashMap<>();
    report
        .completeness()
        .sites()
        .forEach(
            site ->
                watermarksMs.put(
                    site.site(), site.watermark() == null ? 0 : site.watermark().epochMs()));
    return watermarksMs;
  }

  private static boolean isSelected(ReportQuery query, Event event) {
    return (query.advertiser() == null || query.advertiser() == event.advertiser())
        && query.fromMs() <= event.eventTimeMs()
        && event.eventTimeMs() < query.toMs()
        && query.filter().getConjuncts().stream()
            .map(Filter.TextIn.class::cast)
            .allMatch(
                filter -> filter.values().contains((String) event.getValue(filter.dimension())));
  }

  private static List<Object> computeKey(ReportQuery query, Event event) {
    List<Object> key = new ArrayList<>();
    for (GroupKey groupKey : query.groupBy()) {
      if (groupKey instanceof DimensionKey dimensionKey) {
        key.add(event.getValue(dimensionKey.dimension()));
      } else {
        key.add(
            event.eventTimeMs()
                - event.eventTimeMs() % (groupKey.equals(TimeGrain.HOUR) ? HOUR_MS : DAY_MS));
      }
    }
    return key;
  }

  private static List<Object> readKey(ReportQuery query, ReportRow row) {
    List<Object> key = new ArrayList<>();
    for (GroupKey groupKey : query.groupBy()) {
      boolean isText =
          groupKey instanceof DimensionKey dimensionKey && !dimensionKey.dimension().isNumeric();
      key.add(
          isText
              ? new String(row.getTextKey(key.size()), StandardCharsets.UTF_8)
              : (Object) row.getLongKey(key.size()));
    }
    return key;
  }
}
