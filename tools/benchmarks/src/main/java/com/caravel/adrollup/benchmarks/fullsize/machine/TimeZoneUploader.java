package com.caravel.adrollup.benchmarks.fullsize.machine;

import com.caravel.adrollup.benchmarks.load.ClusterClient;
import com.caravel.adrollup.workload.Catalog;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;

/** Stores the time zone of each advertiser's dashboards in the catalog, as production has it. */
record TimeZoneUploader(MachineContext context) {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Repeats the upload while the cluster starts, and fails at the end of the first phase. */
  void uploadTimeZones() throws IOException, InterruptedException {
    JsonNode body =
        ClusterClient.createTimeZoneUpload(
            context.schedule().getCatalog(), 0, Catalog.ADVERTISER_COUNT);
    while (true) {
      NodeClient.Response response =
          context
              .client()
              .postJson(context.selectHealthyCentralMachine(), "/v1/catalog", body, TIMEOUT);
      if (response.isSuccessful()) {
        return;
      }
      if (System.currentTimeMillis() > context.schedule().getPhaseEndMs(0)) {
        throw new IOException("The catalog upload failed with " + response);
      }
      Thread.sleep(RETRY_DELAY);
    }
  }
}
