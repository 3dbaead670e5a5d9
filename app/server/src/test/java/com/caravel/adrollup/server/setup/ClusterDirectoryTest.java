package com.caravel.adrollup.server.setup;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.GroupState;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.RetiredGroup;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirectoryTest {
  @Test
  void findsAndUpdatesTheNodesOfAGroupThatWasRemovedAtLevel1(@TempDir Path root)
      throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    List<String> names = List.of("west-1", "west-2", "west-3");
    List<NodeSpec> nodes =
        names.stream()
            .map(name -> new NodeSpec(name, NodeRole.SITE, 1, name + ":1", "http://" + name))
            .toList();
    for (String name : names) {
      Files.createDirectories(directory.getNodeConfigFile(name).getParent());
      Files.createFile(directory.getNodeConfigFile(name));
    }
    SiteGroup group = new SiteGroup("west", "west", names, GroupState.ACTIVE);
    Topology before = new Topology("test", 1, nodes, List.of(group), List.of(), Settings.DEFAULTS);
    // At level 1, earlier releases recorded no nodes.
    Topology removed =
        new TopologyBuilder(before)
            .retireGroup(group, Coverage.EMPTY)
            .putRetiredGroup(new RetiredGroup("west", "west", Coverage.EMPTY, List.of()))
            .build();
    directory.writeTopology(before);
    directory.writeTopology(removed);

    assertThat(directory.readTopology().getRetiredNodes()).isEmpty();
    assertThat(directory.readFormerNodes("west")).isEqualTo(nodes);
    assertThat(directory.readFormerNodes("east")).isEmpty();

    Topology recorded =
        new TopologyBuilder(removed)
            .putRetiredGroup(new RetiredGroup("west", "west", Coverage.EMPTY, nodes))
            .build();
    directory.writeTopology(recorded);
    directory.writeTopologyOfRetiredNodes("west");

    assertThat(directory.getNodeConfigFile("west-2").resolveSibling("topology.json"))
        .hasSameBinaryContentAs(directory.getTopologyFile());
  }
}
