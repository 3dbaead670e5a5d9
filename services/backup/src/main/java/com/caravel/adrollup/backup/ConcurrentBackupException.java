package com.caravel.adrollup.backup;

import java.io.IOException;

/** Another replica has written, or is writing, a backup with the same or a later sequence. */
final class ConcurrentBackupException extends IOException {
  private static final long serialVersionUID = 1;

  ConcurrentBackupException(BackupId id, BackupId otherId) {
    super("backup=%s conflicts with the concurrent backup=%s".formatted(id, otherId));
  }
}
