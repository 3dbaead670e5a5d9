package com.caravel.adrollup.sql.session;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.sql.catalog.Catalog;
import com.caravel.adrollup.sql.catalog.CatalogRows;
import com.caravel.adrollup.sql.catalog.Table;
import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.execute.Execution;
import com.caravel.adrollup.sql.execute.ExecutionContext;
import com.caravel.adrollup.sql.plan.BoundQuery;
import com.caravel.adrollup.sql.report.EventReader;
import com.caravel.adrollup.sql.report.EventSource;
import com.caravel.adrollup.sql.type.ObjectReference;
import com.caravel.adrollup.sql.type.SqlType;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One execution of a query in its session. */
final class RunningQuery implements StatementResult, ExecutionContext {
  private static final int STEPS_PER_CHECK = 1 << 12;
  private static final long RETRY_AFTER_MS = 1_000;

  private final SqlSession session;
  private final SessionHost host;
  private final EventSource source;
  private final Zone zone;
  private final boolean allowsPartial;
  private final Instant statementTime;
  private final Instant transactionTime;
  private final List<Object[]> requests = new ArrayList<>();
  private final boolean recordsRequests;
  private @Nullable Execution execution;
  private long maxToMs = Long.MIN_VALUE;
  private long stepCount;

  /** The time of the first check since the last row, or 0. */
  private long waitStartNanos;

  RunningQuery(SqlSession session, SessionHost host, boolean recordsRequests) {
    this.session = session;
    this.host = host;
    this.recordsRequests = recordsRequests;
    zone = session.getZone();
    allowsPartial = session.getSettings().getValue(SessionSettings.ALLOW_PARTIAL).equals("on");
    statementTime = host.getTime();
    transactionTime = session.getTransactionTime();
    source = host.openSource(session.getSettings().getValue(SessionSettings.MIN_WATERMARK));
  }

  RunningQuery start(BoundQuery query, List<?> parameters) {
    try {
      execution =
          SqlException.translateFailures(
              () -> Execution.start(query, parameters, this, source, requests::clear));
      return this;
    } finally {
      source.releaseCore();
      if (execution == null) {
        close();
      }
    }
  }

  /** Returns a row of text for each request so far. */
  List<Object[]> listRequests() {
    return requests;
  }

  @Override
  public Object @Nullable [] readRow() {
    waitStartNanos = 0;
    Execution running = execution;
    try {
      Object[] row =
          running == null
              ? null
              : SqlException.translateFailures(() -> Optional.ofNullable(running.readRow()))
                  .orElse(null);
      if (row == null) {
        close();
      }
      return row;
    } finally {
      source.releaseCore();
    }
  }

  @Override
  public String getTag(long rowCount) {
    return "SELECT " + rowCount;
  }

  @Override
  public void close() {
    execution = null;
    source.close();
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck") // A virtual thread that never blocks keeps its carrier.
  public void countStep() {
    if (++stepCount % STEPS_PER_CHECK == 0) {
      source.releaseCore();
      Thread.yield();
      checkProgress();
      source.acquireCore();
    }
  }

  @Override
  public void recordRequest(String route, ObjectNode request) {
    checkProgress();
    if (recordsRequests) {
      requests.add(new Object[] {"POST " + route + " " + request});
    }
  }

  @Override
  public void recordAnswer(Completeness completeness, ReportQuery query) {
    query.listUsedFields().stream()
        .filter(field -> field.declaredAtMs() > query.fromMs())
        .forEach(
            field ->
                session.addNotice(
                    "The range starts before %s was declared, at %s"
                        .formatted(field.name(), Instant.ofEpochMilli(field.declaredAtMs()))));
    completeness
        .dataLoss()
        .forEach(
            loss ->
                session.addNotice(
                    "Events of the site %s were declared lost at %s"
                        .formatted(loss.site(), loss.declaredAt())));
    long toMs = query.toMs();
    maxToMs = Math.max(maxToMs, toMs);
    session.setCompleteness(
        new Completeness(
            EventReader.getStatus(completeness, maxToMs),
            completeness.watermark(),
            completeness.closedBefore(),
            completeness.sites(),
            completeness.dataLoss()));
    Timestamp closedBefore = completeness.closedBefore();
    if (completeness.status() == Completeness.Status.PARTIAL
        && !allowsPartial
        && (closedBefore == null || closedBefore.epochMs() < toMs)) {
      String sites =
          completeness.sites().stream()
              .filter(Completeness.Site::delayed)
              .map(
                  site ->
                      site.site()
                          + (site.watermark() == null
                              ? " (never reached)"
                              : " (watermark " + site.watermark() + ")"))
              .collect(Collectors.joining(", "));
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "Retry when the site is reachable, %sor SET adrollup.allow_partial = on."
              .formatted(closedBefore == null ? "" : "end the range before " + closedBefore + ", "),
          ServiceException.unavailable(
              "partial_answer",
              "The answer would be partial, because these sites are delayed: " + sites,
              RETRY_AFTER_MS));
    }
  }

  @Override
  public Stream<Map<String, Object>> listRows(Table table) {
    if (!table.schema().equals(Catalog.OWN_SCHEMA)) {
      return new CatalogRows(getCatalog(), getUser())
          .listRows(table, session.getSettings().getValues());
    }
    Completeness completeness = session.getCompleteness();
    return completeness == null
        ? Stream.of()
        : completeness.sites().stream()
            .map(
                site -> {
                  Map<String, Object> row =
                      new HashMap<>(
                          Map.of(
                              "site",
                              site.site(),
                              "delayed",
                              site.delayed(),
                              "status",
                              completeness.status().toString(),
                              "data_loss",
                              completeness.dataLoss().stream()
                                  .anyMatch(loss -> loss.site().equals(site.site()))));
                  Optional.ofNullable(site.watermark())
                      .ifPresent(
                          time -> row.put("watermark", Instant.ofEpochMilli(time.epochMs())));
                  Optional.ofNullable(completeness.closedBefore())
                      .ifPresent(
                          time -> row.put("closed_before", Instant.ofEpochMilli(time.epochMs())));
                  return row;
                });
  }

  @Override
  public Catalog getCatalog() {
    return host.getCatalog();
  }

  @Override
  public String getUser() {
    return host.getUser();
  }

  @Override
  public int getProcessId() {
    return host.getProcessId();
  }

  @Override
  public Instant getStatementTime() {
    return statementTime;
  }

  @Override
  public Instant getTransactionTime() {
    return transactionTime;
  }

  @Override
  public Zone getZone() {
    return zone;
  }

  @Override
  public @Nullable String findSetting(String name) {
    return session.getSettings().getValues().get(name);
  }

  @Override
  public void changeSetting(String name, String value, boolean isLocal) {
    session.changeSetting(name, value, isLocal);
  }

  @Override
  public ObjectReference resolveObject(SqlType type, Object oidOrName) {
    return session.resolveObject(type, oidOrName);
  }

  /** A result may stream for long, but no row may take more than query_timeout. */
  private void checkProgress() {
    source.checkCancelled();
    long timeoutMs = source.getLimits().timeoutMs();
    if (waitStartNanos == 0) {
      waitStartNanos = System.nanoTime();
    } else if (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - waitStartNanos) > timeoutMs) {
      throw ServiceException.unavailable(
          "query_timeout",
          "The statement produced no row within query_timeout=%d ms".formatted(timeoutMs),
          0);
    }
  }
}
