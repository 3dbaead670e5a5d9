package com.caravel.adrollup.model.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.error.ServiceException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportShapeParserTest {
  private static final long NOW_MS = 1_800_000_000_000L;
  private static final RequestContext CONTEXT =
      new RequestContext(NOW_MS, () -> Map.of(1L, "USD", 2L, "JPY"), null);

  @Test
  void resolvedQueryKeepsEveryShape() {
    ReportQuery query =
        parseRequest(
            """
            'from': 'now-90m', 'to': 'now', 'group_by': ['campaign', 'minute', 'os'],
            'metrics': [{'name': 'margin', 'formula': 'revenue_micros - cost_micros'},
                        {'name': 'sites', 'distinct': 'publisher'}],
            'having': [{'metric': 'sites', 'op': 'gt', 'value': 1}], 'order_by': [{'field': 'margin'}],
            'subtotals': [['os', 'campaign'], []], 'limit_per': {'keys': ['os'], 'limit': 3},
            'filters': [{'dimension': 'creative', 'op': 'between', 'values': [3, 9]},
                        {'dimension': 'os', 'op': 'ends_with', 'value': 'OS', 'ignore_case': true},
                        {'any': [{'dimension': 'hour_of_day', 'op': 'between', 'values': [9, 17]},
                                 {'dimension': 'day_of_week', 'op': 'not_in', 'values': [1, 2]}]}]""");
    assertThat(query.fromMs()).isEqualTo(NOW_MS - 5_400_000);
    assertThat(query.toMs()).isEqualTo(NOW_MS);
    // A query for the shards can lack the definition of a metric by which it selects.
    for (ReportQuery sent :
        new ReportQuery[] {query, query.toBuilder().metrics(Metric.SUMS).build()}) {
      assertThat(ResolvedQueryCodec.decodeQuery(ResolvedQueryCodec.encodeQuery(sent)))
          .usingRecursiveComparison()
          .ignoringFields("timeZone")
          .isEqualTo(sent);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'group_by': ['os'], 'subtotals': [['device']]|'subtotals[0][0]' is "device"
          'group_by': ['os'], 'subtotals': [['os']]|some but not all keys
          'group_by': ['os'], 'subtotals': [[], []]|each once
          'group_by': ['os'], 'limit_per': {'limit': 1}|'limit_per.keys' is missing
          'group_by': ['os'], 'limit_per': {'keys': [], 'limit': 0}|'limit_per.limit' is 0
          'group_by': ['os'], 'limit_per': {'keys': [], 'limit': 1, 'others': true}, 'metrics': [{'name': 'n', 'distinct': 'device'}]|has a distinct count
          'group_by': ['minute']|at most 93 days
          'metrics': [{'name': 'clicks', 'formula': '1'}]|no field or column has
          'metrics': [{'name': 'previous_x', 'formula': 'clicks'}]|no field or column has
          'metrics': [{'name': '=x', 'formula': 'clicks'}]|lowercase letters
          'metrics': [{'name': 'x', 'formula': 'clicks'}, {'name': 'x', 'distinct': 'os'}]|no other definition has
          'metrics': [{'name': 'x', 'formula': 'x + 1'}]|'x' is not a metric
          'metrics': [{'name': 'x', 'distinct': 'currency'}]|'metrics[0].distinct' is "currency"
          'filters': [{'dimension': 'campaign', 'op': 'between', 'values': [2, 1]}]|a lower and an upper bound
          'filters': [{'dimension': 'os', 'op': 'between', 'values': ['a', 'b']}]|string dimension os
          'filters': [{'dimension': 'hour_of_day', 'op': 'in', 'value': 24}]|'filters[0].value' is 24
          'filters': [{'any': [{'dimension': 'day_of_week', 'op': 'in', 'value': 1}, {'dimension': 'os', 'op': 'in', 'value': ''}]}]|combine only with each other
          'group_by': ['currency', 'os'], 'subtotals': [['os']]|would add amounts in JPY, USD
          'group_by': ['advertiser'], 'limit_per': {'keys': [], 'limit': 1, 'others': true}|would add amounts in JPY, USD
          'metrics': [{'name': 'x', 'formula': 'cost_micros * 2'}]|would add amounts in JPY, USD
          """)
  void rejectsInvalidShape(String fields, String expectedMessage) {
    assertThatThrownBy(
            () ->
                CurrencyCheck.checkQuery(
                    parseRequest("'from': 'now-100d', 'to': 'now', " + fields), CONTEXT))
        .isInstanceOf(ServiceException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static ReportQuery parseRequest(String fields) {
    byte[] json = ("{" + fields + "}").replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    return ReportQueryParser.parseQuery(RequestValue.parseBody(ByteBuffer.wrap(json)), CONTEXT);
  }
}
