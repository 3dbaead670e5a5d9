package com.caravel.adrollup.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.config.ConfigFiles;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.server.setup.ClusterInitializer;
import com.caravel.adrollup.server.setup.HostList;
import com.caravel.adrollup.server.setup.NodeOptions;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeTest {
  private static final Endpoint<Empty, Empty> PING =
      new Endpoint<>("test.ping", Empty.class, Empty.class, Access.ANY_NODE);
  private static final List<Feature> FEATURES =
      List.of(
          node ->
              node.getEnvironment()
                  .rpc()
                  .register(PING, (_, request) -> CompletableFuture.completedFuture(request)));

  private TestCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path root) throws IOException {
    cluster = new TestCluster(root, "http");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void siteRelaysASignedTopologyButCannotForgeOne() throws Exception {
    NodeEnvironment central =
        cluster.startNode("central-1", FEATURES).getContext().getEnvironment();
    Topology signed =
        cluster
            .getDirectory()
            .signTopology(
                central.topology().withSettings(central.settings().with("max_lag", "20s")));
    offerTopology("east-1", signed).get();
    assertThat(central.topology()).isEqualTo(signed);

    Topology forged = signed.withSettings(signed.settings().with("token_keys", ""));
    assertThatThrownBy(() -> offerTopology("east-2", forged).get())
        .hasMessageContaining("not signed by the operator");
    assertThat(central.topology()).isEqualTo(signed);
  }

  @Test
  void dataDirectoryAdmitsOneNodeAtATime() throws Exception {
    cluster.startNode("east-1", FEATURES);
    assertThatThrownBy(() -> cluster.startNode("east-1", FEATURES))
        .hasMessageContainingAll("data_dir=", "another node");
    cluster.stopNode("east-1");
    assertThat(cluster.startNode("east-1", FEATURES).getContext().getRole())
        .isEqualTo(NodeRole.SITE);
  }

  @Test
  void configurationErrorsNameTheirKey() throws Exception {
    Map<String, String> messagesByChange =
        Map.of(
            "{'http_bnid':'x'}", "unknown key 'http_bnid'",
            "{'data_dir':null}", "key 'data_dir' is required",
            "{'generation':'two'}", "key 'generation' has the invalid value 'two'",
            "{'generation':2}", "no node with name=east-1 and generation=2",
            "{'rpc_bind':'127.0.0.1'}", "Invalid rpc_bind=127.0.0.1: expected host:port",
            "{'http_bind':'0.0.0.0:0'}",
                "Invalid http_bind=0.0.0.0:0: an address other than loopback requires http_tls",
            "{'ca_file':'missing'}", "Invalid ca_file=",
            "{'node_tls':{'key_file':'node.key'}}",
                "in 'node_tls', key 'certificate_file' is required",
            "{'name':'east-2'}", "its common name is 'east-1', expected 'east-2'",
            "{'node_tls':{'certificate_file':'node.crt','key_file':'../east-2/node.key'}}",
                "does not belong to the certificate");
    Path file = cluster.getDirectory().getNodeConfigFile("east-1");
    ObjectNode original = Json.MAPPER.readValue(file.toFile(), ObjectNode.class);
    for (Map.Entry<String, String> entry : messagesByChange.entrySet()) {
      ConfigFiles.writeJson(
          file,
          original
              .deepCopy()
              .setAll(Json.MAPPER.readValue(entry.getKey().replace('\'', '"'), ObjectNode.class)));
      assertThatThrownBy(() -> cluster.startNode("east-1", FEATURES))
          .hasMessageContaining(entry.getValue());
    }
  }

  @Test
  void usesTheOperatorsOwnCertificates(@TempDir Path certificates, @TempDir Path root)
      throws Exception {
    Topology original = cluster.getDirectory().readTopology();
    Topology layout =
        Topology.create(
            original.clusterId(),
            List.of("east"),
            1,
            Settings.DEFAULTS,
            (name, _) -> original.getNode(name));
    Files.copy(cluster.getDirectory().getCaFile(), certificates.resolve("ca.crt"));
    for (NodeSpec node : layout.nodes()) {
      NodeConfig.TlsFiles files = cluster.readConfig(node.name()).nodeTls();
      Files.copy(Path.of(files.certificateFile()), certificates.resolve(node.name() + ".crt"));
      Files.copy(Path.of(files.keyFile()), certificates.resolve(node.name() + ".key"));
    }
    ClusterDirectory directory = new ClusterDirectory(root);
    new ClusterInitializer(directory, certificates)
        .initializeCluster(
            layout,
            node ->
                new NodeOptions(root.resolve(node.name()), root.resolve("audit.log"), Map.of()));
    assertThat(root.resolve("keys/ca.key")).doesNotExist();
    cluster.startNode("central-1", FEATURES);
    try (Node node =
        Node.start(NodeConfig.read(directory.getNodeConfigFile("east-1")), FEATURES, _ -> {})) {
      assertThat(pingCentral(node.getContext().getEnvironment()))
          .succeedsWithin(Duration.ofMinutes(1));
    }
  }

  @Test
  void hostListFormsGroupsAndShardsOfThree() {
    List<String> lines =
        IntStream.range(0, 12)
            .mapToObj(
                index ->
                    "%s host%d.invalid # rack".formatted(index < 6 ? "east" : "central", index))
            .toList();
    Topology topology = HostList.parse(lines).createTopology("test", Settings.DEFAULTS);
    assertThat(topology.getGroup("east-g2").nodes()).containsExactly("east-4", "east-5", "east-6");
    assertThat(topology.shards()).extracting(Shard::range).isEqualTo(HashRange.FULL.split(2));
    assertThat(topology.getNode("central-1").url()).isEqualTo("https://host6.invalid:7443");
    assertThatThrownBy(
            () -> HostList.parse(lines.subList(1, 12)).createTopology("test", Settings.DEFAULTS))
        .hasMessageContaining("site=east has 5 hosts");
    assertThatThrownBy(() -> HostList.parse(List.of("east a.invalid", "east a.invalid")))
        .hasMessageContainingAll("line 2", "used twice");
  }

  /** Starts a site node that stores topology without checking it, and contacts a central node. */
  private CompletableFuture<Message<Empty>> offerTopology(String nodeName, Topology topology)
      throws Exception {
    NodeEnvironment site = cluster.startNode(nodeName, FEATURES).getContext().getEnvironment();
    site.topologyStore().setVerifier(_ -> {});
    CompletableFuture.completedFuture(topology)
        .thenComposeAsync(site.topologyStore()::install, site.loop())
        .get();
    return pingCentral(site);
  }

  private static CompletableFuture<Message<Empty>> pingCentral(NodeEnvironment caller) {
    return caller.rpc().call("central-1", Lane.CONTROL, PING, Empty.MESSAGE, 60_000);
  }
}
