package com.caravel.adrollup.testing.simulation.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.TopologyService;
import com.caravel.adrollup.control.change.RaiseFeatureLevel;
import com.caravel.adrollup.control.change.RecordRetiredNodes;
import com.caravel.adrollup.control.change.RecoverGroup;
import com.caravel.adrollup.control.change.Step;
import com.caravel.adrollup.metadata.MetadataLog;
import com.caravel.adrollup.mirror.DiskRegistry;
import com.caravel.adrollup.model.Build;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.model.settings.FeatureLevel;
import com.caravel.adrollup.model.settings.ManagedSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.RetiredGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Envelope;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.StateFile;
import com.caravel.adrollup.transport.TopologyStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FeatureLevelTest {
  private static final Topology LEVEL_1 =
      Simulation.createTopology(List.of("east"), 1, createSettings(1));

  record OldBody(int count) {}

  record NewBody(int count, String addedProperty) {}

  private final Simulation simulation = new Simulation(1, LEVEL_1);
  private final NodeEnvironment node = simulation.getMachine("central-1").start();

  @Test
  void raisesTheLevelOnlyWhenEveryNodeSupportsIt() {
    ClusterObservation observation = simulation.await(createService(node).observeCluster());
    Map<String, Build> builds = new TreeMap<>();
    LEVEL_1.nodes().forEach(spec -> builds.put(spec.name(), Build.CURRENT));
    Step.Publish step = (Step.Publish) new RaiseFeatureLevel(3, builds).planStep(observation);
    assertThat(step.successor().settings().get(FeatureLevel.SETTING)).isEqualTo(3);

    builds.put("east-1", Build.RELEASE_0_1);
    builds.remove("east-2");
    builds.put("east-3", new Build("0.3.0", 2));
    assertThatThrownBy(() -> new RaiseFeatureLevel(3, builds).planStep(observation))
        .hasMessageContaining("east-1 runs 0.1.0, east-2 does not answer, east-3 runs 0.3.0");
    assertThatThrownBy(() -> ManagedSettings.checkAbsent(Set.of("feature_level")))
        .hasMessageContaining("raise-feature-level");
  }

  @Test
  void refusesAnUnsupportedOrLowerLevel() {
    Topology unsupported = LEVEL_1.withSettings(createSettings(FeatureLevel.LATEST + 1));
    assertThatThrownBy(() -> TopologyStore.open(node.loop(), node.disk(), unsupported))
        .isInstanceOf(UnsupportedFormatException.class);
    assertThatThrownBy(() -> simulation.await(node.topologyStore().install(unsupported)))
        .hasMessageContaining("Upgrade this node");

    Topology raised =
        simulation.await(node.topologyStore().install(LEVEL_1.withSettings(createSettings(2))));
    assertThatThrownBy(
            () ->
                simulation.await(
                    createService(node)
                        .publishTopology(raised.withSettings(createSettings(1)), true)))
        .hasMessageContaining("feature_level=1 is not between");
  }

  @Test
  void earlierReleasesRefuseADataDirectoryOnceThisBuildHasOpenedIt() throws IOException {
    StateFile<Topology> earlierFile = new StateFile<>("topology", 2, Topology.class);
    earlierFile.write(node.disk(), LEVEL_1);
    assertThat(TopologyStore.findEarlierReleaseTopology(node.disk())).isEqualTo(LEVEL_1);

    assertThat(TopologyStore.open(node.loop(), node.disk(), LEVEL_1).getTopology())
        .isEqualTo(LEVEL_1);

    assertThat(TopologyStore.findEarlierReleaseTopology(node.disk())).isNull();
    assertThatThrownBy(() -> earlierFile.read(node.disk()))
        .isInstanceOf(UnsupportedFormatException.class);
  }

  @Test
  void refusesToPublishAFieldOfALaterLevel() {
    Topology zoned =
        new TopologyBuilder(LEVEL_1).putNode(LEVEL_1.getNode("central-1").withZone("a")).build();

    assertThatThrownBy(() -> simulation.await(createService(node).publishTopology(zoned, true)))
        .hasMessageContaining("zone=a needs feature_level=3");
  }

  @Test
  void recoversAGroupThatWasRemovedAtLevel1() {
    Topology before = Simulation.createTopology(List.of("east", "west"), 1, createSettings(1));
    Topology removed =
        new TopologyBuilder(before)
            .retireGroup(before.groups().getLast(), Coverage.EMPTY)
            .putRetiredGroup(new RetiredGroup("west", "west", Coverage.EMPTY, List.of()))
            .build();
    Simulation upgraded = new Simulation(1, removed.withSettings(createSettings(2)));
    NodeEnvironment central = upgraded.getMachine("central-1").start();
    TopologyService service = createService(central);
    List<NodeSpec> formerNodes =
        before.groups().getLast().nodes().stream().map(before::getNode).toList();
    Step step =
        new RecordRetiredNodes("west", formerNodes)
            .planStep(upgraded.await(service.observeCluster()));
    Topology recorded =
        upgraded.await(central.topologyStore().install(((Step.Publish) step).successor()));

    assertThat(recorded.getRetiredNodes()).isEqualTo(formerNodes);
    ClusterObservation observation = upgraded.await(service.observeCluster());
    assertThatCode(() -> new RecoverGroup("west").planStep(observation)).doesNotThrowAnyException();
  }

  @Test
  void ignoresUnknownPropertiesInMessagesOnly() {
    NewBody body = new NewBody(3, "added");
    node.rpc()
        .register(
            new Endpoint<>("test", OldBody.class, NewBody.class, Access.CENTRAL),
            (_, request) ->
                CompletableFuture.completedFuture(
                    Message.of(new NewBody(request.body().count() + 1, "added"))));
    var response =
        simulation
            .getMachine("central-2")
            .start()
            .rpc()
            .call(
                "central-1",
                Lane.CONTROL,
                new Endpoint<>("test", NewBody.class, OldBody.class, Access.CENTRAL),
                Message.of(body),
                1_000);
    assertThat(simulation.await(response).body()).isEqualTo(new OldBody(4));
    assertThatThrownBy(() -> Json.fromBytes(ByteBuffer.wrap(Json.toBytes(body)), OldBody.class))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(
            () ->
                Envelope.decode(ByteBuffer.wrap(new byte[] {Envelope.CENTRAL_FORMAT_VERSION + 1})))
        .isInstanceOf(UnsupportedFormatException.class);
  }

  private static Settings createSettings(int level) {
    return Settings.DEFAULTS.with(FeatureLevel.SETTING.key(), Integer.toString(level));
  }

  private static TopologyService createService(NodeEnvironment environment) {
    try {
      return new TopologyService(
          environment, new DiskRegistry(environment), new MetadataLog(environment, () -> {}));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
