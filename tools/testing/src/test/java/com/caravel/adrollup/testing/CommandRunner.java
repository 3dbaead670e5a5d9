package com.caravel.adrollup.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.Main;
import com.caravel.adrollup.transport.system.JvmCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs the adrollup command on one local cluster, as a user would. Closing it stops the cluster.
 */
public final class CommandRunner implements AutoCloseable {
  /** The command line that precedes the arguments. */
  public static final List<String> LAUNCHER =
      List.copyOf(
          JvmCommands.createCommand(
              List.of(
                  "-Xmx256m",
                  "-XX:+UseSerialGC",
                  "-XX:TieredStopAtLevel=1",
                  "--enable-native-access=ALL-UNNAMED"),
              Main.class));

  /** The outcome of a command; output has both standard streams. */
  public record CommandResult(int exitCode, String output) {}

  private final Path directory;

  public CommandRunner(Path directory) {
    this.directory = directory;
  }

  /** Returns the output of a command that must succeed. */
  public String runSuccessfully(String... arguments) throws IOException {
    CommandResult result = runCommand(arguments);
    assertThat(result.exitCode()).as(result.output()).isZero();
    return result.output();
  }

  public CommandResult runCommand(String... arguments) throws IOException {
    Path logFile = directory.resolveSibling("command.log");
    int exitCode = startProcess(logFile, arguments).onExit().join().exitValue();
    return new CommandResult(exitCode, Files.readString(logFile));
  }

  public Process startProcess(Path logFile, String... arguments) throws IOException {
    List<String> command =
        Stream.of(LAUNCHER, List.of(arguments), List.of("--data-dir", directory.toString()))
            .flatMap(List::stream)
            .toList();
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(logFile.toFile())
        .start();
  }

  @Override
  public void close() throws IOException {
    runCommand("local", "down");
  }
}
