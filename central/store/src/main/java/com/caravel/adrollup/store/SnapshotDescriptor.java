package com.caravel.adrollup.store;

import com.caravel.adrollup.model.coverage.Coverage;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The JSON-mappable description of a {@link FileSnapshot}.
 *
 * @param digestsByDay by the start of each UTC day none of whose raw rows have expired
 * @param archiveIds the archived segments that files refer to
 * @param manifest the store's manifest, which is opaque to callers
 */
public record SnapshotDescriptor(
    Coverage coverage,
    Retention retention,
    Map<Long, RowDigest> digestsByDay,
    List<FileEntry> files,
    List<ArchiveId> archiveIds,
    String manifest) {
  /**
   * The first sizeBytes bytes of a file. Within one store's history they never change.
   *
   * @param contentHash the SHA-256 of a sealed day's file, in hexadecimal, which identifies it on
   *     every replica and in object storage; null for other files
   */
  public record FileEntry(
      String name,
      long sizeBytes,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String contentHash) {
    public FileEntry(String name, long sizeBytes) {
      this(name, sizeBytes, null);
    }

    public FileEntry withName(String newName) {
      return new FileEntry(newName, sizeBytes, contentHash);
    }
  }
}
