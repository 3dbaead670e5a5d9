package com.caravel.adrollup.server.sql;

import com.caravel.adrollup.server.auth.Principal;
import java.util.concurrent.CompletableFuture;

/** The caller of SQL statements, over either protocol. */
interface SqlClient {
  Principal getPrincipal();

  /** Returns the public half of the key of cancel requests, or 0 if there is none. */
  default int getProcessId() {
    return 0;
  }

  /** Throws if the running statement must stop. */
  void checkCancelled();

  /** Waits for {@code future}, and cancels it if the statement must stop. */
  <T> T awaitResult(CompletableFuture<T> future);
}
