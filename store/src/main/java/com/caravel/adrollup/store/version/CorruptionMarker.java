package com.caravel.adrollup.store.version;

import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.StateFile;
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

  public static void delete(Disk disk) throws IOException {
    disk.delete(FILE.path());
    disk.syncDirectory(StoreDirectory.PATH);
  }

  public void write(Disk disk) throws IOException {
    FILE.write(disk, this);
  }

  static @Nullable CorruptionMarker read(Disk disk) throws IOException {
    return FILE.read(disk);
  }
}
