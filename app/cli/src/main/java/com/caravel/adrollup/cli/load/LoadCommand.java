package com.caravel.adrollup.cli.load;

import com.caravel.adrollup.cli.connection.ConnectionOptions;
import com.caravel.adrollup.cli.connection.SchemaReader;
import com.caravel.adrollup.cli.correct.Correction;
import com.caravel.adrollup.cli.correct.CorrectionTotals;
import com.caravel.adrollup.cli.correct.CorrectionWriter;
import com.caravel.adrollup.cli.correct.EventSender;
import com.caravel.adrollup.cli.correct.EventSpool;
import com.caravel.adrollup.cli.correct.ReasonOption;
import com.caravel.adrollup.cli.correct.SiteOptions;
import com.caravel.adrollup.cli.correct.StoredEvents;
import com.caravel.adrollup.cli.input.InputOptions;
import com.caravel.adrollup.cli.input.LoadInputs;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.client.Compression;
import com.caravel.adrollup.client.ConnectionConfig;
import com.caravel.adrollup.client.EventProducer;
import com.caravel.adrollup.client.ProducerOptions;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.server.auth.Scope;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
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
  private static final Duration CONFLICT_CHECK_TIMEOUT = Duration.ofSeconds(10);

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;
  @Mixin private SiteOptions site;
  @Mixin private InputOptions inputOptions;
  @Mixin private ReasonOption reason;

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

  @Option(
      names = "--replace",
      description =
          "Save rows that differ from stored events as their next revision. Void events stay void. It needs the connection options of 'correct'.")
  private boolean replaces;

  @Option(
      names = "--proceed",
      description = "With --replace, also save new rows and overwrite corrections.")
  private boolean proceeds;

  @Option(
      names = "--dry-run",
      description =
          "Save nothing, and count the new, equal, differing and rejected rows. It reads the central nodes.")
  private boolean isDryRun;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!replaces && (proceeds || !reason.getReason().isEmpty())) {
      throw new ParameterException(spec.commandLine(), "--proceed and --reason need --replace");
    }
    PrintWriter errorOutput = spec.commandLine().getErr();
    LoadInputs inputs = inputOptions.findInputs(paths, rejectedFile, errorOutput);
    return replaces || isDryRun
        ? compareInputs(inputs, errorOutput)
        : loadInputs(inputs, errorOutput);
  }

  private int loadInputs(LoadInputs inputs, PrintWriter errorOutput)
      throws IOException, InterruptedException {
    ConnectionConfig config =
        site.hasSiteUrls()
            ? site.createConfig(connection)
            : connection.createConfig(NodeRole.SITE, Scope.BACKFILL);
    try {
      inputs.setSchema(fetchSchema(config, errorOutput));
    } catch (IOException e) {
      errorOutput.println("adrollup: " + e.getMessage() + ". It is safe to repeat the load.");
      spec.commandLine().getOut().println("0 events saved; the load is incomplete");
      return 1;
    }
    try (RejectionLog rejections = new RejectionLog(rejectedFile, errorOutput);
        EventProducer producer = createProducer(config)) {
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
      if (!isQuiet && producer.getStats().savedCount() > 0) {
        errorOutput.println("min_watermark: " + producer.getMinWatermark());
      }
      spec.commandLine()
          .getOut()
          .println(progress.formatCounts() + (isComplete ? "" : "; the load is incomplete"));
      if (isComplete
          && producer.getStats().savedCount() > 0
          && (site.hasSiteUrls() || connection.usesOnlyDataDirectory())) {
        try (StoredEvents stored = openStoredEvents(CONFLICT_CHECK_TIMEOUT)) {
          stored.awaitPosition(producer.getMinWatermark());
          new ConflictCheck(stored, inputs, errorOutput)
              .printLostRows(loader.getTimeRange(), producer.getStats().savedCount());
        } catch (IOException e) {
          errorOutput.println(
              "warning: The rows are saved, but were not compared with stored copies: "
                  + e.getMessage());
        }
      }
      return isComplete && rejections.getCount() == 0 ? 0 : 1;
    }
  }

  /** Waits for a site as long as for an acknowledgement, and says so. */
  private Schema fetchSchema(ConnectionConfig config, PrintWriter errorOutput)
      throws IOException, InterruptedException {
    try {
      return SchemaReader.fetchSchema(config, Duration.ZERO);
    } catch (IOException e) {
      if (e instanceof ApiException error && !error.isRetryable()) {
        throw e;
      }
      errorOutput.printf(
          "Waiting for up to %d s to read the schema: %s%n", timeout.toSeconds(), e.getMessage());
      return SchemaReader.fetchSchema(config, timeout);
    }
  }

  private int compareInputs(LoadInputs inputs, PrintWriter errorOutput)
      throws IOException, InterruptedException {
    PrintWriter output = spec.commandLine().getOut();
    try (StoredEvents stored = openStoredEvents(timeout);
        CorrectionWriter writer =
            isDryRun
                ? null
                : new CorrectionWriter(
                    new EventSender(createProducer(site.createConfig(connection))),
                    stored,
                    new CorrectionTotals());
        RejectionLog rejections = new RejectionLog(rejectedFile, errorOutput);
        EventSpool<Correction> changes = new EventSpool<>(Correction.class)) {
      inputs.setSchema(stored.fetchSchema());
      LoadComparison comparison =
          new LoadComparison(
              stored, reason.getReason(), isDryRun ? _ -> {} : changes::addEvent, errorOutput);

      comparison.compareInputs(inputs, rejections);
      comparison.printResult(output, rejections.getCount());
      if (writer == null) {
        output.println(
            "Dry run; nothing was saved. The sums are the effect of --replace --proceed.");
      } else {
        if (!proceeds) {
          comparison.checkOnlyRepairs();
        }

        changes.visitEvents(writer::sendCorrection);
        writer.confirmCorrections();
        output.printf(Locale.ROOT, "%,d events saved%n", comparison.getChangedCount());
        writer.checkEffective();
      }
      rejections.printSummary();
      return rejections.getCount() == 0 ? 0 : 1;
    }
  }

  private EventProducer createProducer(ConnectionConfig config) throws IOException {
    return new EventProducer(
        config,
        ProducerOptions.forBulkTransfer()
            .setCompression(compression)
            .setDeliveryTimeout(timeout)
            .setWarningHandler(spec.commandLine().getErr()::println));
  }

  private StoredEvents openStoredEvents(Duration waitTimeout) throws IOException {
    return new StoredEvents(
        connection.createConfig(NodeRole.CENTRAL, Scope.ADMIN),
        waitTimeout,
        spec.commandLine().getErr());
  }
}
