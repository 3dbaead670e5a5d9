package com.caravel.adrollup.log;

import com.caravel.adrollup.log.LogProtocol.FetchRequest;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.transport.Lane;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Copies missing batches from the peers, each stream from one peer at a time. Event loop only. */
final class BatchCopier {
  // A larger write would delay the commits of live batches to the same stream.
  private static final int FETCH_BYTES = 2 << 20;
  private static final long FETCH_TIMEOUT_MS = 10_000;

  /** The outcome of one copy attempt. */
  enum Outcome {
    /** Nothing is missing. */
    COMPLETE,
    /** Some batches were copied. */
    PROGRESSED,
    /** Every stream with missing batches is being copied from the other peer. */
    BUSY,
    /** The peer did not supply the batches, or this node could not store them. */
    FAILED
  }

  private final LogClient client;
  private final LogStore store;
  private final Set<StreamId> activeStreams = new TreeSet<>();

  BatchCopier(LogClient client, LogStore store) {
    this.client = client;
    this.store = store;
  }

  /** Copies one run of the batches of target that this node does not store. Never fails. */
  CompletableFuture<Outcome> copyNextRun(String peerName, Coverage target) {
    Coverage missing = target.difference(store.getStored());
    for (StreamId stream : missing.getStreams()) {
      if (activeStreams.add(stream)) {
        return copyRun(peerName, stream, missing.getRanges(stream).getFirst());
      }
    }
    return CompletableFuture.completedFuture(missing.isEmpty() ? Outcome.COMPLETE : Outcome.BUSY);
  }

  private CompletableFuture<Outcome> copyRun(String peerName, StreamId stream, OffsetRange range) {
    return client
        .fetchRecords(
            peerName,
            Lane.BACKLOG,
            new FetchRequest(stream, range.start(), range.end(), FETCH_BYTES, 0),
            FETCH_TIMEOUT_MS)
        .thenCompose(
            records ->
                store
                    .writeRecords(stream, records)
                    .thenApply(_ -> records.isEmpty() ? Outcome.FAILED : Outcome.PROGRESSED))
        .exceptionally(_ -> Outcome.FAILED)
        .whenComplete((_, _) -> activeStreams.remove(stream));
  }
}
