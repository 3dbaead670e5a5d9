package com.caravel.adrollup.testing.history;

import com.caravel.adrollup.cli.Main;
import com.caravel.adrollup.testing.history.check.Findings;
import com.caravel.adrollup.testing.history.check.HistoryChecker;
import com.caravel.adrollup.testing.history.check.Timeline;
import com.caravel.adrollup.testing.history.run.HistoryRun;
import com.caravel.adrollup.testing.history.run.RunOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code history-check} command. It exits with 0 only if the history keeps every promise. */
@Command(
    name = "history-check",
    description = "Checks what clients send and receive while a cluster's nodes fail.",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT)
public final class HistoryCheckMain {
  private HistoryCheckMain() {}

  public static void main(String[] arguments) {
    System.exit(Main.createCommandLine(new HistoryCheckMain()).execute(arguments));
  }

  @Command(name = "run", description = "Records a history, then checks it.")
  int recordAndCheckHistory(
      @Option(names = "--history", required = true, paramLabel = "FILE") Path historyPath,
      @Mixin RunOptions options)
      throws IOException, InterruptedException {
    HistoryRun.recordHistory(options, historyPath);
    return checkHistory(historyPath);
  }

  @Command(name = "record", description = "Records a history, and leaves its check for later.")
  void recordHistory(
      @Option(names = "--history", required = true, paramLabel = "FILE") Path historyPath,
      @Mixin RunOptions options)
      throws IOException, InterruptedException {
    HistoryRun.recordHistory(options, historyPath);
  }

  @Command(
      name = "timeline",
      description = "Prints a history's latencies and lags over time, as CSV.")
  void printTimeline(
      @Option(names = "--history", required = true, paramLabel = "FILE") Path historyPath,
      @Option(names = "--interval", defaultValue = "10s", paramLabel = "DURATION")
          Duration interval)
      throws IOException {
    System.out.println(Timeline.formatTimeline(historyPath, interval));
  }

  @Command(name = "check", description = "Checks a recorded history.")
  int checkHistory(
      @Option(names = "--history", required = true, paramLabel = "FILE") Path historyPath)
      throws IOException {
    Findings findings = HistoryChecker.checkHistory(historyPath);
    System.out.println(findings.formatReport());
    return findings.getViolations().isEmpty() ? 0 : 1;
  }
}
