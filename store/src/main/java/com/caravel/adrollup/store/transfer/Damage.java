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
public record Damage(Manifest manifest, Set<Long> dayStartsMs) {
  /**
   * Verifies every file. Returns nothing unless corruption names a damaged one, because wrong rows
   * with right checksums can be in any day. Blocks.
   */
  public static Optional<Damage> findDamage(Disk disk, String corruption) throws IOException {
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
    Set<FileEntry> damagedFiles = new HashSet<>();
    for (FileEntry file : manifest.listFiles()) {
      try {
        Manifest.verifyFile(disk, file);
      } catch (IOException e) {
        damagedFiles.add(file);
      }
    }
    if (damagedFiles.stream().noneMatch(file -> corruption.contains(file.name()))) {
      return Optional.empty();
    }
    return Optional.of(
        new Damage(
            manifest,
            manifest.partitions().stream()
                .filter(
                    partition ->
                        damagedFiles.contains(
                                manifest.dictionaries().get(partition.dictionaryIndex()))
                            || damagedFiles.contains(partition.rollups())
                            || partition.segments().stream().anyMatch(damagedFiles::contains))
                .map(Manifest.PartitionEntry::dayStartMs)
                .collect(Collectors.toSet())));
  }

  /** Returns whether the days of peer hold every event that the damaged days held. */
  boolean isRepairableFrom(Manifest peer) {
    return peer.progress().coverage().containsAll(manifest.progress().coverage())
        && peer.progress().retention().equals(manifest.progress().retention());
  }

  /** Returns the part of peer that replaces the damaged days. */
  Manifest selectReplacement(Manifest peer) {
    return peer.selectDays(dayStartsMs::contains);
  }

  /**
   * Returns the store's state with replacement instead of the damaged days. It keeps its coverage;
   * further events in replacement count as duplicates when their batches are folded.
   */
  Manifest applyReplacement(Manifest replacement) {
    return manifest
        .selectDays(dayStartMs -> !dayStartsMs.contains(dayStartMs))
        .prependFiles(replacement);
  }
}
