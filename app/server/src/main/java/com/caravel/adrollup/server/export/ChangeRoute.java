package com.caravel.adrollup.server.export;

import com.caravel.adrollup.export.changes.ChangeFeed;
import com.caravel.adrollup.export.changes.ChangePage;
import com.caravel.adrollup.export.changes.ChangeRequest;
import com.caravel.adrollup.export.changes.ReadData;
import com.caravel.adrollup.export.changes.ReadTracker;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.PositionCodec;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.reconcile.RepairRecords;
import com.caravel.adrollup.server.http.Exchange;
import com.caravel.adrollup.server.query.QueryRoutes;
import com.caravel.adrollup.server.query.ReportRequests;
import com.caravel.adrollup.server.query.ResponseMemory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/changes}. */
record ChangeRoute(
    ChangeFeed feed,
    RepairRecords repairs,
    AdvertiserRecords advertisers,
    ExpiryRecords expiries,
    ReadRecords reads,
    ReadTracker readTracker,
    ResponseMemory responseMemory) {
  private static final long HEAP_BYTES_PER_PAIR = 64;

  void sendPage(Exchange exchange) throws IOException, InterruptedException {
    exchange.checkQueryParameters("cursor", "limit", "min_watermark", "integers_as_strings");
    boolean integersAsStrings = ReportRequests.readFlag(exchange, "integers_as_strings");
    ChangePage page = fetchPage(exchange, /* hasFetchedListings= */ false);
    exchange.awaitResult(readTracker.recordListing(page));
    advertisers.addAdvertisers(page.knownAdvertisers());
    responseMemory.sendResponse(
        exchange,
        HEAP_BYTES_PER_PAIR * page.advertisersByHour().values().stream().mapToInt(Set::size).sum(),
        "application/json",
        output -> writePage(page, integersAsStrings, Json.MAPPER.createGenerator(output)));
  }

  private ChangePage fetchPage(Exchange exchange, boolean hasFetchedListings)
      throws IOException, InterruptedException {
    ChangeRequest request =
        new ChangeRequest(
            exchange.getQueryParameter("cursor"),
            QueryRoutes.readParameter(exchange, "limit")
                .asCount(ChangeFeed.MAX_PAGE_PAIRS, ChangeFeed.MAX_PAGE_PAIRS),
            exchange.getPrincipal()::canReadAdvertiser,
            exchange.getPrincipal().advertisers().stream().findFirst().orElse(null),
            CompletenessRequirement.NONE.withMinWatermark(
                QueryRoutes.readParameter(exchange, "min_watermark"),
                time -> time.asTimeMs(Zone.UTC)),
            repairs.readTokensByDay(),
            advertisers.readAdvertisers(),
            expiries.readExpiredData(),
            reads.readLocalData());
    ChangePage page = exchange.awaitResult(feed.listChanges(request));
    if (page.dependsOnReadData()) {
      ReadData fetchedData = reads.fetchData();
      // Only listings from before this request matter, so concurrent ones cause no further retry.
      boolean isCurrent =
          hasFetchedListings
              ? fetchedData.hasSameDaysAndAdvertisers(request.readData())
              : fetchedData.equals(request.readData());
      if (!isCurrent) {
        return fetchPage(exchange, /* hasFetchedListings= */ true);
      }
    }
    return page.rollupFloorMs() != RetentionSettings.NO_FLOOR
            && (advertisers.hasAdvertisersBeyond(request.earlierAdvertisers())
                || !expiries.fetchExpiredData().equals(request.expiredData()))
        ? fetchPage(exchange, hasFetchedListings)
        : page;
  }

  private static void writePage(ChangePage page, boolean integersAsStrings, JsonGenerator json)
      throws IOException {
    json.writeStartObject();
    json.writeArrayFieldStart("changes");
    for (Map.Entry<Long, NavigableSet<Long>> entry : page.advertisersByHour().entrySet()) {
      String hour = Instant.ofEpochMilli(entry.getKey()).toString();
      for (long advertiser : entry.getValue()) {
        json.writeStartObject();
        json.writeFieldName("advertiser");
        writeId(advertiser, integersAsStrings, json);
        json.writeStringField("hour", hour);
        json.writeEndObject();
      }
    }
    json.writeEndArray();
    json.writeArrayFieldStart("purged_advertisers");
    for (long advertiser : page.purgedAdvertisers()) {
      writeId(advertiser, integersAsStrings, json);
    }
    json.writeEndArray();
    json.writeStringField("raw_expired_before", formatFloor(page.rawFloorMs()));
    json.writeStringField("expired_before", formatFloor(page.rollupFloorMs()));
    json.writeStringField("cursor", page.cursor());
    json.writeBooleanField("has_more", page.hasMore());
    json.writeStringField("min_watermark", PositionCodec.encodePosition(page.position()));
    json.writeObjectField("completeness", page.completeness());
    json.writeEndObject();
    json.flush();
  }

  private static void writeId(long id, boolean asString, JsonGenerator json) throws IOException {
    if (asString) {
      json.writeString(Long.toString(id));
    } else {
      json.writeNumber(id);
    }
  }

  private static @Nullable String formatFloor(long floorMs) {
    return floorMs == RetentionSettings.NO_FLOOR ? null : Instant.ofEpochMilli(floorMs).toString();
  }
}
