package com.caravel.adrollup.benchmarks.fullsize.machine;

import com.caravel.adrollup.benchmarks.fullsize.plan.Schedule;
import com.caravel.adrollup.benchmarks.fullsize.result.Entry;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.workload.Catalog;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;

/** Bills the history's first whole day at healthy nodes, for one advertiser after another. */
record StatementSender(MachineContext context) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration REQUEST_DELAY = Duration.ofSeconds(1);

  /** Runs until the load ends. A failed request is repeated, at another node. */
  void sendStatements() throws InterruptedException {
    Schedule schedule = context.schedule();
    int rank = 0;
    for (int phaseIndex = 0; phaseIndex < schedule.getPhaseCount(); phaseIndex++) {
      Schedule.sleepUntil(schedule.getPhaseStartMs(phaseIndex));
      while (schedule.getPhase(phaseIndex).createsStatements()
          && System.currentTimeMillis() < schedule.getPhaseEndMs(phaseIndex)) {
        long sentMs = System.currentTimeMillis();
        NodeClient.Response response =
            context
                .client()
                .postJson(
                    context.selectHealthyCentralMachine(),
                    "/v1/statements",
                    createRequest(rank),
                    TIMEOUT);
        context
            .results()
            .writeEntry(
                new Entry.Statement(
                    sentMs,
                    System.currentTimeMillis(),
                    response.isSuccessful() ? null : response.getErrorCode()));
        if (response.isSuccessful()) {
          rank = (rank + 1) % Catalog.ADVERTISER_COUNT;
        }
        Thread.sleep(REQUEST_DELAY);
      }
    }
  }

  /** The sites of a run delete their logs after seconds, so not every range is audited. */
  private JsonNode createRequest(int rank) {
    Instant historyStart = Instant.ofEpochMilli(context.schedule().getHistoryStartMs());
    LocalDate day = LocalDate.ofInstant(historyStart, ZoneOffset.UTC).plusDays(1);
    return Json.MAPPER
        .createObjectNode()
        .put("from", day.toString())
        .put("to", day.plusDays(1).toString())
        .put("time_zone", "UTC")
        .put("advertiser", context.schedule().getCatalog().getAdvertiserId(rank))
        .put("accept_unaudited", true);
  }
}
