package com.caravel.adrollup.cli.topology;

import com.caravel.adrollup.billing.DeletionGate;
import com.caravel.adrollup.cli.connection.OperatorConnections;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.model.Build;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.AutomaticSuccessors;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.reconcile.StatementGate;
import com.caravel.adrollup.server.health.ClusterStatus;
import com.caravel.adrollup.server.health.NodeStatus;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.server.topology.TopologyFeature;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Calls a cluster's central nodes, with the operator's keys. */
public record ControlClient(ClusterDirectory directory) {
  public static final Duration DELETION_CHECK_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(5);

  /** Observes the cluster, and keeps the directory's topology current. */
  ClusterObservation observeCluster() throws IOException, InterruptedException {
    ClusterObservation observation =
        Json.MAPPER.readValue(
            sendRequest(ApiRequest.of("GET", TopologyFeature.OBSERVATION_PATH)),
            ClusterObservation.class);
    storeTopology(observation.topology());
    return observation;
  }

  /** Returns the builds of the nodes that answer a central node. */
  Map<String, Build> fetchBuilds() throws IOException, InterruptedException {
    return fetchStatuses().stream().collect(Collectors.toMap(NodeStatus::name, NodeStatus::build));
  }

  /** Returns the statuses of the nodes that answer a central node. */
  public List<NodeStatus> fetchStatuses() throws IOException, InterruptedException {
    ClusterStatus cluster =
        Json.convertMessage(
            Json.MAPPER.readTree(sendRequest(ApiRequest.of("GET", "/v1/cluster/status"))),
            ClusterStatus.class);
    return cluster.nodes().stream().flatMap(member -> Stream.ofNullable(member.status())).toList();
  }

  void publishTopology(Topology signed, boolean skipVote, boolean discardUnbilled)
      throws IOException, InterruptedException {
    if (!skipVote) {
      renewLease(signed);
    }
    String path =
        "%s?%s=%s"
                .formatted(
                    TopologyFeature.TOPOLOGY_PATH, TopologyFeature.SKIP_VOTE_PARAMETER, skipVote)
            + (discardUnbilled ? "&" + TopologyFeature.DISCARD_UNBILLED_PARAMETER + "=true" : "");
    ApiRequest request =
        ApiRequest.of("PUT", path)
            .withBody("application/json", Json.toBytes(signed))
            .asIdempotent();
    boolean deletes =
        !DeletionGate.Deletion.listBetween(directory.readTopology().settings(), signed.settings())
            .isEmpty();
    var _ = deletes ? sendDeletionCheck(request) : sendRequest(request);
    storeTopology(signed);
  }

  /** Lets the central nodes end the deletions that signed leaves unfinished, if there are any. */
  public void renewLease(Topology signed) throws IOException, InterruptedException {
    List<String> signatures =
        AutomaticSuccessors.listSuccessors(signed).stream()
            .map(successor -> directory.signTopology(successor).settings().get(Topology.SIGNATURE))
            .toList();
    if (!signatures.isEmpty()) {
      byte[] body = Json.toBytes(new TopologyFeature.Lease(signed, signatures));
      var _ =
          sendRequest(
              ApiRequest.of("PUT", TopologyFeature.LEASE_PATH)
                  .withBody("application/json", body)
                  .asIdempotent());
    }
  }

  /**
   * Sends a request that assesses a deletion, which can take minutes. Returns the response body.
   */
  public String sendDeletionCheck(ApiRequest request) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + DELETION_CHECK_TIMEOUT.toNanos();
    while (true) {
      try {
        return sendRequest(request, DELETION_CHECK_TIMEOUT);
      } catch (ApiException e) {
        if (e.getCode().equals(DeletionGate.UNBILLED_AMOUNTS)) {
          throw createUnbilledError(e.getDetail());
        }
        // With this code, the search for re-stamped copies continues in the background.
        if (!e.getCode().equals(StatementGate.NOT_RECONCILED)
            || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        System.err.println(e.getMessage());
        Thread.sleep(Duration.ofSeconds(1));
      }
    }
  }

  /** Returns the error of a refused deletion; see {@link DeletionGate.Deletion#findRefusal}. */
  public static IllegalArgumentException createUnbilledError(String refusal) {
    return new IllegalArgumentException(refusal + ", or pass --discard-unbilled");
  }

  private void storeTopology(Topology published) throws IOException {
    // The next version is derived from this one, so a node must not be able to alter it.
    directory.verifyTopology(published);
    if (published.version() > directory.readTopology().version()) {
      directory.writeTopology(published);
    }
  }

  String sendRequest(ApiRequest request) throws IOException, InterruptedException {
    return sendRequest(request, REQUEST_TIMEOUT);
  }

  /**
   * Returns the response body. The nodes change between versions, so each request has its own
   * client.
   */
  public String sendRequest(ApiRequest request, Duration timeout)
      throws IOException, InterruptedException {
    Topology topology = directory.readTopology();
    List<NodeSpec> nodes =
        topology.getActiveShards().stream()
            .flatMap(shard -> shard.replicas().stream())
            .map(topology::getNode)
            .toList();

    try (ApiClient client =
        new ApiClient(OperatorConnections.createConfig(directory, nodes), timeout, RETRY_TIMEOUT)) {
      return client.sendRequest(request).getText();
    }
  }
}
