package com.caravel.adrollup.cli.billing;

import com.caravel.adrollup.cli.export.RawPages;
import com.caravel.adrollup.ingest.DateOrder;
import com.caravel.adrollup.ingest.EventField;
import com.caravel.adrollup.ingest.EventFiles;
import com.caravel.adrollup.ingest.EventRecord;
import com.caravel.adrollup.ingest.EventSink;
import com.caravel.adrollup.ingest.LineError;
import com.caravel.adrollup.ingest.ReadOptions;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.EventType;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The events that a file names, each with its new amounts. It is validated whole before any change.
 */
final class CorrectionFile implements EventSink {
  private static final int MAX_RECORD_COUNT = 5_000_000;
  private static final long ABSENT_AMOUNT = Long.MIN_VALUE;
  private static final List<EventField> AMOUNT_FIELDS =
      List.of(EventField.COST_MICROS, EventField.REVENUE_MICROS);

  private record Identity(long advertiser, long timeMs, String type, String eventId) {}

  private record Amounts(long costMicros, long revenueMicros) {}

  private final boolean voidsEvents;
  private final Map<Identity, Amounts> amountsByIdentity = new HashMap<>();

  CorrectionFile(Path file, @Nullable ZoneId timeZone, boolean voidsEvents) throws IOException {
    this.voidsEvents = voidsEvents;
    Map<EventField, String> defaults =
        AMOUNT_FIELDS.stream()
            .collect(Collectors.toMap(field -> field, _ -> Long.toString(ABSENT_AMOUNT)));
    new EventFiles(
            null,
            StandardCharsets.UTF_8,
            new ReadOptions(
                Set.of("revision", "void"), Map.of(), defaults, timeZone, DateOrder.UNSPECIFIED))
        .readEvents(Files.newInputStream(file), file, this);
  }

  @Override
  public void acceptEvent(long line, EventRecord event) {
    String type =
        EventType.fromCode((byte) event.getLong(EventField.TYPE)).name().toLowerCase(Locale.ROOT);
    Identity identity =
        new Identity(
            event.getLong(EventField.ADVERTISER),
            event.getLong(EventField.EVENT_TIME),
            type,
            event.getString(EventField.EVENT_ID));
    Amounts amounts =
        new Amounts(
            event.getLong(EventField.COST_MICROS), event.getLong(EventField.REVENUE_MICROS));
    Amounts earlier = amountsByIdentity.put(identity, amounts);
    checkRecord(
        amountsByIdentity.size() <= MAX_RECORD_COUNT,
        line,
        "the limit is 5,000,000 events; split the file");
    checkRecord(
        voidsEvents
            || amounts.costMicros() != ABSENT_AMOUNT
            || amounts.revenueMicros() != ABSENT_AMOUNT,
        line,
        "it has neither cost_micros nor revenue_micros");
    checkRecord(
        voidsEvents || earlier == null || earlier.equals(amounts),
        line,
        "an earlier record gives this event other amounts");
  }

  @Override
  public void rejectRecord(LineError error, Supplier<String> recordText) {
    checkRecord(false, error.line(), error.detail());
  }

  /** Corrects the named events that are stored, and returns a description of each of the others. */
  List<String> applyCorrections(Corrector corrector) throws IOException, InterruptedException {
    List<Identity> identities = new ArrayList<>(amountsByIdentity.keySet());
    identities.sort(Comparator.comparingLong(Identity::timeMs));
    for (List<Identity> group :
        identities.stream().gather(Gatherers.windowFixed(RawPages.PAGE_SIZE)).toList()) {
      corrector.readEvents(createSelection(group), stored -> correctIfNamed(corrector, stored));
    }
    return identities.stream()
        .filter(amountsByIdentity::containsKey)
        .map(
            identity ->
                "advertiser=%d type=%s event_time=%s event_id=%s"
                    .formatted(
                        identity.advertiser(),
                        identity.type(),
                        Instant.ofEpochMilli(identity.timeMs()),
                        Json.MAPPER.valueToTree(identity.eventId()).toString()))
        .toList();
  }

  private static ObjectNode createSelection(List<Identity> sortedIdentities) {
    ObjectNode selection =
        Json.MAPPER
            .createObjectNode()
            .put("from", sortedIdentities.getFirst().timeMs())
            .put("to", sortedIdentities.getLast().timeMs() + 1)
            .put("include_void", true);
    ArrayNode elements = selection.putArray("identities");
    for (Identity identity : sortedIdentities) {
      elements
          .addObject()
          .put("advertiser", identity.advertiser())
          .put("type", identity.type())
          .put("event_time", identity.timeMs())
          .put("event_id", identity.eventId());
    }
    return selection;
  }

  private void correctIfNamed(Corrector corrector, ObjectNode stored) {
    Amounts amounts =
        amountsByIdentity.remove(
            new Identity(
                Long.parseLong(stored.path("advertiser").asText()),
                Instant.parse(stored.path("event_time").asText()).toEpochMilli(),
                stored.path("type").asText(),
                stored.path("event_id").asText()));
    if (amounts == null) {
      return;
    }
    ObjectNode changes = Json.MAPPER.createObjectNode();
    if (voidsEvents) {
      changes.put("void", true);
    } else {
      changes
          .put("cost_micros", Long.toString(amounts.costMicros()))
          .put("revenue_micros", Long.toString(amounts.revenueMicros()));
      changes.removeIf(amount -> Long.parseLong(amount.asText()) == ABSENT_AMOUNT);
    }
    corrector.correctEvent(stored, changes);
  }

  private static void checkRecord(boolean valid, long line, String problem) {
    if (!valid) {
      throw new IllegalArgumentException(
          "Nothing was changed, because line %d is invalid: %s".formatted(line, problem));
    }
  }
}
