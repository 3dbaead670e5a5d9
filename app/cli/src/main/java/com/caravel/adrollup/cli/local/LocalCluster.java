package com.caravel.adrollup.cli.local;

import com.caravel.adrollup.cli.local.link.FileLocks;
import com.caravel.adrollup.cli.local.link.LinkControl;
import com.caravel.adrollup.client.CertificateFiles;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.health.HealthFeature;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.transport.system.LocalDisk;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts and stops a cluster whose nodes are processes of this machine. Thread-safe. */
public final class LocalCluster {
  public static final List<String> DEFAULT_SITES =
      List.of("us-east", "us-west", "eu-west", "eu-central", "ap-south", "ap-northeast");

  /** The name of the link proxy's process, which is not a valid node name. */
  public static final String PROXY_NAME = "link.proxy";

  private static final String PID_SUFFIX = ".pid";
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final ClusterDirectory directory;
  private final LinkControl links;

  /** Opens the cluster in dataDirectory, creating the directory if necessary. */
  public LocalCluster(Path dataDirectory) throws IOException {
    directory = new ClusterDirectory(Files.createDirectories(dataDirectory).toRealPath());
    links = new LinkControl(directory.root().resolve("links.json"));
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public LinkControl getLinks() {
    return links;
  }

  public LocalConfiguration openConfiguration() throws IOException {
    return new LocalConfiguration(directory, links);
  }

  public ClusterFile readClusterFile() throws IOException {
    return ClusterFile.read(directory.root());
  }

  public ManagedProcess getProcess(String name) {
    return new ManagedProcess(directory.root(), name);
  }

  /** Starts the proxy and each node that is not running. */
  public void startAll() throws IOException {
    startNodes(directory.readTopology().nodes().stream().map(NodeSpec::name).toList());
  }

  /** Starts the proxy and the named nodes, unless they are running, without waiting for them. */
  public void startNodes(List<String> nodeNames) throws IOException {
    FileLocks.runExclusively(
        directory.root().resolve("cluster.lock"),
        () -> {
          Topology topology = directory.readTopology();
          List<NodeSpec> nodes = nodeNames.stream().map(topology::getCurrentOrRetiredNode).toList();
          startUnlessRunning(
              PROXY_NAME,
              JvmOptions.PROXY_OPTIONS,
              "local",
              "proxy",
              "--config",
              links.configFile().toString());
          for (NodeSpec node : nodes) {
            startUnlessRunning(
                node.name(),
                JvmOptions.getNodeOptions(topology, node.role(), directory.root().resolve("run")),
                "node",
                "--config",
                directory.getNodeConfigFile(node.name()).toString());
          }
          openConfiguration().writeClusterFile();
        });
  }

  /** Waits until every node reports ready; fails as soon as an awaited node's process has ended. */
  public void waitUntilReady(Duration timeout) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(timeout);
    try (HttpClient client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(CertificateFiles.createClientContext(directory.getCaFile()))
            .build()) {
      List<ClusterFile.Node> nodes = readClusterFile().nodes();
      for (ClusterFile.Node node : nodes) {
        for (String problem = probeReadiness(client, node);
            problem != null;
            problem = probeReadiness(client, node)) {
          getProcess(PROXY_NAME).checkAlive();
          for (ClusterFile.Node other : nodes) {
            getProcess(other.name()).checkAlive();
          }
          if (Instant.now().isAfter(deadline)) {
            throw new IOException(
                "%s is not ready after %d s: %s"
                    .formatted(node.name(), timeout.toSeconds(), problem));
          }
          Thread.sleep(POLL_INTERVAL);
        }
      }
    }
  }

  /** Waits until another command stops the cluster, which ends the proxy too. */
  public void waitUntilStopped() throws IOException {
    getProcess(PROXY_NAME).findRunning().ifPresent(proxy -> proxy.onExit().join());
  }

  /** Stops every process, including those of nodes that have left the topology. */
  public void stopAll() throws IOException, InterruptedException {
    stopProcesses(
        new LocalDisk(directory.root())
            .list("run").stream()
                .filter(fileName -> fileName.endsWith(PID_SUFFIX))
                .map(fileName -> fileName.substring(0, fileName.length() - PID_SUFFIX.length()))
                .toList());
  }

  /** Sends SIGTERM, and SIGKILL after a timeout; returns once the processes have ended. */
  public void stopProcesses(List<String> names) throws IOException, InterruptedException {
    for (String name : names) {
      getProcess(name).findRunning().ifPresent(ProcessHandle::destroy);
    }
    Instant deadline = Instant.now().plus(STOP_TIMEOUT);
    for (String name : names) {
      for (var process = getProcess(name).findRunning();
          process.isPresent();
          process = getProcess(name).findRunning()) {
        if (Instant.now().isAfter(deadline)) {
          process.get().destroyForcibly();
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private void startUnlessRunning(String name, List<String> jvmOptions, String... arguments)
      throws IOException {
    if (getProcess(name).findRunning().isEmpty()) {
      getProcess(name).start(jvmOptions, arguments);
    }
  }

  /** Returns why node is not ready, or null if it is. */
  private static @Nullable String probeReadiness(HttpClient client, ClusterFile.Node node)
      throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(node.url() + "/readyz")).timeout(PROBE_TIMEOUT).build();
    try {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      // A node that refuses writes, such as one of a draining group, has started nevertheless.
      boolean started =
          response.statusCode() == 200
              || Json.MAPPER
                  .readTree(response.body())
                  .path("code")
                  .asText()
                  .equals(HealthFeature.REFUSING_WRITES);
      return started ? null : response.body();
    } catch (IOException e) {
      return e.toString();
    }
  }
}
