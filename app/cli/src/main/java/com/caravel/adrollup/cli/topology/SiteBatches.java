package com.caravel.adrollup.cli.topology;

import com.caravel.adrollup.cli.connection.OperatorConnections;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.server.sitelog.SiteLogFeature;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Asks the site nodes which batches they store, without a central node. */
final class SiteBatches {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_CONCURRENT_CALLS = 256;

  private SiteBatches() {}

  /** Returns the batches on the current and retired site nodes that answer. Blocks. */
  static Coverage fetchStoredCoverage(ClusterDirectory directory) {
    Topology topology = directory.readTopology();
    return Stream.concat(topology.nodes().stream(), topology.getRetiredNodes().stream())
        .filter(node -> node.role() == NodeRole.SITE)
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_CALLS, node -> fetchNodeCoverage(directory, node)))
        .reduce(Coverage.EMPTY, Coverage::union);
  }

  private static Coverage fetchNodeCoverage(ClusterDirectory directory, NodeSpec node) {
    try (ApiClient client =
        new ApiClient(
            OperatorConnections.createConfig(directory, List.of(node), Scope.MONITOR),
            REQUEST_TIMEOUT,
            Duration.ZERO)) {
      return Json.MAPPER
          .treeToValue(
              client.getJson(SiteLogFeature.BATCHES_PATH), SiteLogFeature.StoredBatches.class)
          .coverage();
    } catch (IOException e) {
      System.out.printf("%s does not list its batches: %s%n", node.name(), e.getMessage());
      return Coverage.EMPTY;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while calling node=" + node.name(), e);
    }
  }
}
