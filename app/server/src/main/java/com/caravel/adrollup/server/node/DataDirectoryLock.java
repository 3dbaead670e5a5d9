package com.caravel.adrollup.server.node;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Keeps a second process out of a data directory. The operating system releases it at a crash. */
public final class DataDirectoryLock {
  private DataDirectoryLock() {}

  /** Returns the open lock file, or throws if another process holds the lock. */
  public static Closeable acquireLock(Path dataDirectory) throws IOException {
    FileChannel channel =
        FileChannel.open(
            dataDirectory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() == null) {
        throw new OverlappingFileLockException();
      }
      return channel;
    } catch (OverlappingFileLockException e) {
      channel.close();
      throw new IOException("another node is using the directory " + dataDirectory, e);
    }
  }
}
