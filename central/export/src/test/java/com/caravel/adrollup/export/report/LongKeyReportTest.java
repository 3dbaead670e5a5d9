package com.caravel.adrollup.export.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.engine.gather.ReportGatherer;
import com.caravel.adrollup.export.StoreCluster;
import com.caravel.adrollup.export.spill.SpillDirectory;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongKeyReportTest {
  private static final int HEAP_BYTES = 128 << 20;
  private static final int GROUP_COUNT = 40_000;

  /** The groups fit the rows of one round, but their keys exceed the memory of one result. */
  @Test
  void reportWithLongKeysSucceeds() throws IOException {
    List<Event> events =
        IntStream.range(0, GROUP_COUNT)
            .mapToObj(
                index ->
                    Event.builder("e" + index, StoreCluster.START_MS, EventType.CLICK, 1)
                        .setPlacement(index + "x".repeat(1_000))
                        .build())
            .toList();
    StoreCluster cluster =
        new StoreCluster(1, Settings.DEFAULTS, events, ReportGatherer::new, HEAP_BYTES / 4);
    List<AsyncReportService> services = new ArrayList<>();
    for (StoreCluster.Node node : cluster.getNodes()) {
      services.add(
          new AsyncReportService(
              node.environment(),
              node.queries(),
              new SpillDirectory(node.environment(), () -> 0),
              (_, _, _) -> CompletableFuture.completedFuture(List.of()),
              HEAP_BYTES / 1_024));
    }
    AsyncReportService service = services.getFirst();
    ReportStatus status =
        cluster.simulation.await(
            service.submitReport(StoreCluster.createQuery("'group_by': ['placement']"), "token"));
    while (status.state() == ReportState.QUEUED || status.state() == ReportState.RUNNING) {
      cluster.simulation.runFor(1_000);
      status =
          cluster.simulation.await(service.findReport(status.descriptor().id(), null, _ -> true));
    }
    assertThat(status.error()).isNull();
    assertThat(status.requireResult(status.runId()).rowCount()).isEqualTo(GROUP_COUNT);
  }
}
