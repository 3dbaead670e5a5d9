package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.testing.history.run.GroupFaults.FaultKind;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Gives every site group and shard, concurrently, one fault after another. */
final class FaultSchedule {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** The faults of one role, repeated in a shuffled order. */
  private static final class Rotation {
    private final List<FaultKind> kinds;
    private int startedCount;

    Rotation(List<FaultKind> roleKinds, Random random) {
      kinds = new ArrayList<>(roleKinds);
      Collections.shuffle(kinds, random);
    }

    FaultKind takeNextKind() {
      return kinds.get(startedCount++ % kinds.size());
    }

    boolean hasUnusedKind() {
      return startedCount < kinds.size();
    }
  }

  private final ClusterDriver cluster;
  private final GroupFaults faults;
  private final Random random;
  private final Set<String> busyGroups = ConcurrentHashMap.newKeySet();

  FaultSchedule(ClusterDriver cluster, GroupFaults faults, long seed) {
    this.cluster = cluster;
    this.faults = faults;
    this.random = new Random(seed);
  }

  /** Runs while isActive, and until both roles have had every kind of fault. */
  void injectFaults(Duration meanInterval, BooleanSupplier isActive)
      throws IOException, InterruptedException {
    Rotation site = new Rotation(faults.listKinds(NodeRole.SITE), random);
    Rotation central = new Rotation(faults.listKinds(NodeRole.CENTRAL), random);
    try (TaskGroup tasks = new TaskGroup(Integer.MAX_VALUE)) {
      while (!tasks.hasFailed()
          && (isActive.getAsBoolean() || site.hasUnusedKind() || central.hasUnusedKind())) {
        for (Map.Entry<String, List<ClusterFile.Node>> group : listGroups().entrySet()) {
          Rotation rotation = group.getValue().getFirst().role() == NodeRole.SITE ? site : central;
          if ((isActive.getAsBoolean() || rotation.hasUnusedKind())
              && busyGroups.add(group.getKey())) {
            FaultKind kind = rotation.takeNextKind();
            long delayMs = random.nextLong(2 * meanInterval.toMillis() + 1);
            tasks.startTask(
                () -> {
                  Thread.sleep(delayMs);
                  faults.injectFault(kind, group.getValue());
                  busyGroups.remove(group.getKey());
                });
          }
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private Map<String, List<ClusterFile.Node>> listGroups() throws IOException {
    return cluster.readClusterFile().nodes().stream()
        .collect(Collectors.groupingBy(node -> node.site() + "/" + node.shard()));
  }
}
