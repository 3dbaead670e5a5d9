package com.caravel.adrollup.fuzzing;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestContext;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.sql.catalog.Catalog;
import com.caravel.adrollup.sql.catalog.EventColumn;
import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.parse.Command;
import com.caravel.adrollup.sql.parse.CommandParser;
import com.caravel.adrollup.sql.report.EventSource;
import com.caravel.adrollup.sql.session.PreparedCommand;
import com.caravel.adrollup.sql.session.SessionHost;
import com.caravel.adrollup.sql.session.SqlSession;
import com.caravel.adrollup.sql.session.StatementResult;
import com.caravel.adrollup.sql.type.TextFormat;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;

/** A statement runs up to its first read of events, or is refused with an SQLSTATE. */
final class SqlTarget implements FuzzTarget {
  private static final Catalog CATALOG = new Catalog(EventColumn.listColumns(Schema.BUILT_IN));
  private static final int MAX_ROW_COUNT = 100;
  private static final int MAX_CHECK_COUNT = 20;
  private static final List<String> STATEMENTS =
      List.of(
          "SELECT a || 'x', to_char(now() - interval '1 day', 'YYYY'), sum(n / 3.0) OVER (ORDER BY a ROWS 1 PRECEDING)"
              + " FROM (VALUES ('p', 1), ('q', NULL)) v (a, n) LEFT JOIN generate_series(1, 3) s ON s = n WHERE a ~ 'p|q' OR n = ANY ('{1,2}') ORDER BY 1 LIMIT 5",
          "SET TIME ZONE 'Asia/Tokyo'; BEGIN; DECLARE c CURSOR FOR WITH t AS (SELECT relkind, count(*) FROM pg_class GROUP BY ROLLUP (1)) SELECT * FROM t; FETCH 2 FROM c",
          "SELECT date_trunc('day', event_time), sum(CASE WHEN type = 'click' THEN cost_micros END) FROM events"
              + " WHERE event_time::date >= '2027-01-01' AND country NOT IN ('DE') GROUP BY 1 HAVING count(*) > 1 ORDER BY 2 DESC LIMIT 3");

  /** Ends a statement at its first read, once the request has been validated. */
  private static final class ValidatingSource implements EventSource {
    private int checkCount;

    @Override
    public Limits getLimits() {
      return new Limits(Long.MIN_VALUE, Long.MIN_VALUE, MAX_ROW_COUNT, Long.MAX_VALUE);
    }

    @Override
    public List<Long> listAdvertisers() {
      return List.of(7L);
    }

    @Override
    public ReportQuery parseReport(ObjectNode request) {
      return ReportQueryParser.parseQuery(
          new RequestValue("", request), new RequestContext(null, Map::of, null));
    }

    @Override
    public Report fetchReport(ReportQuery query, boolean isOnlyRead) {
      throw new CancellationException();
    }

    @Override
    public RawEvents openEvents(ObjectNode request) {
      throw new CancellationException();
    }

    @Override
    public Map<Long, String> readNames(long advertiser, String dimension) {
      return Map.of();
    }

    @Override
    public void reserveMemory(long byteCount) {
      checkCancelled();
    }

    @Override
    public void checkCancelled() {
      if (++checkCount > MAX_CHECK_COUNT) {
        throw new CancellationException();
      }
    }

    @Override
    public void releaseSnapshot() {}

    @Override
    public void close() {}
  }

  static SqlSession createSession() {
    return new SqlSession(
        new SessionHost() {
          @Override
          public String getUser() {
            return "fuzzer";
          }

          @Override
          public int getProcessId() {
            return 0;
          }

          @Override
          public Catalog getCatalog() {
            return CATALOG;
          }

          @Override
          public Instant getTime() {
            return Instant.parse("2027-01-01T00:00:00Z");
          }

          @Override
          public EventSource openSource(String minWatermark) {
            return new ValidatingSource();
          }
        },
        Map.of(),
        _ -> {});
  }

  @Override
  public List<byte[]> createSeeds() {
    return STATEMENTS.stream().map(text -> text.getBytes(StandardCharsets.UTF_8)).toList();
  }

  @Override
  public boolean checkInput(byte[] input) {
    try (SqlSession session = createSession()) {
      for (Command command :
          CommandParser.parseCommands(new String(input, StandardCharsets.UTF_8))) {
        PreparedCommand prepared = session.prepareCommand(command, List.of());
        StatementResult result =
            session.createPortal("", prepared, List.of(), List.of()).getResult();
        Object[] row = result.readRow();
        for (int rowCount = 0;
            row != null && rowCount < MAX_ROW_COUNT;
            rowCount++, row = result.readRow()) {
          for (int index = 0; index < row.length; index++) {
            if (row[index] != null) {
              var _ =
                  TextFormat.formatValue(
                      row[index],
                      Objects.requireNonNull(prepared.columns()).get(index).type(),
                      session.getZone());
            }
          }
        }
      }
      return true;
    } catch (CancellationException _) {
      return true;
    } catch (SqlException _) {
      return false;
    }
  }
}
