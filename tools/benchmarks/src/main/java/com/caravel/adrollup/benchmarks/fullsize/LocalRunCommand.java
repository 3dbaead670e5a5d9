package com.caravel.adrollup.benchmarks.fullsize;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.benchmarks.fullsize.machine.Bundle;
import com.caravel.adrollup.benchmarks.fullsize.machine.MachineRun;
import com.caravel.adrollup.benchmarks.fullsize.machine.TaskGroup;
import com.caravel.adrollup.benchmarks.fullsize.plan.Machine;
import com.caravel.adrollup.benchmarks.fullsize.plan.Plan;
import com.caravel.adrollup.benchmarks.fullsize.plan.Schedule;
import com.caravel.adrollup.benchmarks.fullsize.result.Results;
import com.caravel.adrollup.benchmarks.fullsize.summary.Summary;
import com.caravel.adrollup.cli.local.PortAllocator;
import com.caravel.adrollup.cli.local.link.LinkConditions;
import com.caravel.adrollup.cli.local.link.LinkControl;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs every machine's part in this process, with the link proxy between sites and shards. */
@Command(name = "local", description = "Runs the benchmark scaled down on this machine.")
final class LocalRunCommand implements Callable<Integer> {
  private static final int GROUP_SIZE = 3;
  private static final String HOST = InetAddress.getLoopbackAddress().getHostAddress();
  private static final String NODE_OPTIONS = "-XX:ActiveProcessorCount=2 -XX:+UseSerialGC -Xmx";

  @Mixin private PrepareOptions options;

  @Option(names = "--data-dir", required = true, description = "A directory to create.")
  private Path dataDirectory;

  @Option(names = "--shards", description = "Default: ${DEFAULT-VALUE}.")
  private int shardCount = 16;

  @Option(names = "--sites", description = "At most 6. Default: ${DEFAULT-VALUE}.")
  private int siteCount = 6;

  @Option(names = "--event-scale", description = "Scales event rates. Default: ${DEFAULT-VALUE}.")
  private double eventScale = 0.02;

  @Option(names = "--report-scale", description = "Scales report rates. Default: ${DEFAULT-VALUE}.")
  private double reportScale = 0.1;

  @Option(names = "--time-scale", description = "Scales durations. Default: ${DEFAULT-VALUE}.")
  private double timeScale = 0.4;

  @Option(
      names = "--start-delay",
      description = "The time allowed for the nodes to start. Default: ${DEFAULT-VALUE}.",
      defaultValue = "45s")
  private Duration startDelay;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Path directory = dataDirectory.toAbsolutePath();
    Bundle bundle = new Bundle(directory.resolve("bundle"));
    PortAllocator ports = new PortAllocator(List.of());
    Plan plan = options.readPlan().scaleLoad(eventScale, reportScale, timeScale);
    options.addDefaultJavaOptions(NODE_OPTIONS + "384m", NODE_OPTIONS + "768m");
    options.writeBundle(bundle, createHostLines(ports), Json.MAPPER.writeValueAsString(plan));
    LinkControl links = new LinkControl(directory.resolve("links.json"));
    routeThroughProxy(bundle, links, ports);
    Schedule schedule =
        Schedule.readBundle(bundle.root(), System.currentTimeMillis() + startDelay.toMillis());
    List<String> sites = schedule.getDeployment().getSites();
    for (int index = 0; index < Math.min(sites.size(), plan.roundTripsMs().size()); index++) {
      LinkConditions conditions = new LinkConditions(false, plan.roundTripsMs().get(index), 0);
      links.updateConditions(sites.get(index), _ -> conditions);
    }
    System.err.printf("The run ends at %s%n", Instant.ofEpochMilli(schedule.getEndMs()));
    runMachines(bundle, schedule, links, directory);
    Summary summary = new Summary(Results.readDirectory(directory.resolve("results")));
    PrintWriter output = new PrintWriter(System.out, true, UTF_8);
    output.println(
        "All nodes shared one machine, so its CPU states, disks, network and driver count once for"
            + " each node. The link proxy drops no packets, so no loss was applied.\n");
    summary.printTables(output);
    summary.writeDetails(directory.resolve("details.md"));
    return summary.checkRun(output) ? 0 : 1;
  }

  private List<String> createHostLines(PortAllocator ports) {
    if (siteCount < 1 || siteCount > DeliveryPlan.SITES.size() || shardCount < 1) {
      throw new IllegalArgumentException(
          "Expected --sites=%d in [1, 6] and --shards=%d >= 1".formatted(siteCount, shardCount));
    }
    List<String> sites = new ArrayList<>();
    for (String site : DeliveryPlan.SITES.subList(0, siteCount)) {
      sites.addAll(Collections.nCopies(GROUP_SIZE, site));
    }
    sites.addAll(Collections.nCopies(GROUP_SIZE * shardCount, Machine.Role.CENTRAL.getLabel()));
    sites.add(Machine.Role.CLIENT.getLabel());
    return sites.stream()
        .map(
            site ->
                "%s %s %d %d %d"
                    .formatted(
                        site,
                        HOST,
                        ports.allocatePort(),
                        ports.allocatePort(),
                        ports.allocatePort()))
        .toList();
  }

  private static void routeThroughProxy(Bundle bundle, LinkControl links, PortAllocator ports)
      throws IOException {
    ClusterDirectory cluster = new ClusterDirectory(bundle.getClusterDirectory());
    Topology topology = cluster.readTopology();
    for (var node : topology.nodes()) {
      Path file = cluster.getNodeConfigFile(node.name());
      ObjectNode config = (ObjectNode) Json.MAPPER.readTree(file.toFile());
      config.putPOJO(
          "peer_addresses", links.assignPeerAddresses(topology, node, ports::allocatePort));
      Files.write(file, Json.toBytes(config));
    }
  }

  private static void runMachines(
      Bundle bundle, Schedule schedule, LinkControl links, Path directory)
      throws IOException, InterruptedException, ExecutionException {
    Process proxy =
        bundle
            .createReleaseCommand(List.of("local", "proxy", "--config=" + links.configFile()))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("proxy.log").toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(proxy::destroyForcibly));
    try (TaskGroup tasks = new TaskGroup("local")) {
      for (Machine machine : schedule.getDeployment().machines()) {
        tasks.startTask(
            new MachineRun(
                    bundle,
                    schedule,
                    machine,
                    directory.resolve("nodes"),
                    directory.resolve("results"),
                    /* keepsNode= */ false)
                ::execute);
      }
      for (Schedule.TimedFault fault : schedule.getFaults()) {
        if (fault.fault().cutsSiteOff()) {
          tasks.startTask(() -> cutLink(links, fault));
        }
      }
      tasks.waitForTasks();
    } finally {
      proxy.destroyForcibly();
    }
  }

  private static void cutLink(LinkControl links, Schedule.TimedFault fault)
      throws IOException, InterruptedException {
    Schedule.sleepUntil(fault.startMs());
    links.updateConditions(fault.machine().site(), conditions -> conditions.withCut(true));
    Schedule.sleepUntil(fault.endMs());
    links.updateConditions(fault.machine().site(), conditions -> conditions.withCut(false));
  }
}
