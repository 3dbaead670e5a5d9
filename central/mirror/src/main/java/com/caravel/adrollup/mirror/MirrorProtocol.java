package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Endpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operations between replicas and mirrors. */
public final class MirrorProtocol {
  /** Long poll for a group's newest batches and checkpoint. The payload is {@link BatchFrame}s. */
  public static final Endpoint<FreshRequest, FreshResponse> READ_FRESH =
      new Endpoint<>("mirror.read_fresh", FreshRequest.class, FreshResponse.class, Access.CENTRAL);

  /** Long poll for any part of a coverage. The payload is {@link BatchFrame}s. */
  public static final Endpoint<BacklogRequest, BacklogResponse> READ_BACKLOG =
      new Endpoint<>(
          "mirror.read_backlog", BacklogRequest.class, BacklogResponse.class, Access.CENTRAL);

  /** Makes a candidate read a group's inventories for a few seconds, without fetching batches. */
  public static final Endpoint<ProbeRequest, ProbeResponse> PROBE =
      new Endpoint<>("mirror.probe", ProbeRequest.class, ProbeResponse.class, Access.CENTRAL);

  /** Served by replicas: returns the candidates that two replicas had on disk at the same time. */
  public static final Endpoint<ReleasableRequest, ReleasableResponse> GET_RELEASABLE =
      new Endpoint<>(
          "replica.get_releasable",
          ReleasableRequest.class,
          ReleasableResponse.class,
          Access.CENTRAL);

  private MirrorProtocol() {}

  /**
   * A reader's position in a mirror's fresh lane.
   *
   * @param sessionId identifies the mirror's state; any other value restarts the reader
   * @param sequence the next chunk to read
   * @param updateCount the number of notifications that the reader has seen
   */
  public record Cursor(long sessionId, long sequence, long updateCount) {
    public static final Cursor START = new Cursor(0, 0, 0);

    private static final long END_SEQUENCE = Long.MAX_VALUE;

    /** Returns a cursor that skips all chunks, for a reader that gets its batches from a peer. */
    public Cursor skipToEnd() {
      return new Cursor(sessionId, END_SEQUENCE, updateCount);
    }

    boolean skipsChunks() {
      return sequence == END_SEQUENCE;
    }
  }

  /**
   * Reads the rows of one shard.
   *
   * @param maxBytes the limit on the payload and the remote parts, which the last chunk may exceed;
   *     0 asks for no batches
   */
  public record FreshRequest(String group, int shardId, Cursor cursor, long baseId, int maxBytes) {}

  /**
   * New batches and the mirror's view of the group.
   *
   * @param runs the payload's batches
   * @param remoteParts further batches, which the reader gets from workers
   * @param known the batches that the group's nodes store or have released
   * @param pending the batches that later responses will deliver, so the reader need not ask
   * @param checkpointTimeMs the time of the newest checkpoint, or null if there is none
   * @param checkpointAgeMs the age of that checkpoint by the mirror's monotonic clock
   * @param afterCheckpoint the part of known that is not in that checkpoint
   * @param problem why checkpoints or batches cannot be obtained, or null
   * @param groupIdle whether the mirror polls less often, so that its next response takes longer
   * @param clockSlow as in {@link ProbeResponse}
   * @param degraded as in {@link ProbeResponse}
   * @param releaseBlocked whether the mirror reaches too few replicas of a shard for a release
   */
  public record FreshResponse(
      Cursor cursor,
      List<BatchRun> runs,
      List<RemoteParts> remoteParts,
      CoverageDelta known,
      Coverage pending,
      @Nullable Long checkpointTimeMs,
      long checkpointAgeMs,
      Coverage afterCheckpoint,
      Connectivity connectivity,
      @Nullable String problem,
      boolean groupIdle,
      boolean clockSlow,
      boolean degraded,
      boolean releaseBlocked) {}

  /**
   * Names everything that the caller lacks, so that the mirror keeps what it fetches for others.
   *
   * @param outstanding the further batches that the caller is reading from workers
   */
  public record BacklogRequest(
      String group, int shardId, Coverage missing, Coverage outstanding, int maxBytes) {}

  /**
   * Answers a {@link BacklogRequest}.
   *
   * @param runs the payload's batches: none after a timeout, and possibly some that were not
   *     missing
   * @param remoteParts as in {@link FreshResponse}
   * @param unavailable the missing batches that no answering site node stores
   */
  public record BacklogResponse(
      List<BatchRun> runs, List<RemoteParts> remoteParts, Coverage unavailable) {}

  /**
   * Names the group to probe.
   *
   * @param releaseRequested whether the candidate must release batches, because the mirror cannot
   */
  public record ProbeRequest(String group, boolean releaseRequested) {}

  /**
   * The candidate's current access to the group.
   *
   * @param clockSlow whether its wall clock is behind the site's, which backdates its checkpoints
   * @param degraded whether the node is slow or stale, as {@link NodeHealth} defines it
   */
  public record ProbeResponse(Connectivity connectivity, boolean clockSlow, boolean degraded) {}

  /** Lists the batches that are not released yet. */
  public record ReleasableRequest(Coverage candidates) {}

  /** A shard's report, with the topology version that the replica had after it asked its peers. */
  public record ReleasableResponse(Coverage durable, long topologyVersion) {}
}
