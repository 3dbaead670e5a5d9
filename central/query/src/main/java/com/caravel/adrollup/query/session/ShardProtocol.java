package com.caravel.adrollup.query.session;

import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.query.admission.NodeLoad;
import com.caravel.adrollup.query.admission.SessionOptions;
import com.caravel.adrollup.query.result.SnapshotWatermarks;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The messages between a query's coordinator and the replicas.
 *
 * <p>A session's first call pins a snapshot. The replica releases it with the response unless
 * further calls or chunks may follow, so most queries take one round trip. Otherwise the session
 * ends with {@link #CLOSE}, or when {@link #PROBE} has not renewed its lease.
 */
final class ShardProtocol {
  static final Endpoint<CallRequest, CallResponse> CALL =
      Endpoint.createBinary("query.call", CallRequest.class, CallResponse.class);
  static final Endpoint<ChunkRequest, Empty> READ_CHUNK =
      Endpoint.createBinary("query.read_chunk", ChunkRequest.class, Empty.class);
  static final Endpoint<CloseRequest, Empty> CLOSE =
      Endpoint.createBinary("query.close", CloseRequest.class, Empty.class);
  static final Endpoint<ProbeRequest, ProbeResponse> PROBE =
      Endpoint.createBinary("query.probe", ProbeRequest.class, ProbeResponse.class);

  /** The {@code snapshotId} of a session's first call. */
  static final long NEW_SNAPSHOT = 0;

  /** A larger result is read in chunks, between which other queries' responses can pass. */
  static final int CHUNK_BYTES = 1 << 20;

  /** A smaller message is encoded and decoded on the event loop. */
  static final int MAX_INLINE_BYTES = 32 << 10;

  static final long LEASE_MS = 15_000;
  static final long RETRY_AFTER_MS = 1_000;

  private ShardProtocol() {}

  /**
   * Runs an operation, whose encoded request is the payload.
   *
   * @param snapshotId the id that the first response gave. A repeated first call can open the same
   *     {@code sessionId} on a newer snapshot, which this id tells apart.
   * @param shards the receiver's own shard, or several for which it gathers a merged result
   * @param stripe the days that the receiver reads of its own shard
   * @param peers if not empty, the receiver gathers the result from these sessions, which cover
   *     {@code shards}
   * @param completeAtMs if not null, the coordinator's wall time. The receiver then refuses to pin
   *     a snapshot whose answer would be partial.
   */
  record CallRequest(
      long sessionId,
      long snapshotId,
      String operation,
      List<Shard> shards,
      DayStripe stripe,
      List<PeerSession> peers,
      SessionOptions options,
      @Nullable Long completeAtMs,
      Slowdown.Samples samples) {
    boolean keepsSessionOpen() {
      return options.multipleCalls() || !peers.isEmpty() || snapshotId != NEW_SNAPSHOT;
    }
  }

  /** An open session of a coordinator, which another node may call but not close. */
  record PeerSession(
      String nodeName, long sessionId, long snapshotId, List<Shard> shards, DayStripe stripe) {}

  /**
   * The snapshots behind a result: one for each stripe of each shard of the request.
   *
   * @param serviceTimeMs the thread time of all calls so far, or -1 if it is unknown
   */
  record SnapshotInfo(long snapshotId, List<SnapshotWatermarks> watermarks, long serviceTimeMs) {}

  /** The payload is the first chunk of the encoded result. */
  record CallResponse(
      SnapshotInfo snapshot, boolean sessionOpen, int resultId, int resultBytes, NodeState state) {}

  /** A decoded {@link CallResponse}. */
  record CallResult<R>(SnapshotInfo snapshot, boolean sessionOpen, R value) {}

  record ChunkRequest(long sessionId, long snapshotId, int resultId, int offset) {}

  record CloseRequest(long sessionId) {}

  /** Checks that a node is responsive, and renews the leases of {@code sessionIds}. */
  record ProbeRequest(List<Long> sessionIds, Slowdown.Samples samples) {}

  /** Has one activity for each of the request's {@code sessionIds}. */
  record ProbeResponse(NodeState state, List<Activity> activities) {}

  /**
   * What coordinators need to admit and route queries.
   *
   * @param watermarkMsByGroup null while the replica may not answer queries
   * @param penaltyMs a delay that is no backlog, from a warm-up or a slow disk
   * @param slowdown see {@link Slowdown}
   * @param busyFlows the flow keys of the advertisers that have recently had concurrent sessions
   */
  record NodeState(
      @Nullable Map<String, Long> watermarkMsByGroup,
      NodeLoad load,
      long penaltyMs,
      double slowdown,
      List<Long> busyFlows) {
    static final NodeState UNKNOWN = new NodeState(null, NodeLoad.IDLE, 0, 1, List.of());
  }

  /** What a node is doing for a session. */
  enum Activity {
    /** It has no call of the session. */
    NONE,
    /** A call waits for a watermark, a slot or other nodes. */
    WAITING,
    /** A small task is running. */
    SMALL_TASK,
    /** A large or background task is queued or running. */
    LARGE_TASK
  }
}
