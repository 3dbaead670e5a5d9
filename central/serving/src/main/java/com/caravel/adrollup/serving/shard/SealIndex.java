package com.caravel.adrollup.serving.shard;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.shard.SealProtocol.ReplicaDays;
import com.caravel.adrollup.serving.shard.SealProtocol.Seal;
import com.caravel.adrollup.serving.shard.SealProtocol.SealList;
import com.caravel.adrollup.serving.shard.SealProtocol.SealSummary;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.ScanSource;
import com.caravel.adrollup.store.SealedRows;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.archive.ArchiveSettings;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows each advertiser's digest in each of this replica's seals. A seal's footers identify only
 * all of its rows, so the index reads the rows once, and keeps the result in a file that the seal's
 * digest names. Confined to the event loop.
 */
public final class SealIndex {
  private static final Logger LOGGER = LoggerFactory.getLogger(SealIndex.class);

  /** The code with which an export of an archived day fails. */
  public static final String ARCHIVED_CODE = "seal_archived";

  private static final long PEER_TIMEOUT_MS = 5_000;

  /** The peers are asked for an archived seal's digests in one of this many updates. */
  private static final int UPDATES_PER_PEER_REQUEST = 30;

  /** Half of the growth from which a day is sealed again, as a divisor. */
  private static final int GROWN_SHARE_DIVISOR = 1024;

  private record Entry(Seal seal, DigestMap advertisers, SealSummary summary) {}

  private final NodeEnvironment environment;
  private final Supplier<StoreSnapshot> snapshotSupplier;
  private final Map<Seal, Entry> entriesBySeal = new ConcurrentHashMap<>();
  private final OpenDayIndex openDays;
  private final RangePins pins;
  private final SealIndexFiles files;

  /** Those of the ranges of open days that were asked for since the last update. */
  private final Map<Seal, Entry> rangeEntriesBySeal = new HashMap<>();

  private SealList sealList = new SealList(false, 0, null);
  private long updateCount;
  private boolean isUpdating;
  private boolean mayHaveObsoleteFiles = true;

  public SealIndex(NodeEnvironment environment, Supplier<StoreSnapshot> snapshotSupplier) {
    this.environment = environment;
    this.snapshotSupplier = snapshotSupplier;
    openDays = new OpenDayIndex(environment, snapshotSupplier);
    pins = new RangePins(environment, snapshotSupplier);
    files = new SealIndexFiles(environment.disk());
    environment
        .rpc()
        .register(
            SealProtocol.GET_DIGESTS,
            (_, request) ->
                CompletableFuture.completedFuture(Message.of(getAdvertisers(request.body()))));
    environment
        .rpc()
        .register(
            SealProtocol.LIST,
            (_, request) ->
                CompletableFuture.completedFuture(
                    Message.of(
                        request.body().knownFingerprint() == sealList.fingerprint()
                            ? new SealList(sealList.answering(), sealList.fingerprint(), null)
                            : sealList)));
    environment
        .rpc()
        .register(
            SealProtocol.SUMMARIZE,
            (_, request) ->
                CompletableFuture.completedFuture(Message.of(getEntry(request.body()).summary())));
  }

  /**
   * Starts to index the replica's new seals, newest first, and forgets those that it has replaced.
   */
  public void updateIndex() {
    updateOpenDays(/* isEnabled= */ true);
    if (isUpdating) {
      return;
    }
    isUpdating = true;
    Set<Seal> attemptedSeals = new HashSet<>();
    boolean includesArchived = updateCount++ % UPDATES_PER_PEER_REQUEST == 0;
    var _ =
        Futures.repeatWhile(
                environment.loop(),
                () -> {
                  Optional<Seal> next =
                      publishDays().stream()
                          .filter(seal -> includesArchived || !wasListedAsArchived(seal))
                          .filter(attemptedSeals::add)
                          .findFirst();
                  return next.isPresent()
                      ? indexSeal(next.get()).thenApply(_ -> true)
                      : CompletableFuture.completedFuture(false);
                })
            .thenCompose(_ -> deleteObsoleteFiles())
            .whenComplete(
                (_, failure) -> {
                  isUpdating = false;
                  if (failure != null) {
                    LOGGER.warn("Updating the index of seals failed", failure);
                  }
                });
  }

  /** Forgets every seal, and deletes the files. */
  public void clearIndex() {
    updateOpenDays(/* isEnabled= */ false);
    if (!isUpdating) {
      isUpdating = true;
      mayHaveObsoleteFiles |= !entriesBySeal.isEmpty();
      entriesBySeal.clear();
      sealList = new SealList(false, 0, null);
      var _ = deleteObsoleteFiles(Set.of()).whenComplete((_, _) -> isUpdating = false);
    }
  }

  /**
   * Returns the seals that the replica has on its disk now, indexed or not, or none while it is not
   * answering.
   */
  public List<Seal> listCurrentSeals() {
    return readDays(_ -> true, _ -> {}).stream()
        .flatMap(
            days ->
                days.seals().stream()
                    .filter(seal -> !days.archivedDays().contains(seal.dayStartMs())))
        .toList();
  }

  /**
   * Returns the digest of the rows of {@code advertiser} that the snapshot leaves to the tables of
   * {@code span}, or nothing if they are not indexed, or the day has expired. Thread-safe.
   */
  Optional<RowDigest> findDigest(
      StoreSnapshot snapshot, long advertiser, TableSpan span, boolean readsInventory) {
    long dayStartMs = span.dayStartMs();
    if (dayStartMs < snapshot.getRetention().rawFloorMs()) {
      return Optional.empty();
    } else if (span.cutoffMs() < TableSpan.PREVIOUS_SEAL_CUTOFF_MS) {
      return openDays.findDigest(snapshot, dayStartMs, advertiser, span.cutoffMs(), readsInventory);
    }
    SealedRows rows = snapshot.getSealedRows();
    Seal seal =
        new Seal(
            dayStartMs,
            (span.hasCutoff()
                    ? rows.findPreviousSealDigest(dayStartMs)
                    : Optional.<RowDigest>empty())
                .orElseGet(() -> rows.getSealDigest(dayStartMs)));
    return seal.digest().equals(RowDigest.EMPTY) || snapshot.getRetention().isPurged(advertiser)
        ? Optional.of(RowDigest.EMPTY)
        : Optional.ofNullable(entriesBySeal.get(seal))
            .map(entry -> entry.advertisers().getDigest(advertiser));
  }

  /** Returns the digests of all advertisers of {@code seal}, or throws {@code seal_unavailable}. */
  DigestMap getAdvertisers(Seal seal) {
    return getEntry(seal).advertisers();
  }

  /** Throws unless {@code snapshot} has {@code seal} on the local disk. */
  private static void checkSeal(StoreSnapshot snapshot, Seal seal) {
    if (!snapshot.getSealedRows().getSealDigest(seal.dayStartMs()).equals(seal.digest())) {
      throw createUnavailableError(seal);
    } else if (isArchived(snapshot, seal.dayStartMs())) {
      throw new ServiceException(
          ErrorCategory.NOT_FOUND, ARCHIVED_CODE, "No table is built from the archived " + seal);
    }
  }

  /**
   * Applies {@code reader} to the rows of {@code seal}, on a worker. They have no retractions. A
   * request for one advertiser's raw rows of the day gets the same scans in each call. It fails
   * with {@code seal_unavailable} if the replica lacks the seal, or has purged that advertiser.
   */
  <T> CompletableFuture<T> readRows(Seal seal, Function<ScanSource, T> reader) {
    if (!seal.saved().isSealed()) {
      return Futures.invokeSafely(() -> pins.readRows(seal, getRanges(seal), reader));
    }
    return readSnapshot(
        StoreSnapshot.Reader.INTERACTIVE,
        snapshot -> {
          checkSeal(snapshot, seal);
          return reader.apply(
              new ExportedRows(
                  seal, snapshot.getRetention(), snapshot.getSealedRows().selectSealedRows()));
        });
  }

  /** A snapshot hides a purged advertiser's rows, which the seal's digests still count. */
  private record ExportedRows(Seal seal, Retention retention, ScanSource rows)
      implements ScanSource {
    @Override
    public boolean hasArchivedRows(long fromMs, long toMs) {
      return rows.hasArchivedRows(fromMs, toMs);
    }

    @Override
    public List<Scan> planScans(ScanRequest request) {
      if (retention.isPurged(Objects.requireNonNull(request.advertiser()))) {
        throw createUnavailableError(seal);
      }
      return rows.planScans(request);
    }
  }

  /** Applies {@code reader} to a snapshot, on a worker. */
  private <T> CompletableFuture<T> readSnapshot(
      StoreSnapshot.Reader readerKind, Function<StoreSnapshot, T> reader) {
    return Futures.invokeSafely(() -> snapshotSupplier.get().retainFor(readerKind))
        .thenCompose(
            snapshot ->
                environment
                    .loop()
                    .offload(WorkerPool.TABLE_EXPORT, () -> reader.apply(snapshot))
                    .whenComplete((_, _) -> snapshot.close()));
  }

  /**
   * Applies {@code reader} to the flushed rows, on a worker. It may take any time, and causes no
   * flush.
   */
  private <T> CompletableFuture<T> readFlushedRows(Function<StoreSnapshot, T> reader) {
    try (StoreSnapshot snapshot = snapshotSupplier.get()) {
      StoreSnapshot flushed = snapshot.pinFlushedRows();
      return environment
          .loop()
          .offload(WorkerPool.TABLE_EXPORT, () -> reader.apply(flushed))
          .whenComplete((_, _) -> flushed.close());
    }
  }

  private void updateOpenDays(boolean isEnabled) {
    pins.releaseIdlePins();
    rangeEntriesBySeal.clear();
    openDays.updateIndex(
        isEnabled,
        () -> {
          if (sealList.answering()) {
            var _ = publishDays();
          }
        });
  }

  private Entry getEntry(Seal seal) {
    if (!seal.saved().isSealed()) {
      return rangeEntriesBySeal.computeIfAbsent(
          seal,
          _ ->
              createEntry(
                  seal,
                  DigestMap.sumMaps(
                      getRanges(seal).stream().map(OpenDay.Range::advertisers).toList())));
    }
    return Optional.ofNullable(entriesBySeal.get(seal))
        .orElseThrow(() -> createUnavailableError(seal));
  }

  private List<OpenDay.Range> getRanges(Seal seal) {
    return openDays.findRanges(seal).orElseThrow(() -> createUnavailableError(seal));
  }

  static ServiceException createUnavailableError(Seal seal) {
    return ServiceException.unavailable(
        "seal_unavailable", "The replica cannot read " + seal, 1_000);
  }

  private static boolean isArchived(StoreSnapshot snapshot, long dayStartMs) {
    return snapshot.hasArchivedRows(dayStartMs, dayStartMs + TableKey.DAY_MS);
  }

  /** Updates the list that other nodes read, and returns the seals that are not indexed. */
  private List<Seal> publishDays() {
    List<Seal> newSeals = new ArrayList<>();
    Set<Seal> usedSeals = new HashSet<>();
    ReplicaDays days =
        readDays(seal -> entriesBySeal.containsKey(seal) || !newSeals.add(seal), usedSeals::add)
            .orElse(null);
    if (days == null) {
      sealList = new SealList(false, 0, null);
    } else if (!days.equals(sealList.days())) {
      usedSeals.addAll(days.seals());
      mayHaveObsoleteFiles |= entriesBySeal.keySet().retainAll(usedSeals);
      sealList =
          new SealList(true, Hashing.wyhashFinal4().hashBytesToLong(Json.toBytes(days)) | 1, days);
    }
    return newSeals;
  }

  private Optional<ReplicaDays> readDays(
      Predicate<Seal> isListed, Consumer<Seal> previousSealConsumer) {
    ReplicaDays days =
        new ReplicaDays(
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            openDays.describeDays());
    try (StoreSnapshot snapshot = snapshotSupplier.get()) {
      for (long dayStartMs : snapshot.getSealedRows().listDays().reversed()) {
        Optional<Seal> seal = findSeal(snapshot, dayStartMs);
        if (seal.isPresent()) {
          SealedRows rows = snapshot.getSealedRows();
          rows.findPreviousSealDigest(dayStartMs)
              .ifPresent(digest -> previousSealConsumer.accept(new Seal(dayStartMs, digest)));
          if (rows.countUnsealedRows(dayStartMs)
              > seal.get().digest().rowCount() / GROWN_SHARE_DIVISOR) {
            days.grownDays().add(dayStartMs);
          }
        }
        if (isArchived(snapshot, dayStartMs)) {
          days.archivedDays().add(dayStartMs);
          if (!keepsArchivedTables(dayStartMs)) {
            continue;
          }
        }
        if (seal.isPresent() && isListed.test(seal.get())) {
          days.seals().add(seal.get());
        } else {
          days.pendingDays().add(dayStartMs);
        }
      }
      return Optional.of(days);
    } catch (ServiceException | IllegalStateException e) {
      // The replica is catching up, damaged or closed.
      return Optional.empty();
    }
  }

  /** Tables stay for as long as cubes do. */
  private boolean keepsArchivedTables(long dayStartMs) {
    return environment.clock().getWallTimeMs() - dayStartMs - TableKey.DAY_MS
        < environment.settings().getMillis(ArchiveSettings.CUBES_AFTER);
  }

  private boolean wasListedAsArchived(Seal seal) {
    ReplicaDays days = sealList.days();
    return days != null && days.archivedDays().contains(seal.dayStartMs());
  }

  private static Optional<Seal> findSeal(StoreSnapshot snapshot, long dayStartMs) {
    try {
      RowDigest digest = snapshot.getSealedRows().getSealDigest(dayStartMs);
      return digest.equals(RowDigest.EMPTY)
          ? Optional.empty()
          : Optional.of(new Seal(dayStartMs, digest));
    } catch (CorruptStoreException e) {
      return Optional.empty();
    }
  }

  private CompletableFuture<Boolean> indexSeal(Seal seal) {
    return environment
        .loop()
        .offload(WorkerPool.DISK, () -> files.readDigests(seal))
        .thenCompose(
            stored ->
                stored
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> computeDigests(seal)))
        .handle(
            (advertisers, failure) -> {
              if (failure == null) {
                entriesBySeal.put(seal, createEntry(seal, advertisers));
              } else {
                LOGGER.debug("Indexing {} failed: {}", seal, Futures.unwrap(failure).toString());
              }
              mayHaveObsoleteFiles = true;
              return failure == null;
            });
  }

  /** Reads the seal's rows, or asks the peers if those are archived. */
  private CompletableFuture<DigestMap> computeDigests(Seal seal) {
    boolean isArchived;
    try (StoreSnapshot snapshot = snapshotSupplier.get()) {
      isArchived = isArchived(snapshot, seal.dayStartMs());
    }
    return (isArchived
            ? fetchPeerDigests(seal)
            : readFlushedRows(
                snapshot -> {
                  checkSeal(snapshot, seal);
                  return DigestMap.of(
                      snapshot.getSealedRows().computeAdvertiserDigests(seal.dayStartMs()));
                }))
        .thenCompose(
            digests ->
                environment
                    .loop()
                    .offload(WorkerPool.DISK, () -> files.writeDigests(seal, digests)));
  }

  private CompletableFuture<DigestMap> fetchPeerDigests(Seal seal) {
    CompletableFuture<DigestMap> digests =
        CompletableFuture.failedFuture(createUnavailableError(seal));
    for (String peer : environment.topology().getShardOfNode(environment.nodeName()).replicas()) {
      if (!peer.equals(environment.nodeName())) {
        digests =
            digests.exceptionallyCompose(
                _ ->
                    environment
                        .rpc()
                        .call(
                            peer,
                            Lane.BACKLOG,
                            SealProtocol.GET_DIGESTS,
                            Message.of(seal),
                            PEER_TIMEOUT_MS)
                        .thenApply(Message::body));
      }
    }
    return digests;
  }

  private static Entry createEntry(Seal seal, DigestMap advertisers) {
    SortedMap<Long, RowDigest> buckets = new TreeMap<>();
    advertisers.forEachDigest(
        (advertiser, digest) ->
            buckets.merge((long) TableSlot.findBucket(advertiser), digest, RowDigest::plus));
    long minRowCount = Math.ceilDiv(advertisers.countRows(), SealProtocol.LISTED_SHARE_DIVISOR);
    return new Entry(
        seal,
        advertisers,
        new SealSummary(
            DigestMap.of(buckets),
            advertisers.filterKeys(id -> advertisers.getDigest(id).rowCount() >= minRowCount)));
  }

  /** A replica that is not answering has listed no seal, so its files must stay. */
  private CompletableFuture<Boolean> deleteObsoleteFiles() {
    return sealList.answering()
        ? deleteObsoleteFiles(entriesBySeal.keySet())
        : CompletableFuture.completedFuture(false);
  }

  private CompletableFuture<Boolean> deleteObsoleteFiles(Set<Seal> currentSeals) {
    if (!mayHaveObsoleteFiles) {
      return CompletableFuture.completedFuture(false);
    }
    Set<Seal> keptSeals = Set.copyOf(currentSeals);
    return environment
        .loop()
        .offload(
            WorkerPool.DISK,
            () -> {
              files.deleteOtherFiles(keptSeals);
              return true;
            })
        .whenComplete((_, failure) -> mayHaveObsoleteFiles = failure != null);
  }
}
