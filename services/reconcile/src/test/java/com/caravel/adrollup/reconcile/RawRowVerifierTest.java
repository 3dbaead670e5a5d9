package com.caravel.adrollup.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.access.ShardStores;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RawRowVerifierTest {
  @Test
  void findsAnAmountThatDiffersFromTheRecordedDigest() {
    Simulation simulation =
        new Simulation(1, Simulation.createTopology(List.of("east"), 1, Settings.DEFAULTS));
    ShardStore store =
        simulation.await(ShardStores.openStore(simulation.getMachine("central-1").start()));
    List<List<HourDigest>> digests = new ArrayList<>();
    for (long costMicros : new long[] {11, 10}) {
      Event event =
          Event.builder("a", Simulation.START_TIME_MS, EventType.CLICK, 1)
              .setCostMicros(costMicros)
              .build();
      simulation.await(
          store.fold(List.of(EventBatch.of(List.of(event))), Coverage.EMPTY, Map.of()));
      try (StoreSnapshot snapshot = store.pinSnapshot()) {
        digests.add(snapshot.computeHourDigests());
      }
    }

    try (StoreSnapshot snapshot = store.pinSnapshot()) {
      assertThat(RawRowVerifier.findDiscrepancy(snapshot, digests.getFirst())).contains("digest");
      assertThat(RawRowVerifier.findDiscrepancy(snapshot, digests.getLast())).isNull();
    }
  }
}
