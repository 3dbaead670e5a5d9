package com.caravel.adrollup.benchmarks.ingest;

import com.caravel.adrollup.benchmarks.load.ClusterClient;
import com.caravel.adrollup.benchmarks.scale.CpuAffinity;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.cli.local.LocalCluster;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.workload.EventGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures one site group under small requests over TLS, and checks the replicas' totals. */
@Command(
    name = "small-requests",
    description = "Measures the cost and latency of small requests to one site group over TLS.",
    showDefaultValues = true)
public final class SmallRequestsCommand implements Callable<Integer> {
  private static final String SITE = "us-east";
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Duration LOG_STATUS_DELAY = Duration.ofMillis(1200);
  private static final long PEAK_EVENTS_PER_HOUR = 450_000L * 3600;

  @Option(names = "--data-dir", required = true, description = "A new directory, which is kept.")
  private Path dataDirectory;

  @Option(
      names = "--load",
      split = ",",
      paramLabel = RequestLoad.SYNTAX,
      defaultValue = "h2:10:96:0,h2:1:384:0,h1:1:3000:0,h1:1:3000:5000,h1:1:3000:5000:paused",
      description =
          "HTTP version, events per request, connections, and requests per second (0: as many as"
              + " possible). An HTTP/2 connection has 32 streams. 'paused' and 'stopped' apply to one"
              + " node. 'cut' cuts the site's link, and then times the replay.")
  private List<String> loadTexts;

  @Option(
      names = "--site-cpus",
      description = "CPUs of the three site nodes together, if the machine has more than that.")
  private int siteCpuCount = 16;

  @Option(
      names = "--site-java-option",
      split = " ",
      defaultValue = "-Xms4g -Xmx4g -XX:+AlwaysPreTouch",
      description = "JVM options of the site nodes, besides those of production.")
  private List<String> siteJavaOptions;

  @Option(names = "--warmup", defaultValue = "20s", description = "Untimed length of each load.")
  private Duration warmup;

  @Option(names = "--duration", defaultValue = "20s", description = "Timed length of each load.")
  private Duration duration;

  @Option(names = "--seed", description = "Seed of the events.")
  private long seed = System.currentTimeMillis();

  private final AtomicLong nextEventIndex = new AtomicLong();
  private List<Integer> cpus = List.of();

  @Override
  public Integer call()
      throws IOException, InterruptedException, TimeoutException, ExecutionException {
    List<RequestLoad> loads = loadTexts.stream().map(RequestLoad::parseLoad).toList();
    if (Files.exists(dataDirectory)) {
      throw new IllegalArgumentException("--data-dir=%s already exists".formatted(dataDirectory));
    }
    // An interrupted run must not leave its nodes running.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly)));
    cpus = CpuAffinity.readAllowedCpus();
    LocalCluster cluster = new LocalCluster(dataDirectory);
    cluster.openConfiguration().initializeCluster(List.of(SITE), 1, Map.of(), true);
    try {
      startNodes(cluster);
      long nowMs = System.currentTimeMillis();
      EventGenerator generator =
          new EventGenerator(seed, PEAK_EVENTS_PER_HOUR, nowMs, nowMs + TimeUnit.HOURS.toMillis(1));
      try (ClusterClient client = new ClusterClient(cluster.readClusterFile())) {
        for (RequestLoad load : loads) {
          runLoad(load, cluster, client, generator);
        }
        checkTotal(cluster.readClusterFile(), client);
      }
    } finally {
      cluster.stopAll();
    }
    return 0;
  }

  /** Starts the site nodes without a local cluster's JIT options. A process inherits its CPUs. */
  private void startNodes(LocalCluster cluster) throws IOException, InterruptedException {

    boolean pinsCpus = cpus.size() > siteCpuCount;
    long pid = ProcessHandle.current().pid();
    CpuAffinity.pinProcess(pid, pinsCpus ? cpus.subList(0, siteCpuCount) : cpus);
    for (NodeSpec node : cluster.getDirectory().readTopology().nodes()) {
      if (node.role() == NodeRole.SITE && cluster.getProcess(node.name()).findRunning().isEmpty()) {
        Path configFile = cluster.getDirectory().getNodeConfigFile(node.name());
        cluster
            .getProcess(node.name())
            .start(siteJavaOptions, "node", "--config", configFile.toString());
      }
    }
    CpuAffinity.pinProcess(pid, pinsCpus ? cpus.subList(siteCpuCount, cpus.size()) : cpus);
    cluster.startAll();
    cluster.waitUntilReady(TIMEOUT);
  }

  private void runLoad(
      RequestLoad load, LocalCluster cluster, ClusterClient client, EventGenerator generator)
      throws IOException, InterruptedException, TimeoutException, ExecutionException {
    List<ClusterFile.Node> group = cluster.readClusterFile().getNodes(NodeRole.SITE);
    List<ClusterFile.Node> pausedNodes =
        group.subList(0, load.fault() == RequestLoad.Fault.PAUSED ? 1 : 0);
    boolean stopsNode = load.fault() == RequestLoad.Fault.STOPPED;
    boolean cutsLink = load.fault() == RequestLoad.Fault.CUT;
    List<ClusterFile.Node> targets =
        group.subList(stopsNode ? 1 : pausedNodes.size(), group.size());
    long firstEventIndex = nextEventIndex.get();
    double startLogBytes = readLogBytes(client, group.getLast());
    if (stopsNode) {
      cluster.stopProcesses(List.of(group.getFirst().name()));
    }
    if (cutsLink) {
      client.waitUntilVisible(TIMEOUT);
      cluster.getLinks().updateConditions(SITE, conditions -> conditions.withCut(true));
    }
    String summary;
    try (RequestDriver driver = new RequestDriver(load, generator, nextEventIndex)) {
      driver.openConnections(cluster.readClusterFile(), targets);
      sendSignal("-STOP", pausedNodes);
      summary = measureRequests(driver, targets);
    } finally {
      sendSignal("-CONT", pausedNodes);
    }
    Thread.sleep(LOG_STATUS_DELAY);
    long eventCount = nextEventIndex.get() - firstEventIndex;
    double logBytes = readLogBytes(client, group.getLast()) - startLogBytes;
    System.out.printf(
        "%s  %s, %.1f log bytes/event%n", load.text(), summary, logBytes / eventCount);
    if (cutsLink) {
      long startNanos = System.nanoTime();
      cluster.getLinks().updateConditions(SITE, conditions -> conditions.withCut(false));
      client.waitUntilVisible(TIMEOUT);
      System.out.printf(
          "  %,d events replayed in %.1f s%n", eventCount, (System.nanoTime() - startNanos) / 1e9);
    }
    if (stopsNode) {
      startNodes(cluster);
    }
  }

  private String measureRequests(RequestDriver driver, List<ClusterFile.Node> group)
      throws InterruptedException, TimeoutException, ExecutionException {
    long startNanos = System.nanoTime();
    long timedStartNanos = startNanos + warmup.toNanos();
    long endNanos = timedStartNanos + duration.toNanos();
    var sending =
        driver.startSending(new RequestSender.Schedule(startNanos, timedStartNanos, endNanos));
    TimeUnit.NANOSECONDS.sleep(timedStartNanos - System.nanoTime());
    long startCpuNanos = sumCpuNanos(group);
    TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
    double cpuNanos = (double) (sumCpuNanos(group) - startCpuNanos);
    List<RequestSender.Result> results = sending.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    int[] latenciesMicros =
        results.stream().flatMapToInt(RequestSender.Result::latenciesMicros).sorted().toArray();
    int requestCount = latenciesMicros.length;
    if (requestCount == 0) {
      throw new TimeoutException("No request was acknowledged within --duration=" + duration);
    }
    return "%,.0f requests/s, %.1f CPU us/request, %.2f cores, p50 %.1f p99 %.1f max %.0f ms, %d refusals"
        .formatted(
            requestCount * 1e9 / duration.toNanos(),
            cpuNanos / 1e3 / requestCount,
            cpuNanos / duration.toNanos(),
            latenciesMicros[requestCount / 2] / 1e3,
            latenciesMicros[(int) (requestCount * 0.99)] / 1e3,
            latenciesMicros[requestCount - 1] / 1e3,
            results.stream().mapToLong(RequestSender.Result::refusalCount).sum());
  }

  private void checkTotal(ClusterFile cluster, ClusterClient client)
      throws IOException, InterruptedException, TimeoutException {
    client.waitUntilVisible(TIMEOUT);
    for (ClusterFile.Node node : cluster.getNodes(NodeRole.CENTRAL)) {
      long storedCount = (long) client.readMetrics(node).getSum("adrollup_stored_events");
      if (storedCount != nextEventIndex.get()) {
        throw new IOException(
            "node=%s has storedCount=%d, expected %d"
                .formatted(node.name(), storedCount, nextEventIndex.get()));
      }
    }
    System.out.printf(
        "seed=%d: every replica has exactly %,d events%n", seed, nextEventIndex.get());
  }

  private static double readLogBytes(ClusterClient client, ClusterFile.Node node)
      throws IOException, InterruptedException {
    return client.readMetrics(node).getSum("adrollup_log_stored_bytes");
  }

  private static long sumCpuNanos(List<ClusterFile.Node> nodes) {
    return nodes.stream()
        .map(node -> ProcessHandle.of(Objects.requireNonNull(node.pid())).orElseThrow())
        .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }

  private static void sendSignal(String signal, List<ClusterFile.Node> nodes)
      throws IOException, InterruptedException {
    for (ClusterFile.Node node : nodes) {
      CpuAffinity.runProcess(
          new ProcessBuilder("sh", "-c", "kill %s %d".formatted(signal, node.pid())));
    }
  }
}
