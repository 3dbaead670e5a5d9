package com.caravel.adrollup.backup.storage;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** A SeaweedFS process on the loopback interface, which creates a bucket at its first write. */
record SeaweedServer(Process process, int port) implements AutoCloseable {
  static final String ACCESS_KEY = "test-key";
  static final String SECRET_KEY = "test-secret";

  private static final List<String> COMPONENTS = List.of("s3", "master", "volume", "filer");

  static boolean isInstalled() {
    return Pattern.compile(":")
        .splitAsStream(System.getenv("PATH"))
        .anyMatch(directory -> Files.isExecutable(Path.of(directory, "weed")));
  }

  static SeaweedServer start(Path root) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "server",
                "-dir=" + root,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=100",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=" + root.resolve("filer.sock"),
                "-s3",
                "-s3.localSocket=" + root.resolve("s3.sock"),
                "-s3.port.iceberg=0"));
    List<ServerSocket> sockets = new ArrayList<>();
    for (String component : COMPONENTS) {
      for (String option : List.of("port", "port.grpc")) {
        sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        command.add("-%s.%s=%d".formatted(component, option, sockets.getLast().getLocalPort()));
      }
    }
    for (ServerSocket socket : sockets) {
      socket.close();
    }
    Path logFile = root.resolve("log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(root.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    builder.environment().put("AWS_ACCESS_KEY_ID", ACCESS_KEY);
    builder.environment().put("AWS_SECRET_ACCESS_KEY", SECRET_KEY);
    SeaweedServer server = new SeaweedServer(builder.start(), sockets.getFirst().getLocalPort());
    server.waitUntilListening(logFile);
    return server;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private void waitUntilListening(Path logFile) throws IOException, InterruptedException {
    for (int attempt = 0; attempt < 600 && process.isAlive(); attempt++) {
      try {
        new Socket(InetAddress.getLoopbackAddress(), port).close();
        return;
      } catch (IOException e) {
        Thread.sleep(100);
      }
    }
    close();
    throw new IOException("SeaweedFS did not start: " + Files.readString(logFile));
  }
}
