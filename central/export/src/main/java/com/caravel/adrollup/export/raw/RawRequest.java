package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.LogPosition;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.event.EventIds;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.FieldNames;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestContext;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.schema.FieldState;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.time.Zone;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A request for raw events, conflicts or repeated ids.
 *
 * @param query the advertiser, range, filters and options, without keys
 * @param cursor the {@code next_cursor} of the previous page, which may be absent
 * @param nowMs the time for {@code today}, which is that of the listing's first page
 */
public record RawRequest(
    ReportQuery query,
    EventSelector selector,
    int limit,
    RequestValue cursor,
    @Nullable Long nowMs) {
  private static final int DEFAULT_LIMIT = 100;
  private static final int MAX_LIMIT = 10_000;
  private static final String PART_SEPARATOR = ".";
  private static final int POSITION_PART_INDEX = 1;
  private static final int TIME_PART_INDEX = 2;
  private static final List<String> SELECTOR_FIELDS =
      List.of(
          "type",
          "event_id",
          "event_ids",
          "identities",
          "hour_of_day",
          "day_of_week",
          "include_void",
          "include_retired");
  private static final List<String> PAGE_FIELDS =
      Stream.concat(SELECTOR_FIELDS.stream(), Stream.of("limit", "cursor")).toList();

  public static RawRequest parse(RequestValue request) {
    return parse(request, RequestContext.NONE);
  }

  public static RawRequest parse(RequestValue request, RequestContext context) {
    return parseFields(request, PAGE_FIELDS, context);
  }

  /** Parses a request for all matching events, which has neither a limit nor a cursor. */
  public static RawRequest parseExport(RequestValue request, RequestContext context) {
    return parseFields(request, SELECTOR_FIELDS, context);
  }

  private static RawRequest parseFields(
      RequestValue request, List<String> fields, RequestContext context) {
    RequestValue cursor = request.getField("cursor");
    String firstPageTime = getCursorPart(cursor, TIME_PART_INDEX);
    if (firstPageTime != null && !firstPageTime.matches("[0-9]{1,13}")) {
      throw createCursorError(cursor);
    }
    Long nowMs = firstPageTime == null ? context.nowMs() : Long.valueOf(firstPageTime);
    Schema schema =
        request.getField("include_retired").asFlag()
            ? context.schema().activateFields(FieldState.RETIRED)
            : context.schema();
    Map<String, EventType> types = FieldNames.of(schema).getEventTypes();
    ReportQuery query =
        ReportQueryParser.parseSelection(
            request,
            fields,
            new RequestContext(
                nowMs,
                context.currencies(),
                context.currencyPeriods(),
                context.resolvedZone(),
                schema));
    RequestValue type = request.getField("type");
    EventSelector selector =
        new EventSelector(
            type.isPresent() ? type.asChoice(types) : null,
            parseEventIds(request.getField("event_id"), request.getField("event_ids")),
            parseIdentities(request.getField("identities"), query.timeZone(), types),
            parseOrdinal(request.getField("hour_of_day"), 0, 23),
            parseOrdinal(request.getField("day_of_week"), 1, 7),
            request.getField("include_void").asFlag());
    return new RawRequest(
        query,
        selector,
        request.getField("limit").asCount(DEFAULT_LIMIT, MAX_LIMIT),
        cursor,
        nowMs);
  }

  /** Returns the opaque text of a JSON-mapped {@code position}. */
  static String encodeCursor(Object position) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(Json.toBytes(position));
  }

  /** Returns encodedCursor with what all pages of the listing share. */
  String appendPosition(String encodedCursor, LogPosition position) {
    return encodedCursor
        + PART_SEPARATOR
        + ListingPosition.encodeText(position)
        + (nowMs == null ? "" : PART_SEPARATOR + nowMs);
  }

  /** Returns null for the first page, and for a cursor of release 0.2.0. */
  @Nullable LogPosition decodeListingPosition() {
    String text = getCursorPart(cursor, POSITION_PART_INDEX);
    try {
      return text == null ? null : ListingPosition.decodeText(text);
    } catch (IOException | IllegalArgumentException e) {
      throw createCursorError(cursor);
    }
  }

  private static @Nullable String getCursorPart(RequestValue cursor, int index) {
    if (!cursor.isPresent()) {
      return null;
    }
    String[] parts = cursor.asText().split(Pattern.quote(PART_SEPARATOR), TIME_PART_INDEX + 1);
    return index < parts.length ? parts[index] : null;
  }

  private static ServiceException createCursorError(RequestValue cursor) {
    return cursor.createMismatchError("the next_cursor of the previous page");
  }

  /** Returns the position that {@link #encodeCursor} encoded, or null for the first page. */
  <T> @Nullable T decodeCursor(Class<T> positionType, Predicate<T> isValid) {
    String text = getCursorPart(cursor, 0);
    if (text == null) {
      return null;
    }
    ServiceException error = createCursorError(cursor);
    try {
      T position =
          Json.fromBytes(ByteBuffer.wrap(Base64.getUrlDecoder().decode(text)), positionType);
      if (!isValid.test(position)) {
        throw error;
      }
      return position;
    } catch (IOException | IllegalArgumentException e) {
      throw error;
    }
  }

  private static @Nullable List<EventIdentity> parseIdentities(
      RequestValue value, Zone timeZone, Map<String, EventType> types) {
    if (!value.isPresent()) {
      return null;
    }
    List<EventIdentity> identities =
        value.mapElements(element -> parseIdentity(element, timeZone, types));
    if (identities.size() > MAX_LIMIT) {
      throw value.createMismatchError("at most " + MAX_LIMIT + " identities");
    }
    return identities;
  }

  private static EventIdentity parseIdentity(
      RequestValue value, Zone timeZone, Map<String, EventType> types) {
    value.checkFields(List.of("advertiser", "type", "event_time", "event_id"));
    return new EventIdentity(
        value.getField("advertiser").asInteger(0),
        value.getField("type").asChoice(types),
        value.getField("event_time").asTimeMs(timeZone),
        parseEventId(value.getField("event_id")));
  }

  private static @Nullable List<String> parseEventIds(RequestValue single, RequestValue list) {
    if (!list.isPresent()) {
      return single.isPresent() ? List.of(parseEventId(single)) : null;
    }
    List<String> eventIds = list.mapElements(RawRequest::parseEventId);
    if (single.isPresent() || eventIds.size() > MAX_LIMIT) {
      throw list.createMismatchError(
          "at most " + MAX_LIMIT + " ids, in a request without event_id");
    }
    return eventIds;
  }

  private static String parseEventId(RequestValue eventId) {
    int byteCount = eventId.asText().getBytes(StandardCharsets.UTF_8).length;
    if (byteCount < 1 || byteCount > EventIds.MAX_TEXT_BYTES) {
      throw eventId.createMismatchError("1 to " + EventIds.MAX_TEXT_BYTES + " bytes");
    }
    return eventId.asText();
  }

  private static @Nullable Integer parseOrdinal(RequestValue value, int minimum, int maximum) {
    return value.isPresent() ? value.asInteger(minimum, maximum) : null;
  }
}
