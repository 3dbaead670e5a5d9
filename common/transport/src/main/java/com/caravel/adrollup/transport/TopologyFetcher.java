package com.caravel.adrollup.transport;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a newer topology once for all messages that reveal it. A message waits for a fetch from
 * another peer only briefly, so a paused peer delays no message of the others for long. Event loop
 * only.
 */
final class TopologyFetcher {
  private static final long MAX_SHARED_WAIT_MS = 250;

  private record Waiter(String peerName, long version, CompletableFuture<Boolean> result) {}

  private final EventLoop loop;
  private final TopologyStore store;
  private final Function<String, CompletableFuture<?>> installer;
  private final List<Waiter> waiters = new ArrayList<>();

  /** The peers with an outstanding fetch. */
  private final Set<String> sourceNames = new HashSet<>();

  private boolean hedgeScheduled;

  /** Creates the fetcher. The installer fetches the named peer's topology, and installs it. */
  TopologyFetcher(
      EventLoop loop, TopologyStore store, Function<String, CompletableFuture<?>> installer) {
    this.loop = loop;
    this.store = store;
    this.installer = installer;
  }

  /**
   * Completes with true once version is installed, or with false if peerName does not supply it. It
   * fails if the fetch from peerName does. Results complete in the order of the calls.
   */
  CompletableFuture<Boolean> awaitVersion(String peerName, long version) {
    Waiter waiter = new Waiter(peerName, version, new CompletableFuture<>());
    waiters.add(waiter);
    startFetches();
    return waiter.result();
  }

  private void startFetches() {
    if (sourceNames.isEmpty() && !waiters.isEmpty()) {
      startFetch(waiters.getFirst());
    }
    if (!hedgeScheduled
        && waiters.stream().anyMatch(waiter -> !sourceNames.contains(waiter.peerName()))) {
      hedgeScheduled = true;
      loop.schedule(MAX_SHARED_WAIT_MS, this::fetchFromAllPeers);
    }
  }

  private void fetchFromAllPeers() {
    hedgeScheduled = false;
    completeWaiters();
    for (Waiter waiter : List.copyOf(waiters)) {
      if (!sourceNames.contains(waiter.peerName())) {
        startFetch(waiter);
      }
    }
  }

  private void startFetch(Waiter waiter) {
    sourceNames.add(waiter.peerName());
    var _ =
        installer
            .apply(waiter.peerName())
            .whenComplete((_, failure) -> finishFetch(waiter, failure));
  }

  private void finishFetch(Waiter initiator, @Nullable Throwable failure) {
    sourceNames.remove(initiator.peerName());
    completeWaiters();
    for (Waiter waiter : List.copyOf(waiters)) {
      if (waiter.peerName().equals(initiator.peerName())
          && waiter.version() <= initiator.version()) {
        waiters.remove(waiter);
        var _ =
            failure == null
                ? waiter.result().complete(false)
                : waiter.result().completeExceptionally(failure);
      }
    }
    startFetches();
  }

  private void completeWaiters() {
    long version = store.getTopology().version();
    List<Waiter> satisfied =
        waiters.stream().filter(waiter -> waiter.version() <= version).toList();
    waiters.removeIf(waiter -> waiter.version() <= version);
    satisfied.forEach(waiter -> waiter.result().complete(true));
  }
}
