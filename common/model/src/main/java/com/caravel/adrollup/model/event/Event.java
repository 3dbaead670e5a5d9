package com.caravel.adrollup.model.event;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Objects;

/**
 * One event as an object, for tests, tools and rare paths. Hot paths use columnar batches.
 *
 * <p>Its identity is (advertiser, type, eventTimeMs, eventId). Its JSON form is that of the ingest
 * API.
 *
 * @param reason why this revision was made, or the empty string
 * @param declared the values of declared dimensions and amounts
 * @param savedAtMs when a site saved this copy, or {@link #UNKNOWN_SAVE_TIME}. All other fields are
 *     the event's body
 */
public record Event(
    String eventId,
    @JsonProperty("event_time") long eventTimeMs,
    EventType type,
    long advertiser,
    long campaign,
    long adGroup,
    long creative,
    String publisher,
    String placement,
    String country,
    String region,
    String device,
    String os,
    String browser,
    String adFormat,
    long costMicros,
    long revenueMicros,
    int revision,
    @JsonProperty("void") boolean isVoid,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) String reason,
    @JsonProperty("saved_at") @JsonInclude(JsonInclude.Include.NON_DEFAULT) long savedAtMs,
    @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = DeclaredValues.EmptyFilter.class)
        DeclaredValues declared) {
  public static final int MAX_REVISION = 65_535;
  public static final int MAX_REASON_BYTES = 256;

  /** The time of saving of a copy that has none. It counts as the earliest. */
  public static final long UNKNOWN_SAVE_TIME = 0;

  public Event {
    reason = Objects.requireNonNullElse(reason, "");
    declared = Objects.requireNonNullElse(declared, DeclaredValues.NONE);
  }

  /** Creates an event without a reason, a time of saving or declared values. */
  public Event(
      String eventId,
      long eventTimeMs,
      EventType type,
      long advertiser,
      long campaign,
      long adGroup,
      long creative,
      String publisher,
      String placement,
      String country,
      String region,
      String device,
      String os,
      String browser,
      String adFormat,
      long costMicros,
      long revenueMicros,
      int revision,
      boolean isVoid) {
    this(
        eventId,
        eventTimeMs,
        type,
        advertiser,
        campaign,
        adGroup,
        creative,
        publisher,
        placement,
        country,
        region,
        device,
        os,
        browser,
        adFormat,
        costMicros,
        revenueMicros,
        revision,
        isVoid,
        "",
        UNKNOWN_SAVE_TIME,
        DeclaredValues.NONE);
  }

  /** Returns a builder for the given identity, with default values in all other fields. */
  public static EventBuilder builder(
      String eventId, long eventTimeMs, EventType type, long advertiser) {
    return new EventBuilder(eventId, eventTimeMs, type, advertiser);
  }

  public EventBuilder toBuilder() {
    return builder(eventId, eventTimeMs, type, advertiser)
        .setCampaign(campaign)
        .setAdGroup(adGroup)
        .setCreative(creative)
        .setPublisher(publisher)
        .setPlacement(placement)
        .setCountry(country)
        .setRegion(region)
        .setDevice(device)
        .setOs(os)
        .setBrowser(browser)
        .setAdFormat(adFormat)
        .setCostMicros(costMicros)
        .setRevenueMicros(revenueMicros)
        .setRevision(revision)
        .setVoid(isVoid)
        .setReason(reason)
        .setSavedAtMs(savedAtMs)
        .setDeclared(declared);
  }

  /** Returns this event without its time of saving, as its sender wrote it. */
  public Event getBody() {
    return withSavedAtMs(UNKNOWN_SAVE_TIME);
  }

  public Event withSavedAtMs(long newSavedAtMs) {
    return newSavedAtMs == savedAtMs ? this : toBuilder().setSavedAtMs(newSavedAtMs).build();
  }

  /** Returns the value of dimension: a Long if it is numeric, and otherwise a String. */
  public Object getValue(Dimension dimension) {
    return switch (dimension.getNumber()) {
      case 0 -> advertiser;
      case 1 -> campaign;
      case 2 -> adGroup;
      case 3 -> creative;
      case 4 -> publisher;
      case 5 -> placement;
      case 6 -> country;
      case 7 -> region;
      case 8 -> device;
      case 9 -> os;
      case 10 -> browser;
      case 11 -> adFormat;
      default -> declared.getValue(dimension);
    };
  }

  /** Returns what this event adds to measure, unless it is void. */
  public long getMeasure(Measure measure) {
    if (measure.isCount()) {
      return measure.getTypeCode() == type.getCode() ? 1 : 0;
    }
    return measure.isDeclared()
        ? declared.getAmount(measure)
        : measure == Measure.COST_MICROS ? costMicros : revenueMicros;
  }

  public EventIdentity getIdentity() {
    return new EventIdentity(advertiser, type, eventTimeMs, eventId);
  }
}
