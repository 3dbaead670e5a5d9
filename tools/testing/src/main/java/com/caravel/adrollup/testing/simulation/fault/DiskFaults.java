package com.caravel.adrollup.testing.simulation.fault;

import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Faults of disks. */
final class DiskFaults {
  private static final int MAX_FREE_BYTES_WHEN_FULL = 6_000;
  private static final int RACE_DURATION_MS = 1_500;

  private DiskFaults() {}

  static void failNextSync(FaultInjector injector, SimulatedNode target) {
    SimulatedDisk disk = target.getMachine().getDisk();
    disk.setFailNextSync(true);
    injector.scheduleRecovery(Long.MAX_VALUE, () -> disk.setFailNextSync(false));
  }

  static void fillDisk(FaultInjector injector, SimulatedNode target) {
    SimulatedDisk disk = target.getMachine().getDisk();
    int freeBytes =
        injector.getRandom().nextInt(1 + injector.getRandom().nextInt(MAX_FREE_BYTES_WHEN_FULL));
    disk.setTotalBytes(disk.getTotalBytes() - disk.getUsableBytes() + freeBytes);
    injector.scheduleRecovery(() -> disk.setTotalBytes(SimulatedDisk.DEFAULT_TOTAL_BYTES));
  }

  static void stallDisk(FaultInjector injector, SimulatedNode target) {
    stallDiskFor(injector, target, injector.drawDurationMs());
  }

  static void flipBit(FaultInjector injector, SimulatedNode target) {
    damageFile(
        injector,
        target,
        (disk, path, sizeBytes) ->
            disk.flipBit(path, injector.getRandom().nextLong((long) sizeBytes * Byte.SIZE)));
  }

  static void deleteFile(FaultInjector injector, SimulatedNode target) {
    damageFile(injector, target, (disk, path, _) -> disk.loseFile(path));
  }

  static void installEmptyDisk(FaultInjector injector, SimulatedNode target) {
    replaceDisk(
        injector,
        target,
        new SimulatedDisk(injector.getRandom().nextLong()),
        injector.drawDurationMs());
  }

  static void installOldDisk(FaultInjector injector, SimulatedNode target) {
    SimulatedDisk oldDisk = target.getMachine().getDisk().copy();
    injector.scheduleStep(
        injector.drawDurationMs() + injector.drawDurationMs(),
        () -> replaceDisk(injector, target, oldDisk, injector.drawDurationMs()));
  }

  /**
   * Slows a random subset of the disks and links of target's group or shard, so that target can
   * lose its disk, restart and catch up within one write, with the steps in any order.
   */
  static void loseDiskDuringWrite(FaultInjector injector, SimulatedNode target) {
    RandomGenerator random = injector.getRandom();
    List<SimulatedNode> nodes = injector.getCluster().getReplicaSet(target);
    for (SimulatedNode node : nodes) {
      if (!node.equals(target) && random.nextInt(4) > 0) {
        int stallMs = random.nextInt(RACE_DURATION_MS);
        if (random.nextInt(6) == 0) {
          injector.scheduleStep(stallMs, () -> ProcessFaults.crashProcess(injector, node));
        }
        stallDiskFor(injector, node, stallMs);
      }
      for (SimulatedNode receiver : nodes) {
        if (random.nextInt(node.equals(target) ? 2 : 6) == 0) {
          NetworkFaults.delayLink(
              injector, node, receiver, random.nextInt(RACE_DURATION_MS), RACE_DURATION_MS);
        }
      }
      injector.sendBatch(node);
    }
    // A disk that lacks only this write catches up sooner than an empty one.
    SimulatedDisk replacement =
        random.nextInt(3) == 0
            ? new SimulatedDisk(random.nextLong())
            : target.getMachine().getDisk().copy();
    injector.scheduleStep(
        random.nextInt(RACE_DURATION_MS / 10), () -> replaceDisk(injector, target, replacement, 0));
  }

  private interface FileDamage {
    void apply(SimulatedDisk disk, String path, int sizeBytes) throws IOException;
  }

  private static void damageFile(FaultInjector injector, SimulatedNode target, FileDamage damage) {
    SimulatedDisk disk = target.getMachine().getDisk();
    List<Map.Entry<String, Integer>> files =
        disk.getFileSizes().entrySet().stream().filter(file -> file.getValue() > 0).toList();
    if (files.isEmpty()) {
      return;
    }
    Map.Entry<String, Integer> file = injector.getCluster().pickRandom(files);
    if (injector.tryDamage(target, file.getKey())) {
      try {
        damage.apply(disk, file.getKey(), file.getValue());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static void stallDiskFor(FaultInjector injector, SimulatedNode target, long durationMs) {
    target.getMachine().setDiskStalled(true);
    injector.scheduleRecovery(durationMs, () -> target.getMachine().setDiskStalled(false));
  }

  private static void replaceDisk(
      FaultInjector injector, SimulatedNode target, SimulatedDisk replacement, long downtimeMs) {
    if (injector.tryDamage(target, "disk replaced")) {
      target.getMachine().replaceDisk(replacement);
      injector.scheduleRecovery(downtimeMs, target::start);
    }
  }
}
