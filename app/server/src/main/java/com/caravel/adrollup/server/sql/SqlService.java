package com.caravel.adrollup.server.sql;

import com.caravel.adrollup.export.raw.RawEventService;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.server.query.ReportRequests;
import com.caravel.adrollup.server.query.ResponseMemory;
import com.caravel.adrollup.sql.catalog.Catalog;
import com.caravel.adrollup.sql.catalog.EventColumn;
import com.caravel.adrollup.sql.report.EventSource;
import com.caravel.adrollup.sql.session.SessionHost;
import com.caravel.adrollup.sql.session.SqlSession;
import java.time.Instant;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The components of a node that statements use. Thread-safe. */
final class SqlService {
  private final QueryService queries;
  private final RawEventService rawEvents;
  private final ReportRequests requests;
  private final ResponseMemory responseMemory;
  private volatile Map.Entry<Schema, Catalog> catalog = createCatalog(Schema.BUILT_IN);

  SqlService(
      QueryService queries,
      RawEventService rawEvents,
      ReportRequests requests,
      ResponseMemory responseMemory) {
    this.queries = queries;
    this.rawEvents = rawEvents;
    this.requests = requests;
    this.responseMemory = responseMemory;
  }

  /** Opens a session with the settings {@code initialValues}. */
  SqlSession openSession(
      SqlClient client,
      String user,
      Map<String, String> initialValues,
      Consumer<@Nullable String> deallocateAction) {
    SessionHost host =
        new SessionHost() {
          @Override
          public String getUser() {
            return user;
          }

          @Override
          public int getProcessId() {
            return client.getProcessId();
          }

          @Override
          public Catalog getCatalog() {
            Schema schema = queries.getEnvironment().topology().schema();
            Map.Entry<Schema, Catalog> current = catalog;
            if (!current.getKey().equals(schema)) {
              current = createCatalog(schema);
              catalog = current;
            }
            return current.getValue();
          }

          @Override
          public Instant getTime() {
            return Instant.ofEpochMilli(queries.getEnvironment().clock().getWallTimeMs());
          }

          @Override
          public EventSource openSource(String minWatermark) {
            return new StatementSource(
                queries, rawEvents, requests, responseMemory, client, minWatermark);
          }
        };
    return new SqlSession(host, initialValues, deallocateAction);
  }

  Settings getSettings() {
    return queries.getEnvironment().settings();
  }

  private static Map.Entry<Schema, Catalog> createCatalog(Schema schema) {
    return Map.entry(schema, new Catalog(EventColumn.listColumns(schema)));
  }
}
