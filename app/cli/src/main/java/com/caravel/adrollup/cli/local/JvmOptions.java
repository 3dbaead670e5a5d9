package com.caravel.adrollup.cli.local;

import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.config.ConfigFiles;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/** Divides one machine among the JVMs of a local cluster. */
final class JvmOptions {
  static final List<String> PROXY_OPTIONS =
      List.of("-Xms16m", "-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

  private static final int SMALL_MACHINE_CORE_COUNT = 4;
  private static final int SERVER_CORE_COUNT = 24;
  private static final double CENTRAL_MEMORY_SHARE = 0.3;
  private static final double SITE_MEMORY_SHARE = 0.08;
  private static final long MIN_HEAP_MIB = 512;
  private static final long MAX_HEAP_MIB = 30 << 10;

  /** ZGC stalls allocations unless the heap has room for a whole concurrent collection. */
  private static final long MIN_ZGC_HEAP_MIB = 10 << 10;

  private static final Pattern COLLECTOR_OPTION = Pattern.compile("-XX:\\+Use\\w+GC\\b");

  private static final String EARLY_COMPILATION_OPTION = "-XX:CompileThresholdScaling=0.1";
  private static final String VECTOR_MODULE_OPTION = "--add-modules=jdk.incubator.vector";

  // Ten times the defaults, so that C2 skips start-up code (journal/node-startup.md).
  private static final List<String> DELAYED_C2_OPTIONS =
      List.of(
          "-XX:Tier4InvocationThreshold=50000",
          "-XX:Tier4CompileThreshold=150000",
          "-XX:Tier4BackEdgeThreshold=400000");

  private static final String DIRECTIVES_FILE_NAME = "site-compiler-directives.json";

  private JvmOptions() {}

  /** Returns the defaults, then ADROLLUP_SITE_JAVA_OPTS or ADROLLUP_CENTRAL_JAVA_OPTS. */
  static List<String> getNodeOptions(Topology topology, NodeRole role, Path runDirectory)
      throws IOException {
    boolean central = role == NodeRole.CENTRAL;
    long nodeCount = topology.nodes().stream().filter(node -> node.role() == role).count();
    long memoryMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    long heapMib =
        Math.clamp(
            (long) (memoryMib * (central ? CENTRAL_MEMORY_SHARE : SITE_MEMORY_SHARE)) / nodeCount,
            MIN_HEAP_MIB,
            MAX_HEAP_MIB);
    String overrides = System.getenv().getOrDefault("ADROLLUP_" + role.name() + "_JAVA_OPTS", "");
    List<String> options = new ArrayList<>(List.of("-Xmx" + heapMib + "m"));
    if (Runtime.getRuntime().availableProcessors() <= SMALL_MACHINE_CORE_COUNT) {
      options.add(central ? "-Xms192m" : "-Xms48m");
      // Selects the serial collector, unless the overrides name another one.
      options.addAll(List.of("-XX:+NeverActAsServerClassMachine", "-XX:+TieredCompilation"));
      options.addAll(DELAYED_C2_OPTIONS);
      options.addAll(central ? List.of(VECTOR_MODULE_OPTION) : getAotCacheOptions());
    } else {
      // G1 resizes the heap within its pauses (journal/garbage-collector.md).
      options.addAll(
          List.of("-Xms" + heapMib + "m", "-XX:+UseTransparentHugePages", VECTOR_MODULE_OPTION));
      options.addAll(central ? List.of() : prepareSiteOptions(nodeCount, runDirectory));
      if (central && !overrides.contains("-Xmx")) {
        options.addAll(
            topology.shards().size() > 1
                ? getMultiShardOptions(topology.shards().size(), heapMib)
                : getSingleShardOptions(heapMib, overrides));
      }
    }
    if (Runtime.getRuntime().availableProcessors() >= SERVER_CORE_COUNT) {
      // Otherwise the first use of heap pages happens within collector pauses.
      options.add("-XX:+AlwaysPreTouch");
    }
    if (overrides.contains("-Xmx")) {
      options.removeIf(option -> option.startsWith("-Xms"));
    }
    Pattern.compile("\\s+")
        .splitAsStream(overrides)
        .filter(option -> !option.isEmpty())
        .forEach(options::add);
    return options;
  }

  /** Returns the options that bin/adrollup gives every JVM. */
  static List<String> readCommonOptions() throws IOException {
    return readResource("jvm.options").lines().toList();
  }

  /**
   * Returns the options of one of three replicas on a large machine. They build the same cubes at
   * the same moment, so threads for all cores would starve reports, and G1 would pause each for up
   * to a tenth of the time at the peak rate (journal/one-machine-tail.md).
   */
  private static List<String> getSingleShardOptions(long heapMib, String overrides) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    List<String> options = new ArrayList<>();
    if (coreCount >= SERVER_CORE_COUNT) {
      options.add("-XX:ActiveProcessorCount=" + coreCount / 2);
      // Code that runs once for each report would otherwise stay uncompiled for thousands of them.
      options.add(EARLY_COMPILATION_OPTION);
      if (heapMib >= MIN_ZGC_HEAP_MIB && !COLLECTOR_OPTION.matcher(overrides).find()) {
        options.add("-XX:+UseZGC");
      }
    }
    return options;
  }

  /**
   * Returns the options of a central node that shares the machine with other shards: threads for
   * its shard's part of the cores, and room in its small heap for large arrays
   * (journal/query-admission.md).
   */
  private static List<String> getMultiShardOptions(int shardCount, long heapMib) {
    int coreCount =
        Math.max(SMALL_MACHINE_CORE_COUNT, Runtime.getRuntime().availableProcessors() / shardCount);
    return List.of(
        "-XX:ActiveProcessorCount=" + coreCount,
        "-XX:ParallelGCThreads=" + coreCount / 2,
        "-XX:MaxNewSize=" + heapMib / 3 + "m",
        "-XX:G1HeapRegionSize=8m");
  }

  /**
   * Returns the options of one of nodeCount site nodes on a large machine (journal/site-cost.md).
   * Low thresholds end the profiling of code that runs once per request, and the directives leave
   * that code to C1, because every node would otherwise spend a minute of CPU time on it in C2.
   */
  private static List<String> prepareSiteOptions(long nodeCount, Path runDirectory)
      throws IOException {
    Path directivesFile = runDirectory.resolve(DIRECTIVES_FILE_NAME);
    ConfigFiles.writeText(directivesFile, readResource(DIRECTIVES_FILE_NAME));
    int coreCount = Runtime.getRuntime().availableProcessors();
    return List.of(
        EARLY_COMPILATION_OPTION,
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:CompilerDirectivesFile=" + directivesFile,
        // A bounded young generation reuses memory that is already mapped.
        "-XX:MaxNewSize=192m",
        "-XX:ActiveProcessorCount="
            + Math.clamp(2L * coreCount / nodeCount, SMALL_MACHINE_CORE_COUNT, coreCount));
  }

  private static String readResource(String name) throws IOException {
    try (InputStream input =
        Objects.requireNonNull(JvmOptions.class.getResourceAsStream("/" + name))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  /** Returns this JVM's start-up cache, which cannot be combined with the Vector API's module. */
  private static List<String> getAotCacheOptions() {
    return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.startsWith("-XX:AOTCache="))
        .toList();
  }
}
