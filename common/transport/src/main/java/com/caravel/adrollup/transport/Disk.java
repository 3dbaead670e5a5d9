package com.caravel.adrollup.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A node's data directory. Paths are relative and separated by slashes; the root is "". Methods
 * block, so protocol code calls them from a worker pool. Thread-safe.
 *
 * <p>File contents survive a power loss after {@link DiskFile#sync}. Creating, renaming or deleting
 * a file survives it after {@link #syncDirectory} of the file's directory.
 */
public interface Disk {
  /** The {@link #getWriteDelayMs} above which a disk counts as stalled. */
  long STALL_TIMEOUT_MS = 10_000;

  /** Creates an empty file, replacing any file at path. */
  DiskFile create(String path) throws IOException;

  /** Opens an existing file for reading and appending, or throws NoSuchFileException. */
  DiskFile open(String path) throws IOException;

  /**
   * Opens an existing file for large reads that neither use nor fill the page cache, if possible.
   */
  default DiskFile openUncached(String path) throws IOException {
    return open(path);
  }

  /** Maps the file's present contents read-only. The mapping outlives deletion of the file. */
  MappedFile map(String path) throws IOException;

  /**
   * Maps a new file of byteCount zeros for reading and writing. The file is deleted from path at
   * once, and its space is freed when the mapping is closed.
   */
  MappedFile mapTemporary(String path, long byteCount) throws IOException;

  /** Returns the sorted names of the entries of directory; empty if it does not exist. */
  List<String> list(String directory) throws IOException;

  /** Returns whether path exists, or throws UncheckedIOException if that cannot be determined. */
  boolean exists(String path);

  /** Deletes a file or an empty directory, if it exists. */
  void delete(String path) throws IOException;

  /** Atomically renames a file within its directory, replacing any file at targetPath. */
  void rename(String sourcePath, String targetPath) throws IOException;

  /** Creates directory and its parents, durably, unless they exist. */
  void createDirectory(String directory) throws IOException;

  void syncDirectory(String directory) throws IOException;

  long getUsableBytes() throws IOException;

  long getTotalBytes() throws IOException;

  /**
   * Returns the longest time by which a pending read or write exceeds what its size explains, or 0.
   * Does not block.
   */
  long getWriteDelayMs();

  default boolean isStalled() {
    return getWriteDelayMs() > STALL_TIMEOUT_MS;
  }

  default byte[] readAll(String path) throws IOException {
    try (DiskFile file = open(path)) {
      return file.readAll();
    }
  }

  /** Durably replaces the file at path; a crash leaves either the old or the new contents. */
  default void writeAtomically(String path, byte[] contents) throws IOException {
    String temporaryPath = path + ".tmp";
    try (DiskFile file = create(temporaryPath)) {
      file.append(ByteBuffer.wrap(contents));
      file.sync();
    }
    rename(temporaryPath, path);
    syncDirectory(getParent(path));
  }

  /** Returns the directory that contains path. */
  static String getParent(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }
}
