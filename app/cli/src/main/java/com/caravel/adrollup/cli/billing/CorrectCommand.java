package com.caravel.adrollup.cli.billing;

import com.caravel.adrollup.cli.query.SelectionOptions;
import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code correct} commands. */
@Command(
    name = "correct",
    description = "Voids or reprices stored events. Each command can be interrupted and run again.")
public final class CorrectCommand {
  private static final int MAX_LISTED_EVENT_COUNT = 20;

  static final class FileOptions {
    @Parameters(
        paramLabel = "FILE",
        description = "CSV, NDJSON or Parquet with advertiser, type, event_time and event_id.")
    private Path file;

    @Option(
        names = "--time-zone",
        paramLabel = "ZONE",
        description = "The zone of times without an offset.")
    private @Nullable ZoneId timeZone;
  }

  @Spec private CommandSpec command;

  @Command(
      name = "void",
      description = "Voids the events that a range, advertiser and filters select.",
      sortOptions = false)
  void voidSelection(
      @Mixin CorrectionOptions options,
      @Mixin SelectionOptions selection,
      @Option(
              names = "--type",
              paramLabel = "TYPE",
              description = "impression, click or conversion. Default: all.")
          @Nullable String type)
      throws IOException, InterruptedException {
    ObjectNode request = selection.createRequest();
    if (request.has("limit")
        || (request.path("filters").isEmpty() && !request.hasNonNull("advertiser"))) {
      throw new ParameterException(
          command.commandLine(), "void needs --filter or --advertiser, and takes no limit");
    }
    if (type != null) {
      request.put("type", type);
    }
    ObjectNode changes = Json.MAPPER.createObjectNode().put("void", true);
    try (Corrector corrector = options.createCorrector()) {
      corrector.readEvents(request, event -> corrector.correctEvent(event, changes));
      corrector.finishCorrections(command.commandLine().getOut());
    }
  }

  @Command(name = "void-file", description = "Voids the events that a file names.")
  int voidFile(@Mixin CorrectionOptions options, @Mixin FileOptions input)
      throws IOException, InterruptedException {
    return applyFile(options, new CorrectionFile(input.file, input.timeZone, true));
  }

  @Command(
      name = "reprice",
      description = "Sets cost_micros, revenue_micros or both for the events that a file names.")
  int repriceFile(@Mixin CorrectionOptions options, @Mixin FileOptions input)
      throws IOException, InterruptedException {
    return applyFile(options, new CorrectionFile(input.file, input.timeZone, false));
  }

  private int applyFile(CorrectionOptions options, CorrectionFile file)
      throws IOException, InterruptedException {
    try (Corrector corrector = options.createCorrector()) {
      List<String> missingEvents = file.applyCorrections(corrector);
      corrector.finishCorrections(command.commandLine().getOut());
      if (missingEvents.isEmpty()) {
        return CommandLine.ExitCode.OK;
      }
      command
          .commandLine()
          .getErr()
          .printf(
              "Events that are not stored, and so were not corrected: %,d%n", missingEvents.size());
      missingEvents.stream()
          .limit(MAX_LISTED_EVENT_COUNT)
          .forEach(command.commandLine().getErr()::println);
      return CommandLine.ExitCode.SOFTWARE;
    }
  }
}
