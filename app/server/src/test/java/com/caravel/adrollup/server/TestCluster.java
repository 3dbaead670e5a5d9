package com.caravel.adrollup.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.billing.BillingSettings;
import com.caravel.adrollup.client.CertificateFiles;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.node.Feature;
import com.caravel.adrollup.server.node.Node;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.server.setup.ClusterInitializer;
import com.caravel.adrollup.server.setup.NodeOptions;
import com.caravel.adrollup.transport.system.Poller;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * An initialized cluster directory on free loopback ports, whose nodes tests start in this process.
 */
public final class TestCluster implements AutoCloseable {
  public static final long ADVERTISER = 7;

  private static final List<DatagramSocket> PORT_RESERVATIONS = new CopyOnWriteArrayList<>();

  private final ClusterDirectory directory;
  private volatile @Nullable OpenApiContract contract;
  private final HttpClient client;
  private final Map<String, Node> nodes = new LinkedHashMap<>();
  private final List<Throwable> haltCauses = new CopyOnWriteArrayList<>();

  /** Creates the site {@code east} and one shard, whose URLs have the given scheme. */
  public TestCluster(Path root, String scheme) throws IOException {
    this(root, scheme, 1);
  }

  public TestCluster(Path root, String scheme, int shardCount) throws IOException {
    directory = new ClusterDirectory(root);
    Iterator<Integer> ports = findFreePorts(9 * (1 + shardCount)).iterator();
    Topology layout =
        Topology.create(
            "test",
            List.of("east"),
            shardCount,
            Settings.DEFAULTS.with(BillingSettings.BILL_WITHOUT_CATALOG.key(), "true"),
            (name, role) ->
                new NodeSpec(
                    name,
                    role,
                    1,
                    "127.0.0.1:" + ports.next(),
                    scheme + "://127.0.0.1:" + ports.next()));
    new ClusterInitializer(directory)
        .initializeCluster(
            layout,
            node ->
                new NodeOptions(
                    root.resolve("data", node.name()),
                    getAuditLogFile(node.name()),
                    Map.of(),
                    ports.next()));
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(CertificateFiles.createClientContext(directory.getCaFile()))
            .build();
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public Path getAuditLogFile(String nodeName) {
    return directory.root().resolve("audit", nodeName + ".log");
  }

  public NodeConfig readConfig(String nodeName) {
    return NodeConfig.read(directory.getNodeConfigFile(nodeName));
  }

  public Node startNode(String nodeName, List<Feature> features)
      throws IOException, InterruptedException {
    Node node = Node.start(readConfig(nodeName), features, haltCauses::add);
    nodes.put(nodeName, node);
    return node;
  }

  /**
   * Starts all nodes with all features, and waits until they are ready. Every later response is
   * checked against the OpenAPI document.
   */
  public void startAllNodes() throws Exception {
    for (NodeSpec node : directory.readTopology().nodes()) {
      startNode(node.name(), Features.ALL);
    }
    waitUntil(
        () ->
            nodes.values().stream()
                .allMatch(node -> node.getContext().collectNotReadyReasons().isEmpty()));
    contract =
        new OpenApiContract(sendRequest(createRequest("central-1", "/openapi.json", null)).body());
  }

  public NodeContext getContext(String nodeName) {
    return Objects.requireNonNull(nodes.get(nodeName)).getContext();
  }

  public void stopNode(String nodeName) {
    Objects.requireNonNull(nodes.remove(nodeName)).close();
  }

  /** Returns a token with scope, for {@link #ADVERTISER}. */
  public String createToken(Scope scope) {
    return directory
        .createTokenIssuer()
        .createToken("test-" + scope, List.of(scope), List.of(ADVERTISER), Duration.ofHours(1));
  }

  public HttpRequest.Builder createRequest(String nodeName, String path, @Nullable String token) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(directory.readTopology().getNode(nodeName).url() + path))
            .timeout(Duration.ofSeconds(60));
    return token == null ? request : request.header("Authorization", "Bearer " + token);
  }

  public HttpResponse<String> sendRequest(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    HttpResponse<String> response =
        client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    if (contract != null) {
      contract.checkResponse(response);
    }
    return response;
  }

  /**
   * Returns the status and, for a problem document, its code, as in {@code 403 insufficient_scope}.
   */
  public static String getOutcome(HttpResponse<String> response) throws IOException {
    boolean isProblem =
        response.headers().firstValue("Content-Type").orElse("").equals("application/problem+json");
    return response.statusCode()
        + (isProblem ? " " + Json.MAPPER.readTree(response.body()).path("code").asText() : "");
  }

  public static void waitUntil(Callable<Boolean> condition) throws Exception {
    new Poller(Duration.ofSeconds(60), Duration.ofMillis(20))
        .waitUntil("the condition holds", condition::call);
  }

  @Override
  public void close() {
    client.shutdownNow();
    nodes.values().forEach(Node::close);
    assertThat(haltCauses).isEmpty();
  }

  /**
   * Returns ports below the ephemeral range, so that no outgoing connection takes one meanwhile.
   * The UDP port of the same number reserves each against later calls and other test processes.
   */
  public static Set<Integer> findFreePorts(int count) throws IOException {
    Set<Integer> ports = new LinkedHashSet<>();
    while (ports.size() < count) {
      int port = ThreadLocalRandom.current().nextInt(20_000, 32_000);
      try {
        PORT_RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
        ports.add(port);
      } catch (BindException e) {
        // The port is in use; the loop draws another.
      }
    }
    return ports;
  }
}
