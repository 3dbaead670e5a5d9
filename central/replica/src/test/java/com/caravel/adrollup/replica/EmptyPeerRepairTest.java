package com.caravel.adrollup.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.log.LogSettings;
import com.caravel.adrollup.log.SiteLog;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.ShardStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * One replica is empty. The others are damaged on different days, and each has a batch that the
 * other must defer.
 */
class EmptyPeerRepairTest {
  private final ReplicationFixture fixture =
      new ReplicationFixture(1, 1, Settings.DEFAULTS.with(LogSettings.RETENTION.key(), "0s"));
  private final Simulation simulation = fixture.simulation;

  @Test
  void shardRecoversIfTheSiteHasTheDifferingBatches() throws IOException {
    restartWithDamage(true);

    assertThat(fixture.centralNodes)
        .map(name -> fixture.getReplica(name).getStatus())
        .allMatch(ReplicaStatus::ready)
        .map(ReplicaStatus::getStoredEventCount)
        .containsOnly(600L);
  }

  @Test
  void replicasKeepBatchesThatTheSiteCannotSupply() throws IOException {
    List<Coverage> batches = restartWithDamage(false);

    for (int index = 0; index < 2; index++) {
      ShardStore store = fixture.getReplica(fixture.centralNodes.get(index)).getStore();
      assertThat(store.getCoverage().containsAll(batches.get(index))).isTrue();
      assertThat(store.listDamagedDays()).hasSize(1);
    }
    assertThat(fixture.getReplica(fixture.centralNodes.getLast()).getStatus().answering())
        .isFalse();
  }

  /** Returns the batch that only the first replica has folded, and that of the second. */
  private List<Coverage> restartWithDamage(boolean siteHasBatches) throws IOException {
    fixture.setLinkCut(true);
    List<String> lostFiles = List.of(addDay(0), addDay(1));
    List<Coverage> batches = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      List<Event> events = new ArrayList<>(createEvents("late" + index, 0));
      events.addAll(createEvents("late" + index, 1));
      EventBatch batch = EventBatch.of(events);
      SiteLog log = fixture.getLog(fixture.siteNodes.get(index));
      long offset =
          siteHasBatches
              ? simulation.await(log.append(BatchCodec.encode(batch), events.size()))
              : 0;
      batches.add(Coverage.of(log.getStream(), offset, offset + 1));
      String nodeName = fixture.centralNodes.get(index);
      ShardStore store = fixture.getReplica(nodeName).getStore();
      simulation.await(
          store.fold(List.of(batch), batches.getLast(), Map.of()).thenCompose(_ -> store.flush()));
    }
    fixture.centralNodes.forEach(name -> simulation.getMachine(name).kill());
    for (int index = 0; index < 2; index++) {
      getDisk(index).loseFile(lostFiles.get(index));
    }
    simulation.getMachine(fixture.centralNodes.getLast()).replaceDisk(new SimulatedDisk(1));
    fixture.setLinkCut(false);
    fixture.centralNodes.forEach(fixture::startNode);
    simulation.runFor(120_000);
    return batches;
  }

  /** Adds day index to all replicas, and returns its segment file on replica index. */
  private String addDay(int index) {
    Set<String> earlierFiles = Set.copyOf(getDisk(index).getFileSizes().keySet());
    fixture.addHistory(
        createEvents("history", index),
        Coverage.of(fixture.getLog(fixture.siteNodes.getLast()).getStream(), index, index + 1L));
    return getDisk(index).getFileSizes().keySet().stream()
        .filter(name -> name.endsWith(".segment") && !earlierFiles.contains(name))
        .findFirst()
        .orElseThrow();
  }

  private SimulatedDisk getDisk(int index) {
    return simulation.getMachine(fixture.centralNodes.get(index)).getDisk();
  }

  private List<Event> createEvents(String idPrefix, int dayIndex) {
    long timeMs = Simulation.START_TIME_MS - Duration.ofDays(dayIndex).toMillis();
    return IntStream.range(0, 100)
        .mapToObj(
            index ->
                Event.builder(
                        "%s-%d-%d".formatted(idPrefix, dayIndex, index),
                        timeMs,
                        EventType.IMPRESSION,
                        1)
                    .setSavedAtMs(simulation.getTimeMs())
                    .build())
        .toList();
  }
}
