package com.caravel.adrollup.backup;

import com.caravel.adrollup.store.ArchiveId;
import com.caravel.adrollup.store.archive.ArchiveRepository;
import com.caravel.adrollup.transport.CorruptFileException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Reads archived files at one location, each intact one only once. Methods block. */
public final class ArchiveVerifier {
  private final ClusterStorage storage;
  private final Set<ArchiveId> intactIds = ConcurrentHashMap.newKeySet();

  /** Uses the archive_url of storage. */
  public ArchiveVerifier(ClusterStorage storage) {
    this.storage = storage;
  }

  /** Returns those of ids whose marker is missing, or that have a missing or corrupt object. */
  public List<ArchiveId> findUnusableFiles(Collection<ArchiveId> ids) throws IOException {
    if (!intactIds.containsAll(ids)) {
      ArchiveRepository archive = storage.openArchive();
      Set<ArchiveId> unreadIds = new HashSet<>(archive.listFiles(ArchiveRepository.Use.ARCHIVE));
      unreadIds.retainAll(new HashSet<>(ids));
      unreadIds.removeAll(intactIds);
      try (TransferPool pool = TransferPool.createForCommand()) {
        pool.transferFiles(
            unreadIds,
            _ -> 0,
            id -> {
              try {
                archive.verifyFile(id, pool);
                intactIds.add(id);
              } catch (NoSuchFileException | CorruptFileException _) {
                // The result includes id.
              }
            });
      }
    }
    return ids.stream().filter(id -> !intactIds.contains(id)).toList();
  }
}
