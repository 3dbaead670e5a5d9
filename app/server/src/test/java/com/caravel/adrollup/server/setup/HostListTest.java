package com.caravel.adrollup.server.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.settings.FeatureLevel;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HostListTest {
  @Test
  void takesPortsOnlyAsSeparateFields() {
    assertThat(HostList.parse(List.of("east [::1] 8443 8444")).getNodes())
        .extracting(NodeSpec::url)
        .containsExactly("https://[::1]:8443");
    assertThatThrownBy(() -> HostList.parse(List.of("east 127.0.0.1:8443")))
        .hasMessageContaining("expected HOST HTTP_PORT RPC_PORT");
  }

  @Test
  void givesEachShardOneHostOfEachZone() {
    Topology topology =
        createTopology(
            "central:x", "central:x", "central:y", "central:z", "central:z", "central:y");

    assertThat(topology.shards())
        .extracting(Shard::replicas)
        .containsExactly(
            List.of("central-1", "central-3", "central-4"),
            List.of("central-2", "central-6", "central-5"));
    assertThat(topology.shards())
        .allMatch(shard -> topology.getZones(shard).equals(List.of("x", "y", "z")));
    assertThat(topology.settings().get(FeatureLevel.SETTING)).isEqualTo(FeatureLevel.LATEST);
    assertThat(HostList.parseNode("central-1", NodeRole.CENTRAL, "central:y host 1 2").zone())
        .isEqualTo("y");
  }

  @Test
  void refusesUnequalOrMissingZones() {
    assertThatThrownBy(() -> createTopology("central:x", "central:x", "central:y"))
        .hasMessageContaining("equally many");
    assertThatThrownBy(() -> createTopology("central:x", "central:y", "central"))
        .hasMessageContaining("a zone for every host");
    assertThatThrownBy(() -> createTopology("central:x", "central:y", "central:"))
        .hasMessageContaining("lacks a zone");
    assertThatThrownBy(() -> HostList.parseNode("east-1", NodeRole.SITE, "central:x host"))
        .hasMessageContaining("only a central node");
  }

  private static Topology createTopology(String... centralSites) {
    List<String> lines = new ArrayList<>(List.of("east e1", "east e2", "east e3"));
    for (String site : centralSites) {
      lines.add(site + " host" + lines.size());
    }
    return HostList.parse(lines).createTopology("test", Settings.DEFAULTS);
  }
}
