package com.caravel.adrollup.store.transfer;

import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.store.version.Manifest.PartitionEntry;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The partitions that replace some days of a store.
 *
 * @param incoming the new partitions under the source's names, with the source's progress
 * @param replacedDays the days whose local partitions go
 * @param reusedByName the local files that stand for files of incoming, which need no copy
 */
public record ImportPlan(
    Effect effect, Manifest incoming, Set<Long> replacedDays, Map<String, FileEntry> reusedByName) {
  /** What a plan changes. */
  public enum Effect {
    /** Nothing: the source is of no use. */
    NONE,
    /** Files, but no row. */
    FILES,
    /** The rows of the replaced days. */
    DAYS,
    /** Those rows, the unflushed rows and the coverage. */
    STORE
  }

  public static final ImportPlan NONE =
      new ImportPlan(Effect.NONE, Manifest.EMPTY, Set.of(), Map.of());

  public List<FileEntry> listCopiedFiles() {
    return incoming.listFiles().stream()
        .filter(file -> !reusedByName.containsKey(file.name()))
        .toList();
  }

  /** Returns incoming with local names, and without segments that filtering left empty. Blocks. */
  public Manifest resolveFiles(StagedFiles staged) throws IOException {
    Map<String, FileEntry> localByName = new HashMap<>(reusedByName);
    for (FileEntry file : listCopiedFiles()) {
      localByName.put(file.name(), staged.findResult(file));
    }
    return incoming
        .renameFiles(file -> Objects.requireNonNull(localByName.get(file.name())))
        .mapPartitions(ImportPlan::removeEmptySegments)
        .selectPartitions(partition -> !partition.listFiles().isEmpty());
  }

  private static PartitionEntry removeEmptySegments(PartitionEntry partition) {
    List<FileEntry> segments =
        partition.segments().stream().filter(segment -> segment.sizeBytes() > 0).toList();
    return segments.equals(partition.segments()) ? partition : partition.withSegmentsOnly(segments);
  }
}
