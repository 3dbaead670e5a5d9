package com.caravel.adrollup.benchmarks.scale;

import com.caravel.adrollup.benchmarks.load.ClusterClient;
import com.caravel.adrollup.cli.Main;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.cli.local.LocalCluster;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.system.JvmCommands;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A local cluster of six sites in which each central node has one CPU of its own. The site nodes,
 * the link proxy and this process share the other CPUs. So do the central nodes' JIT compiler
 * threads, which would take a third of the CPU for the first minutes. It needs Linux and {@code
 * taskset}.
 */
final class PinnedCluster implements AutoCloseable {
  private static final String CENTRAL_OPTIONS =
      "-XX:ActiveProcessorCount=1 -Xms1280m -Xmx1280m -XX:+AlwaysPreTouch";
  private static final String SITE_OPTIONS = "-XX:ActiveProcessorCount=2";
  private static final int USER_TIME_FIELD_INDEX = 12;
  private static final double TICKS_PER_SECOND = 100;
  private static final String CPU_LIST_FIELD = "Cpus_allowed_list:";

  private final LocalCluster cluster;
  private final List<Integer> cpus = readAllowedCpus();
  private final Thread shutdownHook = new Thread(this::stopNodes);

  PinnedCluster(Path directory) throws IOException {
    cluster = new LocalCluster(directory);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Starts the nodes, waits until they are ready, and pins them unless pinsCpus is false. */
  void startNodes(int shardCount, Map<String, String> settings, boolean pinsCpus)
      throws IOException, InterruptedException {
    int centralCount = Topology.REPLICATION_FACTOR * shardCount;
    if (pinsCpus && centralCount >= cpus.size()) {
      throw new IllegalArgumentException(
          "--shards=%d needs more than %d CPUs, but this process has %d"
              .formatted(shardCount, centralCount, cpus.size()));
    }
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
    runProcess(builder);
    if (pinsCpus) {
      pinProcesses(centralCount);
    }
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
      double seconds = readCpuSeconds(Path.of("/proc/" + pid));
      for (Path thread : listCompilerThreads(pid)) {
        seconds -= readCpuSeconds(thread);
      }
      result.add(seconds);
    }
    return result.build().toArray();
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
      pinProcess(ProcessHandle.current().pid(), cpus);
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

  private void pinProcesses(int centralCount) throws IOException, InterruptedException {
    List<Integer> sharedCpus = cpus.subList(centralCount, cpus.size());
    Iterator<Integer> centralCpus = cpus.iterator();
    for (ClusterFile.Node node : cluster.readClusterFile().nodes()) {
      pinProcess(
          Objects.requireNonNull(node.pid()),
          node.role() == NodeRole.CENTRAL ? List.of(centralCpus.next()) : sharedCpus);
    }
    for (long pid : listCentralPids()) {
      for (Path thread : listCompilerThreads(pid)) {
        runProcess(createTaskset("-pc", sharedCpus, thread.getFileName().toString()));
      }
    }
    pinProcess(
        cluster.getProcess(LocalCluster.PROXY_NAME).findRunning().orElseThrow().pid(), sharedCpus);
    pinProcess(ProcessHandle.current().pid(), sharedCpus);
  }

  private static void pinProcess(long pid, List<Integer> allowedCpus)
      throws IOException, InterruptedException {
    ProcessBuilder builder = createTaskset("-apc", allowedCpus, Long.toString(pid));
    try {
      runProcess(builder);
    } catch (IOException _) {
      // taskset fails if a thread ends while it runs.
      runProcess(builder);
    }
  }

  private static ProcessBuilder createTaskset(
      String options, List<Integer> allowedCpus, String id) {
    return new ProcessBuilder(
        "taskset",
        options,
        allowedCpus.stream().map(String::valueOf).collect(Collectors.joining(",")),
        id);
  }

  private List<Long> listCentralPids() throws IOException {
    return cluster.readClusterFile().getNodes(NodeRole.CENTRAL).stream()
        .map(node -> Objects.requireNonNull(node.pid()))
        .toList();
  }

  private static List<Path> listCompilerThreads(long pid) throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid, "task"))) {
      return threads.filter(PinnedCluster::isCompilerThread).toList();
    }
  }

  private static boolean isCompilerThread(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).contains("CompilerThre");
    } catch (IOException _) {
      // The thread has ended.
      return false;
    }
  }

  private static double readCpuSeconds(Path task) throws IOException {
    String status = Files.readString(task.resolve("stat"));
    return Stream.of(status.substring(status.lastIndexOf(')')).split(" ", -1))
            .skip(USER_TIME_FIELD_INDEX)
            .limit(2)
            .mapToLong(Long::parseLong)
            .sum()
        / TICKS_PER_SECOND;
  }

  private static void runProcess(ProcessBuilder builder) throws IOException, InterruptedException {
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("%s failed: %s".formatted(builder.command().getFirst(), output));
    }
  }

  private static List<Integer> readAllowedCpus() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith(CPU_LIST_FIELD))
        .flatMap(line -> Stream.of(line.substring(CPU_LIST_FIELD.length()).strip().split(",", -1)))
        .map(range -> Stream.of(range.split("-", -1)).map(Integer::valueOf).toList())
        .flatMap(bounds -> IntStream.rangeClosed(bounds.getFirst(), bounds.getLast()).boxed())
        .toList();
  }
}
