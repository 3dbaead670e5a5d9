package com.caravel.adrollup.benchmarks.lifetime;

import com.caravel.adrollup.benchmarks.lifetime.StageMeter.Stage;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.reconcile.Hours;
import com.caravel.adrollup.reconcile.VerifiedSegments;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.DaySealer;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.RollupVerifier;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.StoreStatus;
import com.caravel.adrollup.store.access.ShardStores;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.ForwardingLoop;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import com.caravel.adrollup.transport.system.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A store on the local disk, whose clock is simulated and whose tasks all run on one thread. */
final class SimulatedStore {
  private final StageMeter meter;
  private final Simulation simulation;
  private final ShardStore store;
  private final DaySealer sealer;
  private final VerifiedSegments verifiedSegments = new VerifiedSegments();
  private final Set<HourDigest> verifiedHours = new HashSet<>();
  private final Set<String> verifiedCubes = new HashSet<>();
  private Stage backgroundStage = Stage.COMPACTION;

  private final class MeteredLoop extends ForwardingLoop {
    MeteredLoop(EventLoop loop) {
      super(loop);
    }

    @Override
    public <T extends @Nullable Object> CompletableFuture<T> offload(
        WorkerPool pool, Callable<T> task) {
      Stage stage =
          switch (pool) {
            case FOLD -> Stage.FOLD_AND_FLUSH;
            case BACKGROUND -> backgroundStage;
            default -> Stage.DISK;
          };
      return delegate.offload(pool, () -> meter.measureTask(stage, task));
    }
  }

  SimulatedStore(Path directory, Settings settings, StageMeter meter) throws IOException {
    this.meter = meter;
    simulation = new Simulation(1, Simulation.createTopology(List.of("site"), 1, settings));
    NodeEnvironment node = simulation.getMachine("central-1").start();
    store =
        simulation.await(
            ShardStores.openStore(
                new NodeEnvironment(
                    node.nodeName(),
                    new MeteredLoop(node.loop()),
                    node.clock(),
                    new LocalDisk(Files.createDirectories(directory)),
                    node.rpc(),
                    node.topologyStore(),
                    node.random())));
    sealer = store.startSealing();
  }

  StoreStatus getStatus() {
    return store.getStatus();
  }

  void foldBatches(List<EventBatch> batches) {
    meter.switchStage(Stage.LOOP);
    simulation.await(store.fold(batches, Coverage.EMPTY, Map.of()));
    meter.switchStage(Stage.DRIVER);
  }

  /** Runs the store's timers until elapsedMs after the start. */
  void runUntil(long elapsedMs) {
    meter.switchStage(Stage.LOOP);
    simulation.runFor(Math.max(0, Simulation.START_TIME_MS + elapsedMs - simulation.getTimeMs()));
    meter.switchStage(Stage.DRIVER);
  }

  /** Seals the days that are due, and returns their number. */
  int sealDays() {
    List<DaySealer.DayState> days =
        sealer.listDays().stream().filter(day -> day.reservedRows() != null).toList();
    backgroundStage = Stage.SEALING;
    meter.switchStage(Stage.SEALING);
    days.forEach(day -> simulation.await(sealer.sealDay(day.dayStartMs())));
    meter.switchStage(Stage.DRIVER);
    backgroundStage = Stage.COMPACTION;
    return days.size();
  }

  /** Recounts the changed hours and the new cubes, as a replica's reconciliation pass does. */
  void recountChanges(boolean readsWholeHours) {
    meter.switchStage(Stage.RAW_RECOUNT);
    try (StoreSnapshot snapshot = store.pinSnapshot()) {
      Hours.groupByDay(snapshot.computeHourDigests())
          .forEach(
              (dayStartMs, hours) -> {
                meter.switchStage(Stage.RAW_RECOUNT);
                for (List<HourDigest> span : Hours.groupConsecutive(hours, verifiedHours::add)) {
                  String discrepancy =
                      verifiedSegments.findDiscrepancy(snapshot, span, readsWholeHours);
                  if (discrepancy != null) {
                    throw new IllegalStateException(discrepancy);
                  }
                }
                meter.switchStage(Stage.CUBE_RECOUNT);
                recountCubes(snapshot, dayStartMs);
              });
      verifiedCubes.addAll(snapshot.listRollupFiles(0, Long.MAX_VALUE));
    }
    meter.switchStage(Stage.DRIVER);
  }

  private void recountCubes(StoreSnapshot snapshot, long dayStartMs) {
    RollupVerifier verifier = new RollupVerifier(new SplittableRandom(dayStartMs));
    for (var set : snapshot.listRollupSets(dayStartMs, verifiedCubes)) {
      if (set.structureCheck().get().isPresent() || !verifier.findWrongRollups(set).isEmpty()) {
        throw new IllegalStateException("The cube %s is wrong".formatted(set.fileName()));
      }
    }
  }

  void readSnapshot(Consumer<StoreSnapshot> reader) {
    try (StoreSnapshot snapshot = store.pinSnapshot()) {
      reader.accept(snapshot);
    }
  }

  /** Reads the columns of a report by campaign over all of an advertiser's events. */
  void scanAdvertiser(long advertiser) {
    meter.switchStage(Stage.SCAN);
    ReadBuffers buffers = new ReadBuffers();
    int[] codes = new int[Scan.MAX_BATCH_ROW_COUNT];
    long[] values = new long[codes.length];
    try (StoreSnapshot snapshot = store.pinSnapshot()) {
      for (Scan scan :
          snapshot.planScans(
              new ScanRequest(
                  advertiser,
                  0,
                  Long.MAX_VALUE / 2,
                  Set.of(Dimension.CAMPAIGN),
                  ScanRequest.SINGLE_BUCKET,
                  /* rawOnly= */ false))) {
        for (int row = 0, count; row < scan.getRowCount(); row += count) {
          count = Math.min(scan.countBatchRows(buffers, row), scan.getRowCount() - row);
          scan.readTupleCodes(buffers, DimensionGroup.AD, row, count, codes);
          scan.readMeasure(buffers, Measure.IMPRESSIONS, row, count, values);
          scan.readMeasure(buffers, Measure.COST_MICROS, row, count, values);
        }
      }
    }
    meter.switchStage(Stage.DRIVER);
  }
}
