package com.caravel.adrollup.query.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlowKeysTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "true | 'group_by': ['day', 'campaign', 'device'], 'order_by': [{'field': 'ctr'}]",
        "true | 'group_by': ['publisher'], 'limit': 100, 'filters': [{'dimension': 'os', 'op': 'in', 'value': 'ios'}]",
        "false | 'group_by': ['publisher']",
        "false | 'group_by': ['publisher'], 'limit': 100, 'offset': 500000",
        "false | 'group_by': ['placement'], 'limit': 10, 'order_by': [{'field': 'ctr'}]",
        "false | 'group_by': ['campaign', 'device', 'os']",
        "false | 'filters': [{'dimension': 'placement', 'op': 'contains', 'value': 'a'}]",
        "false | 'source': 'raw'"
      })
  void classifiesByShape(boolean isSimple, String fields) {
    String request =
        "{'advertiser': 0, 'from': '2026-01-01', 'to': '2026-02-01', 'time_zone': 'Asia/Kathmandu', "
            + fields
            + "}";
    assertThat(
            FlowKeys.isSimpleFlow(
                FlowKeys.getFlowKey(ReportQueryParser.parseQuery(request.replace('\'', '"')))))
        .isEqualTo(isSimple);
  }

  @Test
  void rangeEdgeThatNeedsRawRowsIsComplex() {
    assertThat(FlowKeys.isSimpleFlow(FlowKeys.getFlowKey(ReportQuery.builder(0, 60_000).build())))
        .isFalse();
  }
}
