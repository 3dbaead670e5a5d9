package com.caravel.adrollup.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A billing engineer's commands, on real processes. */
class BillingIT {
  private static final String EVENTS =
      """
      event_id,event_time,type,advertiser,campaign,publisher,cost_micros,revenue_micros
      a,2026-03-01T10:00:00Z,click,7,1,fraud.example,100,0
      b,2026-03-02T10:00:00Z,click,7,2,news.example,200,9
      c,2026-03-03T10:00:00Z,click,7,3,news.example,400,0
      """;

  @Test
  void correctionsAppearOnceAsAdjustments(@TempDir Path root) throws Exception {
    String events = Files.writeString(root.resolve("events.csv"), EVENTS).toString();
    String prices =
        Files.writeString(
                root.resolve("prices.csv"),
                "Event Id;event_time;type;advertiser;cost_micros\r\nb;2026-03-02T10:00:00Z;click;7;150\r\n")
            .toString();
    String identities =
        Files.writeString(
                root.resolve("identities.csv"),
                "event_id,event_time,type,advertiser\nc,2026-03-03T10:00:00Z,click,7\nunknown,2026-03-03T10:00:00Z,click,7\n")
            .toString();
    try (CommandRunner commands = new CommandRunner(root.resolve("cluster"))) {
      commands.runSuccessfully("local", "up", "--sites", "us-east", "--shards", "2", "--detach");
      commands.runSuccessfully("load", events);
      Path catalog =
          Files.writeString(
              root.resolve("catalog.json"),
              "{\"advertisers\": [{\"id\": \"7\", \"campaigns\": {\"1\": \"Spring\"}}]}");
      commands.runSuccessfully("catalog", "upload", catalog.toString());
      assertThat(commands.runSuccessfully("catalog", "show")).contains("advertisers", "Spring");
      String id =
          commands
              .runSuccessfully("statement", "create", "--from", "2026-03-01", "--to", "2026-04-01")
              .replaceFirst("(?s).*id: (\\w+).*", "$1");

      assertThat(
              commands.runSuccessfully(
                  "correct", "void", "--from", "2026-03-01", "--advertiser", "7", "--dry-run"))
          .contains("-700", "would change: 3");
      assertThat(
              commands.runSuccessfully(
                  "correct",
                  "void",
                  "--from",
                  "2026-03-01",
                  "--advertiser",
                  "7",
                  "--type",
                  "conversion"))
          .contains("changed: 0");
      assertThat(
              commands.runSuccessfully(
                  "correct", "void", "--from", "2026-03-01", "--filter", "publisher=fraud.example"))
          .contains("-100", "changed: 1");
      assertThat(commands.runSuccessfully("correct", "reprice", prices))
          .contains("-50", "changed: 1");
      assertThat(commands.runSuccessfully("correct", "reprice", prices)).contains("changed: 0");
      assertThat(commands.runCommand("correct", "reprice", identities).output())
          .contains("neither cost_micros nor revenue_micros");
      assertThat(commands.runCommand("correct", "void-file", identities).output())
          .contains("changed: 1", "event_id=\"unknown\"");
      commands.runSuccessfully("load", events);

      assertThat(commands.runSuccessfully("reconcile", "--full")).contains("Differences: 0");
      assertThat(
              commands
                  .runSuccessfully(
                      "statement",
                      "create",
                      "--from",
                      "2026-04-01",
                      "--to",
                      "2026-05-01",
                      "--previous",
                      id,
                      "--format",
                      "csv")
                  .lines()
                  .map(line -> line.replaceFirst("\\p{XDigit}{64}", "ID")))
          .containsExactlyInAnyOrder(
              "id: ID",
              "kind,advertiser,campaign,impressions,clicks,conversions,cost_micros,revenue_micros",
              "adjustment,7,1,0,-1,0,-100,0",
              "adjustment,7,2,0,0,0,-50,0",
              "adjustment,7,3,0,-1,0,-400,0");
    }
  }
}
