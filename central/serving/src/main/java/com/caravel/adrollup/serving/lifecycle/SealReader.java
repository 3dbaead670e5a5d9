package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.serving.build.BuildLimits;
import com.caravel.adrollup.serving.build.Fingerprints;
import com.caravel.adrollup.serving.build.InputCodec;
import com.caravel.adrollup.serving.build.TableFileBuilder;
import com.caravel.adrollup.serving.build.TableVerifier;
import com.caravel.adrollup.serving.lifecycle.PageReader.PageSink;
import com.caravel.adrollup.serving.lifecycle.PageReader.Source;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.shard.DigestMap;
import com.caravel.adrollup.serving.shard.SealProtocol;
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
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/**
 * Builds one table from the rows of one replica of each shard, or verifies it against the
 * fingerprints of another. {@link TableParts} replace the shards' rows where they can, and always
 * for a multi-day table. Confined to the event loop.
 */
final class SealReader {
  /** A multiple of every number of replicas. */
  private static final int ROTATION_COUNT = 6;

  private static final int HEAP_BYTES_PER_DICTIONARY_BYTE = 6;

  // A summary has one more copy, and its rollups are much smaller.
  private static final double SUMMARY_BYTES_PER_EVENT = 4;
  private static final double PARTITION_BYTES_PER_EVENT = 6;

  /** A multi-day partition serves the costliest reports: see journal/serving-spans.md. */
  private static final double MULTI_DAY_PARTITION_BYTES_PER_EVENT = 12;

  /** An open day's rows are built several times, and each table is read only briefly. */
  private static final int OPEN_DAY_BUDGET_DIVISOR = 2;

  /** Consumes some advertisers of a part, on a worker. */
  private interface PartSink {
    void addPart(ServingTable part, LongPredicate isSelected) throws IOException;
  }

  /** The digests of the rows that were read, and the replicas that sent any. */
  private record Input(DigestMap digests, List<String> sourceNodes, DigestMap digestsByDay) {}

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
      DayLayout.Goal goal,
      List<Dimension> omittedDimensions) {
    this.omittedDimensions = omittedDimensions;

    this.environment = environment;
    this.catalog = catalog;
    this.layout = layout;
    this.lane = lane;
    this.key = key;
    loop = environment.loop();
    this.goal = goal;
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
  CompletableFuture<StoredTable> buildTable(
      TableId id, String path, long heapBytes, List<StoredTable> candidates) {
    TableFileBuilder builder =
        new TableFileBuilder(
            environment.disk(),
            path,
            spec,
            createLimits(heapBytes),
            lane.getHelpers(),
            lane.getFreeNativeBytes());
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
        Futures.invokeSafely(
                () ->
                    readRows(
                        selectSources(id.buildId(), List.of()),
                        candidates,
                        /* fingerprintsOnly= */ false,
                        sink,
                        builder::addTable))
            .thenCompose(
                input ->
                    lane.runTask(
                        () -> {
                          builder.finishTable(
                              Json.toBytes(createManifest(id, input, input.sourceNodes())));
                          return StoredTable.readManifest(environment.disk(), path);
                        })));
  }

  /**
   * Fails with {@link CorruptTableException} unless {@code table} has exactly the shards' sums and
   * digests, or if one of {@code candidates} is corrupt.
   */
  CompletableFuture<?> verifyTable(StoredTable table, List<StoredTable> candidates) {
    // Other replicas than the builder's, so that wrong rows of one replica do not pass.
    List<Source> sources =
        selectSources(table.getId().buildId(), table.getManifest().sourceNodes());
    Fingerprints fingerprints = new Fingerprints();
    PageSink sink =
        payload -> {
          fingerprints.addEncodedTotals(payload);
          return CompletableFuture.completedFuture(true);
        };
    return readRows(
            sources,
            candidates,
            /* fingerprintsOnly= */ true,
            sink,
            (part, isSelected) -> TableVerifier.addFingerprints(part, isSelected, fingerprints))
        .thenCompose(input -> lane.runTask(() -> checkTable(table, input, fingerprints)));
  }

  /**
   * Passes the advertisers that {@code candidates} have exactly to partSink, and then the others to
   * pageSink.
   */
  private CompletableFuture<Input> readRows(
      List<Source> sources,
      List<StoredTable> candidates,
      boolean fingerprintsOnly,
      PageSink pageSink,
      PartSink partSink) {
    if (key.isMultiDay()) {
      return readDays(candidates, partSink);
    } else if (candidates.isEmpty()) {
      return readShards(sources, TableParts.NONE, fingerprintsOnly, pageSink);
    }
    return fetchDigests(sources)
        .thenCompose(
            expected ->
                lane.runTask(() -> TableParts.matchDigests(candidates, expected))
                    .thenCompose(
                        parts ->
                            readParts(parts, partSink)
                                .thenCompose(
                                    _ ->
                                        readShards(
                                            parts.digests().equals(expected) ? List.of() : sources,
                                            parts,
                                            fingerprintsOnly,
                                            pageSink))));
  }

  private CompletableFuture<Input> readDays(List<StoredTable> dayTables, PartSink sink) {
    DigestMap digests = TableParts.sumDigests(dayTables);
    return readParts(new TableParts(dayTables, digests), sink)
        .thenApply(_ -> new Input(digests, List.of(), TableParts.collectDigestsByDay(dayTables)));
  }

  private CompletableFuture<DigestMap> fetchDigests(List<Source> sources) {
    return Futures.collectAll(
            sources.stream()
                .map(
                    source ->
                        Steps.callWithRetries(
                                environment,
                                source.nodeName(),
                                SealProtocol.SELECT_DIGESTS,
                                source.selection(),
                                PageReader.PAGE_TIMEOUT_MS)
                            .thenApply(Message::body))
                .toList())
        .thenApply(DigestMap::sumMaps);
  }

  private CompletableFuture<?> readParts(TableParts parts, PartSink sink) {
    Iterator<StoredTable> tables = parts.tables().iterator();
    return Futures.repeatWhile(
        loop,
        () -> {
          if (!tables.hasNext()) {
            return CompletableFuture.completedFuture(false);
          }
          StoredTable part = tables.next();
          return lane.runTask(
              () -> {
                try (ServingTable opened = part.openTable()) {
                  sink.addPart(opened, parts::hasAdvertiser);
                  return true;
                }
              });
        });
  }

  private CompletableFuture<Input> readShards(
      List<Source> sources, TableParts parts, boolean fingerprintsOnly, PageSink sink) {
    List<Source> remaining =
        sources.stream()
            .map(
                source ->
                    new Source(
                        source.nodeName(),
                        source.selection().excludeAdvertisers(parts.digests().streamKeys())))
            .toList();
    return new PageReader(environment, remaining, fingerprintsOnly, sink)
        .readPages()
        .thenApply(
            digests ->
                new Input(
                    DigestMap.sumMaps(List.of(digests, parts.digests())),
                    sources.stream().map(Source::nodeName).toList(),
                    DigestMap.EMPTY));
  }

  private TableManifest createManifest(TableId id, Input input, List<String> sourceNodes) {
    return new TableManifest(
        id,
        input.digests(),
        goal.excludedAdvertisers(),
        sourceNodes,
        omittedDimensions,
        goal.declaredDimensions(),
        input.digestsByDay());
  }

  private boolean checkTable(StoredTable table, Input input, Fingerprints fingerprints) {
    try (ServingTable opened = table.openTable()) {
      if (!table
              .getManifest()
              .equals(createManifest(table.getId(), input, table.getManifest().sourceNodes()))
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
    return key.isMultiDay()
        ? List.of()
        : layout.getInputs().sealsByShard().entrySet().stream()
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
        .withZones(catalog.getZones())
        .withMemory(
            MemoryBudget.TABLE_BUILDS.getBytes(),
            (int) Math.min(TupleList.MAX_BYTES, heapBytes / HEAP_BYTES_PER_DICTIONARY_BYTE))
        .withBytesPerEvent(
            key.isMultiDay() && !key.slot().isSummary()
                ? MULTI_DAY_PARTITION_BYTES_PER_EVENT
                : bytesPerEvent / (key.saved().isSealed() ? 1 : OPEN_DAY_BUDGET_DIVISOR));
  }
}
