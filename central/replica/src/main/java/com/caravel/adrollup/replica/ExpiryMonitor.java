package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the days that have expired since this replica's start, as soon as all replicas have
 * their long-term rollups. They can differ by a batch outside the retention barrier, which a
 * replica counts only if it folds it before it knows the floor. Reconciliation compares earlier
 * days. Event loop only.
 */
final class ExpiryMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExpiryMonitor.class);
  private static final long INTERVAL_MS = 2_000;
  private static final long TIMEOUT_MS = 20_000;

  private final ReplicaContext context;
  private final ExpiredDayVerifier verifier;
  private long comparedFloorMs;

  ExpiryMonitor(ReplicaContext context, ExpiredDayVerifier verifier) {
    this.context = context;
    this.verifier = verifier;
    comparedFloorMs = getRawFloorMs(context);
  }

  void scheduleComparison() {
    context
        .getLoop()
        .schedule(
            INTERVAL_MS,
            () -> {
              var _ =
                  Futures.invokeSafely(this::compareNewDays)
                      .whenComplete(
                          (_, failure) -> {
                            if (failure != null) {
                              LOGGER.debug(
                                  "The comparison of expired days will be repeated", failure);
                            }
                            scheduleComparison();
                          });
            });
  }

  private CompletableFuture<Void> compareNewDays() {
    long floorMs = getRawFloorMs(context);
    if (floorMs <= comparedFloorMs || context.isRetired()) {
      return CompletableFuture.allOf();
    }
    TimeRange range = new TimeRange(Math.max(0, comparedFloorMs), floorMs);
    String nodeName = context.environment().nodeName();
    List<String> peers =
        context.environment().topology().getShardOfNode(nodeName).getPeers(nodeName);
    return fetchDigests(nodeName, range)
        .thenCompose(
            _ -> Futures.collectAll(peers.stream().map(peer -> fetchDigests(peer, range)).toList()))
        .thenCompose(
            digests ->
                context
                    .getLoop()
                    .offload(WorkerPool.DISK, () -> verifier.compareDays(range, digests)))
        .thenAccept(
            result ->
                comparedFloorMs =
                    Stream.concat(result.uncomparedDays().stream(), result.minorityDays().stream())
                        .reduce(floorMs, Math::min));
  }

  private CompletableFuture<ExpiredDayDigests> fetchDigests(String nodeName, TimeRange range) {
    return context
        .environment()
        .rpc()
        .call(
            nodeName,
            Lane.BACKLOG,
            ExpiredDayDigests.ENDPOINT,
            Message.of(new ExpiredDayDigests.Request(range, /* readsRawRows= */ false)),
            TIMEOUT_MS)
        .thenApply(Message::body);
  }

  private static long getRawFloorMs(ReplicaContext context) {
    return context.store().isReadable()
        ? context.getRetention().rawFloorMs()
        : RetentionSettings.NO_FLOOR;
  }
}
