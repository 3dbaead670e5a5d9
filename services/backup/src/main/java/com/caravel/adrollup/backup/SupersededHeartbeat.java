package com.caravel.adrollup.backup;

import com.caravel.adrollup.transport.ObjectStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * An object at {@code backup_url} that each running node of a superseded lineage keeps rewriting.
 * It catches a takeover from a cluster that was not lost. A stopped cluster writes none, so its
 * absence proves nothing. Methods block.
 */
public record SupersededHeartbeat(ClusterStorage storage) {
  private static final String DIRECTORY = "heartbeats";
  private static final int OBSERVED_POLL_COUNT = 3;

  /** Throws if an object changes within three polls of the backup schedule. */
  public void checkStopped() throws IOException, InterruptedException {
    List<ByteBuffer> tokens = readTokens();
    if (tokens.isEmpty()) {
      return;
    }
    Thread.sleep(
        OBSERVED_POLL_COUNT * BackupSettings.getPollIntervalMs(storage.topology().settings()));
    if (!tokens.equals(readTokens())) {
      throw new IOException(
          "Central nodes from before lineage=%d still run; stop them first"
              .formatted(storage.getLineage()));
    }
  }

  void writeToken(String nodeName, long token) throws IOException {
    storage
        .openBackups()
        .storage()
        .putObject(
            DIRECTORY + "/" + storage.getLineage() + "." + nodeName,
            ByteBuffer.allocate(Long.BYTES).putLong(token).array());
  }

  private List<ByteBuffer> readTokens() throws IOException {
    ObjectStorage objects = storage.openBackups().storage();
    List<ByteBuffer> tokens = new ArrayList<>();
    for (String name : objects.listNames(DIRECTORY)) {
      if (!name.endsWith(".tmp")) {
        tokens.add(ByteBuffer.wrap(objects.getObject(DIRECTORY + "/" + name)));
      }
    }
    return tokens;
  }
}
