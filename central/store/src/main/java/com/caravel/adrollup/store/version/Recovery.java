package com.caravel.adrollup.store.version;

import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.dictionary.UnionFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.file.StoreReserve;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.UnreadableFileException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a store finds on its disk at startup.
 *
 * @param manifestProblem why the manifest cannot be read, in which case files has only sealed days
 * @param findings the corrupt files, and the days with wrong rows
 * @param storedMarker what the disk had recorded of them
 */
public record Recovery(
    OpenedFiles files,
    @Nullable String manifestProblem,
    CorruptionMarker findings,
    CorruptionMarker storedMarker) {
  /** The directory in which release 0.1.0 kept conflicts. */
  public static final String CONFLICT_DIRECTORY_NAME = "conflicts";

  /** Starts the names of imported files. Startup keeps them, so that an import can resume. */
  public static final String STAGED_PREFIX = "copy-";

  /** Startup verifies the newest files up to this size. Reads and scrubs verify the rest. */
  private static final long VERIFIED_BYTES = 256 << 20;

  private static final Set<String> STATE_FILE_NAMES =
      Set.of(
          Manifest.FILE_NAME,
          CONFLICT_DIRECTORY_NAME,
          CorruptionMarker.FILE_NAME,
          ManifestFile.MARKER_NAME,
          StoreReserve.FILE_NAME,
          UnionFile.FILE_NAME);

  /** Opens the intact files that the manifest names, and deletes those that it does not name. */
  public static Recovery recoverStore(StoreDirectory directory, ManifestFile manifestFile)
      throws IOException {
    Disk disk = directory.getDisk();
    disk.createDirectory(StoreDirectory.PATH);
    // A process that was killed may have renamed the manifest without making that durable.
    disk.syncDirectory(StoreDirectory.PATH);
    directory.reserve().recoverFile();
    CorruptionMarker marker = CorruptionMarker.read(disk);
    Manifest manifest;
    String manifestProblem = null;
    try {
      manifest = manifestFile.readManifest();
    } catch (IOException e) {
      manifestProblem = describeCorruption(e);
      manifest = manifestFile.salvageSealedDays();
    }
    if (manifestProblem == null) {
      manifestFile.repairFiles();
      deleteUnusedFiles(disk, manifest);
    }
    return openFiles(directory, manifest, manifestProblem, marker);
  }

  private static Recovery openFiles(
      StoreDirectory directory,
      Manifest manifest,
      @Nullable String manifestProblem,
      CorruptionMarker marker)
      throws IOException {
    Disk disk = directory.getDisk();
    Map<String, String> problemsByFile = new TreeMap<>(marker.problemsByFile());
    Map<Long, String> problemsByDay = new TreeMap<>(marker.problemsByDay());
    String problem = marker.description();
    boolean hasUnlocatedReadError = problem != null && CorruptionMarker.isReadError(problem);
    if (problem != null && !hasUnlocatedReadError) {
      manifest.listFileNames().stream()
          .filter(problem::contains)
          .findFirst()
          .ifPresentOrElse(
              name -> problemsByFile.put(name, problem),
              () -> manifest.listDays().forEach(day -> problemsByDay.put(day, problem)));
    }
    if (hasUnlocatedReadError) {
      disk.delete(StoreDirectory.getPath(UnionFile.FILE_NAME));
    }
    verifyFiles(
        disk, manifest, hasUnlocatedReadError ? Long.MAX_VALUE : VERIFIED_BYTES, problemsByFile);
    OpenedFiles files =
        OpenedFiles.openIntact(directory, manifest, problemsByFile.keySet(), List.of());
    problemsByFile.putAll(files.problemsByFile());
    return new Recovery(
        files, manifestProblem, new CorruptionMarker(null, problemsByFile, problemsByDay), marker);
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

  /** Deletes the data files that neither manifest names nor an import has staged. Blocks. */
  public static void deleteUnusedFiles(Disk disk, Manifest manifest) throws IOException {
    Set<String> usedNames = manifest.listFileNames();
    for (String name : disk.list(StoreDirectory.PATH)) {
      if (!usedNames.contains(name)
          && !STATE_FILE_NAMES.contains(name)
          && !name.startsWith(STAGED_PREFIX)
          && !name.startsWith(DuplicatedStateFile.NAME_PREFIX)
          && !name.startsWith(ManifestFile.HISTORY_PREFIX)) {
        disk.delete(StoreDirectory.getPath(name));
      }
    }
  }

  /**
   * Verifies the newest files up to maxBytes, and those whose read error may have been transient.
   */
  private static void verifyFiles(
      Disk disk, Manifest manifest, long maxBytes, Map<String, String> problemsByFile)
      throws IOException {
    long remainingBytes = maxBytes;
    for (FileEntry entry : manifest.listFiles().reversed()) {
      String problem = problemsByFile.get(entry.name());
      if (problem == null
          ? entry.sizeBytes() <= remainingBytes
          : CorruptionMarker.isReadError(problem)) {
        remainingBytes -= entry.sizeBytes();
        try {
          Manifest.verifyFile(disk, entry);
          problemsByFile.remove(entry.name());
        } catch (IOException e) {
          problemsByFile.put(entry.name(), describeCorruption(e));
        }
      }
    }
  }
}
