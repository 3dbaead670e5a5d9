package com.caravel.adrollup.query.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.query.PlainQuery;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.query.ResolvedQueryCodec;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.QueryGenerator;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ShardRequestTest {
  private static final Codec<ShardRequest<Integer>> CODEC =
      ShardRequest.createCodec(Codec.ofBinary(Integer.class));
  private static final long START_MS = Instant.parse("2027-03-01T00:00:00Z").toEpochMilli();
  private static final QueryGenerator GENERATOR =
      new QueryGenerator(new Catalog(1), START_MS, START_MS + Duration.ofDays(40).toMillis());

  @ParameterizedTest
  @EnumSource(QueryClass.class)
  void decodedQueryHasTheSameResolvedForm(QueryClass queryClass) {
    for (int index = 0; index < 300; index++) {
      ReportQuery query =
          ReportQueryParser.parseQuery(
              new RequestValue("", GENERATOR.getQuery(index, queryClass).request()));

      ShardRequest<Integer> decoded =
          CODEC.decoder().apply(CODEC.encoder().apply(new ShardRequest<>(query, index)));

      assertThat(decoded.parameters()).isEqualTo(index);
      assertThat(ResolvedQueryCodec.encodeQuery(decoded.query()).toString())
          .isEqualTo(ResolvedQueryCodec.encodeQuery(query).toString());
      assertThat(queryClass == QueryClass.AD_HOC || PlainQuery.of(query).isPresent()).isTrue();
    }
  }

  @Test
  void queryWithAFieldThatThePlainFormLacksKeepsIt() {
    ReportQuery query = ReportQuery.builder(START_MS, START_MS + 1).rawOnly(true).build();

    assertThat(
            CODEC
                .decoder()
                .apply(CODEC.encoder().apply(new ShardRequest<>(query, 0)))
                .query()
                .rawOnly())
        .isTrue();
  }
}
