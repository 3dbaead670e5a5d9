package com.caravel.adrollup.server.replica;

import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the home replica of release 0.1.0: a derived copy of rows that the shards also store. */
final class ObsoleteFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(ObsoleteFiles.class);
  private static final String HOME_DIRECTORY = "home";

  /** Files are at {@code home/STORE/DIRECTORY/FILE}. */
  private static final int HOME_DEPTH = 3;

  private ObsoleteFiles() {}

  /** Deletes the files in the background. After a failure, the node's next start tries again. */
  static void startDeletion(NodeEnvironment environment) {
    Disk disk = environment.disk();
    var _ =
        environment
            .loop()
            .offload(
                WorkerPool.BACKGROUND,
                () -> {
                  // The marker goes first, so that release 0.1.0 never opens a partly deleted
                  // store.
                  disk.delete("home-store");
                  disk.delete("reconciled-home");
                  disk.syncDirectory("");
                  deleteTree(disk, HOME_DIRECTORY, HOME_DEPTH);
                  return true;
                })
            .exceptionally(
                failure -> {
                  LOGGER.warn("Cannot delete the obsolete directory={}", HOME_DIRECTORY, failure);
                  return false;
                });
  }

  private static void deleteTree(Disk disk, String path, int depth) throws IOException {
    if (depth > 0) {
      for (String name : disk.list(path)) {
        deleteTree(disk, path + '/' + name, depth - 1);
      }
    }
    disk.delete(path);
  }
}
