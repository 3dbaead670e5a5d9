package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.session.Codec;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.serving.exchange.Chunk;
import com.caravel.adrollup.serving.exchange.Partitioner;
import com.caravel.adrollup.serving.exchange.SourceOutput;
import com.caravel.adrollup.serving.lifecycle.DayCoverage;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.shard.DigestMap;
import com.caravel.adrollup.serving.shard.Frames;
import com.caravel.adrollup.serving.shard.TableSpan;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The messages between a report's coordinator and the holders of tables. Tables are immutable, so a
 * holder needs no state between the rounds of a report, and any copy can answer a scan.
 */
final class TableProtocol {
  static final Endpoint<LookupRequest, LookupResponse> LOOKUP =
      Endpoint.createBinary("serving.look_up", LookupRequest.class, LookupResponse.class);

  static final Endpoint<CoverageRequest, CoverageResponse> LIST_COVERAGES =
      Endpoint.createBinary(
          "serving.list_coverages", CoverageRequest.class, CoverageResponse.class);
  static final Endpoint<DigestRequest, DigestResponse> SUM_DIGESTS =
      Endpoint.createBinary("serving.sum_digests", DigestRequest.class, DigestResponse.class);

  /**
   * The request's payload is a {@link TableScan}. The response's is a {@link SourceOutput}, unless
   * it names unconfirmed days.
   */
  static final Endpoint<ScanId, ScanResponse> SCAN =
      Endpoint.createBinary("serving.scan", ScanId.class, ScanResponse.class);

  /** Renews a scan's lease. */
  static final Endpoint<ScanId, ScanState> PROBE =
      Endpoint.createBinary("serving.probe_scan", ScanId.class, ScanState.class);

  static final Endpoint<ScanId, Empty> CANCEL =
      Endpoint.createBinary("serving.cancel_scan", ScanId.class, Empty.class);

  /** A holder cancels a scan that has not been probed for this long. */
  static final long LEASE_MS = 15_000;

  static final Codec<ShardRequest<ScanParameters>> REQUEST_CODEC =
      ShardRequest.createCodec(Codec.ofBinary(ScanParameters.class));
  static final Codec<TableInput> INPUT_CODEC = Codec.ofBinary(TableInput.class);

  private TableProtocol() {}

  /** Asks for the spans of the verified tables of {@code slots} that stand for an advertiser. */
  record LookupRequest(long advertiser, List<TableSlot> slots) {}

  /** Describes each of the request's slots. */
  record LookupResponse(List<SlotTables> slots) {}

  /** The spans of one slot, and by field name the days on which a table lacks that dimension. */
  record SlotTables(List<TableSpan> spans, Map<String, List<Long>> daysByOmittedDimension) {}

  /** Asks for the digest of all advertisers in each sealed table of {@code slots} in a range. */
  record DigestRequest(TimeRange range, List<TableSlot> slots) {}

  /** Has the digests of each of the request's slots, by day. */
  record DigestResponse(List<DigestMap> digestsBySlot) {}

  /**
   * Asks what the tables of {@code slots} that have {@code dimensions}, by field name, stand for.
   */
  record CoverageRequest(
      long advertiser, TimeRange range, List<String> dimensions, List<TableSlot> slots) {}

  /** Has the coverages of each of the request's slots. A day's later ones are the newer. */
  record CoverageResponse(List<List<DayCoverage>> coveragesBySlot) {}

  record ScanId(long value) {}

  /** {@code workMs} is the estimated thread time of the rows that the scan has read. */
  record ScanState(boolean running, long workMs) {}

  /** Lists the days for which the holder has no tables with the requested digest. */
  record ScanResponse(List<Long> unconfirmedDays) {}

  /** What a node does with the groups of a scan. */
  enum Action {
    /** Returns the selection. */
    SELECT,
    /** Keeps the selection as chunks. */
    STORE,
    /** Returns the report of the selection's query, scope and range of hashes. */
    FINISH,
    /** Like {@link #FINISH}, with an exact number of omitted groups. */
    FINISH_AND_COUNT,
    /** Returns the number of selected groups by all of their keys but the last. */
    COUNT_GROUPS,
    /** Returns a 64-bit hash of each value that the partitioner's key can have. */
    HASH_VALUES
  }

  /**
   * What the scans of one round have in common.
   *
   * @param digestsByDay the sums of the shards' digests, which the tables of {@code spans} must
   *     have
   * @param partitioner null unless the action is {@link Action#STORE} or {@link Action#HASH_VALUES}
   * @param priorCostMs the thread time that the report has taken on such a node before. A long
   *     exchange would otherwise look like many cheap reports.
   * @param searchId lets a holder keep groups for the report's later scans without chunks
   * @param maxLimit if above the selection's limit, a holder of many rows may raise that up to it
   */
  record ScanParameters(
      List<TableSpan> spans,
      DigestMap digestsByDay,
      Action action,
      GroupSelection selection,
      @Nullable Partitioner partitioner,
      long priorCostMs,
      long searchId,
      int maxLimit) {}

  /**
   * What one scan reads beside its deltas.
   *
   * @param slot null if the node only merges and finishes groups
   * @param chunks real events, which are added like deltas
   */
  record TableInput(@Nullable TableSlot slot, List<Chunk> chunks) {}

  /** A scan of some tables plus {@code deltas}, which are encoded results. */
  record TableScan(
      ShardRequest<ScanParameters> request, TableInput input, List<ByteBuffer> deltas) {
    ByteBuffer encodeScan() {
      List<ByteBuffer> frames = new ArrayList<>();
      frames.add(REQUEST_CODEC.encoder().apply(request));
      frames.add(INPUT_CODEC.encoder().apply(input));
      frames.addAll(deltas);
      return Frames.joinFrames(frames);
    }

    static TableScan decodeScan(ByteBuffer payload) {
      List<ByteBuffer> frames = Frames.splitFrames(payload);
      return new TableScan(
          REQUEST_CODEC.decoder().apply(frames.getFirst()),
          INPUT_CODEC.decoder().apply(frames.get(1)),
          frames.subList(2, frames.size()));
    }
  }

  static final Codec<TableScan> SCAN_CODEC =
      new Codec<>(TableScan::encodeScan, TableScan::decodeScan);
}
