package com.caravel.adrollup.serving.shard;

import com.caravel.adrollup.serving.shard.SealProtocol.Seal;
import com.caravel.adrollup.store.SavedRows;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.ScanSource;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the files of each range of an open day while other nodes read it. Compaction would
 * otherwise change the rows' offsets between two pages. Confined to the event loop.
 */
final class RangePins {
  /** A reader that pauses for longer may have to start again. */
  private static final long IDLE_TIMEOUT_MS = 60_000;

  private final NodeEnvironment environment;
  private final Supplier<StoreSnapshot> snapshotSupplier;
  private final Map<Seal, Pin> pinsBySeal = new LinkedHashMap<>();

  /** The bodies of one range. Planning cancels their retractions, so each plan is kept. */
  private static final class Pin implements ScanSource {
    private record PlanKey(@Nullable Long advertiser, long fromMs, long toMs) {}

    final Seal seal;
    final StoreSnapshot snapshot;
    final Map<PlanKey, List<Scan>> scansByKey = new ConcurrentHashMap<>();
    int readerCount;
    long lastReadMs;

    Pin(Seal seal, StoreSnapshot snapshot) {
      this.seal = seal;
      this.snapshot = snapshot;
    }

    @Override
    public boolean hasArchivedRows(long fromMs, long toMs) {
      return snapshot.hasArchivedRows(fromMs, toMs);
    }

    @Override
    public List<Scan> planScans(ScanRequest request) {
      PlanKey key = new PlanKey(request.advertiser(), request.fromMs(), request.toMs());
      List<Scan> scans = scansByKey.get(key);
      if (scans == null) {
        scans = List.copyOf(snapshot.getSavedRows().selectBodies(seal.saved()).planScans(request));
        scansByKey.put(key, scans);
      }
      return scans;
    }
  }

  RangePins(NodeEnvironment environment, Supplier<StoreSnapshot> snapshotSupplier) {
    this.environment = environment;
    this.snapshotSupplier = snapshotSupplier;
  }

  /**
   * Applies {@code reader} to the bodies of {@code seal} on a worker, or fails with {@code
   * seal_unavailable} if they are not those of {@code ranges}.
   */
  <T> CompletableFuture<T> readRows(
      Seal seal, List<OpenDay.Range> ranges, Function<ScanSource, T> reader) {
    long checksum =
        ranges.stream().mapToLong(range -> range.endChecksum() - range.startChecksum()).sum();
    Pin pin = pinsBySeal.computeIfAbsent(seal, this::createPin);
    pin.readerCount++;
    return environment
        .loop()
        .offload(
            WorkerPool.TABLE_EXPORT,
            () -> {
              SavedRows rows = pin.snapshot.getSavedRows();
              if (rows.computeChecksum(seal.dayStartMs(), seal.saved().toMs())
                      - rows.computeChecksum(seal.dayStartMs(), seal.saved().fromMs())
                  != checksum) {
                throw SealIndex.createUnavailableError(seal);
              }
              return reader.apply(pin);
            })
        .whenComplete(
            (_, failure) -> {
              pin.readerCount--;
              // After a failure, the next reader needs the files that a repair or a flush has
              // added.
              pin.lastReadMs =
                  environment.clock().getMonotonicMs() - (failure == null ? 0 : IDLE_TIMEOUT_MS);
              releaseIdlePins();
            });
  }

  void releaseIdlePins() {
    long nowMs = environment.clock().getMonotonicMs();
    for (Iterator<Pin> pins = pinsBySeal.values().iterator(); pins.hasNext(); ) {
      Pin pin = pins.next();
      if (pin.readerCount == 0 && nowMs - pin.lastReadMs >= IDLE_TIMEOUT_MS) {
        pin.snapshot.close();
        pins.remove();
      }
    }
  }

  private Pin createPin(Seal seal) {
    try (StoreSnapshot snapshot = snapshotSupplier.get()) {
      return new Pin(seal, snapshot.pinFlushedRows());
    }
  }
}
