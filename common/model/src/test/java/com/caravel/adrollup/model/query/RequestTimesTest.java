package com.caravel.adrollup.model.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.time.Zone;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestTimesTest {
  private static final RequestContext CONTEXT =
      new RequestContext(Instant.parse("2026-12-31T16:00:00Z").toEpochMilli(), Map::of, null);

  @ParameterizedTest
  @CsvSource({
    "2026-11-30T23:59:59.999999Z, 2026-12-01T00:00:00Z",
    "2026-11-30T23:59:59.999Z, 2026-11-30T23:59:59.999Z",
    "2026-11-30T00:00:00.000000001Z, 2026-11-30T00:00:00.001Z",
    "2026-12-01, 2026-11-30T15:00:00Z",
    "2026-12-01 09:30, 2026-12-01T00:30:00Z",
    "today, 2026-12-31T15:00:00Z",
    "today-7d, 2026-12-24T15:00:00Z",
    "1798761600000, 2027-01-01T00:00:00Z"
  })
  void boundsResolveInTheZoneAndRoundUp(String bound, Instant expected) {
    assertThat(parseRange("0", bound).toMs()).isEqualTo(expected.toEpochMilli());
    assertThat(parseRange(bound, "2030-01-01").fromMs()).isEqualTo(expected.toEpochMilli());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2026",
        "46327",
        "202611",
        "20261101",
        "01112026",
        "1798761600",
        "202611010000",
        "20261101000000"
      })
  void numbersThatAreNotEpochMillisecondsAreRefused(String bound) {
    assertThatThrownBy(() -> parseRange(bound, "9999-01-01"))
        .hasMessageContaining("write a date as 2027-01-01");
  }

  @Test
  void otherNodesUseTheRulesOfTheFirstNode() {
    Zone futureRules = new Zone("Asia/Tokyo", "2099a", ZoneId.of("Europe/Berlin").getRules());
    ReportQuery query =
        parseRange("1975-01-01", "2027-01-01").toBuilder()
            .timeZone(futureRules)
            .groupBy(List.of(TimeGrain.QUARTER))
            .build();
    ReportQuery decoded = ResolvedQueryCodec.decodeQuery(ResolvedQueryCodec.encodeQuery(query));
    assertThat(decoded.timeZone().version()).isEqualTo("2099a");
    assertThat(TimeBuckets.of(decoded).findBucket(query.toMs() - 1).key())
        .isEqualTo(Instant.parse("2026-10-01T00:00:00+02:00").toEpochMilli());
  }

  private static ReportQuery parseRange(String from, String to) {
    return ReportQueryParser.parseQuery(
        new RequestValue(
            "",
            Json.MAPPER
                .createObjectNode()
                .put("from", from)
                .put("to", to)
                .put("time_zone", "Asia/Tokyo")),
        CONTEXT);
  }
}
