package com.caravel.adrollup.server.sql;

import com.caravel.adrollup.model.settings.Setting;
import java.time.Duration;
import java.util.List;

/** The cluster settings of the PostgreSQL protocol. */
final class SqlSettings {
  static final Setting<Integer> MAX_CONNECTIONS =
      Setting.ofInt(
          "sql_max_connections",
          500,
          "SQL connections of one node. The tokens of the same advertisers may have half of them.");
  static final Setting<Duration> CURSOR_TIMEOUT =
      Setting.ofDuration(
          "sql_cursor_timeout",
          "5m",
          "Pause after which an SQL connection with an open cursor or an unread result is closed.");
  static final List<Setting<?>> ALL = List.of(MAX_CONNECTIONS, CURSOR_TIMEOUT);

  private SqlSettings() {}
}
