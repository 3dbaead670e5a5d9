package com.caravel.adrollup.testing.simulation.billing;

import com.caravel.adrollup.billing.DeletionGate;
import com.caravel.adrollup.billing.DeletionMonitor;
import com.caravel.adrollup.control.change.PurgeAdvertiser;
import com.caravel.adrollup.control.change.RaiseRetentionFloors;
import com.caravel.adrollup.control.change.TopologyChange;
import com.caravel.adrollup.control.change.UpdateSettings;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.RetentionState;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import com.caravel.adrollup.testing.simulation.topology.SimulatedOperator;
import com.caravel.adrollup.transport.Futures;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Purges, expires and voids as the commands do, through random central nodes. */
final class BillingOperator {
  private static final int MAX_COMMAND_LIFETIME_MS = 8_000;

  private final BillingClient client;
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final boolean killsCommands;
  private int refusedDeletionCount;

  /** With killsCommands, a third of the deletions stop at a random time, without any cleanup. */
  BillingOperator(BillingClient client, boolean killsCommands) {
    this.client = client;
    this.killsCommands = killsCommands;
    cluster = client.run.getCluster();
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
  }

  int getRefusedDeletionCount() {
    return refusedDeletionCount;
  }

  /** Works like {@code adrollup retention expire}, without the early check that it has. */
  CompletableFuture<?> startExpiry() {
    String date = RetentionSettings.formatFloor(BillingClient.FLOOR_MS);
    return startDeletion(
        new RaiseRetentionFloors(date, random.nextInt(3) == 0 ? null : date, true),
        RetentionState::abortExpiry);
  }

  /** Works like {@code adrollup retention purge}, without the early check that it has. */
  CompletableFuture<?> startPurge(long advertiser) {
    client.run.getHistory().addPurgedAdvertiser(advertiser);
    return startDeletion(
        new PurgeAdvertiser(advertiser, true), state -> state.abortPurge(advertiser));
  }

  /**
   * Opens a void of a new campaign for the whole range. Once that is confirmed, a late event of the
   * campaign arrives, and some seconds later its void.
   */
  CompletableFuture<?> startVoid() {
    Event event = client.model.reserveEvent(BillingClient.FLOOR_MS);
    Map<String, Object> body =
        Map.of(
            "advertiser",
            event.advertiser(),
            "filters",
            List.of(
                Map.of("dimension", "campaign", "op", "in", "values", List.of(event.campaign()))),
            "from",
            new Timestamp(BillingClient.RANGE.fromMs()),
            "to",
            new Timestamp(BillingClient.RANGE.toMs()));
    CompletableFuture<Boolean> voided = new CompletableFuture<>();
    var _ =
        client
            .sendRequest(
                cluster.pickRandom(cluster.getNodes(NodeRole.CENTRAL)),
                process -> process.addVoid(body))
            .whenComplete(
                (isAdded, _) -> {
                  if (Boolean.TRUE.equals(isAdded)) {
                    simulation.getScheduler().schedule(0, () -> sendAndVoid(event, voided));
                  } else {
                    voided.complete(false);
                  }
                });
    // The request never completes if its process ends.
    simulation.getScheduler().schedule(60_000, () -> voided.complete(false));
    return voided;
  }

  /** Works like {@code PUT /v1/topology/lease} and then {@code PUT /v1/topology}. */
  CompletableFuture<?> publishTopology(SimulatedNode node, Topology candidate) {
    return client
        .sendRequest(
            node,
            process -> {
              process.renewLease(candidate);
              process.billing().deletions().checkSuccessor(candidate);
              return Futures.await(process.topologyService().publishTopology(candidate, false));
            })
        .whenComplete(
            (_, failure) ->
                refusedDeletionCount += hasCode(failure, DeletionGate.UNBILLED_AMOUNTS) ? 1 : 0);
  }

  private void sendAndVoid(Event event, CompletableFuture<Boolean> voided) {
    if (voided.isDone()) {
      return;
    }
    cluster.addTrace("a late event of the open void of campaign=" + event.campaign());
    client.sendBatch(List.of(event));
    simulation
        .getScheduler()
        .schedule(
            random.nextInt(MAX_COMMAND_LIFETIME_MS),
            () -> {
              client.sendBatch(List.of(event.toBuilder().setRevision(1).setVoid(true).build()));
              voided.complete(true);
            });
  }

  private CompletableFuture<?> startDeletion(
      TopologyChange change, UnaryOperator<RetentionState> abort) {
    CompletableFuture<String> command =
        SimulatedOperator.startChange(cluster, change, this::publishTopology);
    renewLeaseUntil(command);
    if (killsCommands && random.nextInt(3) == 0) {
      simulation
          .getScheduler()
          .schedule(random.nextInt(MAX_COMMAND_LIFETIME_MS), () -> command.complete("killed"));
    }
    return command.exceptionallyCompose(
        _ ->
            SimulatedOperator.startChange(
                cluster,
                new UpdateSettings(settings -> RetentionState.applyTransition(settings, abort)),
                this::publishTopology));
  }

  private void renewLeaseUntil(CompletableFuture<?> command) {
    Runnable renewal =
        () -> {
          if (!command.isDone()) {
            Topology topology = cluster.getTopology();
            var _ =
                client.sendRequest(
                    cluster.pickRandom(cluster.getNodes(NodeRole.CENTRAL)),
                    process -> {
                      process.renewLease(topology);
                      return true;
                    });
            renewLeaseUntil(command);
          }
        };
    simulation.getScheduler().schedule(DeletionMonitor.LEASE_MS / 6, renewal);
  }

  private static boolean hasCode(@Nullable Throwable failure, String code) {
    return failure != null
        && Futures.unwrap(failure) instanceof ServiceException error
        && error.getCode().equals(code);
  }
}
