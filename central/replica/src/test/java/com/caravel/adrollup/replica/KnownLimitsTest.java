package com.caravel.adrollup.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.log.SiteLog;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.SimulatedMachine;
import com.caravel.adrollup.simulation.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open defects of watermarks and releases. Each has a file in journal/bugs/. */
class KnownLimitsTest {
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();

  private final ReplicationFixture fixture =
      new ReplicationFixture(1, 1, Settings.DEFAULTS.with("store_flush_interval", "1s"));
  private final Simulation simulation = fixture.simulation;

  @Test
  @ExpectedToFail(
      value = "After a reboot, no clock and no disk shows that the clocks were set back",
      withExceptions = AssertionError.class)
  void shardThatWasPoweredOffDuringTheCorrectionOfFastClocksDiscardsItsWatermark() {
    setClockOffsets(fixture.siteNodes, HOUR_MS);
    setClockOffsets(fixture.centralNodes, HOUR_MS);
    fixture.writeFor(5_000);
    fixture.setLinkCut(true);
    fixture.centralNodes.forEach(nodeName -> simulation.getMachine(nodeName).cutPower());
    setClockOffsets(fixture.siteNodes, 0);
    setClockOffsets(fixture.centralNodes, 0);
    long writeTimeMs = simulation.getTimeMs();
    fixture.writeBurst(1);
    simulation.runFor(1_000);

    simulation.skipTime(2 * HOUR_MS);
    fixture.centralNodes.forEach(fixture::startNode);
    simulation.runFor(10_000);

    assertThat(fixture.getWatermarkMs("central-1")).isLessThanOrEqualTo(writeTimeMs);
  }

  @Test
  @ExpectedToFail(
      value = "An emptied peer that reaches no other node cannot know of the replacement",
      withExceptions = AssertionError.class)
  void replacedMachineAcknowledgesNothingWithAnEmptiedPeer() {
    SiteLog replacedLog = fixture.getLog("east-1");
    SimulatedMachine replacedMachine = simulation.getMachine("east-1");
    replacedMachine.setPaused(true);
    Topology initial = simulation.getTopology();
    Topology successor =
        new TopologyBuilder(initial)
            .putNode(initial.getNode("east-1").withGeneration(initial.getNextGeneration()))
            .build();
    simulation.await(fixture.getEnvironment("central-1").topologyStore().install(successor));
    simulation.runFor(10_000);

    fixture.setLinkCut(true);
    simulation.getMachine("east-3").kill();
    simulation.getMachine("east-2").replaceDisk(new SimulatedDisk(1));
    simulation.runFor(30_000);
    fixture.startNode("east-2");
    replacedMachine.setPaused(false);
    simulation.runFor(5_000);
    CompletableFuture<Long> append = replacedLog.append(ByteBuffer.allocate(1), 1);
    simulation.runFor(15_000);

    assertThat(append).isCompletedExceptionally();
  }

  @Test
  @ExpectedToFail(
      value = "A copy of a node's disk and key is that node to the sites",
      withExceptions = AssertionError.class)
  void clonesOfCentralNodesReleaseNothing() {
    Coverage originalCoverage = fixture.getReplica("central-1").getStore().getCoverage();
    for (String nodeName : fixture.centralNodes) {
      SimulatedMachine original = simulation.getMachine(nodeName);
      original.setPaused(true);
      simulation
          .addMachine(nodeName, simulation.getTopology())
          .replaceDisk(original.getDisk().copy());
      fixture.startNode(nodeName);
    }

    fixture.writeBurst(1);
    simulation.runFor(30_000);

    Coverage released = fixture.getLog("east-1").getInventory().released();
    assertThat(released.difference(originalCoverage)).isEqualTo(Coverage.EMPTY);
  }

  private void setClockOffsets(List<String> nodeNames, long offsetMs) {
    nodeNames.forEach(nodeName -> simulation.getMachine(nodeName).setClockOffsetMs(offsetMs));
  }
}
