package com.caravel.adrollup.cli.connection;

import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.client.ConnectionConfig;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.schema.SchemaDocument;
import java.io.IOException;
import java.time.Duration;

/** Fetches a cluster's schema from nodes of either role. */
public final class SchemaReader {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private SchemaReader() {}

  /** Retries for up to timeout. See {@link #fetchSchema(ApiClient)}. */
  public static Schema fetchSchema(ConnectionConfig connection, Duration timeout)
      throws IOException, InterruptedException {
    try (ApiClient client = new ApiClient(connection, REQUEST_TIMEOUT, timeout)) {
      return fetchSchema(client);
    }
  }

  /** Returns the built-in schema if the nodes run a release without the route. */
  public static Schema fetchSchema(ApiClient client) throws IOException, InterruptedException {
    try {
      return SchemaDocument.readDocument(client.getJson(SchemaDocument.PATH));
    } catch (ApiException e) {
      if (e.getStatus() == 404) {
        return Schema.BUILT_IN;
      }
      throw e;
    }
  }
}
