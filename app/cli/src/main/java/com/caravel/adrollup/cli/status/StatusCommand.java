package com.caravel.adrollup.cli.status;

import com.caravel.adrollup.cli.connection.ConnectionOptions;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.model.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code adrollup status}. */
@Command(
    name = "status",
    description =
        "Shows each site's lag and each node's health, and explains what holds a watermark.")
public final class StatusCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  enum Format {
    TABLE,
    JSON
  }

  record Document(List<String> problems, List<NodeView> nodes) {}

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--format", paramLabel = "table|json", description = "Default: table.")
  private Format format = Format.TABLE;

  @Option(names = "--check", description = "Exit with 1 if there is a problem.")
  private boolean check;

  @Option(
      names = "--safe-to-stop",
      paramLabel = "NODE",
      description =
          "Exit with 0 only if writes, reports and watermarks would continue without NODE.")
  private @Nullable String nodeToStop;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description = "Wait up to this long for the problems to end.")
  private Duration timeout = Duration.ZERO;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterReader reader = ClusterReader.createForMonitoring(connection);
    Instant deadline = Instant.now().plus(timeout);
    ClusterView view = fetchView(reader, deadline);
    while (!findProblems(view).isEmpty() && Instant.now().isBefore(deadline)) {
      Thread.sleep(POLL_INTERVAL);
      view = fetchView(reader, deadline);
    }
    List<String> problems = findProblems(view);
    PrintWriter output = new PrintWriter(System.out, true, System.out.charset());
    if (format == Format.JSON) {
      output.println(
          Json.MAPPER.valueToTree(new Document(problems, view.getNodes())).toPrettyString());
    } else if (nodeToStop == null) {
      StatusTables.printStatus(view, problems, output);
    } else {
      output.println(
          nodeToStop
              + (problems.isEmpty()
                  ? " is safe to stop."
                  : " is not safe to stop:\n- " + String.join("\n- ", problems)));
    }
    return problems.isEmpty() || (!check && nodeToStop == null) ? 0 : 1;
  }

  /** Retries until deadline while no node answers, as when the cluster is starting. */
  private static ClusterView fetchView(ClusterReader reader, Instant deadline)
      throws IOException, InterruptedException {
    while (true) {
      try {
        return reader.fetchView();
      } catch (IOException e) {
        if (e instanceof ApiException refusal && refusal.getStatus() < 500) {
          throw e;
        }
        if (!Instant.now().isBefore(deadline)) {
          throw new IOException("No node reports its status. " + e.getMessage(), e);
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private List<String> findProblems(ClusterView view) {
    return nodeToStop == null
        ? Diagnosis.findProblems(view)
        : new StopGuard(view).findBlockers(nodeToStop);
  }
}
