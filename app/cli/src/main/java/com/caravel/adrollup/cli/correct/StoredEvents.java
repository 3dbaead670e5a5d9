package com.caravel.adrollup.cli.correct;

import com.caravel.adrollup.cli.connection.SchemaReader;
import com.caravel.adrollup.cli.export.RawPages;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.client.ConnectionConfig;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.schema.EventJson;
import com.caravel.adrollup.model.schema.FieldState;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.server.billing.WriteLimits;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads stored events from the central nodes. Every answer includes all events that were
 * acknowledged before this object was created, or before {@link #resetMinWatermark}. Not
 * thread-safe; methods block.
 */
public final class StoredEvents implements AutoCloseable {
  /** Exceeds a node's own waits, so that its answer can say what it waited for. */
  private static final long MIN_REQUEST_TIMEOUT_SECONDS = 15;

  private static final long MAX_REQUEST_TIMEOUT_SECONDS = 120;
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /** Keeps one request's scan for ids within query_timeout, even on a single shard. */
  private static final long MAX_SCANNED_EVENT_COUNT = 100_000_000;

  private static final int MAX_ROW_COUNT = 5_000_000;
  private static final int MAX_LIST_BYTES = 900_000;
  private static final int MAX_LIST_LENGTH = 10_000;

  /** Receives stored events. */
  public interface Visitor {
    void visitEvent(Event event) throws IOException;
  }

  private interface ItemVisitor {
    void visitItem(JsonNode item) throws IOException, InterruptedException;
  }

  private interface Call<T> {
    T call() throws IOException, InterruptedException;
  }

  private final ApiClient client;
  private final Duration timeout;
  private final PrintWriter errorOutput;
  private @Nullable String minWatermark;
  private @Nullable EventJson eventJson;

  /** Creates a reader that fails once a single wait has lasted for timeout. */
  public StoredEvents(ConnectionConfig central, Duration timeout, PrintWriter errorOutput)
      throws IOException {
    client =
        new ApiClient(
            central,
            Duration.ofSeconds(
                Math.clamp(
                    timeout.toSeconds(), MIN_REQUEST_TIMEOUT_SECONDS, MAX_REQUEST_TIMEOUT_SECONDS)),
            Duration.ZERO);
    this.timeout = timeout;
    this.errorOutput = errorOutput;
  }

  /** Throws if a command would have to hold more than {@link #MAX_ROW_COUNT} rows of its files. */
  public static void checkRowCount(int rowCount) {
    if (rowCount > MAX_ROW_COUNT) {
      throw new IllegalArgumentException(
          "the limit is %,d events; split the input".formatted(MAX_ROW_COUNT));
    }
  }

  /**
   * Makes answers wait only for the events up to a log position, and not for all sites. Throws
   * unless they arrive within one node's {@code watermark_wait}.
   */
  public void awaitPosition(String position) throws IOException, InterruptedException {
    minWatermark = position;
    client.postJson("/v1/raw/events", requireWatermark(createProbe()));
  }

  /**
   * Returns a time before which later answers lack no event, apart from backfills. Call it first.
   */
  Instant fetchClosedBefore() throws IOException, InterruptedException {

    JsonNode closedBefore =
        sendRequest(ApiRequest.of("POST", "/v1/raw/events").withJsonBody(createProbe()))
            .at("/completeness/closed_before");
    var _ = fetchMinWatermark();
    return closedBefore.isTextual() ? Instant.parse(closedBefore.asText()) : Instant.EPOCH;
  }

  /** Returns those events with identities that are stored, void ones included. */
  public Map<EventIdentity, Event> lookUpEvents(Collection<EventIdentity> identities)
      throws IOException, InterruptedException {
    Map<EventIdentity, Event> eventsByIdentity = new HashMap<>();
    visitIdentities(identities, event -> eventsByIdentity.put(event.getIdentity(), event));
    return eventsByIdentity;
  }

  /**
   * Returns the identities in [fromMs, toMs) that have several bodies, or null if there are more
   * than maxCount.
   */
  public @Nullable Set<EventIdentity> listRevisedIdentities(long fromMs, long toMs, long maxCount)
      throws IOException, InterruptedException {
    Set<EventIdentity> identities = new HashSet<>();
    RawPages pages =
        new RawPages(
            client,
            "revisions",
            prepareRawRequest(createSelection(fromMs, toMs)).put("include_void", true));
    while (pages.hasNextPage() && identities.size() <= maxCount) {
      for (JsonNode history :
          callWithRetries(() -> pages.fetchNextPage(maxCount + 1)).path("revisions")) {
        identities.add(parseEvent(history.path("current")).getIdentity());
      }
    }
    return identities.size() <= maxCount ? identities : null;
  }

  /** Returns the schema, in which all fields are active. Only the first call sends a request. */
  public Schema fetchSchema() throws IOException, InterruptedException {
    return fetchEventJson().getSchema();
  }

  private EventJson fetchEventJson() throws IOException, InterruptedException {
    if (eventJson == null) {
      eventJson =
          new EventJson(
              callWithRetries(() -> SchemaReader.fetchSchema(client))
                  .activateFields(FieldState.RETIRED)
                  .activateFields(FieldState.STAGED));
    }
    return eventJson;
  }

  /** Returns the converter for the events that this object has read, with their retired fields. */
  public EventJson getEventJson() {
    return Objects.requireNonNullElseGet(eventJson, () -> new EventJson(Schema.BUILT_IN));
  }

  public WriteLimits fetchWriteLimits() throws IOException, InterruptedException {
    return Json.MAPPER.treeToValue(
        sendRequest(ApiRequest.of("GET", WriteLimits.PATH)), WriteLimits.class);
  }

  @Override
  public void close() {
    client.close();
  }

  /** Makes later answers include all events that were acknowledged before this call. */
  void resetMinWatermark() {
    minWatermark = null;
  }

  /** Returns the bodies, the current one first, of those identities that have several. */
  Map<EventIdentity, List<Event>> lookUpBodies(Collection<EventIdentity> identities)
      throws IOException, InterruptedException {
    Map<EventIdentity, List<Event>> bodiesByIdentity = new HashMap<>();
    visitIdentityItems(
        "revisions",
        identities,
        history -> {
          // A long history has an item on each of several pages, which all repeat the current body.
          Event current = parseEvent(history.path("current"));
          List<Event> bodies =
              bodiesByIdentity.computeIfAbsent(current.getIdentity(), _ -> new ArrayList<>());
          if (bodies.isEmpty() || !bodies.getFirst().equals(current)) {
            bodies.addFirst(current);
          }
          for (JsonNode body : history.path("superseded")) {
            bodies.add(parseEvent(body));
          }
        });
    return bodiesByIdentity;
  }

  /** Works like {@link #lookUpEvents}, without holding the events. */
  void visitIdentities(Collection<EventIdentity> identities, Visitor visitor)
      throws IOException, InterruptedException {
    visitIdentityItems("events", identities, event -> visitor.visitEvent(parseEvent(event)));
  }

  private void visitIdentityItems(
      String listName, Collection<EventIdentity> identities, ItemVisitor visitor)
      throws IOException, InterruptedException {
    Schema schema = fetchSchema();
    Iterator<JsonNode> elements =
        identities.stream()
            .sorted(Comparator.comparingLong(EventIdentity::eventTimeMs))
            .<JsonNode>map(
                identity ->
                    Json.MAPPER
                        .createObjectNode()
                        .put("advertiser", identity.advertiser())
                        .put("type", schema.getTypeName(identity.type()))
                        .put("event_time", identity.eventTimeMs())
                        .put("event_id", identity.eventId()))
            .iterator();
    while (elements.hasNext()) {
      ArrayNode list = takeList(elements);
      ObjectNode selection =
          createSelection(
              list.get(0).path("event_time").asLong(),
              list.get(list.size() - 1).path("event_time").asLong() + 1);
      visitItems(listName, selection.put("include_void", true).set("identities", list), visitor);
    }
  }

  /**
   * Replaces the bounds of selection by instants, so that {@code today} keeps its meaning in later
   * requests, and returns the number of events between them.
   */
  long resolveBounds(ObjectNode selection) throws IOException, InterruptedException {
    ObjectNode countRequest = selection.deepCopy().without("type");
    countRequest.putArray("metrics").add("events");
    JsonNode report = sendRequest(ApiRequest.of("POST", "/v1/query").withJsonBody(countRequest));
    selection.set("from", report.at("/range/from"));
    selection.set("to", report.at("/range/to"));
    return report.at("/rows/0/events").asLong();
  }

  /** Visits the events of range that have one of eventIds, void ones included. */
  void visitIds(ObjectNode range, Collection<String> eventIds, Visitor visitor)
      throws IOException, InterruptedException {
    ObjectNode selection = range.deepCopy();
    long eventCount = resolveBounds(selection);
    long fromMs = Instant.parse(selection.path("from").asText()).toEpochMilli();
    long toMs = Instant.parse(selection.path("to").asText()).toEpochMilli();
    if (toMs - fromMs > 1 && eventCount > MAX_SCANNED_EVENT_COUNT) {
      String middle = Instant.ofEpochMilli((fromMs + toMs) / 2).toString();
      visitIds(selection.deepCopy().put("to", middle), eventIds, visitor);
      visitIds(selection.deepCopy().put("from", middle), eventIds, visitor);
      return;
    }
    Iterator<JsonNode> elements =
        eventIds.stream().<JsonNode>map(Json.MAPPER.getNodeFactory()::textNode).iterator();
    while (elements.hasNext()) {
      visitSelection(
          selection.deepCopy().put("include_void", true).set("event_ids", takeList(elements)),
          visitor);
    }
  }

  /** Visits the events that selection, a request for {@code /v1/raw/events}, selects. */
  void visitSelection(ObjectNode selection, Visitor visitor)
      throws IOException, InterruptedException {
    visitItems("events", selection, event -> visitor.visitEvent(parseEvent(event)));
  }

  private void visitItems(String listName, ObjectNode selection, ItemVisitor visitor)
      throws IOException, InterruptedException {
    RawPages pages = new RawPages(client, listName, prepareRawRequest(selection));
    while (pages.hasNextPage()) {
      for (JsonNode item :
          callWithRetries(() -> pages.fetchNextPage(RawPages.PAGE_SIZE)).path(listName)) {
        visitor.visitItem(item);
      }
    }
  }

  /** Visits the probable re-stamped copies of selection, and returns whether there may be more. */
  boolean visitRepeats(ObjectNode selection, Visitor visitor)
      throws IOException, InterruptedException {
    JsonNode response =
        sendRequest(ApiRequest.of("POST", "/v1/repeats").withJsonBody(requireWatermark(selection)));
    for (JsonNode event : response.path("events")) {
      visitor.visitEvent(parseEvent(event));
    }
    return response.path("truncated").asBoolean();
  }

  /** Sends a request that is safe to repeat. */
  JsonNode sendRequest(ApiRequest request) throws IOException, InterruptedException {
    return callWithRetries(() -> client.sendRequest(request.asIdempotent()).parseJson());
  }

  static ObjectNode createSelection(long fromMs, long toMs) {
    return Json.MAPPER
        .createObjectNode()
        .put("from", Instant.ofEpochMilli(fromMs).toString())
        .put("to", Instant.ofEpochMilli(toMs).toString());
  }

  /** A correction repeats the whole body, and so needs the values of retired fields. */
  private ObjectNode prepareRawRequest(ObjectNode selection)
      throws IOException, InterruptedException {
    ObjectNode request = requireWatermark(selection);
    return fetchSchema().isEmpty() ? request : request.put("include_retired", true);
  }

  private ObjectNode requireWatermark(ObjectNode selection)
      throws IOException, InterruptedException {
    return selection.deepCopy().put("min_watermark", fetchMinWatermark());
  }

  private String fetchMinWatermark() throws IOException, InterruptedException {
    if (minWatermark == null) {
      minWatermark =
          sendRequest(ApiRequest.of("GET", "/v1/watermark")).path("min_watermark").asText();
    }
    return minWatermark;
  }

  private <T> T callWithRetries(Call<T> call) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    String announced = "";
    while (true) {
      try {
        return call.call();
      } catch (IOException e) {
        if (e instanceof ApiException error
            && (!error.isRetryable() || error.getCode().equals("not_closed"))) {
          throw e;
        }
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw new IOException(
              "Timed out after %d s: %s".formatted(timeout.toSeconds(), e.getMessage()), e);
        }
        if (!announced.equals(e.getMessage())) {
          announced = String.valueOf(e.getMessage());
          errorOutput.println(
              "Waiting for up to %d s: %s".formatted(timeout.toSeconds(), announced));
        }
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }

  /** Returns a request for raw events that reads almost none. */
  private static ObjectNode createProbe() {
    long nowMs = System.currentTimeMillis();
    return createSelection(nowMs, nowMs + 1).put("limit", 1);
  }

  /** Removes as many elements as one request can have. */
  private static ArrayNode takeList(Iterator<JsonNode> elements) {
    ArrayNode list = Json.MAPPER.createArrayNode();
    for (int byteCount = 0;
        elements.hasNext() && byteCount < MAX_LIST_BYTES && list.size() < MAX_LIST_LENGTH; ) {
      JsonNode element = elements.next();
      list.add(element);
      byteCount += Json.toBytes(element).length + 1;
    }
    return list;
  }

  private Event parseEvent(JsonNode json) throws IOException, InterruptedException {
    ObjectNode body =
        ((ObjectNode) json)
            .put("event_time", Instant.parse(json.path("event_time").asText()).toEpochMilli());
    Event event = fetchEventJson().readEvent(body.without("saved_at"));
    if (event == null) {
      // The schema has grown during this command.
      eventJson = null;
      event = fetchEventJson().readEvent(body);
    }
    if (event == null) {
      throw new IOException("A stored event has a field that the schema lacks: " + body);
    }
    return event;
  }
}
