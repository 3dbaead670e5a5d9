package com.caravel.adrollup.server.export;

import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportShape;
import com.caravel.adrollup.model.query.TimeBucket;
import com.caravel.adrollup.model.query.TimeBuckets;
import com.caravel.adrollup.model.query.TimeGrain;
import com.caravel.adrollup.model.query.TimeShift;
import com.caravel.adrollup.query.report.ComparisonJoin;
import com.caravel.adrollup.query.result.ReportRow;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Removes the comparison from rows whose time bucket has a date that the compared month lacks, such
 * as 30 March against February. Their previous sums would read as a day without traffic.
 */
final class MissingDates {
  static final String PARAMETER = "null_missing_dates";

  private static final List<TimeGrain> GRAINS_WITHIN_MONTH =
      List.of(
          TimeGrain.MINUTE, TimeGrain.QUARTER_HOUR, TimeGrain.HOUR, TimeGrain.DAY, TimeGrain.WEEK);

  private MissingDates() {}

  /** Returns the function that does that to a row of query. It is not thread-safe. */
  static UnaryOperator<ReportRow> createRemover(ReportQuery query) {
    TimeGrain grain =
        query.getTimeGrains().stream().filter(GRAINS_WITHIN_MONTH::contains).findAny().orElse(null);
    TimeShift shift =
        query.options().comparisonRange() == null
            ? null
            : ComparisonJoin.createPreviousQuery(query).shift();
    if (grain == null || shift == null || shift.unit() != ChronoUnit.MONTHS) {
      return row -> row;
    }
    TimeBuckets buckets = TimeBuckets.of(query.selectGrouping(List.of(grain)));
    int keyIndex = query.groupBy().indexOf(grain);
    Map<Long, Boolean> resultsByKey = new HashMap<>();
    return row ->
        row.hasKey(grain)
                && resultsByKey.computeIfAbsent(
                    row.getLongKey(keyIndex),
                    startMs ->
                        hasMissingDate(
                            query,
                            buckets.findBucket(Math.max(startMs, query.fromMs())),
                            shift.amount()))
            ? new UncomparedRow(row)
            : row;
  }

  private static boolean hasMissingDate(ReportQuery query, TimeBucket bucket, long monthCount) {
    LocalDate last = query.timeZone().toOffsetTime(bucket.endMs() - 1).toLocalDate();
    return query
        .timeZone()
        .toOffsetTime(bucket.startMs())
        .toLocalDate()
        .datesUntil(last.plusDays(1))
        .anyMatch(date -> date.minusMonths(monthCount).getDayOfMonth() != date.getDayOfMonth());
  }

  private record UncomparedRow(ReportRow row) implements ReportRow {
    @Override
    public long getLongKey(int keyIndex) {
      return row.getLongKey(keyIndex);
    }

    @Override
    public byte[] getTextKey(int keyIndex) {
      return row.getTextKey(keyIndex);
    }

    @Override
    public long getLowBits(Metric sum) {
      return row.getLowBits(sum);
    }

    @Override
    public long getHighBits(Metric sum) {
      return row.getHighBits(sum);
    }

    @Override
    public ReportShape.@Nullable Grouping findGrouping() {
      return row.findGrouping();
    }
  }
}
