package com.caravel.adrollup.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.MemoryStorage;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LocationOwnerTest {
  private final MemoryStorage objects = new MemoryStorage();
  private final BackupRepository repository = new BackupRepository(objects);
  private final Topology first = OwnershipRun.createStorage(objects).topology();
  private final Topology second =
      new Topology(
          "second",
          first.version(),
          first.nodes(),
          first.groups(),
          first.shards(),
          first.settings(),
          first.dataLosses(),
          first.retiredGroups(),
          Schema.BUILT_IN);

  @Test
  void secondClusterNeitherWritesNorImportsBeforeTheFirstBackup() throws IOException {
    new LocationOwner(repository, first).claimLocation(1);
    Set<String> keys = Set.copyOf(objects.getObjects().keySet());

    assertThatThrownBy(() -> new LocationOwner(repository, second).claimLocation(2))
        .hasMessageContaining("belongs to another cluster");
    assertThatThrownBy(() -> new StoredDocuments(repository).addNewestBackups(second))
        .hasMessageContaining("belongs to another cluster");
    new LocationOwner(repository, first).claimLocation(3);
    assertThat(objects.getObjects().keySet()).isEqualTo(keys);
  }

  @Test
  void locationOfAnEarlierReleaseBelongsToTheClusterOfItsBackups() throws IOException {
    new ModelCluster(OwnershipRun.createStorage(objects), List.of()).writeBackup(1);

    assertThatThrownBy(() -> new LocationOwner(repository, second).claimLocation(1))
        .hasMessageContaining("cluster_id=" + first.clusterId());
    new LocationOwner(repository, first).claimLocation(2);
  }

  @Test
  void atMostOneOfTwoConcurrentClustersBecomesTheOwner() {
    Set<String> allOwners = new HashSet<>();
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      var storage = new InterleavedStorage(new MemoryStorage(), random, _ -> {});
      Set<String> owners = new HashSet<>();
      for (int step = 0; step < 10; step++) {
        Topology topology = random.nextBoolean() ? first : second;
        int token = step;
        storage.startTask(
            "claim-" + token,
            () -> {
              new LocationOwner(new BackupRepository(storage), topology).claimLocation(token);
              owners.add(topology.clusterId());
            });
        storage.runStep();
      }
      while (storage.runStep()) {
        // Paused claims end.
      }
      assertThat(owners).as("seed=%d", seed).hasSizeLessThan(2);
      allOwners.addAll(owners);
    }
    assertThat(allOwners).hasSize(2);
  }
}
