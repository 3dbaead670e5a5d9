package com.caravel.adrollup.cli.load;

import com.caravel.adrollup.cli.ConnectionOptions;
import com.caravel.adrollup.client.Compression;
import com.caravel.adrollup.client.ConnectionConfig;
import com.caravel.adrollup.client.EventProducer;
import com.caravel.adrollup.client.ProducerOptions;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.server.auth.Scope;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code load} command. */
@Command(
    name = "load",
    description = {
      "Sends events from CSV, NDJSON, JSON or Parquet files, plain, gzip or zstd.",
      "Each event counts once, so a load can be repeated after any failure. With --data-dir it uses the backfill token. It exits with 1 unless every record is saved."
    })
public final class LoadCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;
  @Mixin private InputOptions inputOptions;

  @Parameters(
      paramLabel = "PATH",
      description = "Files, directories, or - for standard input (the default).")
  private List<Path> paths = new ArrayList<>();

  @Option(
      names = "--rejected-file",
      paramLabel = "FILE",
      description = "Write each rejected record and its error to this file, as NDJSON.")
  private @Nullable Path rejectedFile;

  @Option(
      names = "--compression",
      paramLabel = "NAME",
      description = "The compression of requests: none, gzip or zstd. Default: none.")
  private Compression compression = Compression.NONE;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Stop if an event is not acknowledged within this time. Default: 2m.")
  private Duration timeout = Duration.ofMinutes(2);

  @Option(names = "--quiet", description = "Print no progress.")
  private boolean isQuiet;

  @Override
  public Integer call() throws IOException {
    PrintWriter errorOutput = spec.commandLine().getErr();
    LoadInputs inputs = inputOptions.findInputs(paths, rejectedFile, errorOutput);
    ConnectionConfig config = connection.createConfig(NodeRole.SITE, Scope.BACKFILL);
    ProducerOptions producerOptions =
        ProducerOptions.forBulkTransfer()
            .setCompression(compression)
            .setDeliveryTimeout(timeout)
            .setWarningHandler(errorOutput::println);
    try (RejectionLog rejections = new RejectionLog(rejectedFile, errorOutput);
        EventProducer producer = new EventProducer(config, producerOptions)) {
      FileLoader loader = new FileLoader(inputs, producer, rejections, errorOutput);
      LoadProgress progress = new LoadProgress(inputs, producer, rejections);
      boolean isComplete;
      try (progress) {
        if (!isQuiet) {
          progress.startPrinting(errorOutput);
        }
        isComplete = loader.loadInputs();
      }
      rejections.printSummary();
      spec.commandLine()
          .getOut()
          .println(progress.formatCounts() + (isComplete ? "" : "; the load is incomplete"));
      return isComplete && rejections.getCount() == 0 ? 0 : 1;
    }
  }
}
