package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.serving.build.BuildLimits;
import com.caravel.adrollup.serving.build.Fingerprints;
import com.caravel.adrollup.serving.build.InputCodec;
import com.caravel.adrollup.serving.build.TableFileBuilder;
import com.caravel.adrollup.serving.build.TableVerifier;
import com.caravel.adrollup.serving.placement.ServingSettings;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.shard.DigestMap;
import com.caravel.adrollup.serving.shard.SealProtocol;
import com.caravel.adrollup.serving.shard.SealProtocol.Cursor;
import com.caravel.adrollup.serving.shard.SealProtocol.ExportRequest;
import com.caravel.adrollup.serving.shard.SealProtocol.ExportResponse;
import com.caravel.adrollup.serving.shard.SealProtocol.Selection;
import com.caravel.adrollup.serving.table.CorruptTableException;
import com.caravel.adrollup.serving.table.ServingTable;
import com.caravel.adrollup.serving.table.TableSpec;
import com.caravel.adrollup.serving.table.TupleList;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.MemoryBudget;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds one table from the rows of one replica of each shard, or verifies it against the
 * fingerprints of another. Confined to the event loop.
 */
final class SealReader {
  /** A page may wait for a slow replica's other exports. */
  private static final long PAGE_TIMEOUT_MS = 30_000;

  /** The shards whose pages are requested at a time. */
  private static final int STREAM_COUNT = 4;

  /** A multiple of every number of replicas. */
  private static final int ROTATION_COUNT = 6;

  private static final int HEAP_BYTES_PER_DICTIONARY_BYTE = 6;

  // A summary has one more copy, and its rollups are much smaller.
  private static final double SUMMARY_BYTES_PER_EVENT = 4;
  private static final double PARTITION_BYTES_PER_EVENT = 6;

  /** An open day's rows are built several times, and each table is read only briefly. */
  private static final int OPEN_DAY_BUDGET_DIVISOR = 2;

  /** Consumes the payload of a page, and returns when it is done. */
  private interface PageSink {
    CompletableFuture<?> addPage(ByteBuffer payload);
  }

  private record Source(String nodeName, Selection selection) {}

  private final NodeEnvironment environment;
  private final EventLoop loop;
  private final BuildSlots.Lane lane;
  private final TableKey key;
  private final List<Dimension> omittedDimensions;
  private final TableSpec spec;
  private final DayLayout.Goal goal;
  private final LayoutCatalog catalog;
  private final DayLayout layout;

  SealReader(
      NodeEnvironment environment,
      LayoutCatalog catalog,
      DayLayout layout,
      BuildSlots.Lane lane,
      TableKey key,
      List<Dimension> omittedDimensions) {
    this.omittedDimensions = omittedDimensions;

    this.environment = environment;
    this.catalog = catalog;
    this.layout = layout;
    this.lane = lane;
    this.key = key;
    loop = environment.loop();
    goal = layout.getGoal(key.slot());
    spec = key.toSpec(goal.declaredDimensions()).omitDimensions(omittedDimensions);
  }

  /** Returns a hash that is equal for the tables which are built from the same reads. */
  static long hashRows(TableKey key) {
    return Hashing.wyhashFinal4()
        .hashStream()
        .putString(key.slot().toFamilyName())
        .putLong(key.dayStartMs())
        .putString(key.saved().toString())
        .getAsLong();
  }

  /**
   * Returns the id of a new build, which also selects its replicas: the same ones for all
   * partitions of an advertiser, and others after each failure.
   */
  TableId createId(int failureCount) {
    long buildId =
        ROTATION_COUNT * environment.random().nextLong(Long.MAX_VALUE / 2 / ROTATION_COUNT)
            + Math.floorMod(hashRows(key) + failureCount, ROTATION_COUNT);
    return new TableId(key, goal.version(), buildId);
  }

  /** Builds the table at {@code path}, which the caller deletes after a failure. */
  CompletableFuture<StoredTable> buildTable(TableId id, String path, long heapBytes) {
    List<Source> sources = selectSources(id.buildId(), List.of());
    TableFileBuilder builder =
        new TableFileBuilder(
            environment.disk(), path, spec, createLimits(heapBytes), lane.getHelpers());
    PageSink sink =
        payload ->
            lane.runTask(
                () -> {
                  builder.addRows(InputCodec.decodeRows(payload));
                  return true;
                });
    return Steps.closeAfter(
        loop,
        builder,
        new PageReader(sources, /* fingerprintsOnly= */ false, sink)
            .readPages()
            .thenCompose(
                digests ->
                    lane.runTask(
                        () -> {
                          builder.finishTable(
                              Json.toBytes(
                                  new TableManifest(
                                      id,
                                      digests,
                                      goal.excludedAdvertisers(),
                                      sources.stream().map(Source::nodeName).toList(),
                                      omittedDimensions,
                                      goal.declaredDimensions())));
                          return StoredTable.readManifest(environment.disk(), path);
                        })));
  }

  /**
   * Fails with {@link CorruptTableException} unless {@code table} has exactly the shards' sums and
   * digests.
   */
  CompletableFuture<?> verifyTable(StoredTable table) {
    // Other replicas than the builder's, so that wrong rows of one replica do not pass.
    List<Source> sources =
        selectSources(table.getId().buildId(), table.getManifest().sourceNodes());
    Fingerprints fingerprints = new Fingerprints();
    PageSink sink =
        payload -> {
          fingerprints.addEncodedTotals(payload);
          return CompletableFuture.completedFuture(true);
        };
    return new PageReader(sources, /* fingerprintsOnly= */ true, sink)
        .readPages()
        .thenCompose(digests -> lane.runTask(() -> checkTable(table, digests, fingerprints)));
  }

  private boolean checkTable(StoredTable table, DigestMap digests, Fingerprints fingerprints) {
    try (ServingTable opened = table.openTable()) {
      if (!table
              .getManifest()
              .equals(
                  new TableManifest(
                      table.getId(),
                      digests,
                      goal.excludedAdvertisers(),
                      table.getManifest().sourceNodes(),
                      omittedDimensions,
                      goal.declaredDimensions()))
          || !opened.getSpec().equals(spec)) {
        throw new CorruptTableException(
            table.getPath(), "Its manifest or specification differs from the shards'");
      }
      new TableVerifier(opened, fingerprints).checkTable();
      return true;
    }
  }

  /**
   * Selects one replica of each shard, or throws if one has only {@code avoidedNodes} with the
   * layout's seal.
   */
  private List<Source> selectSources(long rotation, List<String> avoidedNodes) {
    return layout.getInputs().sealsByShard().entrySet().stream()
        .map(
            seal ->
                new Source(
                    catalog.selectReplica(
                        seal.getKey(), seal.getValue(), rotation + seal.getKey(), avoidedNodes),
                    new Selection(
                        seal.getValue(),
                        key.slot(),
                        spec.dimensions(),
                        goal.excludedAdvertisers())))
        .toList();
  }

  private BuildLimits createLimits(long heapBytes) {
    double bytesPerEvent =
        key.slot().isDeclared()
            ? BuildLimits.computeDeclaredBytesPerEvent(spec)
            : key.slot().advertiser() == TableSlot.ALL_ADVERTISERS
                ? BuildLimits.DEFAULT.bytesPerEvent()
                : key.slot().isSummary() ? SUMMARY_BYTES_PER_EVENT : PARTITION_BYTES_PER_EVENT;
    return BuildLimits.DEFAULT
        .withMemory(
            MemoryBudget.TABLE_BUILDS.getBytes(),
            (int) Math.min(TupleList.MAX_BYTES, heapBytes / HEAP_BYTES_PER_DICTIONARY_BYTE))
        .withBytesPerEvent(bytesPerEvent / (key.saved().isSealed() ? 1 : OPEN_DAY_BUDGET_DIVISOR));
  }

  /** Reads several shards at a time, and passes their pages to a sink one after another. */
  private final class PageReader {
    private final Iterator<Source> sources;
    private final boolean fingerprintsOnly;
    private final PageSink sink;
    private final List<DigestMap> digestsBySource = new ArrayList<>();

    /** Completes when the sink has consumed all pages so far, or has failed. */
    private CompletableFuture<?> consumption = CompletableFuture.completedFuture(true);

    private @Nullable Throwable firstFailure;

    PageReader(List<Source> sources, boolean fingerprintsOnly, PageSink sink) {
      // Nodes start with different shards, so that partitions wait less for each other's reads.
      List<Source> rotated = new ArrayList<>(sources);
      Collections.rotate(rotated, environment.random().nextInt());
      this.sources = rotated.iterator();
      this.fingerprintsOnly = fingerprintsOnly;
      this.sink = sink;
    }

    /** Returns the digests of the rows by advertiser. It ends only when the sink is idle. */
    CompletableFuture<DigestMap> readPages() {
      return Futures.collectAll(Stream.generate(this::readSources).limit(STREAM_COUNT).toList())
          .thenCompose(
              _ ->
                  firstFailure == null
                      ? CompletableFuture.completedFuture(DigestMap.sumMaps(digestsBySource))
                      : CompletableFuture.failedFuture(firstFailure));
    }

    private CompletableFuture<Boolean> readSources() {
      return Futures.repeatWhile(
              loop,
              () ->
                  sources.hasNext() && firstFailure == null
                      ? readSource(sources.next()).thenApply(_ -> true)
                      : CompletableFuture.completedFuture(false))
          .handle(
              (_, failure) -> {
                firstFailure = firstFailure == null ? failure : firstFailure;
                return true;
              });
    }

    private CompletableFuture<?> readSource(Source source) {
      AtomicReference<@Nullable Cursor> cursor = new AtomicReference<>(Cursor.START);
      AtomicLong missingRowCount = new AtomicLong();
      return Futures.repeatWhile(
          loop,
          () ->
              requestPage(source, Objects.requireNonNull(cursor.get()))
                  .thenCompose(
                      page -> {
                        ExportResponse response = page.body();
                        digestsBySource.add(response.digests());
                        cursor.set(response.nextCursor());
                        missingRowCount.addAndGet(
                            response.digests().countRows() - response.scannedRowCount());
                        if (cursor.get() == null && missingRowCount.get() != 0) {
                          throw new IllegalStateException(
                              "%s has missingRowCount=%s, expected 0"
                                  .formatted(source, missingRowCount));
                        }
                        consumption = consumption.thenCompose(_ -> sink.addPage(page.payload()));
                        return consumption.thenApply(
                            _ -> cursor.get() != null && firstFailure == null);
                      }));
    }

    private CompletableFuture<Message<ExportResponse>> requestPage(Source source, Cursor cursor) {
      if (!environment.settings().get(ServingSettings.ENABLED)) {
        throw new CancellationException("Serving tables were turned off");
      }
      return Steps.callWithRetries(
          environment,
          source.nodeName(),
          SealProtocol.EXPORT,
          new ExportRequest(source.selection(), cursor, fingerprintsOnly),
          PAGE_TIMEOUT_MS);
    }
  }
}
