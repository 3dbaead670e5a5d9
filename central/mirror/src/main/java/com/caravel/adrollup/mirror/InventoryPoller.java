package com.caravel.adrollup.mirror;

import com.caravel.adrollup.log.Inventory;
import com.caravel.adrollup.log.LogClient;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a group's inventories and derives checkpoints. Rounds overlap, so their rate does not
 * depend on the round trip. Event loop only.
 */
final class InventoryPoller {
  private static final long REQUEST_TIMEOUT_MS = 10_000;
  private static final long GROUP_TIMEOUT_MS = 3_000;

  /** A node that is more rounds than this behind another node is paused or cut off. */
  private static final long MAX_MISSED_ROUNDS = 3;

  /**
   * Added to that limit, because repeating a delayed node's fetches adds to a link's congestion.
   */
  private static final long RETRANSMISSION_ROUND_TRIPS = 3;

  private record Response(long roundNumber, long receivedMs, Inventory inventory) {}

  private final class Round {
    final long number = ++roundCount;
    // Read before the requests are sent, so the responses cover everything acknowledged earlier.
    final long wallTimeMs = environment.clock().getWallTimeMs();
    final long startMs = getNowMs();
    final List<Inventory> caughtUpInventories = new ArrayList<>();
    // Until the registry has caught up, the requests may lack the states that show old disks.
    final boolean hasDiskStates = disks.isCaughtUp();
    boolean answered;
  }

  private final NodeEnvironment environment;
  private final LogClient client;
  private final DiskRegistry disks;
  private final List<String> nodeNames;
  private final Runnable checkpointListener;
  private final Map<String, Response> responsesByNode = new TreeMap<>();
  private long roundCount;
  private long newestAnsweredRound;
  private long roundTripMs;
  private @Nullable Checkpoint checkpoint;
  private long checkpointRoundNumber;
  private long checkpointRoundStartMs;
  private long checkpointCreatedMs;
  private boolean clockSlow;

  InventoryPoller(
      NodeEnvironment environment,
      LogClient client,
      DiskRegistry disks,
      List<String> nodeNames,
      Runnable checkpointListener) {
    this.environment = environment;
    this.client = client;
    this.disks = disks;
    this.nodeNames = nodeNames;
    this.checkpointListener = checkpointListener;
  }

  void startRound() {
    Round round = new Round();
    for (String nodeName : nodeNames) {
      environment
          .loop()
          .haltOnFailure(
              requestInventory(round, nodeName)
                  .handle(
                      (inventory, failure) -> {
                        Response previous = responsesByNode.get(nodeName);
                        if (previous != null && previous.roundNumber() > round.number) {
                          return false;
                        } else if (failure == null) {
                          acceptInventory(round, nodeName, inventory);
                        } else {
                          responsesByNode.remove(nodeName);
                        }
                        return true;
                      }));
    }
  }

  /** Returns the latest inventory of each node that currently answers, by node name. */
  Map<String, Inventory> getInventories() {
    long oldestMs = getNowMs() - scaleTimeoutMs(GROUP_TIMEOUT_MS);
    long maxMissedRounds =
        MAX_MISSED_ROUNDS
            + RETRANSMISSION_ROUND_TRIPS
                * roundTripMs
                / MirrorSettings.getPollIntervalMs(environment.topology());
    Map<String, Inventory> inventories = new TreeMap<>();
    responsesByNode.forEach(
        (nodeName, response) -> {
          if (response.receivedMs() >= oldestMs
              && newestAnsweredRound - response.roundNumber() <= maxMissedRounds) {
            inventories.put(nodeName, response.inventory());
          }
        });
    return inventories;
  }

  /** Returns the union of one part of the current inventories. */
  Coverage unionInventories(Function<Inventory, Coverage> part) {
    return getInventories().values().stream().map(part).reduce(Coverage.EMPTY, Coverage::union);
  }

  @Nullable Checkpoint getCheckpoint() {
    return checkpoint;
  }

  /** Returns the time since the round of the latest checkpoint started. */
  long getCheckpointAgeMs() {
    return getNowMs() - checkpointRoundStartMs;
  }

  boolean hasCheckpointWithin(long ageMs) {
    return getCheckpoint() != null && getNowMs() - checkpointCreatedMs <= ageMs;
  }

  /** Returns the latency of the first response of the latest answered round. */
  long getRoundTripMs() {
    return roundTripMs;
  }

  Connectivity getConnectivity() {
    if (getInventories().isEmpty()) {
      return Connectivity.UNREACHABLE;
    }
    return hasCheckpointWithin(scaleTimeoutMs(GROUP_TIMEOUT_MS))
        ? Connectivity.CONNECTED
        : Connectivity.NO_QUORUM;
  }

  /** Returns whether this node's wall clock is behind both site clocks of a current checkpoint. */
  boolean isClockSlow() {
    return clockSlow && getConnectivity() == Connectivity.CONNECTED;
  }

  /** Names the nodes that prevent checkpoints, or returns null if checkpoints are being made. */
  @Nullable String describeProblem() {
    if (getConnectivity() == Connectivity.CONNECTED) {
      return null;
    } else if (!disks.isCaughtUp()) {
      return "mirror %s has reached no other central node since it started"
          .formatted(environment.nodeName());
    }
    Map<String, Inventory> inventories = getInventories();
    List<Inventory> untrusted =
        inventories.values().stream()
            .filter(inventory -> inventory.caughtUp() && !isTrusted(inventory))
            .toList();
    if (untrusted.size() >= 2) {
      return "the disks of %s are untrusted, so saved events may be lost; reattach the previous disks, or run 'adrollup topology declare-interval-lost %s'"
          .formatted(
              untrusted.stream().map(inventory -> inventory.writerStream().node()).toList(),
              untrusted.getFirst().writerStream().group());
    }
    List<String> causes = new ArrayList<>();
    for (String nodeName : nodeNames) {
      Inventory inventory = inventories.get(nodeName);
      if (inventory == null) {
        causes.add(nodeName + " does not answer");
      } else if (!inventory.caughtUp()) {
        causes.add(
            "%s has not caught up with %s"
                .formatted(nodeName, String.join(" and ", inventory.awaitedPeers())));
      } else if (!isTrusted(inventory)) {
        causes.add(nodeName + " has an untrusted disk");
      }
    }
    return "mirror %s needs two caught-up site nodes: %s"
        .formatted(environment.nodeName(), String.join(", ", causes));
  }

  private CompletableFuture<Inventory> requestInventory(Round round, String nodeName) {
    return client.getCheckpointInventory(
        nodeName, round.wallTimeMs, disks.getStates().listStates(nodeNames), REQUEST_TIMEOUT_MS);
  }

  private void acceptInventory(Round round, String nodeName, Inventory inventory) {
    long nowMs = getNowMs();
    newestAnsweredRound = Math.max(newestAnsweredRound, round.number);
    responsesByNode.put(nodeName, new Response(round.number, nowMs, inventory));
    if (!round.answered) {
      round.answered = true;
      roundTripMs = nowMs - round.startMs;
    }
    disks.addInventory(inventory);
    if (!round.hasDiskStates) {
      return;
    }
    disks.getStates().recordInventory(inventory);
    if (!inventory.caughtUp() || !isTrusted(inventory)) {
      return;
    }
    // The history in this inventory may have ended the trust in an earlier one.
    round.caughtUpInventories.removeIf(earlier -> !isTrusted(earlier));
    round.caughtUpInventories.add(inventory);
    if (round.caughtUpInventories.size() == 2 && round.number > checkpointRoundNumber) {
      Inventory first = round.caughtUpInventories.getFirst();
      // With the minimum of three clocks, one fast clock cannot overstate the watermark.
      long siteTimeMs = Math.min(first.wallTimeMs(), inventory.wallTimeMs());
      long timeMs = Math.min(round.wallTimeMs, siteTimeMs);
      clockSlow = CommonSettings.isInFuture(siteTimeMs, environment.clock().getWallTimeMs());
      // The inventories may be older than the declaration that made their disks trusted.
      Coverage unlisted =
          environment.topology().getMirroredFromLostDisks(inventory.writerStream().group());
      checkpoint =
          new Checkpoint(
              timeMs, first.getCoverage().union(inventory.getCoverage()).union(unlisted));
      checkpointRoundNumber = round.number;
      checkpointRoundStartMs = round.startMs;
      checkpointCreatedMs = nowMs;
      checkpointListener.run();
    }
  }

  private boolean isTrusted(Inventory inventory) {
    return disks.isCaughtUp() && disks.isTrusted(inventory);
  }

  private long scaleTimeoutMs(long defaultMs) {
    return MirrorSettings.scaleTimeoutMs(environment.topology(), defaultMs);
  }

  private long getNowMs() {
    return environment.clock().getMonotonicMs();
  }
}
