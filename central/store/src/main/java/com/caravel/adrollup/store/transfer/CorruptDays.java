package com.caravel.adrollup.store.transfer;

import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.transport.Disk;
import java.io.IOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The UTC days of a store that have a corrupt or missing file. All rows, retractions and rollups of
 * an identity are in one day, so a peer's files of these days can replace them on their own.
 *
 * @param manifest the store's last durable state
 */
public record CorruptDays(Manifest manifest, Set<Long> dayStartsMs) {
  /**
   * Verifies every file. Returns nothing unless corruption names a corrupt one, because wrong rows
   * with right checksums can be in any day. Blocks.
   */
  public static Optional<CorruptDays> findCorruptDays(Disk disk, String corruption)
      throws IOException {
    Manifest manifest;
    try {
      manifest = Manifest.FILE.read(disk);
    } catch (IOException e) {
      return Optional.empty();
    }
    if (manifest == null
        || manifest.listFiles().stream().noneMatch(file -> corruption.contains(file.name()))) {
      return Optional.empty();
    }
    Set<FileEntry> corruptFiles = new HashSet<>();
    for (FileEntry file : manifest.listFiles()) {
      try {
        Manifest.verifyFile(disk, file);
      } catch (IOException e) {
        corruptFiles.add(file);
      }
    }
    if (corruptFiles.stream().noneMatch(file -> corruption.contains(file.name()))) {
      return Optional.empty();
    }
    return Optional.of(
        new CorruptDays(
            manifest,
            manifest.partitions().stream()
                .filter(
                    partition ->
                        corruptFiles.contains(
                                manifest.dictionaries().get(partition.dictionaryIndex()))
                            || corruptFiles.contains(partition.rollups())
                            || partition.segments().stream().anyMatch(corruptFiles::contains))
                .map(Manifest.PartitionEntry::dayStartMs)
                .collect(Collectors.toSet())));
  }

  /** Returns whether the days of peer hold every event that the corrupt days held. */
  boolean isRepairableFrom(Manifest peer) {
    return peer.progress().coverage().containsAll(manifest.progress().coverage())
        && peer.progress().retention().equals(manifest.progress().retention());
  }

  /** Returns the part of peer that replaces the corrupt days. */
  Manifest selectReplacement(Manifest peer) {
    return peer.selectDays(dayStartsMs::contains);
  }

  /**
   * Returns the store's state with replacement instead of the corrupt days. It keeps its coverage;
   * further events in replacement count as duplicates when their batches are folded.
   */
  Manifest applyReplacement(Manifest replacement) {
    return manifest
        .selectDays(dayStartMs -> !dayStartsMs.contains(dayStartMs))
        .prependFiles(replacement);
  }
}
