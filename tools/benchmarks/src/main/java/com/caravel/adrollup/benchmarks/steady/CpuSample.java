package com.caravel.adrollup.benchmarks.steady;

import com.caravel.adrollup.benchmarks.load.ProcessCpu;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.model.topology.NodeRole;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The CPU time of a local cluster's nodes at the time when it had acknowledged eventCount. */
record CpuSample(long eventCount, Map<ClusterFile.Node, ProcessCpu> cpuByNode) {
  static final String COMPILER = "JIT";

  private static final Pattern COLLECTOR_THREAD = Pattern.compile("(GC |G1 |VM Thread).*");
  private static final Pattern THREAD_NUMBER = Pattern.compile("[-#\\d]+$");

  static CpuSample read(ClusterFile cluster, long eventCount) throws IOException {
    Map<ClusterFile.Node, ProcessCpu> cpuByNode = new HashMap<>();
    for (ClusterFile.Node node : cluster.nodes()) {
      cpuByNode.put(node, ProcessCpu.read(Objects.requireNonNull(node.pid())));
    }
    return new CpuSample(eventCount, cpuByNode);
  }

  /** Returns the CPU µs per event since earlier by thread pool, summed over the nodes of role. */
  Map<String, Double> computeCosts(CpuSample earlier, NodeRole role) {
    double scale = 1e6 / (eventCount - earlier.eventCount);
    Map<String, Double> costs = new TreeMap<>();
    cpuByNode.forEach(
        (node, after) -> {
          if (node.role() != role) {
            return;
          }
          ProcessCpu before = Objects.requireNonNull(earlier.cpuByNode.get(node));
          double remainingSeconds = after.seconds() - before.seconds();
          for (var thread : after.threads().entrySet()) {
            ProcessCpu.ThreadCpu previous = before.threads().get(thread.getKey());
            double seconds =
                thread.getValue().seconds() - (previous == null ? 0 : previous.seconds());
            costs.merge(getPoolName(thread.getValue()), scale * seconds, Double::sum);
            remainingSeconds -= seconds;
          }
          costs.merge("ended threads and rounding", scale * remainingSeconds, Double::sum);
        });
    return costs;
  }

  private static String getPoolName(ProcessCpu.ThreadCpu thread) {
    if (thread.isCompiler()) {
      return COMPILER;
    }
    return COLLECTOR_THREAD.matcher(thread.name()).matches()
        ? "GC"
        : THREAD_NUMBER.matcher(thread.name()).replaceFirst("");
  }
}
