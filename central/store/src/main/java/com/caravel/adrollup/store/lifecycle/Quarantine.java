package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.store.DamagedDay;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.store.file.CorruptionListener;
import com.caravel.adrollup.store.version.CorruptionMarker;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.store.version.Manifest.PartitionEntry;
import com.caravel.adrollup.store.version.Recovery;
import com.caravel.adrollup.store.version.StoreView;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks a store's corrupt files and damaged days. A UTC day is damaged while the manifest names a
 * corrupt file of it, or its rows are known to be wrong. Thread-safe.
 *
 * <p>A corrupt file stays in the manifest until its replacement is committed, so no restart can
 * mistake a damaged day for a complete one.
 */
final class Quarantine implements CorruptionListener {
  private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);

  private final NodeEnvironment environment;
  private final Supplier<StoreView> viewSupplier;
  private final BooleanSupplier isClosed;
  private final Map<String, String> problemsByFile = new TreeMap<>();
  private final Map<Long, String> wrongRowsByDay = new TreeMap<>();

  /** The store's coverage when folds of each damaged day stopped. */
  private final Map<Long, Coverage> coveragesByDay = new HashMap<>();

  private final Object markerLock = new Object();

  /** The manifest's partitions that the version lacks, because they cannot be opened. */
  private volatile Manifest unopened = Manifest.EMPTY;

  private volatile NavigableMap<Long, String> problemsByDay = Collections.emptyNavigableMap();
  private volatile CorruptionMarker marker = CorruptionMarker.NONE;
  private @Nullable String mappingError;
  private long repairedDayCount;

  Quarantine(
      NodeEnvironment environment, Supplier<StoreView> viewSupplier, BooleanSupplier isClosed) {
    this.isClosed = isClosed;
    this.environment = environment;
    this.viewSupplier = viewSupplier;
  }

  /** Takes over what startup has found, once the view has the recovered contents. */
  synchronized void addRecovery(Recovery recovery) {
    unopened = recovery.files().unopened();
    marker = recovery.storedMarker();
    problemsByFile.putAll(recovery.findings().problemsByFile());
    wrongRowsByDay.putAll(recovery.findings().problemsByDay());
    updateDays();
    Stream.concat(problemsByFile.values().stream(), wrongRowsByDay.values().stream())
        .distinct()
        .forEach(this::logProblem);
  }

  /** Ignores a file that the manifest no longer names. */
  @Override
  public synchronized void reportCorruptFile(String fileName, String description) {
    if (problemsByFile.putIfAbsent(fileName, description) == null) {
      updateDays();
      if (isCorrupt(fileName)) {
        logProblem(description);
      }
    }
  }

  @Override
  public synchronized void reportWrongRows(long dayStartMs, String description) {
    if (wrongRowsByDay.putIfAbsent(dayStartMs, description) == null) {
      updateDays();
      logProblem(description);
    }
  }

  /** Makes the next start verify every file, and so find the unreadable one. Blocks. */
  void recordMappingError() {
    synchronized (this) {
      mappingError = CorruptionMarker.describeReadError("a page of a mapped file is unreadable");
      marker = new CorruptionMarker(mappingError, problemsByFile, wrongRowsByDay);
    }
    writeMarker();
  }

  /** Describes one of the problems, or returns null if there is none. */
  @Nullable String describeProblem() {
    CorruptionMarker current = marker;
    Collection<String> problems =
        (current.problemsByFile().isEmpty() ? current.problemsByDay() : current.problemsByFile())
            .values();
    return problems.isEmpty() ? null : problems.iterator().next();
  }

  /** Throws {@link CorruptStoreException} if a file or day of manifest has a problem. */
  synchronized void checkIntact(Manifest manifest) {
    Stream.concat(
            manifest.listFileNames().stream().map(problemsByFile::get),
            manifest.listDays().stream().map(wrongRowsByDay::get))
        .filter(Objects::nonNull)
        .findFirst()
        .ifPresent(
            problem -> {
              throw new CorruptStoreException(problem);
            });
  }

  CorruptionMarker getFindings() {
    return marker;
  }

  boolean isCorrupt(String fileName) {
    return marker.problemsByFile().containsKey(fileName);
  }

  /** Returns one problem of each damaged day, by the day's start. */
  NavigableMap<Long, String> getProblemsByDay() {
    return problemsByDay;
  }

  boolean isDamaged(long dayStartMs) {
    return problemsByDay.containsKey(dayStartMs);
  }

  Manifest getUnopened() {
    return unopened;
  }

  /** Returns how often a day has ceased to be damaged. */
  synchronized long getRepairedDayCount() {
    return repairedDayCount;
  }

  /** Returns the current manifest, which includes the partitions that cannot be opened. */
  Manifest describeManifest() {
    return Manifest.describeContents(viewSupplier.get().version().getContents())
        .prependFiles(unopened);
  }

  /**
   * Returns the damaged days, to which no fold may add rows from now on. No fold may be running.
   */
  synchronized Set<Long> stopFolds() {
    problemsByDay
        .keySet()
        .forEach(
            dayStartMs ->
                coveragesByDay.putIfAbsent(dayStartMs, viewSupplier.get().progress().coverage()));
    return problemsByDay.keySet();
  }

  /** Returns the store's batches that may have rows in the day. */
  synchronized Coverage getDayCoverage(long dayStartMs) {
    Coverage coverage = viewSupplier.get().progress().coverage();
    return coveragesByDay.getOrDefault(dayStartMs, coverage).intersection(coverage);
  }

  synchronized List<DamagedDay> listDamagedDays() {
    if (problemsByDay.isEmpty()) {
      return List.of();
    }
    Manifest manifest = describeManifest().selectDays(problemsByDay::containsKey);
    return problemsByDay.keySet().stream()
        .map(dayStartMs -> describeDay(dayStartMs, manifest.selectDays(dayStartMs::equals)))
        .toList();
  }

  private DamagedDay describeDay(long dayStartMs, Manifest day) {
    List<FileEntry> corruptFiles =
        day.listFiles().stream().filter(file -> isCorrupt(file.name())).toList();
    return new DamagedDay(
        dayStartMs,
        getDayCoverage(dayStartMs),
        corruptFiles,
        day.partitions().stream()
            .anyMatch(
                partition ->
                    !partition.segments().isEmpty() && corruptFiles.contains(partition.rollups())));
  }

  /**
   * Runs publication, which publishes the version of a commit, and takes that commit's newUnopened.
   */
  synchronized void publishCommit(Runnable publication, Manifest newUnopened) {
    unopened = newUnopened;
    publication.run();
    if (!problemsByFile.isEmpty()) {
      updateDays();
    }
  }

  /** Records that the rows of the days that meet isReplaced now come from another store. */
  synchronized void clearWrongRows(Predicate<Long> isReplaced) {
    if (wrongRowsByDay.keySet().removeIf(isReplaced)) {
      updateDays();
    }
  }

  /** Records that the coverage has grown by batches that may have rows in any day. */
  synchronized void resetDayCoverages() {
    coveragesByDay.clear();
  }

  private void updateDays() {
    Manifest manifest = describeManifest();
    problemsByFile.keySet().retainAll(manifest.listFileNames());
    // A loaded log is intact in memory, from where its file is written again.
    Map<String, String> lostFiles = new HashMap<>(problemsByFile);
    viewSupplier.get().version().getContents().dictionaries().stream()
        .filter(DictionaryFile::isLog)
        .forEach(file -> lostFiles.remove(file.entry().name()));
    NavigableMap<Long, String> days = new TreeMap<>(wrongRowsByDay);
    addDays(manifest, lostFiles, days);
    addDays(unopened, problemsByFile, days);
    unopened.listDays().forEach(day -> days.putIfAbsent(day, "A file of the day is not open"));
    repairedDayCount +=
        problemsByDay.keySet().stream().filter(day -> !days.containsKey(day)).count();
    coveragesByDay.keySet().retainAll(days.keySet());
    problemsByDay = Collections.unmodifiableNavigableMap(days);
    CorruptionMarker newMarker = new CorruptionMarker(mappingError, problemsByFile, wrongRowsByDay);
    if (!newMarker.equals(marker) && !isClosed.getAsBoolean()) {
      marker = newMarker;
      var _ = environment.loop().offload(WorkerPool.DISK, this::writeMarker);
    }
  }

  private static void addDays(
      Manifest manifest, Map<String, String> problemsByFile, Map<Long, String> target) {
    for (PartitionEntry partition : manifest.partitions()) {
      Stream.concat(
              Stream.of(manifest.dictionaries().get(partition.dictionaryIndex())),
              partition.listFiles().stream())
          .flatMap(file -> Stream.ofNullable(problemsByFile.get(file.name())))
          .forEach(problem -> target.putIfAbsent(partition.dayStartMs(), problem));
    }
  }

  private void logProblem(String description) {
    LOG.error("node={} must repair its store: {}", environment.nodeName(), description);
  }

  /** Writes the latest findings, so the order of concurrent calls does not matter. */
  private boolean writeMarker() {
    synchronized (markerLock) {
      try {
        marker.write(environment.disk());
        return true;
      } catch (IOException e) {
        LOG.error("Cannot record the corruption of node={} on its disk", environment.nodeName(), e);
        return false;
      }
    }
  }
}
