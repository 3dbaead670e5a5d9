package com.caravel.adrollup.model.event;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * One event as an object, for tests, tools and rare paths. Hot paths use columnar batches.
 *
 * <p>Its identity is (advertiser, type, eventTimeMs, eventId). Its JSON form is that of the ingest
 * API.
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
    @JsonProperty("void") boolean isVoid) {
  public static final int MAX_REVISION = 65_535;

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
        .setVoid(isVoid);
  }

  /** Returns the value of dimension: a Long if it is numeric, and otherwise a String. */
  public Object getValue(Dimension dimension) {
    return switch (dimension) {
      case ADVERTISER -> advertiser;
      case CAMPAIGN -> campaign;
      case AD_GROUP -> adGroup;
      case CREATIVE -> creative;
      case PUBLISHER -> publisher;
      case PLACEMENT -> placement;
      case COUNTRY -> country;
      case REGION -> region;
      case DEVICE -> device;
      case OS -> os;
      case BROWSER -> browser;
      case AD_FORMAT -> adFormat;
    };
  }

  public EventIdentity getIdentity() {
    return new EventIdentity(advertiser, type, eventTimeMs, eventId);
  }
}
