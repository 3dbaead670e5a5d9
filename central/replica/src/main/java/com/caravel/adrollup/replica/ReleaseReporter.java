package com.caravel.adrollup.replica;

import com.caravel.adrollup.log.LogSettings;
import com.caravel.adrollup.mirror.MirrorProtocol.ReleasableRequest;
import com.caravel.adrollup.mirror.MirrorProtocol.ReleasableResponse;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.transport.Caller;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Handler;
import com.caravel.adrollup.transport.Message;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tells mirrors which batches this replica and a peer have on disk together. Event loop only. */
final class ReleaseReporter implements Handler<ReleasableRequest, ReleasableResponse> {
  private static final int MIN_FLUSHES_PER_OUTAGE = 8;

  private final ReplicaContext context;
  private final Collection<PeerMonitor> peers;
  private long nextFlushMs;

  ReleaseReporter(ReplicaContext context, Collection<PeerMonitor> peers) {
    this.context = context;
    this.peers = peers;
  }

  @Override
  public CompletableFuture<Message<ReleasableResponse>> handle(
      Caller caller, Message<ReleasableRequest> request) {
    context.checkIntact();
    // Read before the peers are asked and checked after, so both copies existed when a peer
    // answered.
    Coverage durable =
        request.body().candidates().intersection(context.store().getDurableCoverage());
    List<CompletableFuture<Coverage>> peerCoverages =
        durable.isEmpty()
            ? List.of()
            : peers.stream()
                .filter(PeerMonitor::isSameShard)
                .map(ReleaseReporter::requestDurableCoverage)
                .toList();
    return Futures.collectAll(peerCoverages)
        .thenApply(
            coverages -> {
              context.checkIntact();
              Coverage replicated =
                  durable.intersection(coverages.stream().reduce(Coverage.EMPTY, Coverage::union));
              return Message.of(
                  new ReleasableResponse(replicated, context.environment().topology().version()));
            });
  }

  /** Flushes often enough that a short max_outage never expires on a healthy link. */
  void runMaintenance() {
    Settings settings = context.environment().settings();
    long intervalMs = settings.getMillis(LogSettings.MAX_OUTAGE) / MIN_FLUSHES_PER_OUTAGE;
    ShardStore store = context.store();
    if (intervalMs < settings.getMillis(StoreSettings.FLUSH_INTERVAL)
        && context.getNowMs() >= nextFlushMs
        && !store.getDurableCoverage().equals(store.getCoverage())) {
      long startMs = context.getNowMs();
      nextFlushMs = Long.MAX_VALUE;
      var _ = store.flush().whenComplete((_, _) -> nextFlushMs = startMs + intervalMs);
    }
  }

  private static CompletableFuture<Coverage> requestDurableCoverage(PeerMonitor peer) {
    CompletableFuture<Coverage> result = new CompletableFuture<>();
    peer.requestState(
        state ->
            result.complete(state == null || state.corrupt() ? Coverage.EMPTY : state.durable()));
    return result;
  }
}
