package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.serving.placement.ServingSettings;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.shard.TableSpan;
import com.caravel.adrollup.serving.table.CorruptTableException;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tables on this node's disk: for each key at most one that is verified, which reports read,
 * and one that awaits its verification. They are a cache, so a start deletes every file in doubt.
 * Confined to the event loop.
 */
public final class TableStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableStore.class);
  private static final String DIRECTORY = "serving/tables";
  private static final String VERIFIED_EXTENSION = ".table";

  /** Shows that the node halted on an unreadable page, which may have been a table's. */
  private static final String DISCARD_MARKER = "discard";

  private static final int MAX_MAPPED_COUNT = 8_192;
  private static final long REPLACED_TABLE_TIMEOUT_MS = Duration.ofMinutes(30).toMillis();

  private final NodeEnvironment environment;
  private final Disk disk;
  private final NavigableMap<TableKey, StoredTable> verifiedByKey = new TreeMap<>();
  private final NavigableMap<TableKey, StoredTable> unverifiedByKey = new TreeMap<>();

  /**
   * The sealed days' tables that newer ones have replaced. Their files are deleted, and stay
   * mapped.
   */
  private final NavigableMap<TableKey, StoredTable> replacedByKey = new TreeMap<>();

  /** The tables that may be mapped, from the least recently read. */
  private final SequencedSet<StoredTable> mappedTables = new LinkedHashSet<>();

  private Consumer<StoredTable> verifiedListener = _ -> {};
  private Consumer<TableKey> changeListener = _ -> {};
  private long corruptCount;

  public TableStore(NodeEnvironment environment) {
    this.environment = environment;
    disk = environment.disk();
  }

  /** Sets the receiver of each table that becomes readable. */
  public void setVerifiedListener(Consumer<StoredTable> listener) {
    verifiedListener = listener;
  }

  /** Reads the manifests of the verified tables, and deletes all other files. Call it once. */
  public CompletableFuture<?> loadTables() {
    return environment
        .loop()
        .offload(WorkerPool.DISK, this::readDirectory)
        .thenAccept(
            tables -> {
              tables.forEach(this::putVerified);
              environment.loop().addMappingErrorListener(this::writeDiscardMarker);
            });
  }

  /** Returns the verified one-day tables of {@code slot} whose days overlap [fromMs, toMs). */
  public Collection<StoredTable> listTables(TableSlot slot, long fromMs, long toMs) {
    return Collections.unmodifiableCollection(
        verifiedByKey
            .subMap(
                TableKey.createLowerBound(slot, Grain.DAY.getCellStart(fromMs)),
                TableKey.createLowerBound(slot, toMs))
            .values());
  }

  /**
   * Returns what the verified tables of {@code slot} can answer for {@code advertiser} on the days
   * that overlap [fromMs, toMs), in the order of days and cutoffs.
   */
  public List<DayCoverage> listCoverages(TableSlot slot, long advertiser, long fromMs, long toMs) {
    return TableChain.listChains(listTables(slot, fromMs, toMs), advertiser).stream()
        .map(TableChain::coverage)
        .toList();
  }

  /**
   * Returns the tables of one of {@link #listCoverages} that have rows of {@code advertiser},
   * unless it is gone.
   */
  public Optional<List<StoredTable>> selectTables(
      TableSlot slot, long advertiser, DayCoverage coverage) {
    if (coverage.cutoffMs() >= TableSpan.PREVIOUS_SEAL_CUTOFF_MS) {
      TableKey key = new TableKey(slot, coverage.dayStartMs());
      return Stream.of(verifiedByKey.get(key), replacedByKey.get(key))
          .filter(Objects::nonNull)
          .filter(
              table ->
                  table.getManifest().findDigest(advertiser).equals(Optional.of(coverage.digest())))
          .findFirst()
          .map(List::of);
    }
    return TableChain.listChains(
            listTables(slot, coverage.dayStartMs(), coverage.dayStartMs() + 1), advertiser)
        .stream()
        .filter(chain -> chain.coverage().equals(coverage))
        .findFirst()
        .map(TableChain::listTables);
  }

  /**
   * Groups the confirmed {@code tables} of a scan by the multi-day tables that have the same rows.
   * Equal digests mean equal rows, so a multi-day table with an outdated day still serves the
   * others.
   */
  public ScanTables findAlternatives(List<StoredTable> tables) {
    int dayCount = environment.settings().get(ServingSettings.SPAN_DAYS);
    List<StoredTable> others = new ArrayList<>();
    Map<StoredTable, List<StoredTable>> daysByTable = new LinkedHashMap<>();
    for (StoredTable table : tables) {
      TableKey key = table.getId().key();
      StoredTable multiDay =
          dayCount > 1
                  && key.saved().isSealed()
                  && key.slot().advertiser() != TableSlot.ALL_ADVERTISERS
              ? findVerified(TableKey.createMultiDayKey(key.slot(), key.dayStartMs(), dayCount))
              : null;
      if (multiDay != null
          && multiDay
              .getManifest()
              .digestsByDay()
              .getDigest(key.dayStartMs())
              .equals(table.getManifest().digests().sumDigests())) {
        daysByTable.computeIfAbsent(multiDay, _ -> new ArrayList<>()).add(table);
      } else {
        others.add(table);
      }
    }
    daysByTable.keySet().forEach(this::recordRead);
    return new ScanTables(others, daysByTable);
  }

  /** Returns the table that a newer one of {@code key} has replaced, while it is kept. */
  public @Nullable StoredTable findReplaced(TableKey key) {
    return replacedByKey.get(key);
  }

  public List<StoredTable> listVerifiedTables() {
    return List.copyOf(verifiedByKey.values());
  }

  public @Nullable StoredTable findVerified(TableKey key) {
    return verifiedByKey.get(key);
  }

  /** Records that a report is about to read {@code table}, which then stays mapped. */
  public void recordRead(StoredTable table) {
    table.setUnmapsWhenIdle(false);
    mappedTables.addLast(table);
    if (mappedTables.size() > MAX_MAPPED_COUNT) {
      StoredTable oldest = mappedTables.removeFirst();
      oldest.setUnmapsWhenIdle(true);
      var _ =
          environment
              .loop()
              .offload(
                  WorkerPool.DISK,
                  () -> {
                    oldest.unmapIfIdle();
                    return true;
                  });
    }
  }

  /** Deletes the table that {@code corruption} names, which another copy then replaces. */
  public void deleteCorruptTable(CorruptTableException corruption) {
    listAllTables().stream()
        .filter(table -> table.getPath().equals(corruption.getPath()))
        .forEach(
            table -> {
              LOGGER.warn("Deleting a serving table: {}", corruption.getMessage());
              corruptCount++;
              deleteTable(table);
            });
  }

  /** Deletes the tables that {@code condition} accepts, verified or not. */
  public void deleteTables(Predicate<TableManifest> condition) {
    listAllTables().stream()
        .filter(table -> condition.test(table.getManifest()))
        .forEach(this::deleteTable);
  }

  public int countTables() {
    return verifiedByKey.size();
  }

  public long sumTableBytes() {
    return listAllTables().stream().mapToLong(StoredTable::getSizeBytes).sum();
  }

  /** Returns the number of corrupt tables that this process has deleted. */
  public long getCorruptCount() {
    return corruptCount;
  }

  /** Sets the receiver of the key of each table that is added or removed. */
  void setChangeListener(Consumer<TableKey> listener) {
    changeListener = listener;
  }

  /** Returns whether the file at {@code path} was deleted when a newer table replaced it. */
  boolean isReplaced(String path) {
    return replacedByKey.values().stream().anyMatch(table -> table.getPath().equals(path));
  }

  @Nullable StoredTable findUnverified(TableKey key) {
    return unverifiedByKey.get(key);
  }

  /** Returns the tables of {@code key}, the verified one first. */
  List<StoredTable> listTables(TableKey key) {
    return Stream.concat(
            Stream.ofNullable(findVerified(key)), Stream.ofNullable(findUnverified(key)))
        .toList();
  }

  List<StoredTable> listAllTables() {
    return Stream.of(replacedByKey, verifiedByKey, unverifiedByKey)
        .flatMap(tables -> tables.values().stream())
        .toList();
  }

  /** Returns the verified table after {@code key}, or else the first, or null if there is none. */
  @Nullable StoredTable findNextVerified(@Nullable TableKey key) {
    Map.Entry<TableKey, StoredTable> next = key == null ? null : verifiedByKey.higherEntry(key);
    return Optional.ofNullable(next)
        .or(() -> Optional.ofNullable(verifiedByKey.firstEntry()))
        .map(Map.Entry::getValue)
        .orElse(null);
  }

  /** Returns an unused path for a table that is not verified yet. */
  String createTemporaryPath() {
    return "%s/%016x.tmp".formatted(DIRECTORY, environment.random().nextLong());
  }

  /** Keeps a table at a temporary path until another node has verified it. */
  void addUnverified(StoredTable table) {
    putTable(unverifiedByKey, table);
  }

  /** Makes a synced table at a temporary path the one that reports read. */
  CompletableFuture<?> addVerified(StoredTable table) {
    String path = DIRECTORY + "/" + table.getId().toFileName() + VERIFIED_EXTENSION;
    // A power loss may undo the rename, which only loses the table.
    return environment
        .loop()
        .offload(
            WorkerPool.DISK,
            () -> {
              disk.rename(table.getPath(), path);
              return table.withPath(path);
            })
        .thenCompose(
            renamed -> keepReplacedTable(renamed.getId().key(), () -> putVerified(renamed)))
        .whenComplete(
            (_, _) ->
                Optional.ofNullable(findUnverified(table.getId().key()))
                    .ifPresent(this::deleteTable));
  }

  void deleteTable(StoredTable table) {
    TableKey key = table.getId().key();
    boolean wasReplaced = replacedByKey.remove(key, table);
    if (wasReplaced || verifiedByKey.remove(key, table) || unverifiedByKey.remove(key, table)) {
      changeListener.accept(key);
      mappedTables.remove(table);
      table.setUnmapsWhenIdle(true);
      var _ =
          deleteFile(table.getPath())
              .thenCompose(
                  _ ->
                      environment
                          .loop()
                          .offload(
                              WorkerPool.DISK,
                              () -> {
                                if (wasReplaced) {
                                  table.release();
                                }
                                table.unmapIfIdle();
                                return true;
                              }));
    }
  }

  /** The result never fails: the next start deletes a file that stays. */
  CompletableFuture<?> deleteFile(String path) {
    return environment
        .loop()
        .offload(
            WorkerPool.DISK,
            () -> {
              try {
                disk.delete(path);
              } catch (IOException e) {
                LOGGER.warn("Deleting path={} failed", path, e);
              }
              return true;
            });
  }

  /**
   * Runs {@code replacement}, and keeps any verified table of a sealed day's {@code key} readable
   * for a while. A report needs the same seal on the holders of all partitions, and those replace
   * their tables at different times.
   */
  private CompletableFuture<?> keepReplacedTable(TableKey key, Runnable replacement) {
    StoredTable old = verifiedByKey.get(key);
    if (old == null || !key.saved().isSealed() || key.isMultiDay()) {
      replacement.run();
      return CompletableFuture.completedFuture(true);
    }
    return environment
        .loop()
        .offload(WorkerPool.DISK, old::acquire)
        .handle(
            (_, failure) -> {
              if (failure == null) {
                boolean isCurrent = verifiedByKey.remove(key, old);
                putTable(replacedByKey, old);
                var _ = deleteFile(old.getPath());
                environment.loop().schedule(REPLACED_TABLE_TIMEOUT_MS, () -> deleteTable(old));
                if (!isCurrent) {
                  deleteTable(old);
                }
              }
              replacement.run();
              return true;
            });
  }

  private void putVerified(StoredTable table) {
    putTable(verifiedByKey, table);
    verifiedListener.accept(table);
  }

  private void putTable(Map<TableKey, StoredTable> tablesByKey, StoredTable table) {
    Optional.ofNullable(tablesByKey.get(table.getId().key())).ifPresent(this::deleteTable);
    tablesByKey.put(table.getId().key(), table);
    changeListener.accept(table.getId().key());
  }

  private List<StoredTable> readDirectory() throws IOException {
    List<String> names = disk.list(DIRECTORY);
    boolean discardsAll = names.contains(DISCARD_MARKER);
    List<StoredTable> tables = new ArrayList<>();
    // The marker sorts after the tables, so it is deleted after them.
    for (String name : names) {
      String path = DIRECTORY + "/" + name;
      Optional<StoredTable> table =
          discardsAll || !name.endsWith(VERIFIED_EXTENSION) ? Optional.empty() : readTable(path);
      if (table.isPresent()) {
        tables.add(table.get());
      } else {
        disk.delete(path);
      }
    }
    return tables;
  }

  private Optional<StoredTable> readTable(String path) {
    try {
      return Optional.of(StoredTable.readManifest(disk, path));
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("Deleting the unreadable serving table at path={}: {}", path, e.toString());
      return Optional.empty();
    }
  }

  /** Creates the directory. It blocks. */
  void createDirectory() throws IOException {
    disk.createDirectory(DIRECTORY);
  }

  private void writeDiscardMarker() {
    try {
      if (disk.exists(DIRECTORY)) {
        disk.writeAtomically(DIRECTORY + "/" + DISCARD_MARKER, new byte[0]);
      }
    } catch (IOException | UncheckedIOException e) {
      LOGGER.warn("The next start may read an unreadable serving table again", e);
    }
  }
}
