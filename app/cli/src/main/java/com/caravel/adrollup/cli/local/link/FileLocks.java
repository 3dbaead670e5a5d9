package com.caravel.adrollup.cli.local.link;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Serializes changes to a local cluster's files among threads and processes. */
public final class FileLocks {
  /** A change to files. */
  public interface Action {
    void run() throws IOException;
  }

  private FileLocks() {}

  /**
   * Runs action while holding lockFile. The monitor is needed because file locks are per process.
   */
  public static synchronized void runExclusively(Path lockFile, Action action) throws IOException {
    try (FileChannel channel =
            FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock _ = channel.lock()) {
      action.run();
    }
  }
}
