package com.caravel.adrollup.testing.simulation.fault;

import com.caravel.adrollup.simulation.MemoryStorage;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;

/** Makes the archive unreachable from every node. */
public record ArchiveOutage() implements Fault {
  @Override
  public void inject(FaultInjector injector, SimulatedNode target) {
    MemoryStorage archive = injector.getCluster().getArchive();
    archive.setReachable(false);
    injector.scheduleRecovery(() -> archive.setReachable(true));
  }
}
