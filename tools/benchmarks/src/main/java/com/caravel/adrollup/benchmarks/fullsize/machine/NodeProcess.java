package com.caravel.adrollup.benchmarks.fullsize.machine;

import com.caravel.adrollup.benchmarks.fullsize.plan.Deployment;
import com.caravel.adrollup.benchmarks.fullsize.plan.Machine;
import com.caravel.adrollup.benchmarks.fullsize.result.Entry;
import com.caravel.adrollup.benchmarks.fullsize.result.ResultWriter;
import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The machine's node, which is started again after a crash, as systemd would. Thread-safe. */
final class NodeProcess implements AutoCloseable {
  /** The options of deploy/adrollup@.service. */
  private static final String HEAP_OPTIONS =
      "-XX:InitialRAMPercentage=30 -XX:MaxRAMPercentage=30 -XX:MaxHeapFreeRatio=100"
          + " -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages";

  private static final Duration RESTART_DELAY = Duration.ofSeconds(5);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;
  private static final MethodHandle KILL = findKillFunction();

  private final ProcessBuilder builder;
  private final ResultWriter results;
  private final Path logFile;
  private final Path dataDirectory;
  private volatile @Nullable Process process;
  private boolean isClosed;

  /** Copies the node's configuration to workDirectory, which then holds its data and logs. */
  NodeProcess(MachineContext context, Bundle bundle, Path workDirectory) throws IOException {
    results = context.results();
    logFile = workDirectory.resolve("node.log");
    dataDirectory = workDirectory.resolve("data");
    Path configDirectory = Files.createDirectories(workDirectory.resolve("config"));
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(bundle.getConfigDirectory(context.machine()))) {
      for (Path file : files) {
        Files.copy(file, configDirectory.resolve(file.getFileName()));
      }
    }
    Path configFile = configDirectory.resolve("node.json");
    ObjectNode config = (ObjectNode) Json.MAPPER.readTree(configFile.toFile());
    config.put("data_dir", dataDirectory.toString());
    config.put("audit_log_file", workDirectory.resolve("audit.log").toString());
    Files.write(configFile, Json.toBytes(config));
    Deployment deployment = context.schedule().getDeployment();
    String options =
        context.machine().getRole() == Machine.Role.SITE
            ? deployment.siteJavaOptions()
            : deployment.centralJavaOptions();
    builder =
        new ProcessBuilder(
                bundle.getReleaseDirectory().resolve("bin/adrollup").toString(),
                "node",
                "--config",
                configFile.toString())
            .directory(workDirectory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().put("ADROLLUP_HEAP_OPTS", options.contains("-Xmx") ? "" : HEAP_OPTIONS);
    builder.environment().put("ADROLLUP_JAVA_OPTS", options);
  }

  Path getLogFile() {
    return logFile;
  }

  OptionalLong findPid() {
    Process current = process;
    return current != null && current.isAlive()
        ? OptionalLong.of(current.pid())
        : OptionalLong.empty();
  }

  synchronized void start() throws IOException {
    if (!isClosed && process == null) {
      Process started = builder.start();
      process = started;
      Thread.ofPlatform().daemon().name("supervisor").start(() -> restartAfterCrash(started));
    }
  }

  /** Sends SIGKILL or SIGTERM, and returns once the node has exited. */
  void stop(boolean isForced) throws InterruptedException {
    Process stopped = detachProcess();
    if (stopped != null) {
      if (!isForced) {
        stopped.destroy();
      }
      if (isForced || !stopped.waitFor(STOP_TIMEOUT)) {
        stopped.destroyForcibly().waitFor();
      }
    }
  }

  /** The node must be stopped. */
  void deleteData() throws IOException {
    Directories.deleteTree(dataDirectory);
  }

  void setPaused(boolean isPaused) {
    OptionalLong pid = findPid();
    if (pid.isPresent()) {
      try {
        // The call fails only if the node has just exited.
        int _ = (int) KILL.invokeExact((int) pid.getAsLong(), isPaused ? SIGSTOP : SIGCONT);
      } catch (Throwable e) {
        throw new IllegalStateException("Cannot signal pid=" + pid.getAsLong(), e);
      }
    }
  }

  /** Ends the supervision, and leaves the node running. */
  synchronized @Nullable Process detachProcess() {
    Process current = process;
    process = null;
    return current;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    Process stopped = detachProcess();
    if (stopped != null) {
      stopped.destroyForcibly();
    }
  }

  private void restartAfterCrash(Process supervised) {
    try {
      int exitCode = supervised.waitFor();
      if (supervised.equals(process)) {
        results.writeEntry(new Entry.Crash(System.currentTimeMillis(), exitCode));
        Thread.sleep(RESTART_DELAY);
        synchronized (this) {
          if (supervised.equals(process)) {
            process = null;
            start();
          }
        }
      }
    } catch (IOException | InterruptedException e) {
      System.err.println("Cannot restart the node: " + e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findKillFunction() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("kill"),
        FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
  }
}
