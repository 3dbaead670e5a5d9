package com.caravel.adrollup.store.version;

import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.UnreadableFileException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a store finds on its disk at startup.
 *
 * @param corruption the reason why the files cannot be used, in which case contents has none
 * @param unusableFileNames the files of a corrupt store, to be deleted once it is repaired
 */
public record Recovery(
    Contents contents, @Nullable String corruption, List<String> unusableFileNames) {
  /** The directory in which release 0.1.0 kept conflicts. */
  public static final String CONFLICT_DIRECTORY_NAME = "conflicts";

  /** Startup verifies the newest files up to this size. Reads and scrubs verify the rest. */
  private static final long VERIFIED_BYTES = 256 << 20;

  private static final Set<String> STATE_FILE_NAMES =
      Set.of(Manifest.FILE_NAME, CONFLICT_DIRECTORY_NAME, CorruptionMarker.FILE_NAME);

  /** Opens the files that the manifest names, and deletes all others. */
  public static Recovery recoverStore(StoreDirectory directory) throws IOException {
    Disk disk = directory.getDisk();
    disk.createDirectory(StoreDirectory.PATH);
    // A process that was killed may have renamed the manifest without making that durable.
    disk.syncDirectory(StoreDirectory.PATH);
    Manifest manifest = new Manifest(Progress.EMPTY, List.of(), List.of());
    try {
      manifest = Objects.requireNonNullElse(Manifest.FILE.read(disk), manifest);
      deleteUnusedFiles(disk, manifest);
      CorruptionMarker marker = CorruptionMarker.read(disk);
      if (marker == null) {
        verifyNewestFiles(disk, manifest, VERIFIED_BYTES);
      } else if (marker.isReadError()) {
        verifyNewestFiles(disk, manifest, Long.MAX_VALUE);
        CorruptionMarker.delete(disk);
      } else {
        return createCorrupt(disk, manifest, marker.description());
      }
      return new Recovery(manifest.openFiles(directory), null, List.of());
    } catch (IOException e) {
      return createCorrupt(disk, manifest, describeCorruption(e));
    }
  }

  /**
   * Describes a failure that shows a file to be corrupt, missing or unreadable, and rethrows any
   * other.
   */
  public static String describeCorruption(IOException failure) throws IOException {
    return switch (failure) {
      case NoSuchFileException missing -> "File %s is missing".formatted(missing.getFile());
      case CorruptFileException _, EOFException _ -> String.valueOf(failure.getMessage());
      case UnreadableFileException _ ->
          CorruptionMarker.describeReadError(String.valueOf(failure.getMessage()));
      default -> throw failure;
    };
  }

  private static Recovery createCorrupt(Disk disk, Manifest manifest, String corruption)
      throws IOException {
    return new Recovery(Contents.createEmpty(manifest.progress()), corruption, listDataFiles(disk));
  }

  private static List<String> listDataFiles(Disk disk) throws IOException {
    return disk.list(StoreDirectory.PATH).stream()
        .filter(name -> !STATE_FILE_NAMES.contains(name))
        .toList();
  }

  private static void deleteUnusedFiles(Disk disk, Manifest manifest) throws IOException {
    Set<String> unusedNames = new TreeSet<>(listDataFiles(disk));
    manifest.listFiles().forEach(entry -> unusedNames.remove(entry.name()));
    for (String name : unusedNames) {
      disk.delete(StoreDirectory.getPath(name));
    }
  }

  private static void verifyNewestFiles(Disk disk, Manifest manifest, long maxBytes)
      throws IOException {
    long remainingBytes = maxBytes;
    for (FileEntry entry : manifest.listFiles().reversed()) {
      if (entry.sizeBytes() <= remainingBytes) {
        Manifest.verifyFile(disk, entry);
        remainingBytes -= entry.sizeBytes();
      }
    }
  }
}
