package com.caravel.adrollup.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.billing.BillingSettings;
import com.caravel.adrollup.cli.Main;
import com.caravel.adrollup.cli.local.PortAllocator;
import com.caravel.adrollup.control.TopologyService;
import com.caravel.adrollup.control.change.SplitShard;
import com.caravel.adrollup.control.change.Step;
import com.caravel.adrollup.log.SiteLog;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.node.Node;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.server.setup.ClusterInitializer;
import com.caravel.adrollup.server.setup.NodeOptions;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.system.Poller;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster of one shard whose nodes run in this process. */
public final class EmbeddedCluster implements AutoCloseable {
  public final ClusterDirectory directory;
  final List<Node> nodes = new ArrayList<>();
  private final PortAllocator ports = new PortAllocator(List.of());
  private final List<Throwable> haltCauses = new CopyOnWriteArrayList<>();
  private final List<NodeSpec> haltingNodes = new CopyOnWriteArrayList<>();

  /** Returns once all nodes are ready. */
  public EmbeddedCluster(Path root, List<String> sites, Settings settings) throws Exception {
    directory = new ClusterDirectory(root);
    Topology topology =
        new ClusterInitializer(directory)
            .initializeCluster(
                Topology.create(
                    "test",
                    sites,
                    1,
                    settings.with(BillingSettings.BILL_WITHOUT_CATALOG.key(), "true"),
                    (name, role) -> createNode(name, role, 1)),
                this::createOptions);
    startNodes(topology.nodes());
  }

  /** Publishes the first step of a split of shard 0, and returns once the new nodes are ready. */
  public void startSplit() throws Exception {
    int generation = directory.readTopology().getNextGeneration();
    List<NodeSpec> newNodes =
        IntStream.rangeClosed(4, 9)
            .mapToObj(number -> createNode("central-" + number, NodeRole.CENTRAL, generation))
            .toList();
    TopologyService service = getContext("central-1").getComponent(TopologyService.class);
    var step =
        (Step.Publish)
            new SplitShard(0, newNodes).planStep(Futures.await(service.observeCluster()));
    Topology successor =
        Futures.await(service.publishTopology(directory.signTopology(step.successor()), true));
    directory.writeTopology(successor);
    for (NodeSpec node : newNodes) {
      new ClusterInitializer(directory).writeNodeConfig(node, createOptions(node));
      new ClusterInitializer(directory).writeNodeCredentials(node);
    }
    directory.writeTopology(successor);
    startNodes(newNodes);
  }

  private NodeSpec createNode(String name, NodeRole role, int generation) {
    return new NodeSpec(
        name,
        role,
        generation,
        "127.0.0.1:" + ports.allocatePort(),
        "http://127.0.0.1:" + ports.allocatePort());
  }

  private NodeOptions createOptions(NodeSpec node) {
    Path root = directory.root();
    return new NodeOptions(
        root.resolve("data", node.name()), root.resolve("audit", node.name()), Map.of());
  }

  public void expectHalt(NodeSpec node) {
    haltingNodes.add(node);
  }

  void startNode(NodeSpec node) throws Exception {
    NodeConfig config = NodeConfig.read(directory.getNodeConfigFile(node.name()));
    nodes.add(
        Node.start(
            config,
            Features.ALL,
            cause -> {
              if (!haltingNodes.contains(node)) {
                haltCauses.add(cause);
              }
            }));
  }

  public void startNodes(List<NodeSpec> specs) throws Exception {
    for (NodeSpec node : specs) {
      startNode(node);
    }
    new Poller(Duration.ofSeconds(60), Duration.ofMillis(50))
        .waitUntil(
            "all nodes are ready",
            () ->
                nodes.stream()
                    .allMatch(node -> node.getContext().collectNotReadyReasons().isEmpty()));
  }

  @Override
  public void close() {
    nodes.forEach(Node::close);
    assertThat(haltCauses).isEmpty();
  }

  NodeContext getContext(String nodeName) {
    return getNode(nodeName).getContext();
  }

  public void stopNodes(List<NodeSpec> specs) {
    for (NodeSpec spec : specs) {
      Node node = getNode(spec.name());
      node.close();
      nodes.remove(node);
    }
  }

  void appendClick(String siteNodeName, long eventTimeMs) throws Exception {
    NodeContext node = getContext(siteNodeName);
    Event click = Event.builder("click", eventTimeMs, EventType.CLICK, 1).build();
    Futures.await(
        Futures.composeOn(
            node.getEnvironment().loop(),
            () ->
                node.getComponent(SiteLog.class)
                    .append(BatchCodec.encode(EventBatch.of(List.of(click))), 1)));
  }

  /** Runs command on this cluster, and returns its exit code. */
  int executeCommand(Object command, String... arguments) {
    return Main.createCommandLine(command)
        .execute(
            Stream.concat(Stream.of(arguments), Stream.of("--data-dir=" + directory.root()))
                .toArray(String[]::new));
  }

  private Node getNode(String nodeName) {
    return nodes.stream()
        .filter(node -> node.getContext().getEnvironment().nodeName().equals(nodeName))
        .findFirst()
        .orElseThrow();
  }
}
