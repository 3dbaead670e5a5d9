package com.caravel.adrollup.backup;

import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskReserve;
import com.caravel.adrollup.transport.StateFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Keeps backups and document copies off a mount point whose share is missing. Methods block. */
final class MountCheck {
  /** The last backup_url at which this node has seen a backup. */
  private static final StateFile<String> FILE = new StateFile<>("backup-location", 1, String.class);

  private MountCheck() {}

  /** Throws if the backup_url of storage has no backup, although disk records that it had one. */
  static void checkLocation(ClusterStorage storage, Disk disk) throws IOException {
    String url = storage.topology().settings().get(CommonSettings.BACKUP_URL);
    boolean hadBackup = url.equals(readUrl(disk));
    boolean hasBackup = !storage.openBackups().listBackups().isEmpty();
    if (hadBackup && !hasBackup) {
      throw new IOException(
          "backup_url=%s has lost all its backups, so its share may not be mounted. Mount it, or set another backup_url"
              .formatted(url));
    } else if (hasBackup && !hadBackup) {
      writeUrl(disk, url);
    }
  }

  private static @Nullable String readUrl(Disk disk) throws IOException {
    try {
      return FILE.read(disk);
    } catch (CorruptFileException _) {
      return null;
    }
  }

  private static synchronized void writeUrl(Disk disk, String url) throws IOException {
    DiskReserve.writeFile(disk, FILE, url);
  }
}
