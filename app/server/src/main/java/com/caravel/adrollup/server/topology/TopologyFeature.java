package com.caravel.adrollup.server.topology;

import com.caravel.adrollup.billing.DeletionGate;
import com.caravel.adrollup.billing.DeletionMonitor;
import com.caravel.adrollup.control.TopologyService;
import com.caravel.adrollup.metadata.MetadataLog;
import com.caravel.adrollup.mirror.Mirror;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.PositionCodec;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.schema.SchemaDocument;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.http.Exchange;
import com.caravel.adrollup.server.node.Feature;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Lets the operator's commands observe the cluster and publish topologies, on central nodes. */
public final class TopologyFeature implements Feature {
  public static final String TOPOLOGY_PATH = "/v1/topology";
  public static final String OBSERVATION_PATH = "/v1/topology/observation";
  public static final String LEASE_PATH = "/v1/topology/lease";
  public static final String SKIP_VOTE_PARAMETER = "skip_vote";
  public static final String DISCARD_UNBILLED_PARAMETER = "discard_unbilled";

  /** The name of the status section that holds a {@link RetiredStatus}. */
  public static final String RETIRED_SECTION = "retired_groups";

  /** The number of uncounted batches of each retired group that has any. */
  public record RetiredStatus(Map<String, Long> uncountedBatches) {}

  /** The arguments of {@link DeletionMonitor#renewLease}. */
  public record Lease(Topology topology, List<String> successorSignatures) {}

  @Override
  public void install(NodeContext node) {
    node.getRouter()
        .addRoute(
            "GET",
            SchemaDocument.PATH,
            node.getRole() == NodeRole.CENTRAL ? Scope.REPORT : Scope.INGEST,
            exchange ->
                exchange.sendJson(
                    200, SchemaDocument.writeDocument(node.getEnvironment().topology().schema())));
    if (node.getRole() != NodeRole.CENTRAL) {
      return;
    }
    TopologyService service =
        new TopologyService(
            node.getEnvironment(),
            node.getComponent(Mirror.class).getDiskRegistry(),
            node.getComponent(MetadataLog.class));
    node.getEnvironment().loop().haltOnFailure(service.start());
    node.addComponent(TopologyService.class, service);
    node.addStatusSection(RETIRED_SECTION, () -> createRetiredStatus(service));
    node.getMetrics()
        .addSource(
            sink ->
                sink.addGauge(
                    "adrollup_retired_uncounted_batches",
                    "Batches that nodes of retired or lost groups have reported, and that no report counts.",
                    createRetiredStatus(service).uncountedBatches().values().stream()
                        .mapToLong(Long::longValue)
                        .sum()));
    node.getRouter()
        .addRoute(
            "GET",
            OBSERVATION_PATH,
            Scope.ADMIN,
            exchange -> exchange.sendJson(200, exchange.awaitResult(service.observeCluster())));
    node.getRouter()
        .addRoute(
            "PUT",
            TOPOLOGY_PATH,
            Scope.ADMIN,
            exchange -> publishTopology(exchange, node, service));
    node.getRouter()
        .addRoute("PUT", LEASE_PATH, Scope.ADMIN, exchange -> renewLease(exchange, node));
    node.getRouter()
        .addRoute(
            "GET", "/v1/watermark", Scope.BILLING, exchange -> sendWatermark(exchange, service));
  }

  private static RetiredStatus createRetiredStatus(TopologyService service) {
    Map<String, Long> countsByGroup = new TreeMap<>();
    service
        .getRetiredLogs()
        .forEach((group, log) -> countsByGroup.put(group, log.uncounted().getBatchCount()));
    countsByGroup.values().removeIf(count -> count == 0);
    return new RetiredStatus(countsByGroup);
  }

  private static void publishTopology(Exchange exchange, NodeContext node, TopologyService service)
      throws IOException, InterruptedException {
    exchange.checkQueryParameters(SKIP_VOTE_PARAMETER, DISCARD_UNBILLED_PARAMETER);
    boolean skipVote = readFlag(exchange, SKIP_VOTE_PARAMETER);
    boolean discardUnbilled = readFlag(exchange, DISCARD_UNBILLED_PARAMETER);
    Topology candidate = exchange.readJson(Topology.class);
    exchange.addAuditDetail("version", candidate.version());
    exchange.addAuditDetail(SKIP_VOTE_PARAMETER, Boolean.toString(skipVote));
    NodeEnvironment environment = node.getEnvironment();
    if (discardUnbilled) {
      exchange.addAuditDetail(DISCARD_UNBILLED_PARAMETER, true);
    } else if (!DeletionGate.Deletion.listBetween(environment.settings(), candidate.settings())
        .isEmpty()) {
      environment.topologyStore().verifySignature(candidate);
      node.getComponent(DeletionGate.class).checkSuccessor(candidate);
    }
    exchange.sendJson(200, Futures.await(service.publishTopology(candidate, skipVote)));
  }

  private static void renewLease(Exchange exchange, NodeContext node)
      throws IOException, InterruptedException {
    exchange.checkQueryParameters();
    Lease lease = exchange.readJson(Lease.class);
    exchange.addAuditDetail("version", lease.topology().version());
    node.getComponent(DeletionMonitor.class)
        .renewLease(lease.topology(), lease.successorSignatures());
    exchange.sendJson(200, Map.of("lease_ms", DeletionMonitor.LEASE_MS));
  }

  private static boolean readFlag(Exchange exchange, String name) {
    String value = Objects.requireNonNullElse(exchange.getQueryParameter(name), "false");
    if (!value.equals("true") && !value.equals("false")) {
      throw ServiceException.invalidRequest(
          "invalid_parameter", "%s=%s is neither true nor false".formatted(name, value));
    }
    return Boolean.parseBoolean(value);
  }

  private static void sendWatermark(Exchange exchange, TopologyService service)
      throws IOException, InterruptedException {
    exchange.checkQueryParameters();
    Coverage acknowledged = exchange.awaitResult(service.observeCluster()).collectAcknowledged();
    exchange.sendJson(200, Map.of("min_watermark", PositionCodec.encodePosition(acknowledged)));
  }
}
