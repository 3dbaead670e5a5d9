package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Lane;
import java.util.List;

/** The operations of the nodes that fetch and split batches for another node's mirror. */
public final class WorkerProtocol {
  /** From a mirror: opens or renews its session, and frees the chunks that it no longer needs. */
  static final Endpoint<PollRequest, WorkerStatus> POLL =
      new Endpoint<>("mirror.poll_worker", PollRequest.class, WorkerStatus.class, Access.CENTRAL);

  /** From a mirror: fetches, splits and keeps one chunk. */
  static final Endpoint<LoadRequest, ChunkLoader.Summary> LOAD_CHUNK =
      new Endpoint<>(
          "mirror.load_chunk", LoadRequest.class, ChunkLoader.Summary.class, Access.CENTRAL);

  /** From a replica: returns one shard's part of chunks. The payload is {@link BatchFrame}s. */
  public static final Endpoint<ReadPartsRequest, PartsResponse> READ_PARTS =
      new Endpoint<>(
          "mirror.read_parts", ReadPartsRequest.class, PartsResponse.class, Access.CENTRAL);

  /**
   * Served by a mirror, for a replica whose {@link #READ_PARTS} has failed: repeats that call, and
   * fetches again what the worker does not supply.
   */
  public static final Endpoint<ReadPartsRequest, PartsResponse> FORWARD_PARTS =
      new Endpoint<>(
          "mirror.forward_parts", ReadPartsRequest.class, PartsResponse.class, Access.CENTRAL);

  private WorkerProtocol() {}

  /**
   * Describes a mirror's session.
   *
   * @param retained the batches that the mirror needs of the loads up to number loadCount
   */
  record PollRequest(String group, long sessionId, long loadCount, Coverage retained) {}

  /**
   * What a worker offers to one session.
   *
   * @param debtMs as {@link RateBudget#getDebtMs}, of its work for all mirrors
   * @param degraded whether the node is slow or stale, as {@link NodeHealth} defines it
   */
  record WorkerStatus(CacheShare share, long bytesPerSecond, long debtMs, boolean degraded) {}

  record LoadRequest(long sessionId, long loadNumber, ChunkLoader.Load load) {}

  /** Asks for the rows of shardId in the chunks that have any batch of parts. */
  public record ReadPartsRequest(RemoteParts parts, int shardId, Lane lane) {
    private static final long FRESH_TIMEOUT_MS = 1_250;
    private static final long BACKLOG_TIMEOUT_MS = 4_000;

    /** Returns the timeout of one call to the worker. */
    public long computeTimeoutMs(Topology topology) {
      return MirrorSettings.scaleTimeoutMs(
          topology, lane == Lane.FRESH ? FRESH_TIMEOUT_MS : BACKLOG_TIMEOUT_MS);
    }
  }

  /**
   * Answers a {@link ReadPartsRequest}.
   *
   * @param runs the payload's batches
   * @param absent the requested batches that the worker does not have
   */
  public record PartsResponse(List<BatchRun> runs, Coverage absent) {}
}
