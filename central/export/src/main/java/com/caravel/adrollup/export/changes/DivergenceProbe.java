package com.caravel.adrollup.export.changes;

import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the hours in which the replicas of a shard differ. A listing reads one replica, so it says
 * nothing about rows of such an hour that a client has fetched from another. Thread-safe.
 */
final class DivergenceProbe {
  private static final long TIMEOUT_MS = 1_000;

  record Request(long cutoffMs) {}

  /** The payload is a {@link HourSketch} of all rows of the replica. */
  record Response() {}

  private static final Endpoint<Request, Response> GET_SKETCH =
      new Endpoint<>("changes.replica_sketch", Request.class, Response.class, Access.CENTRAL);

  private final NodeEnvironment environment;
  private final QueryService queries;

  // Confined to the event loop. Requests share the queued scan, so only one scan runs at a time.
  private CompletableFuture<?> lastScan = CompletableFuture.completedFuture(true);
  private @Nullable CompletableFuture<List<HourDigest>> queuedScan;

  DivergenceProbe(NodeEnvironment environment, QueryService queries) {
    this.environment = environment;
    this.queries = queries;
    environment
        .rpc()
        .register(
            GET_SKETCH,
            (_, request) ->
                enqueueScan()
                    .thenCompose(
                        digests ->
                            environment
                                .loop()
                                .offload(
                                    WorkerPool.QUERY,
                                    () -> createResponse(request.body(), digests))));
  }

  /** Returns the differing cells of a sketch with cutoffMs; all if a replica does not answer. */
  CompletableFuture<BitSet> fetchDivergentCells(long cutoffMs) {
    return Futures.collectAll(
            environment.topology().getActiveShards().stream()
                .map(shard -> fetchSketches(shard, cutoffMs))
                .toList())
        .handle(
            (shards, failure) -> {
              BitSet cells = new BitSet();
              if (failure != null) {
                cells.set(0, HourSketch.CELL_COUNT);
                return cells;
              }
              for (List<HourSketch> sketches : shards) {
                sketches.forEach(
                    sketch -> sketch.listDifferingCells(sketches.getFirst()).forEach(cells::set));
              }
              return cells;
            });
  }

  private CompletableFuture<List<HourSketch>> fetchSketches(Shard shard, long cutoffMs) {
    Message<Request> request = Message.of(new Request(cutoffMs));
    return Futures.collectAll(
        shard.replicas().stream()
            .map(
                nodeName ->
                    environment
                        .rpc()
                        .call(nodeName, Lane.CONTROL, GET_SKETCH, request, TIMEOUT_MS)
                        .thenApply(response -> HourSketch.readFrom(response.payload().duplicate())))
            .toList());
  }

  private CompletableFuture<List<HourDigest>> enqueueScan() {
    if (queuedScan == null) {
      queuedScan =
          lastScan.handle((_, _) -> true).thenComposeAsync(_ -> scanDigests(), environment.loop());
      lastScan = queuedScan;
    }
    return queuedScan;
  }

  private CompletableFuture<List<HourDigest>> scanDigests() {
    queuedScan = null;
    StoreSnapshot snapshot = queries.pinSnapshot();
    return environment
        .loop()
        .offload(WorkerPool.QUERY, () -> snapshot.computeHourDigests())
        .whenComplete((_, _) -> snapshot.close());
  }

  private static Message<Response> createResponse(Request request, List<HourDigest> digests) {
    HourSketch sketch = new HourSketch(request.cutoffMs());
    digests.forEach(hour -> sketch.addDigest(hour.hourStartMs(), hour.digest()));
    ByteBuffer payload = ByteBuffer.allocate(HourSketch.ENCODED_BYTES);
    sketch.writeTo(payload);
    return new Message<>(new Response(), payload.flip());
  }
}
