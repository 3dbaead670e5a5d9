package com.caravel.adrollup.replica;

import com.caravel.adrollup.mirror.CoverageDelta;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.Retention;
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

  /** The backup service of the replica's node serves this. */
  public static final Endpoint<Empty, BackupState> GET_BACKUP =
      new Endpoint<>("replica.get_backup", Empty.class, BackupState.class, Access.CENTRAL);

  static final Endpoint<OpenRowsRequest, OpenRowsResponse> OPEN_ROWS =
      new Endpoint<>(
          "replica.open_rows", OpenRowsRequest.class, OpenRowsResponse.class, Access.CENTRAL);

  /** The payload is one encoded batch, or empty after the last page. */
  static final Endpoint<ReadRowsRequest, Empty> READ_ROWS =
      new Endpoint<>("replica.read_rows", ReadRowsRequest.class, Empty.class, Access.CENTRAL);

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

  /** Like {@link #OPEN_FILES}, for a child shard that has yet to fold anything. */
  static final Endpoint<InheritanceRequest, SnapshotDescriptor> OPEN_INHERITANCE =
      new Endpoint<>(
          "replica.open_inheritance",
          InheritanceRequest.class,
          SnapshotDescriptor.class,
          Access.CENTRAL);

  static final Endpoint<ReadFileRequest, Empty> READ_FILE =
      new Endpoint<>("replica.read_file", ReadFileRequest.class, Empty.class, Access.CENTRAL);
  static final Endpoint<SessionRequest, Empty> CLOSE_SESSION =
      new Endpoint<>("replica.close_session", SessionRequest.class, Empty.class, Access.CENTRAL);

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
   * @param initialCoverage what the replica found on its disk, or null once it has answered queries
   * @param clockCorrections the ranges of wall time by which clocks have been set back
   */
  public record StateResponse(
      boolean ready,
      CoverageDelta coverage,
      Coverage unflushed,
      Map<String, Long> watermarksMs,
      @Nullable Coverage initialCoverage,
      List<TimeRange> clockCorrections) {}

  /** Identifies a pinned snapshot by a random number that the caller chose. */
  record SessionRequest(long sessionId) {}

  /** Waits for a flush only if the files lack part of localCoverage. */
  record OpenFilesRequest(long sessionId, Coverage localCoverage) {}

  /** A repeated round, counted from 1, changes nothing. */
  record AdvanceFilesRequest(long sessionId, int round) {}

  record InheritanceRequest(long sessionId, HashRange range) {}

  /** Selects the rows of range in every hour for which digests has no equal digest. */
  record OpenRowsRequest(long sessionId, HashRange range, List<HourDigest> digests) {}

  record OpenRowsResponse(Coverage coverage, long estimatedRowCount, Retention retention) {}

  /** Pages are read in order; the latest one may be read again. */
  record ReadRowsRequest(long sessionId, long pageIndex) {}

  record ReadFileRequest(long sessionId, String name, long offset) {}

  /** The batches in the backup at url from which the replica's shard can be restored. */
  public record BackupState(String url, Coverage coverage) {
    public static final BackupState NONE = new BackupState("", Coverage.EMPTY);
  }
}
