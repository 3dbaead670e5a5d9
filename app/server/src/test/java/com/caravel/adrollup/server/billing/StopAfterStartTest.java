package com.caravel.adrollup.server.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.node.NodeContext;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StopAfterStartTest {
  @Test
  void listsStatementsAfterTheLastNodeStopsAsSoonAsItIsReady(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, "http")) {
      for (String name : List.of("east-1", "east-2", "east-3", "central-1", "central-2")) {
        cluster.startNode(name, Features.ALL);
      }
      waitUntilReady(cluster.getContext("central-1"));
      waitUntilReady(cluster.getContext("central-2"));

      waitUntilReady(cluster.startNode("central-3", Features.ALL).getContext());
      cluster.stopNode("central-3");

      DocumentStore documents = cluster.getContext("central-1").getComponent(DocumentStore.class);
      assertThat(documents.readSnapshot().listIds("statement")).isEmpty();
    }
  }

  private static void waitUntilReady(NodeContext node) throws Exception {
    TestCluster.waitUntil(() -> node.collectNotReadyReasons().isEmpty());
  }
}
