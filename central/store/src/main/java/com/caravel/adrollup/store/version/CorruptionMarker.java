package com.caravel.adrollup.store.version;

import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.StateFile;
import com.caravel.adrollup.transport.UnreadableFileException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The file that keeps a store corrupt across restarts. Startup verifies only the newest files, and
 * no checksum shows the wrong rows that reconciliation finds.
 */
public record CorruptionMarker(String description) {
  static final String FILE_NAME = "corrupt";

  private static final StateFile<CorruptionMarker> FILE =
      new StateFile<>(StoreDirectory.getPath(FILE_NAME), 1, CorruptionMarker.class);

  private static final String READ_ERROR_PREFIX = "Read error: ";

  /** Returns the description of a read error. It may be transient, so a restart checks it. */
  public static String describeReadError(String problem) {
    return READ_ERROR_PREFIX + problem;
  }

  public static void delete(Disk disk) throws IOException {
    disk.delete(FILE.path());
    disk.syncDirectory(StoreDirectory.PATH);
  }

  public void write(Disk disk) throws IOException {
    FILE.write(disk, this);
  }

  boolean isReadError() {
    return description.startsWith(READ_ERROR_PREFIX);
  }

  static @Nullable CorruptionMarker read(Disk disk) throws IOException {
    try {
      return FILE.read(disk);
    } catch (UnreadableFileException e) {
      // It may have recorded wrong rows, which verifying the files does not rule out.
      return new CorruptionMarker(e.toString());
    }
  }
}
