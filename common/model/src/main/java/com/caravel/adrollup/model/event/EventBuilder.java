package com.caravel.adrollup.model.event;

/** Builds an {@link Event}. Strings default to the empty string and numbers to 0. */
public final class EventBuilder {
  private String eventId;
  private long eventTimeMs;
  private EventType type;
  private long advertiser;
  private long campaign;
  private long adGroup;
  private long creative;
  private String publisher = "";
  private String placement = "";
  private String country = "";
  private String region = "";
  private String device = "";
  private String os = "";
  private String browser = "";
  private String adFormat = "";
  private long costMicros;
  private long revenueMicros;
  private int revision;
  private boolean isVoid;
  private String reason = "";
  private long savedAtMs;
  private DeclaredValues declared = DeclaredValues.NONE;

  EventBuilder(String eventId, long eventTimeMs, EventType type, long advertiser) {
    this.eventId = eventId;
    this.eventTimeMs = eventTimeMs;
    this.type = type;
    this.advertiser = advertiser;
  }

  public EventBuilder setEventId(String eventId) {
    this.eventId = eventId;
    return this;
  }

  public EventBuilder setEventTimeMs(long eventTimeMs) {
    this.eventTimeMs = eventTimeMs;
    return this;
  }

  public EventBuilder setType(EventType type) {
    this.type = type;
    return this;
  }

  public EventBuilder setAdvertiser(long advertiser) {
    this.advertiser = advertiser;
    return this;
  }

  public EventBuilder setCampaign(long campaign) {
    this.campaign = campaign;
    return this;
  }

  public EventBuilder setAdGroup(long adGroup) {
    this.adGroup = adGroup;
    return this;
  }

  public EventBuilder setCreative(long creative) {
    this.creative = creative;
    return this;
  }

  public EventBuilder setPublisher(String publisher) {
    this.publisher = publisher;
    return this;
  }

  public EventBuilder setPlacement(String placement) {
    this.placement = placement;
    return this;
  }

  public EventBuilder setCountry(String country) {
    this.country = country;
    return this;
  }

  public EventBuilder setRegion(String region) {
    this.region = region;
    return this;
  }

  public EventBuilder setDevice(String device) {
    this.device = device;
    return this;
  }

  public EventBuilder setOs(String os) {
    this.os = os;
    return this;
  }

  public EventBuilder setBrowser(String browser) {
    this.browser = browser;
    return this;
  }

  public EventBuilder setAdFormat(String adFormat) {
    this.adFormat = adFormat;
    return this;
  }

  public EventBuilder setCostMicros(long costMicros) {
    this.costMicros = costMicros;
    return this;
  }

  public EventBuilder setRevenueMicros(long revenueMicros) {
    this.revenueMicros = revenueMicros;
    return this;
  }

  public EventBuilder setRevision(int revision) {
    this.revision = revision;
    return this;
  }

  public EventBuilder setVoid(boolean isVoid) {
    this.isVoid = isVoid;
    return this;
  }

  public EventBuilder setReason(String reason) {
    this.reason = reason;
    return this;
  }

  public EventBuilder setSavedAtMs(long savedAtMs) {
    this.savedAtMs = savedAtMs;
    return this;
  }

  public EventBuilder setDeclared(DeclaredValues declared) {
    this.declared = declared;
    return this;
  }

  /** Sets a declared dimension to a Long or a String. */
  public EventBuilder setDeclaredValue(Dimension dimension, Object value) {
    return setDeclared(declared.withValue(dimension, value));
  }

  public EventBuilder setDeclaredAmount(Measure amount, long value) {
    return setDeclared(declared.withAmount(amount, value));
  }

  public Event build() {
    return new Event(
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
        reason,
        savedAtMs,
        declared);
  }
}
