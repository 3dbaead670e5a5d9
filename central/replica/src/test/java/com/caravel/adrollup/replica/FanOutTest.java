package com.caravel.adrollup.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.mirror.MirrorProtocol;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import com.caravel.adrollup.transport.Envelope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The messages and bytes between mirrors and the replicas of many shards. */
class FanOutTest {
  private static final List<String> ZONES = List.of("x", "y", "z");

  @Test
  void sendsSmallResponsesTwiceASecond() {
    var fixture = new ReplicationFixture(1, 8, Settings.DEFAULTS);
    fixture.writeFor(2_000);
    AtomicLong messageCount = new AtomicLong();
    fixture
        .simulation
        .getNetwork()
        .setListener((_, request, _) -> messageCount.addAndGet(isFreshRead(request) ? 1 : 0));

    assertThat(fixture.writeFor(10_000)).isLessThan(1_500);

    double responsesPerReplicaSecond = messageCount.get() / 2.0 / 24 / 10;
    assertThat(responsesPerReplicaSecond).isBetween(1.5, 2.1);
    fixture.awaitConvergence(3_000);
  }

  @Test
  void sendsEachBatchIntoAZoneOnce() {
    var fixture = new ReplicationFixture(2, 4, Settings.DEFAULTS, ZONES);
    long startBytes = sumMirrorBytes(fixture).values().stream().reduce(0L, Long::sum);
    fixture.writeBurst(1_000);
    fixture.simulation.runFor(1_000);
    fixture.awaitConvergence(10_000);

    // The zone of the mirror gets the batches from the site.
    long crossZoneBytes = sumMirrorBytes(fixture).values().stream().reduce(0L, Long::sum);
    assertThat((double) (crossZoneBytes - startBytes) / fixture.getSavedBytes())
        .isBetween(1.9, 2.2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "y", "z"})
  void staysFreshWhileAZoneIsPaused(String zone) {
    var fixture = new ReplicationFixture(3, 8, Settings.DEFAULTS, ZONES);
    fixture.writeFor(2_000);
    fixture.centralNodes.stream()
        .filter(name -> fixture.simulation.getTopology().getNode(name).zone().equals(zone))
        .forEach(name -> fixture.setPaused(name, true));

    assertThat(fixture.writeFor(5_000)).isLessThan(3_500);
    assertThat(fixture.writeFor(3_000)).isLessThan(1_500);
    fixture.awaitConvergence(3_000);
  }

  @Test
  void keepsItsMirrorWhenAShardStopsFolding() {
    var fixture = new ReplicationFixture(4, 2, Settings.DEFAULTS);
    Topology initial = fixture.simulation.getTopology();
    List<String> names = List.of("child-1", "child-2", "child-3");
    var child =
        new Shard(2, initial.getShard(0).range().split(2).getFirst(), names, ShardState.JOINING);
    var builder = new TopologyBuilder(initial).putShard(child);
    for (String name : names) {
      builder.putNode(new NodeSpec(name, NodeRole.CENTRAL, 1, name + ":1", "http://" + name));
    }
    Topology joining = builder.build();
    names.forEach(name -> fixture.simulation.addMachine(name, joining));
    var store = fixture.getEnvironment(fixture.getCandidate(0)).topologyStore();
    fixture.simulation.await(store.install(joining));
    fixture.writeFor(4_000);
    long backlogBytes = getBacklogBytes(fixture);

    var _ = store.install(new TopologyBuilder(joining).removeShard(child).build());

    assertThat(fixture.writeFor(4_000)).isLessThan(1_000);
    assertThat(getBacklogBytes(fixture)).isEqualTo(backlogBytes);
    fixture.awaitConvergence(2_000);
  }

  private static long getBacklogBytes(ReplicationFixture fixture) {
    var status = fixture.getMirrorStatus(fixture.getCandidate(0));
    return status.trafficByGroup().get(ReplicationFixture.SITE).backlogBytes();
  }

  private static Map<String, Long> sumMirrorBytes(ReplicationFixture fixture) {
    Map<String, Long> bytesByZone = new TreeMap<>();
    for (String name : fixture.centralNodes) {
      fixture
          .getEnvironment(name)
          .rpc()
          .getCrossZoneTraffic()
          .getSentBytes()
          .forEach(
              (key, byteCount) ->
                  bytesByZone.merge(
                      key.zone(), key.service().equals("mirror") ? byteCount : 0, Long::sum));
    }
    return bytesByZone;
  }

  private static boolean isFreshRead(ByteBuffer request) {
    try {
      return Envelope.decode(request.duplicate())
          .subject()
          .equals(MirrorProtocol.READ_FRESH.name());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
