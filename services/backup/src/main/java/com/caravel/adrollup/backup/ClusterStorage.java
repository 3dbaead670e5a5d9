package com.caravel.adrollup.backup;

import com.caravel.adrollup.backup.storage.ObjectStorages;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.LineageState;
import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.store.archive.ArchiveRepository;
import com.caravel.adrollup.store.archive.ArchiveSettings;
import com.caravel.adrollup.transport.ObjectStorage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The backups and the archive, as one topology names them. Methods block.
 *
 * <p>Both locations have the {@link Claims} {@code lineages/CLUSTER_ID}, and belong to the highest
 * lineage there. A takeover claims its lineage before any of its nodes reads or writes an object.
 * So whoever selects objects to delete and then passes {@link #checkOwnership} has selected none
 * that a later lineage refers to, however long it pauses afterwards.
 */
public record ClusterStorage(Topology topology, ObjectStorage.Factory factory) {
  /** Uses the credentials in this process's environment. */
  public ClusterStorage(Topology topology) {
    this(topology, ObjectStorages::openStorage);
  }

  /** Returns a view with which backups continue while the archive is unreachable. */
  ClusterStorage withoutArchive() {
    return withArchiveUrl("");
  }

  ClusterStorage withArchiveUrl(String url) {
    return new ClusterStorage(
        topology.withSettings(topology.settings().with(ArchiveSettings.URL.key(), url)), factory);
  }

  public int getLineage() {
    return LineageState.read(topology.settings()).lineage();
  }

  /** Returns whether the operator has given up every earlier lineage. */
  public boolean isReclaimed() {
    return LineageState.read(topology.settings()).isReclaimed();
  }

  public boolean hasBackupUrl() {
    return !topology.settings().get(CommonSettings.BACKUP_URL).isEmpty();
  }

  public boolean hasArchiveUrl() {
    return !topology.settings().get(ArchiveSettings.URL).isEmpty();
  }

  public BackupRepository openBackups() throws IOException {
    return new BackupRepository(openLocation(CommonSettings.BACKUP_URL));
  }

  public ArchiveRepository openArchive() throws IOException {
    return new ArchiveRepository(openLocation(ArchiveSettings.URL), topology.getStorageClusterId());
  }

  /** Returns whether a later lineage has taken over. Throws if the cluster is a drill. */
  public boolean isSuperseded() throws IOException {
    return findNewestLineage() > getLineage();
  }

  /** Throws if the cluster is a drill, or if a later lineage has taken over. */
  public void checkOwnership() throws IOException {
    int newestLineage = findNewestLineage();
    if (newestLineage > getLineage()) {
      throw new IOException(
          "lineage=%d has taken over the backups and the archive from this cluster's lineage=%d"
              .formatted(newestLineage, getLineage()));
    }
  }

  boolean hasLineageClaim() throws IOException {
    for (Claims claims : openLineageClaims()) {
      if (!claims.listNumbers().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Ends the ownership of every existing lineage, and returns the new owner's. */
  int claimNextLineage(long token) throws IOException {
    int lineage = findNewestLineage() + 1;
    for (Claims claims : openLineageClaims()) {
      if (!claims.claimNumber(lineage, token)) {
        throw new IOException(
            "Another takeover has claimed lineage=%d meanwhile".formatted(lineage));
      }
    }
    return lineage;
  }

  private int findNewestLineage() throws IOException {
    int lineage = getLineage();
    for (Claims claims : openLineageClaims()) {
      lineage = claims.listNumbers().stream().reduce(lineage, Math::max);
    }
    return lineage;
  }

  private List<Claims> openLineageClaims() throws IOException {
    if (LineageState.read(topology.settings()).isDrill()) {
      throw new IOException(
          "cluster_id=%s is a drill, which changes neither backups nor the archive"
              .formatted(topology.clusterId()));
    }
    List<Claims> claims = new ArrayList<>();
    for (Setting<String> location : List.of(CommonSettings.BACKUP_URL, ArchiveSettings.URL)) {
      if (!topology.settings().get(location).isEmpty()) {
        claims.add(Claims.openLineages(openLocation(location), topology.clusterId()));
      }
    }
    return claims;
  }

  private ObjectStorage openLocation(Setting<String> location) throws IOException {
    String url = topology.settings().get(location);
    if (url.isEmpty()) {
      throw new IOException("The setting %s is empty".formatted(location.key()));
    }
    return factory.openStorage(url);
  }
}
