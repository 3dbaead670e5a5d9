package com.caravel.adrollup.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the README on the default cluster of 21 nodes. */
class DemoIT {
  @Test
  void keepsTheDemoDataAcrossARestartOfEveryNode(@TempDir Path root) throws Exception {
    Path dataDirectory = root.resolve("demo cluster");
    try (CommandRunner commands = new CommandRunner(dataDirectory)) {
      assertThat(
              commands.runSuccessfully(
                  "demo", "--events", "50000", "--rate", "10", "--duration", "2s"))
          .contains("impressions", "ap-northeast", "Dashboard: http://");
      assertThat(Files.getPosixFilePermissions(dataDirectory.resolve("cluster.json")))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));

      commands.runSuccessfully("local", "up", "--detach");
      String table = fetchCurrentCounts(commands);
      assertThat(
              Pattern.compile(" +")
                  .splitAsStream(table.lines().toList().get(1).strip())
                  .mapToLong(Long::parseLong)
                  .sum())
          .as(table)
          .isEqualTo(50_020);
      assertThat(
              commands.runSuccessfully(
                  "query",
                  "--from",
                  "2020-01-01",
                  "--group-by",
                  "device",
                  "--filter",
                  "device^=pho",
                  "--having",
                  "clicks>=1",
                  "--order-by",
                  "clicks:desc",
                  "--metrics",
                  "clicks",
                  "--format",
                  "csv"))
          .containsPattern("device,clicks\\s+phone,\\d+\\s")
          .contains("status: ");
      assertThat(commands.runCommand("query", "--from", "yesterday").exitCode()).isEqualTo(2);
      assertThat(commands.runCommand("local", "up", "--set", "max_lagg=1s").output())
          .contains("Unknown setting 'max_lagg'");
    }
  }

  /**
   * A node waits only 5 s for a watermark, which 21 cold processes on a busy machine can exceed. So
   * this repeats the query after that refusal, as the API asks, and after no other.
   */
  private static String fetchCurrentCounts(CommandRunner commands) throws IOException {
    Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
    CommandRunner.CommandResult result;
    do {
      result =
          commands.runCommand(
              "query",
              "--from",
              "now-60d",
              "--metrics",
              "impressions,clicks,conversions",
              "--min-watermark",
              "now");
    } while (result.output().contains("watermark_not_reached") && Instant.now().isBefore(deadline));
    assertThat(result.exitCode()).as(result.output()).isZero();
    return result.output();
  }
}
