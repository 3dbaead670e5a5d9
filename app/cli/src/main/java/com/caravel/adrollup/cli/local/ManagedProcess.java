package com.caravel.adrollup.cli.local;

import com.caravel.adrollup.server.config.ConfigFiles;
import com.caravel.adrollup.transport.system.JvmCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** One process of a local cluster, which outlives the command that started it. */
public record ManagedProcess(Path dataDirectory, String name) {
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final int LOG_TAIL_LINE_COUNT = 10;

  /** Returns the running process. Its arguments tell it from a later process with the same pid. */
  public Optional<ProcessHandle> findRunning() throws IOException {
    return readPid()
        .flatMap(ProcessHandle::of)
        .filter(
            process ->
                process
                    .info()
                    .commandLine()
                    .filter(line -> line.contains(getArgumentFileReference()))
                    .isPresent());
  }

  public Path getLogFile() {
    return dataDirectory.resolve("logs", name + ".log");
  }

  Optional<Long> readPid() throws IOException {
    return Files.exists(getPidFile())
        ? Optional.of(Long.valueOf(Files.readString(getPidFile())))
        : Optional.empty();
  }

  /** Runs this program with arguments in a new JVM. */
  public void start(List<String> jvmOptions, String... arguments) throws IOException {
    List<String> jvmArguments = new ArrayList<>(JvmOptions.readCommonOptions());
    jvmArguments.addAll(jvmOptions);
    jvmArguments.addAll(List.of("-cp", System.getProperty("java.class.path")));
    ConfigFiles.writeText(
        getArgumentFile(),
        jvmArguments.stream().map(ManagedProcess::quoteArgument).collect(Collectors.joining("\n")));
    List<String> command = new ArrayList<>();
    if (Files.isExecutable(SETSID)) {
      // A session of its own protects the process from signals to the starting terminal.
      command.add(SETSID.toString());
    }
    command.addAll(
        List.of(
            JvmCommands.EXECUTABLE, getArgumentFileReference(), "com.caravel.adrollup.cli.Main"));
    command.addAll(List.of(arguments));
    Files.createDirectories(dataDirectory.resolve("logs"));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
            .start();
    process.getOutputStream().close();
    ConfigFiles.writeText(getPidFile(), Long.toString(process.pid()));
  }

  /** Throws an error that quotes the end of the log if the process has ended. */
  void checkAlive() throws IOException {
    if (readPid().flatMap(ProcessHandle::of).isEmpty()) {
      List<String> lines = Files.readAllLines(getLogFile());
      throw new IOException(
          "%s is not running. The end of %s:%n%s"
              .formatted(
                  name,
                  getLogFile(),
                  String.join(
                      "\n",
                      lines.subList(
                          Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()))));
    }
  }

  private Path getPidFile() {
    return dataDirectory.resolve("run", name + ".pid");
  }

  private Path getArgumentFile() {
    return dataDirectory.resolve("run", name + ".args");
  }

  private String getArgumentFileReference() {
    return "@" + getArgumentFile();
  }

  private static String quoteArgument(String argument) {
    return '"' + argument.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
