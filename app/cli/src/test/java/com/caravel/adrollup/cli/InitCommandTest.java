package com.caravel.adrollup.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.admin.InitCommand;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.StdIo;
import org.junitpioneer.jupiter.StdOut;
import picocli.CommandLine.ExitCode;

class InitCommandTest {
  private final StringWriter errors = new StringWriter();
  @TempDir private Path root = Path.of("");

  @ParameterizedTest
  @ValueSource(
      strings = {"--set=max_lag=15s", "--set=backup_url=", "--set=backup_url=/share --no-backups"})
  void requiresEitherBackupUrlOrNoBackups(String options) throws IOException {
    assertThat(runInit("cluster", true, options.split(" "))).isEqualTo(ExitCode.USAGE);
    assertThat(errors.toString()).contains("backup_url", "--no-backups");
    assertThat(root.resolve("cluster")).doesNotExist();
  }

  @Test
  void storesBackupUrl() throws IOException {
    assertThat(runInit("cluster", true, "--set=backup_url=" + root)).isZero();
    assertThat(
            new ClusterDirectory(root.resolve("cluster"))
                .readTopology()
                .settings()
                .get(CommonSettings.BACKUP_URL))
        .isEqualTo(root.toString());
  }

  @Test
  @StdIo
  void warnsThatBackupsAreOff(StdOut output) throws IOException {
    assertThat(runInit("cluster", true, "--no-backups")).isZero();
    assertThat(output.capturedString()).contains("Backups are off");
  }

  @Test
  void opensTheSqlPortOnlyOnRequestAndOnCentralNodes() throws IOException {
    assertThat(runInit("closed", true, "--no-backups")).isZero();
    assertThat(runInit("open", true, "--no-backups", "--sql-port=5432")).isZero();

    assertThat(new ClusterDirectory(root.resolve("closed")).getNodeConfigFile("central-2"))
        .content()
        .doesNotContain("sql_bind");
    ClusterDirectory open = new ClusterDirectory(root.resolve("open"));
    assertThat(NodeConfig.read(open.getNodeConfigFile("central-2")).sqlBind())
        .isEqualTo("127.0.0.2:5432");
    assertThat(open.getNodeConfigFile("east-1")).content().doesNotContain("sql_bind");
  }

  @Test
  void drillNeedsNoBackupOption() throws IOException {
    assertThat(runInit("cluster", true, "--set=backup_url=" + root)).isZero();
    assertThat(runInit("drill", false, "--drill-of=" + root.resolve("cluster"))).isZero();
  }

  private int runInit(String directoryName, boolean hasSite, String... options) throws IOException {
    Path hostsFile =
        Files.write(
            root.resolve("hosts"),
            IntStream.range(0, hasSite ? 6 : 3)
                .mapToObj(index -> (index < 3 ? "central" : "east") + " 127.0.0." + (index + 1))
                .toList());
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(List.of("--hosts=" + hostsFile, "--data-dir=" + root.resolve(directoryName)));
    return Main.createCommandLine(new InitCommand())
        .setErr(new PrintWriter(errors, true))
        .execute(arguments.toArray(String[]::new));
  }
}
