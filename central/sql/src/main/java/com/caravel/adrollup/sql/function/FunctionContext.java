package com.caravel.adrollup.sql.function;

import com.caravel.adrollup.sql.catalog.Catalog;
import com.caravel.adrollup.sql.type.ConversionContext;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** What functions can read of their session and statement. */
public interface FunctionContext extends ConversionContext {
  Catalog getCatalog();

  String getUser();

  /** Returns the number that identifies the connection to its client, or 0 for none. */
  int getProcessId();

  Instant getStatementTime();

  /** Returns a session's setting, or null if there is none of that name. */
  @Nullable String findSetting(String name);

  void changeSetting(String name, String value, boolean isLocal);

  /** Counts one step of work, and throws if the statement has been cancelled or has timed out. */
  void countStep();
}
