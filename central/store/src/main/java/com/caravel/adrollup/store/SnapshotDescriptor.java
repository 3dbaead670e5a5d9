package com.caravel.adrollup.store;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.store.archive.ArchiveId;
import java.util.List;

/**
 * The JSON-mappable description of a {@link FileSnapshot}.
 *
 * @param archiveIds the archived segments that files refer to
 * @param manifest the store's manifest, which is opaque to callers
 */
public record SnapshotDescriptor(
    Coverage coverage, List<FileEntry> files, List<ArchiveId> archiveIds, String manifest) {
  /** The first sizeBytes bytes of a file. Within one store's history they never change. */
  public record FileEntry(String name, long sizeBytes) {}
}
