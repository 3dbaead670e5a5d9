package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchSplitter;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.store.BodyProbes;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/**
 * A log audit's calls to the replicas. It skips one that has failed, while two of its shard remain.
 */
final class AuditedReplicas {

  /** An hour that is receiving events has equal digests only between folds. */
  private static final int MAX_DIGEST_SAMPLES = 4;

  private static final int MAX_CONCURRENT_SHARDS = 16;

  private final ReplicaClient client;
  private final TaskState state;
  private final Set<String> failedReplicas = ConcurrentHashMap.newKeySet();
  private final LongAdder lookupCount = new LongAdder();

  AuditedReplicas(ReplicaClient client, TaskState state) {
    this.client = client;
    this.state = state;
  }

  /**
   * Returns the hashes of the window's events whose bodies some replica lacks. One replica of each
   * shard looks all of them up. Its peers skip the hours in which they have the same rows.
   */
  SortedHashes findAbsentBodies(AuditWindow window) throws InterruptedException {
    return new SortedHashes(
        ParallelCalls.callAll(
                client.environment().threads(),
                MAX_CONCURRENT_SHARDS,
                window.listShards(),
                shard -> findAbsentBodies(window, shard))
            .stream()
            .flatMapToLong(hashes -> hashes));
  }

  private LongStream findAbsentBodies(AuditWindow window, Shard shard) {
    LongStream.Builder absentHashes = LongStream.builder();
    List<String> replicas = new ArrayList<>(shard.replicas());
    Collections.shuffle(replicas, client.environment().random());
    Map<String, Set<Long>> sharedHoursByPeer = null;
    for (String replica : replicas) {
      Set<Long> skippedHours =
          sharedHoursByPeer == null ? Set.of() : sharedHoursByPeer.getOrDefault(replica, Set.of());
      window.sendRequests(
          shard, skippedHours, probes -> sendProbes(replica, window, probes).forEach(absentHashes));
      if (sharedHoursByPeer == null && !failedReplicas.contains(replica)) {
        sharedHoursByPeer = findSharedHours(shard, replica, window);
      }
    }
    StatementGate.checkQuorum(shard, replica -> !failedReplicas.contains(replica));
    return absentHashes.build();
  }

  /** Returns the number of events that replicas have looked up. */
  long getLookupCount() {
    return lookupCount.sum();
  }

  /** Returns the hashes of the probes that replica lacks, or none if it fails. */
  private LongStream sendProbes(String replica, AuditWindow window, List<BodyProbes> probes) {
    lookupCount.add(probes.stream().mapToLong(group -> group.timesMs().length).sum());
    var request =
        new Message<>(
            new ReconcileProtocol.CoveredRequest(window.getCoverage()),
            ProbeCodec.encodeProbes(probes));
    return callReplica(replica, ReconcileProtocol.FIND_ABSENT, request).stream()
        .flatMapToLong(Arrays::stream);
  }

  /**
   * Returns the starts of the hours in which each replica has had a digest that reference has had
   * since its lookups. Bodies are only added, so the two need not have had it at the same moment.
   */
  private Map<String, Set<Long>> findSharedHours(
      Shard shard, String reference, AuditWindow window) {
    var request =
        Message.of(
            new ReconcileProtocol.DigestRequest(window.getTimeRange(), window.getCoverage()));
    DigestSamples samples = new DigestSamples(reference);
    int sampleCount = 0;
    do {
      callShard(shard, ReconcileProtocol.DIGESTS, request)
          .forEach((replica, digests) -> samples.addSample(replica, digests.hours()));
    } while (++sampleCount < MAX_DIGEST_SAMPLES && !samples.areAllHoursShared());
    return samples.findSharedHours();
  }

  /**
   * Folds events of the log batches in sources into the replicas, and reports each one that
   * changes.
   */
  void mergeEvents(EventBatch events, Coverage sources) {
    for (Shard shard : client.environment().topology().getActiveShards()) {
      EventBatch part = BatchSplitter.selectRange(events, shard.range());
      if (part.getRowCount() > 0) {
        callShard(
                shard,
                ReconcileProtocol.UNION,
                new Message<>(
                    new ReconcileProtocol.CoveredRequest(sources), BatchCodec.encode(part)))
            .forEach(
                (replica, missingCount) -> {
                  if (missingCount > 0) {
                    state.addDifference(
                        new Difference(
                            Difference.Kind.SITE_LOG,
                            replica,
                            "%d events of the log batches %s were missing"
                                .formatted(missingCount, sources)));
                  }
                });
      }
    }
  }

  /** Returns the sums by replica, without those that fail. */
  Map<String, ReconcileProtocol.SumResponse> fetchFoldSums(
      List<Shard> shards, ReconcileProtocol.SumRequest request) {
    return callReplicas(
        shards.stream().flatMap(shard -> shard.replicas().stream()).toList(),
        ReconcileProtocol.GET_FOLD_SUMS,
        Message.of(request));
  }

  private <Q, R> Map<String, R> callShard(
      Shard shard, Endpoint<Q, R> endpoint, Message<Q> request) {
    Map<String, R> responses = callReplicas(shard.replicas(), endpoint, request);
    StatementGate.checkQuorum(shard, responses::containsKey);
    return responses;
  }

  /** Calls replicas concurrently, and returns the responses by replica. */
  private <Q, R> Map<String, R> callReplicas(
      List<String> replicas, Endpoint<Q, R> endpoint, Message<Q> request) {
    Map<String, R> responses = new ConcurrentSkipListMap<>();
    try (ExecutorService executor =
        client.environment().threads().createPerTaskExecutor("audit-call")) {
      for (String replica : replicas) {
        executor.execute(
            () ->
                callReplica(replica, endpoint, request)
                    .ifPresent(response -> responses.put(replica, response)));
      }
    }
    return responses;
  }

  private <Q, R> Optional<R> callReplica(
      String replica, Endpoint<Q, R> endpoint, Message<Q> request) {
    if (failedReplicas.contains(replica)) {
      return Optional.empty();
    }
    try {
      return Optional.of(client.callReplica(replica, endpoint, request));
    } catch (ServiceException | CompletionException | InterruptedException e) {
      state.addOmission(new Omission(replica, "the log audit skipped it: " + e.getMessage()));
      failedReplicas.add(replica);
      return Optional.empty();
    }
  }
}
