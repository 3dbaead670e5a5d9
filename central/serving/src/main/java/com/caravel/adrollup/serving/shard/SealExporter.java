package com.caravel.adrollup.serving.shard;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.serving.build.Fingerprints;
import com.caravel.adrollup.serving.build.InputCodec;
import com.caravel.adrollup.serving.build.InputRows;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.shard.SealProtocol.Cursor;
import com.caravel.adrollup.serving.shard.SealProtocol.ExportRequest;
import com.caravel.adrollup.serving.shard.SealProtocol.ExportResponse;
import com.caravel.adrollup.serving.shard.SealProtocol.Selection;
import com.caravel.adrollup.serving.table.Axis;
import com.caravel.adrollup.serving.table.TablePartition;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.ScanSource;
import com.caravel.adrollup.transport.MemoryBudget;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the events of this replica's seals to the nodes that build tables, and their fingerprints
 * to those that verify them. The partitions of an advertiser share one read of its rows.
 */
public final class SealExporter {
  private static final int MIN_CHUNK_ROW_COUNT = 1 << 14;
  private static final int MAX_CHUNK_ROW_COUNT = 1 << 19;

  /** With fewer rows in a chunk, too few have equal keys to repay summing them. */
  private static final int MIN_SUMMED_ROW_COUNT = 1 << 17;

  private final NodeEnvironment environment;
  private final SealIndex index;
  private final PageCache cache;
  private final ExportQueue queue;
  private final int maxChunkRowCount;

  public SealExporter(
      NodeEnvironment environment, SealIndex index, BooleanSupplier hasQueryBacklog) {
    queue = new ExportQueue(hasQueryBacklog);
    this.environment = environment;
    this.index = index;
    cache = new PageCache(environment);
    maxChunkRowCount =
        Math.clamp(
            // The last quarter is for the store's digests of its flushes.
            MemoryBudget.TABLE_EXPORTS.getBytes()
                / 4
                * 3
                / environment.loop().getParallelism(WorkerPool.TABLE_EXPORT)
                / RowChunk.BYTES_PER_ROW,
            MIN_CHUNK_ROW_COUNT,
            MAX_CHUNK_ROW_COUNT);
  }

  public void registerEndpoints() {
    environment.rpc().register(SealProtocol.EXPORT, (_, request) -> exportPage(request.body()));
    environment
        .rpc()
        .register(SealProtocol.SELECT_DIGESTS, (_, request) -> selectDigests(request.body()));
    // Cached pages may have the rows of an advertiser that the new topology purges.
    environment.topologyStore().addListener(_ -> cache.clearPages());
  }

  private CompletableFuture<Message<DigestMap>> selectDigests(Selection selection) {
    DigestMap digests = index.getAdvertisers(selection.seal());
    return environment
        .loop()
        .offload(
            WorkerPool.TABLE_EXPORT,
            () -> Message.of(digests.filterKeys(selection::containsAdvertiser)));
  }

  private CompletableFuture<Message<ExportResponse>> exportPage(ExportRequest request) {
    Selection selection = request.selection();
    TablePartition partition = selection.slot().toPartition();
    if (partition.count() == 1) {
      return readPages(request)
          .thenApply(pages -> new Message<>(pages.response(), pages.payloads().getFirst()));
    }
    Object key =
        List.of(
            selection.seal(),
            selection.slot().advertiser(),
            selection.dimensions(),
            partition.count(),
            request.cursor(),
            request.fingerprintsOnly());
    return cache.fetchPage(key, partition.index(), () -> readPages(request));
  }

  private CompletableFuture<PageCache.Pages> readPages(ExportRequest request) {
    DigestMap sealDigests = index.getAdvertisers(request.selection().seal());
    return queue.runRead(
        () ->
            index.readRows(
                request.selection().seal(),
                source ->
                    encodePages(
                        request,
                        source,
                        sealDigests.filterKeys(request.selection()::containsAdvertiser))));
  }

  private PageCache.Pages encodePages(ExportRequest request, ScanSource source, DigestMap digests) {
    DigestMap remaining = digests.filterKeys(id -> id >= request.cursor().advertiser());
    List<Axis> keyAxes = InputRows.listKeyAxes(request.selection().dimensions());
    RowChunk chunk =
        new RowChunk(
            keyAxes,
            Math.clamp(
                remaining.countRows() - request.cursor().rowOffset(),
                1,
                RowChunk.scaleRowCount(maxChunkRowCount, keyAxes)));
    Cursor nextCursor = fillChunk(chunk, source, request, remaining.streamKeys().toArray());
    InputRows rows = chunk.toRows();
    boolean sumsRows =
        rows.rowCount() >= MIN_SUMMED_ROW_COUNT && request.selection().slot().isSummary();
    TablePartition partition = request.selection().slot().toPartition();
    List<ByteBuffer> payloads = new ArrayList<>();
    if (request.fingerprintsOnly()) {
      int[] partitions = rows.findPartitions(keyAxes, partition.dimension(), partition.count());
      Fingerprints.divideRows(rows, partitions, partition.count())
          .forEach(fingerprints -> payloads.add(fingerprints.encodeTotals()));
    } else {
      rows.splitRows(
          keyAxes,
          partition.dimension(),
          partition.count(),
          page -> payloads.add(InputCodec.encodeRows(sumsRows ? page.sumRows() : page)));
    }
    return new PageCache.Pages(
        payloads,
        new ExportResponse(
            nextCursor,
            rows.rowCount(),
            request.cursor().equals(Cursor.START) ? digests : DigestMap.EMPTY));
  }

  /** Returns the position of the first row that {@code chunk} did not read, or null. */
  private static @Nullable Cursor fillChunk(
      RowChunk chunk, ScanSource source, ExportRequest request, long[] advertisers) {
    long dayStartMs = request.selection().seal().dayStartMs();
    Set<Dimension> dimensions = Set.copyOf(request.selection().dimensions());
    for (long advertiser : advertisers) {
      long startOffset =
          advertiser == request.cursor().advertiser() ? request.cursor().rowOffset() : 0;
      long scanOffset = 0;
      List<Scan> scans =
          source.planScans(
              new ScanRequest(
                  advertiser,
                  dayStartMs,
                  dayStartMs + TableKey.DAY_MS,
                  dimensions,
                  ScanRequest.SINGLE_BUCKET,
                  /* rawOnly= */ true));
      int planHash =
          scans.stream()
              .map(scan -> List.of(scan.getRowCount(), scan.getMinTimeMs(), scan.getMaxTimeMs()))
              .toList()
              .hashCode();
      if (startOffset > 0 && planHash != request.cursor().planHash()) {
        throw SealIndex.createUnavailableError(request.selection().seal());
      }
      for (Scan scan : scans) {
        int endRow =
            chunk.addRows(scan, Math.clamp(startOffset - scanOffset, 0, scan.getRowCount()));
        if (endRow < scan.getRowCount()) {
          return new Cursor(advertiser, scanOffset + endRow, planHash);
        }
        scanOffset += scan.getRowCount();
      }
    }
    return null;
  }
}
