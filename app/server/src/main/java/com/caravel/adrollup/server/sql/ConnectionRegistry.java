package com.caravel.adrollup.server.sql;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.server.auth.Principal;
import com.caravel.adrollup.server.metrics.MetricSink;
import com.caravel.adrollup.server.query.ResponseMemory;
import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Limits a node's SQL connections, and finds one for a cancel request. Thread-safe. */
final class ConnectionRegistry {
  private final Supplier<Settings> settings;
  private final SecureRandom random = new SecureRandom();
  private final Map<Long, Entry> entriesByKey = new HashMap<>();

  private record Entry(ResponseMemory.Caller caller, Runnable cancelAction) {}

  ConnectionRegistry(Supplier<Settings> settings) {
    this.settings = settings;
  }

  int getMaxCount() {
    return settings.get().get(SqlSettings.MAX_CONNECTIONS);
  }

  /** Returns the secret key with which a client cancels the connection's statement, or throws. */
  synchronized long addConnection(Principal principal, Runnable cancelAction) {
    ResponseMemory.Caller caller = ResponseMemory.Caller.of(principal);
    long callerCount =
        entriesByKey.values().stream().filter(entry -> entry.caller().equals(caller)).count();
    if (entriesByKey.size() >= getMaxCount() || 2 * callerCount >= getMaxCount()) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS,
          "Close idle connections, or use another node.",
          ServiceException.overloaded(
              "too_many_connections",
              "The node has %d SQL connections, of which %d are this caller's; sql_max_connections=%d"
                  .formatted(entriesByKey.size(), callerCount, getMaxCount()),
              0));
    }
    // Clients read the upper half as a positive process id.
    long key = random.nextLong(1L << Integer.SIZE, Long.MAX_VALUE);
    entriesByKey.put(key, new Entry(caller, cancelAction));
    return key;
  }

  synchronized void removeConnection(long key) {
    entriesByKey.remove(key);
  }

  synchronized void cancelStatement(long key) {
    Optional.ofNullable(entriesByKey.get(key)).ifPresent(entry -> entry.cancelAction().run());
  }

  synchronized void addMetrics(MetricSink sink) {
    sink.addGauge(
        "adrollup_sql_connections",
        "Authenticated connections of the PostgreSQL protocol.",
        entriesByKey.size());
    sink.addGauge(
        "adrollup_sql_max_connections", "The setting sql_max_connections.", getMaxCount());
  }
}
