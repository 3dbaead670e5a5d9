package com.caravel.adrollup.cli.local;

import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Divides one machine among the JVMs of a local cluster. */
final class JvmOptions {
  static final List<String> PROXY_OPTIONS =
      List.of("-Xms16m", "-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

  private static final int SMALL_MACHINE_CORE_COUNT = 4;
  private static final int SERVER_CORE_COUNT = 24;
  private static final double CENTRAL_MEMORY_SHARE = 0.4;
  private static final double SITE_MEMORY_SHARE = 0.15;
  private static final long MIN_HEAP_MIB = 512;
  private static final long MAX_HEAP_MIB = 30 << 10;

  private static final String VECTOR_MODULE_OPTION = "--add-modules=jdk.incubator.vector";

  // Ten times the defaults, so that C2 skips start-up code (journal/node-startup.md).
  private static final List<String> DELAYED_C2_OPTIONS =
      List.of(
          "-XX:Tier4InvocationThreshold=50000",
          "-XX:Tier4CompileThreshold=150000",
          "-XX:Tier4BackEdgeThreshold=400000");

  // A site node takes few, large requests, so its code would stay in the profiling tier for many
  // minutes. A bounded young generation reuses memory that is already mapped
  // (journal/site-cost.md).
  private static final List<String> LARGE_MACHINE_SITE_OPTIONS =
      List.of("-XX:CompileThresholdScaling=0.1", "-XX:MaxNewSize=192m");

  private JvmOptions() {}

  /** Returns the defaults, then ADROLLUP_SITE_JAVA_OPTS or ADROLLUP_CENTRAL_JAVA_OPTS. */
  static List<String> getNodeOptions(Topology topology, NodeRole role) {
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
      options.addAll(
          List.of(
              "-Xms" + heapMib / 2 + "m", "-XX:+UseTransparentHugePages", VECTOR_MODULE_OPTION));
      options.addAll(central ? List.of() : LARGE_MACHINE_SITE_OPTIONS);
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

  /** Returns this JVM's start-up cache, which cannot be combined with the Vector API's module. */
  private static List<String> getAotCacheOptions() {
    return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.startsWith("-XX:AOTCache="))
        .toList();
  }
}
