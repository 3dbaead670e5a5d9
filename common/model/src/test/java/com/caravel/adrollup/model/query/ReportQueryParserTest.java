package com.caravel.adrollup.model.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Dimension;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportQueryParserTest {
  private static final String FULL_REQUEST =
      """
      {"advertiser": "9223372036854775807", "from": "2027-01-01T00:00:00+05:30", "to": "2027-01-08",
       "time_zone": "Asia/Kolkata", "group_by": ["day", "country"],
       "filters": [{"any": [{"dimension": "campaign", "op": "not_in", "values": [7, "3"]},
                            {"not": {"dimension": "os", "op": "contains", "value": "x"}}]}],
       "metrics": ["ctr"], "having": [{"field": "conversions", "op": ">=", "value": 0.5}],
       "order_by": [{"field": "cost_micros", "direction": "desc"}, {"field": "country"}],
       "limit": 100, "source": "raw", "totals": true, "compare": "previous_period",
       "require_closed": true, "min_watermark": 1799000000000, "integers_as_strings": true}
      """;

  @Test
  void parsesEveryField() {
    ReportQuery query = ReportQueryParser.parseQuery(FULL_REQUEST);
    assertThat(query.advertiser()).isEqualTo(Long.MAX_VALUE);
    assertThat(Instant.ofEpochMilli(query.toMs())).isEqualTo("2027-01-07T18:30:00Z");
    assertThat(query.filter())
        .isEqualTo(
            new Filter.All(
                List.of(
                    new Filter.Any(
                        List.of(
                            new Filter.Not(new Filter.IdIn(Dimension.CAMPAIGN, List.of(3L, 7L))),
                            new Filter.Not(new Filter.Contains(Dimension.OS, List.of("x"))))))));
    assertThat(query.having())
        .containsExactly(
            new MetricCondition(Metric.CONVERSIONS, ComparisonOperator.GTE, new BigDecimal("0.5")));
    assertThat(query.getTotalOrder())
        .containsExactly(
            new SortKey(Metric.COST_MICROS, true),
            new SortKey(new DimensionKey(Dimension.COUNTRY), false),
            new SortKey(TimeGrain.DAY, false));
    assertThat(query.getRequiredSums()).containsExactlyElementsOf(Metric.SUMS.subList(0, 4));
    assertThat(query.options())
        .isEqualTo(
            new ReportOptions(
                new CompletenessRequirement(false, true, 1799000000000L),
                true,
                new TimeRange(query.fromMs() - 7 * 86_400_000L, query.fromMs()),
                true));
  }

  @Test
  void writerOutputParsesToAnEqualQuery() {
    ReportQuery query = ReportQueryParser.parseQuery(FULL_REQUEST);
    assertThat(ReportQueryParser.parseQuery(ReportQueryWriter.writeQuery(query).toString()))
        .isEqualTo(query);
  }

  @Test
  void previousPeriodOfAMonthIsTheMonthBefore() {
    ReportQuery query =
        ReportQueryParser.parseQuery(
            "{\"from\":\"2027-03-01\",\"to\":\"2027-04-01\",\"compare\":\"previous_period\"}");
    assertThat(query.options().comparisonRange())
        .isEqualTo(
            new TimeRange(Instant.parse("2027-02-01T00:00:00Z").toEpochMilli(), query.fromMs()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "groupby": []|Unknown field 'groupby'
          "advertiser": -1|'advertiser' is -1
          "advertiser": 1.5|'advertiser' is 1.5
          "advertiser": 9223372036854775808|'advertiser' is 9223372036854775808
          "advertiser": 1, "advertiser": 2|Duplicate field 'advertiser'
          "time_zone": "Mars/Olympus"|'time_zone' is "Mars/Olympus"
          "group_by": ["day", "hour"]|at most one time key
          "group_by": ["os", "os"]|each name at most once
          "group_by": "os"|expected an array
          "metrics": ["cost"]|'metrics[0]' is "cost"
          "order_by": [{"field": "os"}]|'order_by[0].field' is "os"
          "limit": 0|'limit' is 0
          "min_watermark": "2027-01-01T00:00:00"|RFC 3339
          "filters": [{"dimension": "creative", "op": "contains", "value": "1"}]|in, not_in or between
          "filters": [{"dimension": "os", "op": "in"}]|'values'
          "filters": [{"dimension": "os", "op": "in", "values": [null]}]|'filters[0].values[0]' is null
          "filters": [{"dimension": "os", "op": "in", "value": "\\ud800"}]|unpaired surrogates
          "having": [{"metric": "ctr", "op": "gt", "value": 1e999999999}]|at most 100 digits
          "compare": {"from": 5, "to": 5}|'compare.to' is 5
          "totals": "yes"|true or false
          """)
  void rejectsInvalidField(String fields, String expectedMessage) {
    assertRejected("{\"from\": 0, \"to\": 1, " + fields + "}", expectedMessage);
  }

  @Test
  void rejectsMalformedAndOversizedRequests() {
    assertRejected("", "expected a JSON object");
    assertRejected("{\"to\": 1}", "'from' is missing");
    assertRejected("{\"from\": 0, \"to\": 1} x", "not valid JSON");
    assertRejected("[".repeat(100_000), "not valid JSON");
    assertRejected(
        "{\"from\":0,\"to\":1,\"filters\":["
            + "{\"not\":".repeat(70)
            + "{}"
            + "}".repeat(70)
            + "]}",
        "more than 64 levels");
  }

  private static void assertRejected(String request, String expectedMessage) {
    assertThatThrownBy(() -> ReportQueryParser.parseQuery(request))
        .isInstanceOfSatisfying(
            ServiceException.class,
            error -> assertThat(error.getCategory()).isEqualTo(ErrorCategory.INVALID_REQUEST))
        .hasMessageContaining(expectedMessage);
  }
}
