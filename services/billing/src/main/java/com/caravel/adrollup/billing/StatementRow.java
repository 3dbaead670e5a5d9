package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.query.result.ReportRow;
import com.caravel.adrollup.query.result.Timestamp;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The exact sums of one campaign, or a change of them.
 *
 * @param currency null if the catalog had none
 * @param periodFrom for an adjustment, the advertiser's start of the changed period. Format version
 *     1 lacks it.
 */
public record StatementRow(
    long advertiser,
    long campaign,
    BigInteger impressions,
    BigInteger clicks,
    BigInteger conversions,
    BigInteger costMicros,
    BigInteger revenueMicros,
    @Nullable String currency,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Timestamp periodFrom) {
  static final Comparator<StatementRow> KEY_ORDER =
      Comparator.comparingLong(StatementRow::advertiser).thenComparingLong(StatementRow::campaign);

  /** Converts a row of a report by advertiser and campaign. */
  static StatementRow of(ReportRow row) {
    return of(
        row.getLongKey(0), row.getLongKey(1), Metric.SUMS.stream().map(row::getExactSum).toList());
  }

  static StatementRow of(long advertiser, long campaign, List<BigInteger> sums) {
    return new StatementRow(
        advertiser,
        campaign,
        sums.get(0),
        sums.get(1),
        sums.get(2),
        sums.get(3),
        sums.get(4),
        null,
        null);
  }

  /** Returns the values of {@link Metric#SUMS}. */
  public List<BigInteger> getSums() {
    return List.of(impressions, clicks, conversions, costMicros, revenueMicros);
  }

  boolean isZero() {
    return getSums().stream().allMatch(sum -> sum.signum() == 0);
  }

  StatementRow withLabels(@Nullable String newCurrency, @Nullable Timestamp newPeriodFrom) {
    return new StatementRow(
        advertiser,
        campaign,
        impressions,
        clicks,
        conversions,
        costMicros,
        revenueMicros,
        newCurrency,
        newPeriodFrom);
  }

  StatementRow negate() {
    return of(advertiser, campaign, getSums().stream().map(BigInteger::negate).toList());
  }

  StatementRow add(StatementRow other) {
    return of(
        advertiser,
        campaign,
        IntStream.range(0, Metric.SUMS.size())
            .mapToObj(index -> getSums().get(index).add(other.getSums().get(index)))
            .toList());
  }
}
