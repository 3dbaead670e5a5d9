package com.caravel.adrollup.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class LedgerAgreementTest {
  private final Map<String, LedgerAgreement> agreements = new TreeMap<>();
  private final Map<String, NodeEnvironment> environments = new TreeMap<>();
  private Simulation simulation = new Simulation(0);

  @Test
  void choosesOneEntryForEachSequenceNumberUnderFaults() {
    int entryCount = 0;
    for (int seed = 0; seed < 30; seed++) {
      startCluster(seed);
      RandomGenerator random = simulation.getRandom();
      simulation.getNetwork().setFaultProbability(0.002);
      Map<Long, Set<String>> chosenBySequence = new TreeMap<>();
      for (int step = 0; step < 200; step++) {
        int action = random.nextInt(12);
        if (action == 0) {
          simulation.getMachine("central-1").replaceDisk(new SimulatedDisk(step));
          startNode("central-1");
        } else if (action == 1) {
          String nodeName = "central-" + random.nextInt(2, 7);
          simulation.getMachine(nodeName).cutPower();
          startNode(nodeName);
        } else {
          // Some proposers have not seen the latest entries.
          long sequence = Math.max(1, chosenBySequence.size() + 1 - random.nextInt(3));
          var _ =
              chooseEntry("central-" + random.nextInt(1, 7), sequence, "entry-" + step)
                  .thenAccept(
                      chosen ->
                          chosen.ifPresent(
                              entry ->
                                  chosenBySequence
                                      .computeIfAbsent(sequence, _ -> new TreeSet<>())
                                      .add(entry)));
        }
        simulation.runFor(random.nextInt(60));
      }
      assertThat(chosenBySequence.values())
          .as("seed=%d", seed)
          .allMatch(entries -> entries.size() == 1);
      entryCount += chosenBySequence.size();
    }
    assertThat(entryCount).isGreaterThan(200);
  }

  @Test
  void doesNotWaitForTheTimeoutOfAPausedAcceptor() {
    startCluster(1);
    simulation.getMachine("central-2").setPaused(true);
    long startMs = simulation.getTimeMs();
    assertThat(simulation.await(chooseEntry("central-4", 1, "entry"))).contains("entry");
    assertThat(simulation.getTimeMs() - startMs).isLessThan(500);
  }

  private CompletableFuture<Optional<String>> chooseEntry(
      String nodeName, long sequence, String entry) {
    return Futures.composeOn(
        Objects.requireNonNull(environments.get(nodeName)).loop(),
        () ->
            Objects.requireNonNull(agreements.get(nodeName))
                .chooseEntry(simulation.getTopology(), sequence, entry));
  }

  private void startCluster(long seed) {
    simulation =
        new Simulation(seed, Simulation.createTopology(List.of("east"), 2, Settings.DEFAULTS));
    simulation.getTopology().getCentralNodes().forEach(node -> startNode(node.name()));
    simulation.runFor(2_000);
  }

  private void startNode(String nodeName) {
    NodeEnvironment environment = simulation.getMachine(nodeName).start();
    LedgerAgreement agreement = new LedgerAgreement(environment);
    environments.put(nodeName, environment);
    agreements.put(nodeName, agreement);
    simulation.await(agreement.start());
  }
}
