package com.caravel.adrollup.cli.correct;

import com.caravel.adrollup.cli.input.InputOptions;
import com.caravel.adrollup.cli.input.LoadInputs;
import com.caravel.adrollup.cli.query.SelectionOptions;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.server.billing.WriteLimits;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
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
  private static final String OPEN_VOIDS_PATH = "/v1/open-voids";

  /** Statements find late events with a report, which has none of these conditions. */
  private static final List<String> RAW_ONLY_FIELDS =
      List.of("event_id", "event_ids", "identities", "hour_of_day", "day_of_week");

  static final class FileOptions {
    @Parameters(
        arity = "1..*",
        paramLabel = "PATH",
        description = "Files, directories, or - for standard input, as for load.")
    private List<Path> paths = new ArrayList<>();

    @Mixin private InputOptions input;
  }

  static final class TypeOption {
    @Option(
        names = "--type",
        paramLabel = "TYPE",
        description = "An event type, such as click. Default: all.")
    private @Nullable String type;

    ObjectNode addTo(ObjectNode selection) {
      return type == null ? selection : selection.put("type", type);
    }
  }

  @Spec private CommandSpec command;

  @Command(
      name = "void",
      sortOptions = false,
      description = {
        "Voids the events that a range, advertiser and filters select.",
        "Until the range is closed, the cluster also voids matching events that arrive later."
      })
  void voidSelection(
      @Mixin CorrectionOptions options, @Mixin SelectionOptions selection, @Mixin TypeOption type)
      throws IOException, InterruptedException {
    ObjectNode request = type.addTo(selection.createRequest());
    if (request.has("limit")
        || request.hasNonNull("cursor")
        || (request.path("filters").isEmpty() && !request.hasNonNull("advertiser"))) {
      throw new ParameterException(
          command.commandLine(),
          "void needs --filter or --advertiser, and takes no limit or cursor");
    }
    convertAdvertisersToFilter(request);
    // Void events need no correction, and an open void refuses fields that it does not know.
    request.remove(List.of("include_void", "cursor"));
    request.remove(RAW_ONLY_FIELDS.stream().filter(field -> !request.hasNonNull(field)).toList());
    if (!options.isDryRun() && !canBeOpenVoid(request)) {
      request.put("require_closed", true);
    }
    try (StoredEvents stored = options.openStoredEvents();
        Corrector corrector = options.createCorrector(stored)) {
      Instant closedBefore = stored.fetchClosedBefore();
      if (options.isDryRun() || request.path("require_closed").asBoolean()) {
        stored.visitSelection(request, event -> corrector.voidEvent(event, ""));
      } else {
        ObjectNode body = request.deepCopy().put("reason", options.getReason());
        JsonNode openVoid =
            stored.sendRequest(ApiRequest.of("POST", OPEN_VOIDS_PATH).withJsonBody(body));
        // The server's meaning of today must not change between the void and its pages.
        request.set("from", openVoid.at("/selection/from"));
        request.set("to", openVoid.at("/selection/to"));
        stored.visitSelection(request, event -> corrector.voidEvent(event, ""));
        finishOpenVoid(openVoid, closedBefore, stored, corrector, options);
      }
      corrector.finishCorrections(command.commandLine().getOut());
    }
  }

  @Command(
      name = "void-late",
      description =
          "Repeats each void that was interrupted or whose range was open, and forgets it once the range is closed.")
  int voidLateEvents(
      @Mixin CorrectionOptions options,
      @Option(
              names = "--cancel",
              paramLabel = "ID",
              description = "Only forget this void, and keep its late events.")
          @Nullable String cancelledId,
      @Option(
              names = "--skip-expired",
              description =
                  "Remove expired days from all voids, so that statements bill their events.")
          boolean skipsExpired)
      throws IOException, InterruptedException {
    if (cancelledId != null) {
      if (options.isDryRun() || !cancelledId.matches("\\p{XDigit}+")) {
        throw new ParameterException(
            command.commandLine(), "--cancel takes the id of a void, and no --dry-run");
      }
      try (StoredEvents stored = options.openStoredEvents()) {
        if (!stored
            .sendRequest(ApiRequest.of("DELETE", OPEN_VOIDS_PATH + "/" + cancelledId))
            .path("removed")
            .asBoolean()) {
          throw new IllegalArgumentException("No open void has id=" + cancelledId);
        }
      }
      return CommandLine.ExitCode.OK;
    }
    try (StoredEvents stored = options.openStoredEvents();
        Corrector corrector = options.createCorrector(stored)) {
      Instant closedBefore = stored.fetchClosedBefore();
      WriteLimits limits = stored.fetchWriteLimits();
      Instant floor = Instant.ofEpochMilli(limits.rawFloorMs());
      Set<EventIdentity> fenced = new HashSet<>();
      Set<EventIdentity> voided = new HashSet<>();
      for (JsonNode openVoid :
          stored.sendRequest(ApiRequest.of("GET", OPEN_VOIDS_PATH)).path("open_voids")) {
        ObjectNode selection = (ObjectNode) openVoid.path("selection");
        boolean hasExpiredDays = Instant.parse(selection.path("from").asText()).isBefore(floor);
        AtomicBoolean hasFencedEvents = new AtomicBoolean();
        if (Instant.parse(selection.path("to").asText()).isAfter(floor)) {
          stored.visitSelection(
              hasExpiredDays ? selection.deepCopy().put("from", floor.toString()) : selection,
              event -> {
                if (event.eventTimeMs() < limits.floorMs()) {
                  hasFencedEvents.set(true);
                  fenced.add(event.getIdentity());
                } else if (voided.add(event.getIdentity())) {
                  corrector.voidEvent(event, openVoid.path("reason").asText());
                }
              });
        }
        command
            .commandLine()
            .getErr()
            .printf("id=%s: %s%n", openVoid.path("id").asText(), selection);
        if (hasExpiredDays && !skipsExpired) {
          command
              .commandLine()
              .getErr()
              .printf(
                  "Its events before %s have expired, and cannot be voided. A statement that may bill one is refused until you pass --skip-expired.%n",
                  floor);
          if (!options.isDryRun()) {
            options.markAutomatic(getPath(openVoid));
          }
        } else if (!options.isDryRun()) {
          if (hasExpiredDays) {
            stored.sendRequest(
                ApiRequest.of("POST", getPath(openVoid) + "/trim")
                    .withJsonBody(Json.MAPPER.createObjectNode().put("from", floor.toString())));
          }
          if (!hasFencedEvents.get()) {
            finishOpenVoid(openVoid, closedBefore, stored, corrector, options);
          }
        }
      }
      corrector.finishCorrections(command.commandLine().getOut());
      if (fenced.isEmpty()) {
        return CommandLine.ExitCode.OK;
      }
      command
          .commandLine()
          .getErr()
          .printf(
              "%,d selected events before %s are not voided, because an unfinished 'adrollup retention expire' makes sites reject them. Wait for that command, or repeat it if it was interrupted, and then run void-late again.%n",
              fenced.size(), Instant.ofEpochMilli(limits.floorMs()));
      return CommandLine.ExitCode.SOFTWARE;
    }
  }

  @Command(
      name = "void-repeats",
      description = {
        "Voids the probable re-stamped copies in a range, and keeps the event that was saved first.",
        "Without --advertiser it skips the advertisers whose catalog entries have accept_repeats."
      })
  void voidRepeats(
      @Mixin CorrectionOptions options,
      @Mixin RangeOptions range,
      @Option(
              names = "--time-zone",
              paramLabel = "ZONE",
              defaultValue = "UTC",
              description = "The zone of times without an offset. Default: UTC.")
          String zoneName)
      throws IOException, InterruptedException {
    ObjectNode selection = range.createSelection(zoneName);
    try (StoredEvents stored = options.openStoredEvents();
        Corrector corrector = options.createCorrector(stored)) {
      var _ = stored.resolveBounds(selection);
      boolean truncated;
      do {
        truncated = stored.visitRepeats(selection, event -> corrector.voidEvent(event, ""));
      } while (truncated && !options.isDryRun() && corrector.confirmCorrections());
      corrector.finishCorrections(command.commandLine().getOut());
      if (truncated) {
        command
            .commandLine()
            .getOut()
            .println("The dry run stopped early; there may be more copies.");
      }
    }
  }

  @Command(
      name = "void-file",
      description = {
        "Voids the events that files name by advertiser, type, event_time and event_id.",
        "With --from, event_id suffices, and all events of the range with that id are voided."
      })
  int voidFile(
      @Mixin CorrectionOptions options,
      @Mixin FileOptions files,
      @Mixin RangeOptions range,
      @Mixin TypeOption type)
      throws IOException, InterruptedException {
    VoidList list =
        new VoidList(
            range.isPresent() || type.type != null
                ? type.addTo(range.createSelection(files.input.getZoneName()))
                : null);
    readFiles(options, files, list);
    if (list.getRetainedCount() > 0) {
      command
          .commandLine()
          .getErr()
          .printf("Rows that are skipped because void is not true: %,d%n", list.getRetainedCount());
    }
    try (StoredEvents stored = options.openStoredEvents();
        Corrector corrector = options.createCorrector(stored)) {

      return finishFiles(stored, corrector, list.applyVoids(stored, corrector));
    }
  }

  @Command(
      name = "reprice",
      description =
          "Sets cost_micros, revenue_micros or declared amounts for the events that files name by advertiser, type, event_time and event_id.")
  int repriceFile(@Mixin CorrectionOptions options, @Mixin FileOptions files)
      throws IOException, InterruptedException {
    PriceList list = new PriceList();
    readFiles(options, files, list);
    try (StoredEvents stored = options.openStoredEvents();
        Corrector corrector = options.createCorrector(stored)) {

      return finishFiles(stored, corrector, list.applyPrices(stored, corrector));
    }
  }

  /**
   * Removes an applied void, or leaves it to the cluster if events can still arrive in its range.
   */
  private void finishOpenVoid(
      JsonNode openVoid,
      Instant closedBefore,
      StoredEvents stored,
      Corrector corrector,
      CorrectionOptions options)
      throws IOException, InterruptedException {
    String id = openVoid.path("id").asText();
    if (!corrector.confirmCorrections()) {
      return;
    }
    if (Instant.parse(openVoid.at("/selection/to").asText()).isAfter(closedBefore)) {
      options.markAutomatic(getPath(openVoid));
      command
          .commandLine()
          .getErr()
          .printf(
              "The range of the void with id=%s is still open. The cluster voids events that arrive later, until 'adrollup correct void-late --cancel'.%n",
              id);
    } else {
      stored.sendRequest(ApiRequest.of("DELETE", getPath(openVoid)));
    }
  }

  /** A currency is not a stored dimension, and selects other advertisers as the catalog changes. */
  private static boolean canBeOpenVoid(ObjectNode request) {
    return RAW_ONLY_FIELDS.stream().noneMatch(request::has)
        && !request.path("filters").findValuesAsText("dimension").contains("currency");
  }

  /** An open void has at most one advertiser, but its filters can name several. */
  private static void convertAdvertisersToFilter(ObjectNode request) {
    JsonNode advertisers = request.path("advertiser");
    if (advertisers.isArray() && !advertisers.isEmpty()) {
      request.remove("advertiser");
      request
          .withArrayProperty("filters")
          .addObject()
          .put("dimension", "advertiser")
          .put("op", "in")
          .set("values", advertisers);
    }
  }

  private static String getPath(JsonNode openVoid) {
    return OPEN_VOIDS_PATH + "/" + openVoid.path("id").asText();
  }

  private void readFiles(
      CorrectionOptions options, FileOptions files, CorrectionFiles.RowVisitor visitor)
      throws IOException, InterruptedException {
    LoadInputs inputs = files.input.findInputs(files.paths, null, command.commandLine().getErr());
    try (StoredEvents stored = options.openStoredEvents()) {
      inputs.setSchema(stored.fetchSchema());
    }
    CorrectionFiles.readRows(inputs, visitor);
  }

  private int finishFiles(StoredEvents stored, Corrector corrector, List<EventKey> missingEvents)
      throws IOException, InterruptedException {
    corrector.finishCorrections(command.commandLine().getOut());
    if (missingEvents.isEmpty()) {
      return CommandLine.ExitCode.OK;
    }
    PrintWriter errorOutput = command.commandLine().getErr();
    errorOutput.printf(
        "Events that are not stored, and so were not corrected: %,d%n", missingEvents.size());
    Schema schema = stored.fetchSchema();
    missingEvents.stream()
        .limit(MAX_LISTED_EVENT_COUNT)
        .map(key -> key.formatKey(schema))
        .forEach(errorOutput::println);
    return CommandLine.ExitCode.SOFTWARE;
  }
}
