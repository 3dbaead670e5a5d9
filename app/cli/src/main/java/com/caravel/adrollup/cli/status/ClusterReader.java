package com.caravel.adrollup.cli.status;

import com.caravel.adrollup.cli.connection.ConnectionOptions;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.client.ConnectionConfig;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.auth.TokenIssuer;
import com.caravel.adrollup.server.health.ClusterStatus;
import com.caravel.adrollup.server.health.NodeStatus;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Discovers a cluster's nodes from any of them, and calls them one by one. */
record ClusterReader(ConnectionConfig connection) {
  static final int MAX_CONCURRENT_CALLS = 32;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(8);
  private static final String CLUSTER_STATUS_PATH = "/v1/cluster/status";

  /** Connects to the central nodes only. With --data-dir it has the admin token. */
  static ClusterReader createForAdmin(ConnectionOptions options) throws IOException {
    return new ClusterReader(options.createConfig(NodeRole.CENTRAL, Scope.ADMIN));
  }

  /** Connects to the central nodes and, should none answer, to the site nodes. */
  static ClusterReader createForMonitoring(ConnectionOptions options) throws IOException {
    ConnectionConfig connection = options.createConfig(NodeRole.CENTRAL, Scope.MONITOR);
    Path dataDirectory = options.getDataDirectory();
    List<NodeSpec> knownNodes =
        dataDirectory == null || !isSafeForSites(connection)
            ? List.of()
            : new ClusterDirectory(dataDirectory).readTopology().nodes();
    return new ClusterReader(
        connection.withUrls(
            Stream.concat(
                    connection.urls().stream(),
                    knownNodes.stream().map(node -> URI.create(node.url())))
                .distinct()
                .toList()));
  }

  Topology fetchTopology() throws IOException, InterruptedException {
    try (ApiClient client = createClient(connection)) {
      return fetchTopology(client);
    }
  }

  private static Topology fetchTopology(ApiClient client) throws IOException, InterruptedException {
    return Json.convertMessage(client.getJson("/v1/topology"), Topology.class);
  }

  /**
   * Takes a central node's view of all nodes, and directly asks those that it did not reach. If
   * that node is on the smaller side of a partition, it takes the view of one on the other side.
   */
  ClusterView fetchView() throws IOException, InterruptedException {
    try (ApiClient client = createClient(connection)) {
      Topology topology = fetchTopology(client);
      ClusterStatus cluster;
      try {
        cluster = Json.convertMessage(client.getJson(CLUSTER_STATUS_PATH), ClusterStatus.class);
      } catch (IOException e) {
        cluster = ClusterStatus.listMembers(topology);
      }
      ClusterView view = completeView(cluster, topology);
      List<NodeView> centralNodes =
          view.getNodes(topology.getCentralNodes().stream().map(NodeSpec::name).toList());
      List<NodeView> cutOffNodes = centralNodes.stream().filter(NodeView::isCutOff).toList();
      if (cutOffNodes.size() > centralNodes.stream().filter(node -> node.error() == null).count()) {
        try {
          NodeSpec other = topology.getCurrentOrRetiredNode(cutOffNodes.getFirst().name());
          return completeView(
              Json.convertMessage(callNode(other, "GET", CLUSTER_STATUS_PATH), ClusterStatus.class),
              topology);
        } catch (IOException _) {
          // That node has failed meanwhile, so the first view is the only one.
        }
      }
      return view;
    }
  }

  private ClusterView completeView(ClusterStatus cluster, Topology topology) {
    return new ClusterView(
        topology,
        cluster.nodes().stream()
            .gather(
                Gatherers.mapConcurrent(
                    MAX_CONCURRENT_CALLS, member -> completeMember(member, topology)))
            .toList());
  }

  JsonNode callNode(NodeSpec node, String method, String path) throws IOException {
    try (ApiClient client = createClient(connection.withUrls(List.of(URI.create(node.url()))))) {
      return client.sendRequest(ApiRequest.of(method, path)).parseJson();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while calling node=" + node.name());
    }
  }

  private NodeView completeMember(ClusterStatus.Member member, Topology topology) {
    NodeSpec node = topology.findNode(member.name());
    if (member.status() != null || node == null) {
      return new NodeView(member.name(), member.status(), member.error());
    }
    if (node.role() == NodeRole.SITE && !isSafeForSites(connection)) {
      return new NodeView(
          member.name(),
          null,
          "%s; only a monitor token is sent to a site node directly".formatted(member.error()));
    }
    try {
      return new NodeView(
          member.name(),
          Json.convertMessage(callNode(node, "GET", "/v1/status"), NodeStatus.class),
          member.error());
    } catch (IOException e) {
      return new NodeView(member.name(), null, e.getMessage());
    }
  }

  private static ApiClient createClient(ConnectionConfig config) throws IOException {
    return new ApiClient(config, REQUEST_TIMEOUT, Duration.ZERO);
  }

  /** A compromised site node could use any token that it receives. */
  private static boolean isSafeForSites(ConnectionConfig config) {
    return !TokenIssuer.mayReadReports(config.tokenSupplier().get());
  }
}
