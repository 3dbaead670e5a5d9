package com.caravel.adrollup.cli.backup;

import com.caravel.adrollup.billing.DeletionMonitor;
import com.caravel.adrollup.cli.topology.ChangeExecutor;
import com.caravel.adrollup.cli.topology.ControlClient;
import com.caravel.adrollup.model.settings.RetentionState;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;

/** Keeps the central nodes from releasing a fence while this command runs. */
final class DeletionLease implements AutoCloseable {
  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(DeletionMonitor.LEASE_MS / 6);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final Thread renewer;

  DeletionLease(ClusterDirectory directory) {
    renewer = Thread.ofVirtual().name("deletion-lease").start(() -> renewPeriodically(directory));
  }

  /** Returns once the central nodes have removed the expired days from the open voids. */
  static void awaitTrimming(ChangeExecutor executor) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(ControlClient.DELETION_CHECK_TIMEOUT);
    long signedVersion = 0;
    while (true) {
      Topology topology = executor.observeCluster().topology();
      if (!RetentionState.read(topology.settings()).hasUntrimmedVoids()) {
        return;
      } else if (Instant.now().isAfter(deadline)) {
        throw new IOException(
            "The days have expired, but are still in the open voids. The central nodes keep trying; see the logs of "
                + topology.getActiveShards().getFirst().replicas());
      } else if (topology.version() != signedVersion) {
        // An earlier release or a takeover may have published this version.
        new ControlClient(executor.getDirectory()).renewLease(topology);
        signedVersion = topology.version();
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  @Override
  public void close() {
    renewer.interrupt();
  }

  private static void renewPeriodically(ClusterDirectory directory) {
    try {
      while (true) {
        Thread.sleep(RENEWAL_INTERVAL);
        try {
          new ControlClient(directory).renewLease(directory.readTopology());
        } catch (IOException _) {
          // If the lease ends, the command publishes its fence again.
        }
      }
    } catch (InterruptedException _) {
      // The command has ended.
    }
  }
}
