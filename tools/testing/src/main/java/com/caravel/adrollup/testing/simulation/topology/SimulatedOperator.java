package com.caravel.adrollup.testing.simulation.topology;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.TopologyService;
import com.caravel.adrollup.control.change.Step;
import com.caravel.adrollup.control.change.TopologyChange;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import com.caravel.adrollup.transport.Futures;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one topology change. Each step starts afresh at a random central node, without
 * waiting for the previous one, as if the command were interrupted and repeated all the time.
 */
public final class SimulatedOperator {
  private static final int MAX_STEP_INTERVAL_MS = 1_500;

  /**
   * Sends a version to a node. A conflict with another code than {@code topology_conflict} ends the
   * change.
   */
  public interface Publisher {
    CompletableFuture<?> publishTopology(SimulatedNode node, Topology candidate);
  }

  private final SimulatedCluster cluster;
  private final @Nullable Publisher publisher;
  private final TopologyChange change;
  private final CompletableFuture<String> outcome = new CompletableFuture<>();
  private String lastDescription = "";

  private SimulatedOperator(
      SimulatedCluster cluster, TopologyChange change, @Nullable Publisher publisher) {
    this.publisher = publisher;
    this.cluster = cluster;
    this.change = change;
  }

  /** Starts change. The result is its last message, or the error with which it was refused. */
  public static CompletableFuture<String> startChange(
      SimulatedCluster cluster, TopologyChange change) {
    return startChange(cluster, change, null);
  }

  /** Starts a change whose versions pass through publisher, unless that is null. */
  public static CompletableFuture<String> startChange(
      SimulatedCluster cluster, TopologyChange change, @Nullable Publisher publisher) {
    SimulatedOperator operator = new SimulatedOperator(cluster, change, publisher);
    operator.runStep();
    return operator.outcome;
  }

  private void runStep() {
    if (outcome.isDone()) {
      return;
    }
    Simulation simulation = cluster.getSimulation();
    simulation
        .getScheduler()
        .schedule(simulation.getRandom().nextInt(MAX_STEP_INTERVAL_MS), this::runStep);
    SimulatedNode node = cluster.pickRandom(cluster.getNodes(NodeRole.CENTRAL));
    TopologyService service = node.getTopologyService();
    if (service != null) {
      Topology lastPublished = cluster.getTopology();
      // Planning is a task of its own, so that no future captures an unexpected exception.
      var _ =
          service
              .observeCluster()
              .thenAccept(
                  observation ->
                      simulation
                          .getScheduler()
                          .schedule(
                              0, () -> executeStep(node, service, observation, lastPublished)));
    }
  }

  private void executeStep(
      SimulatedNode node,
      TopologyService service,
      ClusterObservation observation,
      Topology lastPublished) {
    if (outcome.isDone()) {
      return;
    } else if (observation.topology().version() < lastPublished.version()) {
      addTrace("publishing version %d again".formatted(lastPublished.version()));
      var _ = service.publishTopology(lastPublished, false);
      return;
    }
    try {
      Step step = change.planStep(observation);
      addTrace("at version %d: %s".formatted(observation.topology().version(), step.description()));
      if (step instanceof Step.Publish publication) {
        var _ =
            publisher == null
                ? service.publishTopology(publication.successor(), false)
                : publisher
                    .publishTopology(node, publication.successor())
                    .whenComplete((_, failure) -> endIfRefused(failure));
      } else if (step instanceof Step.Done) {
        outcome.complete(step.description());
      }
    } catch (ServiceException refusal) {
      addTrace("refused: " + refusal.getDetail());
      outcome.completeExceptionally(refusal);
    }
  }

  private void endIfRefused(@Nullable Throwable failure) {
    if (failure != null
        && Futures.unwrap(failure) instanceof ServiceException refusal
        && refusal.getCategory() == ErrorCategory.CONFLICT
        && !refusal.getCode().equals("topology_conflict")) {
      addTrace("refused: " + refusal.getDetail());
      outcome.completeExceptionally(refusal);
    }
  }

  private void addTrace(String description) {
    if (!description.equals(lastDescription)) {
      lastDescription = description;
      cluster.addTrace(description);
    }
  }
}
