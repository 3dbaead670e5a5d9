package com.caravel.adrollup.store.version;

import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.StateFile;
import com.caravel.adrollup.transport.UnreadableFileException;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What is known to be wrong with a store, and the file that keeps it across restarts. Startup
 * verifies only the newest files, and no checksum shows the wrong rows that reconciliation finds.
 *
 * @param description a problem whose file is unknown, which is all that format version 1 has
 * @param problemsByFile by the name of each corrupt, missing or unreadable file
 * @param problemsByDay by the start of each UTC day that has wrong rows
 */
public record CorruptionMarker(
    @Nullable String description,
    Map<String, String> problemsByFile,
    Map<Long, String> problemsByDay) {
  public static final CorruptionMarker NONE = new CorruptionMarker(null, Map.of(), Map.of());

  static final String FILE_NAME = "corrupt";

  private static final StateFile<CorruptionMarker> FILE =
      new StateFile<>(StoreDirectory.getPath(FILE_NAME), 2, CorruptionMarker.class);
  private static final String READ_ERROR_PREFIX = "Read error: ";

  public CorruptionMarker {
    problemsByFile =
        Collections.unmodifiableMap(
            new TreeMap<>(Objects.requireNonNullElse(problemsByFile, Map.of())));
    problemsByDay =
        Collections.unmodifiableMap(
            new TreeMap<>(Objects.requireNonNullElse(problemsByDay, Map.of())));
  }

  /** Returns the description of a read error. It may be transient, so a restart checks it. */
  public static String describeReadError(String problem) {
    return READ_ERROR_PREFIX + problem;
  }

  public static boolean isReadError(String problem) {
    return problem.startsWith(READ_ERROR_PREFIX);
  }

  /** Durably replaces the file, or deletes it if nothing is wrong. */
  public void write(Disk disk) throws IOException {
    if (equals(NONE)) {
      disk.delete(FILE.path());
      disk.syncDirectory(StoreDirectory.PATH);
    } else {
      FILE.write(disk, this);
    }
  }

  static CorruptionMarker read(Disk disk) throws IOException {
    try {
      return Objects.requireNonNullElse(FILE.read(disk), NONE);
    } catch (CorruptFileException | UnreadableFileException e) {
      // It may have recorded wrong rows, which verifying the files does not rule out.
      return new CorruptionMarker(e.toString(), Map.of(), Map.of());
    }
  }
}
