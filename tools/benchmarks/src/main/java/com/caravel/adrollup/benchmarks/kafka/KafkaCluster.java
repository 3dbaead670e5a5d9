package com.caravel.adrollup.benchmarks.kafka;

import com.caravel.adrollup.cli.local.PortAllocator;
import com.caravel.adrollup.transport.system.JvmCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.common.Uuid;

/** One Kafka controller and three brokers, each a process on loopback ports. */
final class KafkaCluster implements AutoCloseable {
  static final int BROKER_COUNT = 3;

  /** The collector options of Kafka's start script, with a larger heap. */
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-Xms2g",
          "-Xmx2g",
          "-XX:+UseG1GC",
          "-XX:MaxGCPauseMillis=20",
          "-XX:InitiatingHeapOccupancyPercent=35",
          "-XX:+UseTransparentHugePages");

  private final Path libraryDirectory;
  private final Path dataDirectory;
  private final List<Process> processes = new CopyOnWriteArrayList<>();

  KafkaCluster(Path libraryDirectory, Path dataDirectory) {
    this.libraryDirectory = libraryDirectory.toAbsolutePath();
    this.dataDirectory = dataDirectory;
  }

  /** Formats and starts the nodes without waiting for them, and returns bootstrap.servers. */
  String startNodes() throws IOException, InterruptedException {
    PortAllocator ports = new PortAllocator(List.of());
    String clusterId = Uuid.randomUuid().toString();
    List<String> addresses = new ArrayList<>();
    for (int nodeId = 0; nodeId <= BROKER_COUNT; nodeId++) {
      addresses.add("127.0.0.1:" + ports.allocatePort());
      Path directory = Files.createDirectories(dataDirectory.resolve("kafka-" + nodeId));
      String role = nodeId == 0 ? "controller" : "broker";
      String listener = (nodeId == 0 ? "CONTROLLER://" : "PLAINTEXT://") + addresses.getLast();
      Files.writeString(
          directory.resolve("node.properties"),
          formatNodeConfig(nodeId, role, listener, addresses.getFirst()));
      int exitCode =
          startJvm(
                  directory,
                  "kafka.tools.StorageTool",
                  "format",
                  "--cluster-id",
                  clusterId,
                  "--config",
                  "node.properties")
              .waitFor();
      if (exitCode != 0) {
        throw new IOException(
            "Formatting failed with exitCode=%d; see %s/output.log".formatted(exitCode, directory));
      }
      startJvm(directory, "kafka.Kafka", "node.properties");
    }
    return String.join(",", addresses.subList(1, addresses.size()));
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  private static String formatNodeConfig(
      int nodeId, String role, String listener, String controllerAddress) {
    return """
      node.id=%d
      process.roles=%s
      listeners=%s
      controller.quorum.voters=0@%s
      log.dirs=data
      controller.listener.names=CONTROLLER
      num.network.threads=8
      num.io.threads=16
      num.replica.fetchers=4
      socket.send.buffer.bytes=-1
      socket.receive.buffer.bytes=-1
      replica.socket.receive.buffer.bytes=-1
      """
        .formatted(nodeId, role, listener, controllerAddress);
  }

  private Process startJvm(Path directory, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(JvmCommands.EXECUTABLE);
    command.addAll(JVM_OPTIONS);
    command.addAll(List.of("-cp", libraryDirectory + "/*"));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output.log").toFile())
            .start();
    processes.add(process);
    return process;
  }
}
