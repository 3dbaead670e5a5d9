package com.caravel.adrollup.benchmarks.scale;

import com.caravel.adrollup.benchmarks.load.ClusterClient;
import com.caravel.adrollup.benchmarks.load.ProcessCpu;
import com.caravel.adrollup.cli.Main;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.cli.local.LocalCluster;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.system.JvmCommands;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.DoubleStream;

/**
 * A local cluster of six sites in which each central node can have one CPU of its own. The site
 * nodes, the link proxy, the central nodes' JIT compiler threads and this process then share the
 * other CPUs.
 */
final class PinnedCluster implements AutoCloseable {
  // With the lower thresholds, a minute of warm-up compiles what four minutes normally would.
  private static final String CENTRAL_OPTIONS =
      "-XX:ActiveProcessorCount=1 -Xms1g -Xmx1g -XX:+AlwaysPreTouch -XX:CompileThresholdScaling=0.25";
  private static final String SITE_OPTIONS = "-XX:ActiveProcessorCount=2 -XX:-AlwaysPreTouch";
  private static final Duration CONTROL_DURATION = Duration.ofSeconds(2);

  private final LocalCluster cluster;
  private final List<Integer> cpus = CpuAffinity.readAllowedCpus();
  private final int shardCount;
  private final boolean pinsCpus;
  private final Thread shutdownHook = new Thread(this::stopNodes);

  /** If pinsCpus is false, no method changes the CPUs of any process. */
  PinnedCluster(Path directory, int shardCount, boolean pinsCpus) throws IOException {
    this.shardCount = shardCount;
    this.pinsCpus = pinsCpus;
    if (pinsCpus && getCentralCount() >= cpus.size()) {
      throw new IllegalArgumentException(
          "--shards=%d needs more than %d CPUs, but this process has %d"
              .formatted(shardCount, getCentralCount(), cpus.size()));
    }
    cluster = new LocalCluster(directory);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  int getShardCount() {
    return shardCount;
  }

  int getCentralCount() {
    return Topology.REPLICATION_FACTOR * shardCount;
  }

  /** Measures control on the CPUs that the central nodes get. */
  IndependentClusters.Rates measureControl(IndependentClusters control)
      throws IOException, InterruptedException {
    long pid = ProcessHandle.current().pid();
    CpuAffinity.pinProcess(pid, pinsCpus ? cpus.subList(0, getCentralCount()) : cpus);
    IndependentClusters.Rates rates = control.measureRates(shardCount, CONTROL_DURATION);
    CpuAffinity.pinProcess(pid, cpus);
    return rates;
  }

  /** Starts the nodes on all CPUs, and waits until they are ready. */
  void startNodes(Map<String, String> settings) throws IOException, InterruptedException {
    List<String> command =
        JvmCommands.createCommand(
            List.of(), Main.class, "local", "up", "--detach", "--shards=" + shardCount);
    command.add("--data-dir=" + cluster.getDirectory().root());
    settings.forEach((key, value) -> command.add("--set=" + key + '=' + value));
    ProcessBuilder builder = new ProcessBuilder(command);
    Map.of("ADROLLUP_CENTRAL_JAVA_OPTS", CENTRAL_OPTIONS, "ADROLLUP_SITE_JAVA_OPTS", SITE_OPTIONS)
        .forEach(
            (name, options) ->
                builder.environment().merge(name, options, (user, fixed) -> fixed + ' ' + user));
    CpuAffinity.runProcess(builder);
  }

  /** Gives each central node one CPU, or all processes all CPUs if pinned is false. */
  void setPinned(boolean pinned) throws IOException, InterruptedException {
    if (!pinsCpus) {
      return;
    }
    List<Integer> sharedCpus = cpus.subList(pinned ? getCentralCount() : 0, cpus.size());
    // Many compilers on all shared CPUs would starve the sites, which supply the replay.
    List<Integer> compilerCpus = sharedCpus.subList(sharedCpus.size() * 3 / 8, sharedCpus.size());
    Iterator<Integer> centralCpus = cpus.iterator();
    for (ClusterFile.Node node : cluster.readClusterFile().nodes()) {
      long pid = Objects.requireNonNull(node.pid());
      if (pinned && node.role() == NodeRole.CENTRAL) {
        CpuAffinity.pinProcess(pid, List.of(centralCpus.next()));
        for (var thread : ProcessCpu.read(pid).threads().entrySet()) {
          if (thread.getValue().isCompiler()) {
            CpuAffinity.pinThread(thread.getKey(), compilerCpus);
          }
        }
      } else {
        CpuAffinity.pinProcess(pid, sharedCpus);
      }
    }
    CpuAffinity.pinProcess(
        cluster.getProcess(LocalCluster.PROXY_NAME).findRunning().orElseThrow().pid(), sharedCpus);
    CpuAffinity.pinProcess(ProcessHandle.current().pid(), sharedCpus);
  }

  List<ClusterFile.Node> listCentralNodes() throws IOException {
    return cluster.readClusterFile().getNodes(NodeRole.CENTRAL);
  }

  ClusterClient createClient() throws IOException {
    return new ClusterClient(cluster.readClusterFile());
  }

  void setLinksCut(boolean cut) throws IOException {
    for (String site : LocalCluster.DEFAULT_SITES) {
      cluster.getLinks().updateConditions(site, conditions -> conditions.withCut(cut));
    }
  }

  /** Returns the CPU time of each central node, without that of its JIT compiler. */
  double[] readCentralCpuSeconds() throws IOException {
    DoubleStream.Builder result = DoubleStream.builder();
    for (long pid : listCentralPids()) {
      ProcessCpu cpu = ProcessCpu.read(pid);
      result.add(cpu.seconds() - cpu.getCompilerSeconds());
    }
    return result.build().toArray();
  }

  /** Returns the CPU time of all central nodes' JIT compilers. */
  double readCompilerCpuSeconds() throws IOException {
    double seconds = 0;
    for (long pid : listCentralPids()) {
      seconds += ProcessCpu.read(pid).getCompilerSeconds();
    }
    return seconds;
  }

  /** Returns the bytes that all site links have carried, in both directions and with TLS. */
  long fetchLinkBytes() throws IOException {
    return cluster.getLinks().fetchByteCounts().values().stream().mapToLong(Long::longValue).sum();
  }

  /** Stops the nodes, deletes their data, and gives this process all of its CPUs again. */
  @Override
  public void close() throws IOException {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    stopNodes();
    try {
      CpuAffinity.pinProcess(ProcessHandle.current().pid(), cpus);
      DataDirectories.deleteRecursively(cluster.getDirectory().root().resolve("data"));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void stopNodes() {
    try {
      cluster.stopAll();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private List<Long> listCentralPids() throws IOException {
    return listCentralNodes().stream().map(node -> Objects.requireNonNull(node.pid())).toList();
  }
}
