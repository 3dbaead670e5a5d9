package com.caravel.adrollup.testing.simulation.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node with an older topology than its callers' fetches the newer one. */
class TopologyFetchTest {
  private static final Endpoint<Empty, Empty> ENDPOINT =
      new Endpoint<>("test", Empty.class, Empty.class, Access.ANY_NODE);

  private final Topology topology =
      Simulation.createTopology(List.of("east"), 4, Settings.DEFAULTS);
  private final Simulation simulation = new Simulation(1, topology);
  private final NodeEnvironment target = simulation.getMachine("east-1").start();
  private final List<NodeEnvironment> callers =
      topology.getCentralNodes().stream()
          .map(NodeSpec::name)
          .map(name -> simulation.getMachine(name).start())
          .toList();

  @BeforeEach
  void installNewerTopologyOnCallers() {
    target.rpc().register(ENDPOINT, (_, _) -> CompletableFuture.completedFuture(Empty.MESSAGE));
    Topology successor = topology.withSettings(topology.settings());
    callers.forEach(caller -> simulation.await(caller.topologyStore().install(successor)));
  }

  @Test
  void fetchesOnceForAllCallers() {
    AtomicInteger messageCount = new AtomicInteger();
    simulation.getNetwork().setListener((_, _, _) -> messageCount.incrementAndGet());

    simulation.await(Futures.collectAll(callers.stream().map(this::callTarget).toList()));

    assertThat(target.topology().version()).isEqualTo(2);
    assertThat(messageCount).hasValue(2 * callers.size() + 2);
  }

  @Test
  void fetchesFromAnotherCallerIfTheFirstDoesNotAnswer() {
    NodeEnvironment first = callers.getFirst();
    simulation.getNetwork().setRequestsBlocked(target.nodeName(), first.nodeName(), true);
    var firstCall = callTarget(first);
    simulation.runFor(50);

    var secondCall = callTarget(callers.getLast());
    simulation.runFor(500);

    assertThat(secondCall).isCompleted();
    assertThat(firstCall).isCompleted();
  }

  private CompletableFuture<Message<Empty>> callTarget(NodeEnvironment caller) {
    return caller.rpc().call(target.nodeName(), Lane.CONTROL, ENDPOINT, Empty.MESSAGE, 20_000);
  }
}
