package com.caravel.adrollup.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.SimulatedMachine;
import com.caravel.adrollup.simulation.Simulation;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * The promised behavior in the cases that site nodes cannot tell from those of {@link
 * KnownLimitsTest}; see journal/bugs/replaced-and-cloned-machines.md.
 */
class DuplicateMachineTest {
  private final ReplicationFixture fixture =
      new ReplicationFixture(1, 1, Settings.DEFAULTS.with("store_flush_interval", "1s"));
  private final Simulation simulation = fixture.simulation;

  @Test
  void cutOffNodeAcknowledgesWithAnEmptiedPeer() {
    fixture.setLinkCut(true);
    simulation.getMachine("east-3").kill();
    simulation.getMachine("east-2").replaceDisk(new SimulatedDisk(1));
    fixture.startNode("east-2");
    simulation.runFor(5_000);
    fixture.writeBurst(1);
    simulation.runFor(5_000);
    assertThat(fixture.getSavedEventCount()).isEqualTo(ReplicationFixture.EVENTS_PER_BATCH);

    // The emptied peer alone supplies the batch.
    simulation.getMachine("east-1").replaceDisk(new SimulatedDisk(2));
    fixture.startNode("east-1");
    fixture.startNode("east-3");
    fixture.setLinkCut(false);
    fixture.awaitConvergence(60_000);
  }

  @Test
  void originalsFoldWhatTheirClonesReleasedWithinTheRetention() {
    releaseThroughClones(Duration.ofHours(23));

    fixture.awaitConvergence(60_000);
  }

  @Test
  void originalsHoldTheWatermarkAfterTheRetention() {
    long writeTimeMs = simulation.getTimeMs();
    releaseThroughClones(Duration.ofHours(26));
    simulation.runFor(30_000);

    assertThat(fixture.getWatermarkMs("central-1")).isLessThanOrEqualTo(writeTimeMs);
    assertThat(fixture.getGroupStatus("central-1").holdReason()).contains("stores the batches");
  }

  /** Runs copies of all central disks for duration, and then the original disks again. */
  private void releaseThroughClones(Duration duration) {
    Map<String, SimulatedDisk> originals = new TreeMap<>();
    for (String nodeName : fixture.centralNodes) {
      SimulatedMachine machine = simulation.getMachine(nodeName);
      originals.put(nodeName, machine.getDisk());
      machine.replaceDisk(machine.getDisk().copy());
    }
    fixture.centralNodes.forEach(fixture::startNode);
    fixture.writeBurst(1);
    simulation.runFor(30_000);
    assertThat(fixture.getLog("east-1").getStatus().unreleasedBatchCount()).isZero();

    simulation.skipTime(duration.toMillis());
    simulation.runFor(10_000);
    originals.forEach((nodeName, disk) -> simulation.getMachine(nodeName).replaceDisk(disk));
    fixture.centralNodes.forEach(fixture::startNode);
  }
}
