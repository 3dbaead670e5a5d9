package com.caravel.adrollup.store.transfer;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.store.ImportScope.Inheritance;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.transfer.ImportPlan.Effect;
import com.caravel.adrollup.store.version.CorruptionMarker;
import com.caravel.adrollup.store.version.Manifest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the files of a source that a store needs.
 *
 * @param local the store's manifest
 * @param localDigests those of the store's days that have only raw rows
 */
public record ImportPlanner(
    Manifest local,
    Map<Long, RowDigest> localDigests,
    CorruptionMarker findings,
    Set<Long> damagedDays) {
  /**
   * A step's other files are this many times as large as the dictionaries that it shares with
   * others.
   */
  private static final int MIN_BYTES_PER_SHARED_BYTE = 8;

  /** Plans to remove the corrupt cubes of a day, which compaction then builds again. */
  public ImportPlan planCubeRemoval(long dayStartMs) {
    Manifest day = local.selectDays(start -> start == dayStartMs);
    Manifest result =
        day.mapPartitions(
            partition -> {
              FileEntry cube = partition.rollups();
              return cube != null
                      && isCorrupt(cube)
                      && !partition.sealed()
                      && !partition.segments().isEmpty()
                  ? partition.withSegmentsOnly(partition.segments())
                  : partition;
            });
    return result.equals(day)
        ? ImportPlan.NONE
        : new ImportPlan(Effect.FILES, result, Set.of(dayStartMs), indexByName(result));
  }

  /** Plans to replace each corrupt file of days by the one of sourceFiles that has its contents. */
  public ImportPlan planFiles(Set<Long> days, List<FileEntry> sourceFiles) {
    Manifest damaged = local.selectDays(days::contains);
    Map<String, FileEntry> sourcesByHash = indexByHash(sourceFiles.stream());
    Map<String, FileEntry> reusedByName = indexByName(damaged);
    Manifest result =
        damaged.renameFiles(
            file -> {
              FileEntry source = isCorrupt(file) ? sourcesByHash.remove(file.contentHash()) : null;
              if (source == null) {
                return file;
              }
              reusedByName.remove(file.name());
              return source;
            });
    ImportPlan plan = new ImportPlan(Effect.FILES, result, days, reusedByName);
    return plan.listCopiedFiles().isEmpty() ? ImportPlan.NONE : plan;
  }

  /** Plans to replace days by those of source. All rows and sums of an identity are in one day. */
  public ImportPlan planDays(Set<Long> days, Manifest source) {
    return createPlan(Effect.DAYS, source, days, null);
  }

  /** Returns the days in which the store may differ from its part of source. */
  public Set<Long> findDifferingDays(
      Manifest source,
      Map<Long, RowDigest> sourceDigests,
      @Nullable InheritedDays inherited,
      Coverage lostCoverage) {
    Set<Long> days = new TreeSet<>(source.listDays());
    days.addAll(local.listDays());
    // A store raises its floor only once it has every earlier event outside lostCoverage.
    long finalEndMs =
        local
                .progress()
                .coverage()
                .containsAll(source.progress().coverage().intersection(lostCoverage))
            ? Math.min(getRawFloorMs(local), getRawFloorMs(source))
            : Long.MIN_VALUE;
    days.removeIf(
        day -> {
          RowDigest sourceDigest = sourceDigests.get(day);
          RowDigest localDigest = localDigests.getOrDefault(day, RowDigest.EMPTY);
          return day < finalEndMs
              || (sourceDigest != null
                  && (inherited == null
                      ? sourceDigest.equals(localDigest)
                      : new InheritedDays.Digests(sourceDigest, localDigest)
                          .equals(inherited.digestsByDay().get(day))));
        });
    days.addAll(damagedDays);
    return days;
  }

  /**
   * Plans the next step of replacing differingDays. A day that replaces local files, or must be
   * filtered, needs extra space until it is installed, so a few such days make a step of their own.
   *
   * @param allowsOwnStep whether a day may be installed before the last step
   */
  public ImportPlan planStore(
      Set<Long> differingDays,
      Manifest source,
      @Nullable Inheritance inheritance,
      Predicate<Long> allowsOwnStep) {
    Manifest offered = inheritance == null ? source : selectInheritance(source, inheritance);
    Set<Long> localDays = local.listDays();
    Set<Long> stepDays = new TreeSet<>();
    for (long day : differingDays) {
      if (day >= getRawFloorMs(source)
          && allowsOwnStep.test(day)
          && (inheritance != null || localDays.contains(day))) {
        stepDays.add(day);
        ImportPlan step = createPlan(Effect.DAYS, offered, stepDays, inheritance);
        long sharedBytes =
            sumSizes(
                step.incoming().dictionaries().stream().filter(file -> file.contentHash() == null));
        if (sumSizes(step.listCopiedFiles().stream())
            > (1 + MIN_BYTES_PER_SHARED_BYTE) * sharedBytes) {
          return step;
        }
      }
    }
    return createPlan(Effect.STORE, offered, differingDays, inheritance);
  }

  private ImportPlan createPlan(
      Effect effect, Manifest source, Set<Long> days, @Nullable Inheritance inheritance) {
    Manifest incoming = source.selectDays(days::contains);
    // Only files that the import would delete, so that no two partitions share one.
    Map<String, FileEntry> localByHash =
        indexByHash(
            local
                .selectDays(
                    day ->
                        inheritance == null
                            && days.contains(day)
                            && !findings.problemsByDay().containsKey(day))
                .listFiles()
                .stream()
                .filter(file -> !isCorrupt(file)));
    Map<String, FileEntry> reusedByName = new HashMap<>();
    for (FileEntry file : incoming.listFiles()) {
      Optional.ofNullable(localByHash.remove(file.contentHash()))
          .ifPresent(reused -> reusedByName.put(file.name(), reused));
    }
    return new ImportPlan(effect, incoming, days, reusedByName);
  }

  /** Leaves out the cubes, which sum the rows of both children. */
  private static Manifest selectInheritance(Manifest parent, Inheritance inheritance) {
    long rawFloorMs = getRawFloorMs(parent);
    Long requiredFloorMs = inheritance.rawFloorMs();
    if (requiredFloorMs != null
        && (requiredFloorMs != rawFloorMs
            || parent.partitions().stream()
                .anyMatch(
                    partition ->
                        partition.dayStartMs() < rawFloorMs && !partition.segments().isEmpty()))) {
      throw new IllegalStateException(
          "The parent has yet to expire the raw rows before rawFloorMs=" + requiredFloorMs);
    }
    return parent
        .selectPartitions(
            partition ->
                partition.segments().isEmpty()
                    ? inheritance.takesRollups()
                    : partition.dayStartMs() >= rawFloorMs)
        .mapPartitions(
            partition ->
                partition.segments().isEmpty()
                    ? partition
                    : partition.withSegmentsOnly(partition.segments()));
  }

  private boolean isCorrupt(FileEntry file) {
    return findings.problemsByFile().containsKey(file.name());
  }

  private static long getRawFloorMs(Manifest manifest) {
    return manifest.progress().retention().rawFloorMs();
  }

  private static long sumSizes(Stream<FileEntry> files) {
    return files.mapToLong(FileEntry::sizeBytes).sum();
  }

  private static Map<String, FileEntry> indexByName(Manifest manifest) {
    Map<String, FileEntry> filesByName = new HashMap<>();
    manifest.listFiles().forEach(file -> filesByName.put(file.name(), file));
    return filesByName;
  }

  private static Map<String, FileEntry> indexByHash(Stream<FileEntry> files) {
    Map<String, FileEntry> filesByHash = new HashMap<>();
    files
        .filter(file -> file.contentHash() != null)
        .forEach(file -> filesByHash.put(file.contentHash(), file));
    return filesByHash;
  }
}
