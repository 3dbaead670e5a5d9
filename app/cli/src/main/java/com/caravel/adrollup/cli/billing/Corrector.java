package com.caravel.adrollup.cli.billing;

import com.caravel.adrollup.cli.export.RawPages;
import com.caravel.adrollup.cli.query.TextTable;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.EventProducer;
import com.caravel.adrollup.client.SendResult;
import com.caravel.adrollup.client.report.ReportClient;
import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends the next revisions of stored events, and totals their effect on reports. */
final class Corrector implements AutoCloseable {
  private static final List<String> AMOUNT_FIELDS = List.of("cost_micros", "revenue_micros");

  private final ApiClient central;
  private final @Nullable EventProducer producer;

  private final Map<Long, Map<String, BigInteger>> changesByAdvertiser = new TreeMap<>();
  private final AtomicReference<@Nullable SendResult> firstFailure = new AtomicReference<>();
  private @Nullable String startPosition;
  private long changedCount;

  /** Creates a corrector that owns both clients. Without a producer it is a dry run. */
  Corrector(ApiClient central, @Nullable EventProducer producer) {
    this.central = central;
    this.producer = producer;
  }

  /** Passes each selected event to action. The events include every earlier run's corrections. */
  void readEvents(ObjectNode selection, Consumer<ObjectNode> action)
      throws IOException, InterruptedException {
    if (startPosition == null) {
      startPosition = new ReportClient(central).fetchMinWatermark();
    }
    RawPages pages =
        new RawPages(
            central,
            "events",
            selection.put("min_watermark", startPosition).put("integers_as_strings", true));
    while (pages.hasNextPage()) {
      pages
          .fetchNextPage(RawPages.PAGE_SIZE)
          .path("events")
          .forEach(event -> action.accept((ObjectNode) event));
      checkSaved();
      System.err.printf("\rEvents to change: %,d", changedCount);
    }
  }

  /** Sets changes, whose integers are strings, in a stored event, unless it already has them. */
  void correctEvent(ObjectNode stored, ObjectNode changes) {
    ObjectNode corrected = stored.deepCopy().setAll(changes);
    if (corrected.equals(stored)) {
      return;
    }
    changedCount++;
    addEffect(stored, BigInteger.ONE.negate());
    addEffect(corrected, BigInteger.ONE);
    if (producer != null) {
      var _ =
          producer
              .sendJson(
                  Json.toBytes(corrected.put("revision", stored.path("revision").asInt() + 1)))
              .thenAccept(
                  result -> firstFailure.compareAndSet(null, result.isSaved() ? null : result));
    }
  }

  /** Waits until all corrections are saved, and prints their effect. */
  void finishCorrections(PrintWriter output) throws IOException {
    System.err.println();
    if (producer != null) {
      producer.flush();
      checkSaved();
    }
    ArrayNode rows = Json.MAPPER.createArrayNode();
    changesByAdvertiser.forEach(
        (advertiser, changes) ->
            changes.forEach(rows.addObject().put("advertiser", advertiser)::put));
    TextTable.printRows(rows, output);
    output.printf(
        "%s: %,d%n",
        producer == null ? "Dry run. Events that would change" : "Events changed", changedCount);
  }

  @Override
  public void close() {
    central.close();
    if (producer != null) {
      producer.close();
    }
  }

  private void addEffect(JsonNode event, BigInteger sign) {
    if (event.path("void").asBoolean()) {
      return;
    }
    Map<String, BigInteger> changes =
        changesByAdvertiser.computeIfAbsent(
            Long.valueOf(event.path("advertiser").asText()), _ -> new LinkedHashMap<>());
    for (String type : List.of("impression", "click", "conversion")) {
      changes.merge(
          type + "s",
          type.equals(event.path("type").asText()) ? sign : BigInteger.ZERO,
          BigInteger::add);
    }
    AMOUNT_FIELDS.forEach(
        field ->
            changes.merge(
                field, new BigInteger(event.path(field).asText()).multiply(sign), BigInteger::add));
  }

  private void checkSaved() throws IOException {
    SendResult failure = firstFailure.get();
    if (failure != null) {
      throw new IOException(
          "A correction was not saved (%s: %s). The command can be run again."
              .formatted(failure.code(), failure.detail()));
    }
  }
}
