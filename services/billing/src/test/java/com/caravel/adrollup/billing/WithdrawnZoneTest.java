package com.caravel.adrollup.billing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.query.result.Timestamp;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WithdrawnZoneTest {
  private static final Timestamp END =
      new Timestamp(Instant.parse("2026-08-31T21:00:00Z").toEpochMilli());

  @Test
  void chainContinuesFromItsStoredEnd() {
    assertThatThrownBy(() -> resolveTerms("2026-09-01"))
        .hasMessageContaining("differs from to=" + END);
    assertThat(resolveTerms(END.toString()).period().from()).isEqualTo(END);
  }

  private static PeriodTerms resolveTerms(String from) {
    StatementPeriod period =
        new StatementPeriod(new Timestamp(0), END, "Asia/Newcity", 7L, null, null);
    Statement previous =
        Json.MAPPER.convertValue(
            Map.of(
                "format_version", 2, "rows", List.of(), "adjustments", List.of(), "period", period),
            Statement.class);
    Object body = Map.of("advertiser", 7, "from", from, "to", "2026-10-01");
    return new StatementRequest(new RequestValue("", Json.MAPPER.valueToTree(body)))
        .resolveTerms(List.of(), new StatementChain("id", List.of(previous)));
  }
}
