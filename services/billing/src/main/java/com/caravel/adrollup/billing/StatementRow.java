package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.query.result.ReportRow;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The exact sums of one campaign, or a change of them. */
public record StatementRow(
    long advertiser,
    long campaign,
    BigInteger impressions,
    BigInteger clicks,
    BigInteger conversions,
    BigInteger costMicros,
    BigInteger revenueMicros) {
  private static final Comparator<StatementRow> KEY_ORDER =
      Comparator.comparingLong(StatementRow::advertiser).thenComparingLong(StatementRow::campaign);

  /** Converts a row of a report by advertiser and campaign. */
  static StatementRow of(ReportRow row) {
    return of(
        row.getLongKey(0), row.getLongKey(1), Metric.SUMS.stream().map(row::getExactSum).toList());
  }

  private static StatementRow of(long advertiser, long campaign, List<BigInteger> sums) {
    return new StatementRow(
        advertiser, campaign, sums.get(0), sums.get(1), sums.get(2), sums.get(3), sums.get(4));
  }

  /**
   * Returns, in key order, each campaign's total in current minus that in billed, unless it is
   * zero.
   */
  static List<StatementRow> computeDifferences(
      List<StatementRow> current, List<StatementRow> billed) {
    Map<StatementRow, StatementRow> totalsByKey = new TreeMap<>(KEY_ORDER);
    Stream.concat(current.stream(), billed.stream().map(StatementRow::negate))
        .forEach(row -> totalsByKey.merge(row, row, StatementRow::add));
    return totalsByKey.values().stream()
        .filter(row -> row.getSums().stream().anyMatch(sum -> sum.signum() != 0))
        .toList();
  }

  /** Returns the values of {@link Metric#SUMS}. */
  public List<BigInteger> getSums() {
    return List.of(impressions, clicks, conversions, costMicros, revenueMicros);
  }

  private StatementRow negate() {
    return of(advertiser, campaign, getSums().stream().map(BigInteger::negate).toList());
  }

  private StatementRow add(StatementRow other) {
    return of(
        advertiser,
        campaign,
        IntStream.range(0, Metric.SUMS.size())
            .mapToObj(index -> getSums().get(index).add(other.getSums().get(index)))
            .toList());
  }
}
