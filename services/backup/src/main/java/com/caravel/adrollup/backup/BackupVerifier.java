package com.caravel.adrollup.backup;

import com.caravel.adrollup.store.archive.ArchiveId;
import com.caravel.adrollup.store.archive.ArchiveRepository;
import com.caravel.adrollup.transport.ObjectStorage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the objects of backups, each one once. Methods block, and calls must not overlap. */
public final class BackupVerifier {
  private interface ObjectCheck {
    void verifyObject() throws IOException;
  }

  private final BackupRepository repository;
  private final ObjectStorage.@Nullable Factory archiveFactory;
  private final Set<String> intactObjects = new HashSet<>();

  /**
   * Creates a verifier.
   *
   * @param archiveFactory opens the archive that a backup names; null skips archived rows
   */
  public BackupVerifier(
      BackupRepository repository, ObjectStorage.@Nullable Factory archiveFactory) {
    this.repository = repository;
    this.archiveFactory = archiveFactory;
  }

  /** Describes each missing or corrupt object of the backups. */
  public List<String> verifyBackups(List<BackupId> ids) throws IOException {
    List<String> problems = new ArrayList<>();
    for (BackupId id : ids) {
      List<IOException> failures = findFailures(id);
      // Its node may have deleted an expired backup meanwhile.
      if (!failures.isEmpty() && repository.listBackups().contains(id)) {
        failures.forEach(failure -> problems.add("backup=%s: %s".formatted(id, failure)));
      }
    }
    return problems;
  }

  private List<IOException> findFailures(BackupId id) {
    List<IOException> failures = new ArrayList<>();
    try {
      BackupManifest manifest = repository.readManifest(id);
      for (String digest : manifest.listChunkDigests()) {
        verifyOnce(
            id.getAuthor() + digest, () -> repository.readChunk(id.getAuthor(), digest), failures);
      }
      if (archiveFactory != null && !manifest.archiveIds().isEmpty()) {
        var archive =
            new ArchiveRepository(
                archiveFactory.openStorage(manifest.archiveUrl()), manifest.clusterId());
        for (ArchiveId archiveId : manifest.archiveIds()) {
          verifyOnce(
              manifest.archiveUrl() + archiveId, () -> archive.verifySegment(archiveId), failures);
        }
      }
    } catch (IOException e) {
      failures.add(e);
    }
    return failures;
  }

  private void verifyOnce(String objectName, ObjectCheck check, List<IOException> failures) {
    try {
      if (!intactObjects.contains(objectName)) {
        check.verifyObject();
        intactObjects.add(objectName);
      }
    } catch (IOException e) {
      failures.add(e);
    }
  }
}
