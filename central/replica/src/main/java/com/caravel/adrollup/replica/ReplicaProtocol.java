package com.caravel.adrollup.replica;

import com.caravel.adrollup.mirror.BatchFrame;
import com.caravel.adrollup.mirror.BatchRun;
import com.caravel.adrollup.mirror.CoverageDelta;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.store.DaySalvage;
import com.caravel.adrollup.store.ImportScope;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.RowSummary;
import com.caravel.adrollup.store.SnapshotDescriptor;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The operations between replicas. The public ones are also for other modules. */
public final class ReplicaProtocol {
  /** Fails with {@code replica_corrupt} if the replica's coverage cannot be trusted. */
  public static final Endpoint<StateRequest, StateResponse> GET_STATE =
      new Endpoint<>("replica.get_state", StateRequest.class, StateResponse.class, Access.CENTRAL);

  /** Works like {@link #GET_STATE}, also while some of the replica's files are corrupt. */
  static final Endpoint<StateRequest, PollResponse> POLL_STATE =
      new Endpoint<>("replica.poll_state", StateRequest.class, PollResponse.class, Access.CENTRAL);

  /** The backup service of the replica's node serves this. */
  public static final Endpoint<Empty, BackupState> GET_BACKUP =
      new Endpoint<>("replica.get_backup", Empty.class, BackupState.class, Access.CENTRAL);

  /** The payload is {@link BatchFrame}s. */
  static final Endpoint<HandoffRequest, HandoffResponse> READ_HANDOFF =
      new Endpoint<>(
          "replica.read_handoff", HandoffRequest.class, HandoffResponse.class, Access.CENTRAL);

  static final Endpoint<OpenRowsRequest, OpenRowsResponse> OPEN_ROWS =
      new Endpoint<>(
          "replica.open_rows", OpenRowsRequest.class, OpenRowsResponse.class, Access.CENTRAL);

  /** Opens a session with one cursor, over the readable rows of a day. */
  static final Endpoint<OpenSalvageRequest, OpenRowsResponse> OPEN_SALVAGE =
      new Endpoint<>(
          "replica.open_salvage", OpenSalvageRequest.class, OpenRowsResponse.class, Access.CENTRAL);

  /** The payload is one encoded batch, or empty after the last page. */
  static final Endpoint<ReadRowsRequest, RowPage> READ_ROWS =
      new Endpoint<>("replica.read_rows", ReadRowsRequest.class, RowPage.class, Access.CENTRAL);

  static final Endpoint<OpenFilesRequest, SnapshotDescriptor> OPEN_FILES =
      new Endpoint<>(
          "replica.open_files", OpenFilesRequest.class, SnapshotDescriptor.class, Access.CENTRAL);

  /**
   * Replaces a session's files by the present ones, which contain all that the replica had folded
   * when the session was opened.
   */
  static final Endpoint<AdvanceFilesRequest, SnapshotDescriptor> ADVANCE_FILES =
      new Endpoint<>(
          "replica.advance_files",
          AdvanceFilesRequest.class,
          SnapshotDescriptor.class,
          Access.CENTRAL);

  static final Endpoint<ReadFileRequest, Empty> READ_FILE =
      new Endpoint<>("replica.read_file", ReadFileRequest.class, Empty.class, Access.CENTRAL);
  static final Endpoint<SessionRequest, Empty> EXTEND_SESSION =
      new Endpoint<>("replica.extend_session", SessionRequest.class, Empty.class, Access.CENTRAL);

  static final Endpoint<SessionRequest, Empty> CLOSE_SESSION =
      new Endpoint<>("replica.close_session", SessionRequest.class, Empty.class, Access.CENTRAL);

  /** Makes a replica verify files whose copy had a wrong checksum. Does not wait for the result. */
  static final Endpoint<VerifyRequest, Empty> VERIFY_FILES =
      new Endpoint<>("replica.verify_files", VerifyRequest.class, Empty.class, Access.CENTRAL);

  /** A session ends after this time without a request. */
  static final long SESSION_TIMEOUT_MS = 60_000;

  /** The number of cursors of {@link #OPEN_ROWS}, which are read in parallel. */
  static final int ROW_CURSOR_COUNT = 4;

  /** Below half of the smallest G1 region, so that no block is a humongous allocation. */
  static final int FILE_BLOCK_BYTES = 480 << 10;

  private ReplicaProtocol() {}

  /** Names the base coverage that the caller has cached. */
  public record StateRequest(long baseId) {}

  /**
   * What a replica holds.
   *
   * @param unflushed the part of coverage that is not on disk
   * @param watermarksMs by group; each forms a checkpoint with that group's part of coverage
   * @param initialCoverage what the replica found on its disk, or null once its restart has ended
   * @param clockCorrections the ranges of wall time by which clocks have been set back
   */
  public record StateResponse(
      boolean ready,
      CoverageDelta coverage,
      Coverage unflushed,
      Map<String, Long> watermarksMs,
      @Nullable Coverage initialCoverage,
      List<TimeRange> clockCorrections) {}

  /**
   * A replica's state for its peers.
   *
   * @param corrupt whether any file is corrupt
   * @param damagedDays the starts of the UTC days for which the coverage does not hold
   * @param checkpointClocksMs the measured {@link CheckpointClocks}, by group
   * @param handoffCoverage the batches in its {@link HandoffLog}
   */
  record PollResponse(
      StateResponse state,
      boolean corrupt,
      List<Long> damagedDays,
      Map<String, Long> checkpointClocksMs,
      List<SuspectedCorrection> suspectedCorrections,
      Coverage handoffCoverage,
      LagMonitor.Report lag) {}

  /**
   * Asks for the oldest batches of missing. The caller's shard must have the same range.
   *
   * @param maxBytes limits the blocks that are read, unless the first one is larger
   */
  record HandoffRequest(HashRange range, Coverage missing, int maxBytes) {}

  /**
   * Consecutive blocks of a {@link HandoffLog}.
   *
   * @param offered all batches in the log
   * @param hasMore whether later blocks exist
   */
  record HandoffResponse(List<BatchRun> runs, Coverage offered, boolean hasMore) {}

  record VerifyRequest(List<String> names) {}

  /** Identifies a pinned snapshot by a random number that the caller chose. */
  record SessionRequest(long sessionId) {}

  /** Waits for a flush only if the files lack part of localCoverage. */
  record OpenFilesRequest(long sessionId, ImportScope scope, Coverage localCoverage) {}

  /** A repeated round, counted from 1, changes nothing. */
  record AdvanceFilesRequest(long sessionId, int round) {}

  record OpenSalvageRequest(long sessionId, long dayStartMs) {}

  /**
   * Selects the rows of range in every hour and bucket whose digest differs from that in summary.
   */
  record OpenRowsRequest(long sessionId, HashRange range, RowSummary summary) {}

  /** A delayed request can open a closed session again, which then has another snapshotId. */
  record OpenRowsResponse(
      long snapshotId, Coverage coverage, long estimatedRowCount, Retention retention) {}

  /** Pages are read in order; the latest one may be read again. */
  record ReadRowsRequest(long sessionId, long snapshotId, int cursorIndex, long pageIndex) {}

  /** Has a report after the last page of {@link #OPEN_SALVAGE}. */
  record RowPage(DaySalvage.@Nullable Report salvageReport) {}

  record ReadFileRequest(long sessionId, String name, long offset) {}

  /** The batches in the backup at url from which the replica's shard can be restored. */
  public record BackupState(String url, Coverage coverage) {
    public static final BackupState NONE = new BackupState("", Coverage.EMPTY);
  }
}
