package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.serving.shard.CutoffGrid;
import com.caravel.adrollup.serving.shard.OpenDays;
import com.caravel.adrollup.serving.shard.SealProtocol;
import com.caravel.adrollup.serving.shard.SealProtocol.ReplicaDays;
import com.caravel.adrollup.serving.shard.SealProtocol.Seal;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Polls every replica for its seals. An unchanged list is not sent again, so an idle poll costs one
 * small message for each node, whatever the history. Confined to the event loop.
 */
final class SealMonitor {
  private static final long POLL_TIMEOUT_MS = 5_000;

  /** After this many failed polls, other nodes take over a node's tables. */
  private static final int ABSENCE_POLL_COUNT = 30;

  private static final Comparator<Seal> SEAL_ORDER =
      Comparator.comparingLong((Seal seal) -> seal.digest().rowCount())
          .thenComparingLong(seal -> seal.digest().digest());

  /**
   * The state of all shards' days.
   *
   * @param sealsByDay the seals by shard, of the days that every shard has sealed or has no rows of
   * @param pendingDays the other days that may get tables
   * @param openDaysByShard the lists of the answering replicas
   */
  record ClusterDays(
      SortedMap<Long, SortedMap<Integer, Seal>> sealsByDay,
      Set<Long> pendingDays,
      SortedMap<Integer, List<OpenDays>> openDaysByShard) {}

  private static final class Peer {
    long fingerprint;
    @Nullable ReplicaDays days;
    boolean isAnswering;
    int failedPollCount;
  }

  private final NodeEnvironment environment;
  private final Map<String, Peer> peersByName = new TreeMap<>();
  private List<Shard> shards = List.of();
  private long changeCount;

  SealMonitor(NodeEnvironment environment) {
    this.environment = environment;
  }

  /** Completes once every replica has answered or timed out. */
  CompletableFuture<?> pollReplicas() {
    List<Shard> activeShards = environment.topology().getActiveShards();
    if (!activeShards.equals(shards)) {
      shards = activeShards;
      peersByName
          .keySet()
          .removeIf(name -> shards.stream().noneMatch(shard -> shard.replicas().contains(name)));
      changeCount++;
    }
    return Futures.collectAll(
        shards.stream()
            .flatMap(shard -> shard.replicas().stream())
            .map(this::pollReplica)
            .toList());
  }

  /** Returns a number that changes whenever {@link #describeDays} may. */
  long getChangeCount() {
    return changeCount;
  }

  Set<String> listAbsentNodes() {
    return peersByName.entrySet().stream()
        .filter(entry -> entry.getValue().failedPollCount >= ABSENCE_POLL_COUNT)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  boolean isReachable(String nodeName) {
    return getPeer(nodeName).failedPollCount == 0;
  }

  /** Returns whether a replica that is polled has not listed {@code seal} yet. */
  boolean hasMissedSeal(String nodeName, Seal seal) {
    return shards.stream().anyMatch(shard -> shard.replicas().contains(nodeName))
        && !hasSeal(nodeName, seal);
  }

  /** Returns whether a replica of a shard expects to seal a day again. */
  boolean hasGrownDay(int shardId, long dayStartMs) {
    return shards.stream()
        .filter(shard -> shard.id() == shardId)
        .flatMap(shard -> shard.replicas().stream())
        .flatMap(name -> findDays(name).stream())
        .anyMatch(days -> days.grownDays().contains(dayStartMs));
  }

  /** Returns the replicas of a shard that had {@code seal} at the last poll. */
  List<String> listReplicas(int shardId, Seal seal) {
    return shards.stream()
        .filter(shard -> shard.id() == shardId)
        .flatMap(shard -> shard.replicas().stream())
        .filter(name -> hasSeal(name, seal))
        .toList();
  }

  /** Returns nothing unless a replica of every shard answered the last poll. */
  Optional<ClusterDays> describeDays() {
    ClusterDays result = new ClusterDays(new TreeMap<>(), new HashSet<>(), new TreeMap<>());
    Set<Long> archivedDays = new HashSet<>();
    for (Shard shard : shards) {
      List<ReplicaDays> replicas =
          shard.replicas().stream().flatMap(name -> findDays(name).stream()).toList();
      if (replicas.isEmpty()) {
        return Optional.empty();
      }
      result
          .openDaysByShard()
          .put(shard.id(), replicas.stream().map(ReplicaDays::openDays).toList());
      Map<Long, Seal> seals =
          new HashMap<>(electSeals(replicas.stream().flatMap(replica -> replica.seals().stream())));
      // The peers cannot adopt a seal whose day has grown meanwhile, and nothing could verify its
      // tables.
      Map<Seal, Long> votesBySeal =
          replicas.stream()
              .flatMap(replica -> replica.seals().stream())
              .collect(Collectors.groupingBy(seal -> seal, Collectors.counting()));
      for (Seal seal : List.copyOf(seals.values())) {
        if (votesBySeal.getOrDefault(seal, 0L) < Math.min(2, replicas.size())) {
          seals.remove(seal.dayStartMs());
          result.pendingDays().add(seal.dayStartMs());
        }
      }
      seals.forEach(
          (day, seal) ->
              result.sealsByDay().computeIfAbsent(day, _ -> new TreeMap<>()).put(shard.id(), seal));
      for (ReplicaDays replica : replicas) {
        replica.pendingDays().stream()
            .filter(day -> !seals.containsKey(day))
            .forEach(result.pendingDays()::add);
        Set<Long> oldDays = new HashSet<>(replica.archivedDays());
        replica.pendingDays().forEach(oldDays::remove);
        replica.seals().forEach(seal -> oldDays.remove(seal.dayStartMs()));
        archivedDays.addAll(oldDays);
      }
    }
    result.sealsByDay().keySet().removeAll(result.pendingDays());
    result.sealsByDay().keySet().removeAll(archivedDays);
    result.pendingDays().removeAll(archivedDays);
    return Optional.of(result);
  }

  /** Returns each day's seal that most replicas have, and of those the largest. */
  static Map<Long, Seal> electSeals(Stream<Seal> votes) {
    Map<Seal, Integer> votesBySeal = new HashMap<>();
    votes.forEach(seal -> votesBySeal.merge(seal, 1, Integer::sum));
    Comparator<Seal> order =
        Comparator.comparingInt((Seal seal) -> votesBySeal.getOrDefault(seal, 0))
            .thenComparing(SEAL_ORDER);
    return votesBySeal.keySet().stream()
        .collect(Collectors.toMap(Seal::dayStartMs, seal -> seal, BinaryOperator.maxBy(order)));
  }

  private boolean hasSeal(String nodeName, Seal seal) {
    return findDays(nodeName)
        .filter(
            days ->
                seal.saved().isSealed()
                    ? days.seals().contains(seal)
                    : days.openDays()
                        .findSeal(
                            CutoffGrid.fromSettings(environment.settings()),
                            seal.dayStartMs(),
                            seal.saved())
                        .equals(Optional.of(seal)))
        .isPresent();
  }

  private Optional<ReplicaDays> findDays(String nodeName) {
    Peer peer = getPeer(nodeName);
    return peer.isAnswering ? Optional.ofNullable(peer.days) : Optional.empty();
  }

  private Peer getPeer(String nodeName) {
    return peersByName.computeIfAbsent(nodeName, _ -> new Peer());
  }

  private CompletableFuture<Boolean> pollReplica(String nodeName) {
    Peer peer = getPeer(nodeName);
    return environment
        .rpc()
        .call(
            nodeName,
            Lane.CONTROL,
            SealProtocol.LIST,
            Message.of(new SealProtocol.ListRequest(peer.fingerprint)),
            POLL_TIMEOUT_MS)
        .handle(
            (response, failure) -> {
              peer.failedPollCount = failure == null ? 0 : peer.failedPollCount + 1;
              boolean isAnswering = failure == null && response.body().answering();
              if (isAnswering && response.body().days() != null) {
                peer.days = response.body().days();
                peer.fingerprint = response.body().fingerprint();
                changeCount++;
              }
              changeCount += isAnswering == peer.isAnswering ? 0 : 1;
              peer.isAnswering = isAnswering;
              return isAnswering;
            });
  }
}
