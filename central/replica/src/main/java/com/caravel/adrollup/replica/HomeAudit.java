package com.caravel.adrollup.replica;

import com.caravel.adrollup.mirror.CoverageDelta;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.replica.ReplicaProtocol.StateRequest;
import com.caravel.adrollup.replica.ReplicaProtocol.StateResponse;
import com.caravel.adrollup.transport.Lane;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compares a home store's coverage with one shard's after another, and finds differences that
 * mirrors will not remove: batches that the sites have deleted or lost, and unacknowledged ones
 * that reached only some readers before their only disk failed. Event loop only.
 */
final class HomeAudit {
  private static final long INTERVAL_MS = 30_000;
  private static final long TIMEOUT_MS = 5_000;

  /**
   * One comparison with a shard replica.
   *
   * @param difference the batches that only one of the two stores has
   */
  private record Sample(
      Coverage difference,
      Map<String, Long> shardWatermarksMs,
      Map<String, Long> homeWatermarksMs) {}

  private final ReplicaContext context;
  private final Map<Integer, Coverage> extraByShard;
  private final Map<String, GroupSubscription> subscriptionsByGroup;
  private long roundCount;
  private long nextSampleMs;
  private @Nullable Sample firstSample;
  private Coverage permanentDifference = Coverage.EMPTY;

  HomeAudit(
      ReplicaContext context,
      Map<Integer, Coverage> extraByShard,
      Map<String, GroupSubscription> subscriptionsByGroup) {
    this.context = context;
    this.extraByShard = extraByShard;
    this.subscriptionsByGroup = subscriptionsByGroup;
    roundCount = context.environment().random().nextInt(Integer.MAX_VALUE);
  }

  Coverage getPermanentDifference() {
    return permanentDifference;
  }

  void runMaintenance() {
    if (context.getNowMs() < nextSampleMs) {
      return;
    }
    nextSampleMs = context.getNowMs() + context.scaleTimeoutMs(INTERVAL_MS);
    List<Shard> shards = context.environment().topology().getActiveShards();
    Shard shard = shards.get(Math.floorMod(roundCount, shards.size()));
    context.sendRequest(
        shard.replicas().get(Math.floorMod(roundCount / shards.size(), shard.replicas().size())),
        Lane.CONTROL,
        ReplicaProtocol.GET_STATE,
        new StateRequest(CoverageDelta.Base.EMPTY.id()),
        TIMEOUT_MS,
        response -> {
          Sample sample =
              response != null && response.body().ready()
                  ? createSample(shard, response.body())
                  : null;
          if (sample != null && firstSample != null) {
            compareSamples(firstSample, sample);
          }
          firstSample = firstSample == null ? sample : null;
          roundCount += firstSample == null ? 1 : 0;
        });
  }

  private Sample createSample(Shard shard, StateResponse state) {
    Coverage shardCoverage = state.coverage().decodeCoverage(CoverageDelta.Base.EMPTY);
    Coverage homeCoverage =
        context.store().getCoverage().union(extraByShard.getOrDefault(shard.id(), Coverage.EMPTY));
    return new Sample(
        shardCoverage.union(homeCoverage).difference(shardCoverage.intersection(homeCoverage)),
        state.watermarksMs(),
        context.store().getWatermarksMs());
  }

  private void compareSamples(Sample first, Sample second) {
    for (StreamId stream : first.difference().getStreams()) {
      Coverage difference = first.difference().filterByGroup(stream.group());
      if (second.difference().containsAll(difference)
          && isCaughtUp(stream.group(), first, second)) {
        permanentDifference = difference;
      }
    }
  }

  /** Returns whether neither a cut link nor a backlog explains a difference in group. */
  private boolean isCaughtUp(String group, Sample first, Sample second) {
    GroupSubscription subscription = subscriptionsByGroup.get(group);
    long firstWatermarkMs =
        Math.max(
            first.shardWatermarksMs().getOrDefault(group, 0L),
            first.homeWatermarksMs().getOrDefault(group, 0L));
    return subscription == null
        || (second.shardWatermarksMs().getOrDefault(group, 0L) > firstWatermarkMs + INTERVAL_MS / 2
            && context.getNowMs() - subscription.getBacklogProgressMs() > INTERVAL_MS / 2);
  }
}
