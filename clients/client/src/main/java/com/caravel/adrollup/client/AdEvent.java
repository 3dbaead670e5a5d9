package com.caravel.adrollup.client;

import static java.util.Objects.requireNonNull;

import com.caravel.adrollup.model.batch.NamedBatch;
import com.caravel.adrollup.model.event.EventType;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An event to send. The constructor takes its identity, which counts once however often it is sent,
 * so set eventTimeMs when the event happens and never on a retry. Not thread-safe.
 */
public final class AdEvent {
  public enum Type {
    IMPRESSION(EventType.IMPRESSION),
    CLICK(EventType.CLICK),
    CONVERSION(EventType.CONVERSION);

    @SuppressWarnings("ImmutableEnumChecker")
    final EventType modelType;

    Type(EventType modelType) {
      this.modelType = modelType;
    }
  }

  private static final Map<String, Type> TYPES_BY_NAME =
      Arrays.stream(Type.values())
          .collect(Collectors.toUnmodifiableMap(type -> type.modelType.getApiName(), type -> type));

  final String eventId;
  final long eventTimeMs;

  /** Null for a declared type. */
  final @Nullable Type type;

  final String typeName;
  final long advertiser;
  long campaign;
  long adGroup;
  long creative;
  @Nullable String publisher;
  @Nullable String placement;
  @Nullable String country;
  @Nullable String region;
  @Nullable String device;
  @Nullable String os;
  @Nullable String browser;
  @Nullable String adFormat;
  long costMicros;
  long revenueMicros;
  int revision;
  boolean isVoid;
  String reason = "";

  /** The values of declared fields by name, or null if none was set. */
  @Nullable Map<String, DeclaredValue> declaredValues;

  /** Has {@code text} if it is a string, and otherwise {@code number}. */
  record DeclaredValue(NamedBatch.Kind kind, String text, long number) {}

  public AdEvent(String eventId, long eventTimeMs, Type type, long advertiser) {
    this(
        eventId,
        eventTimeMs,
        type,
        requireNonNull(type, "type").modelType.getApiName(),
        advertiser);
  }

  /** Creates an event of a built-in type or of one that the cluster's schema declares. */
  public AdEvent(String eventId, long eventTimeMs, String type, long advertiser) {
    this(eventId, eventTimeMs, TYPES_BY_NAME.get(requireNonNull(type, "type")), type, advertiser);
  }

  private AdEvent(
      String eventId, long eventTimeMs, @Nullable Type type, String typeName, long advertiser) {
    this.eventId = requireNonNull(eventId, "eventId");
    this.eventTimeMs = eventTimeMs;
    this.type = type;
    this.typeName = typeName;
    this.advertiser = advertiser;
  }

  public AdEvent setCampaign(long campaign) {
    this.campaign = campaign;
    return this;
  }

  public AdEvent setAdGroup(long adGroup) {
    this.adGroup = adGroup;
    return this;
  }

  public AdEvent setCreative(long creative) {
    this.creative = creative;
    return this;
  }

  public AdEvent setPublisher(@Nullable String publisher) {
    this.publisher = publisher;
    return this;
  }

  public AdEvent setPlacement(@Nullable String placement) {
    this.placement = placement;
    return this;
  }

  public AdEvent setCountry(@Nullable String country) {
    this.country = country;
    return this;
  }

  public AdEvent setRegion(@Nullable String region) {
    this.region = region;
    return this;
  }

  public AdEvent setDevice(@Nullable String device) {
    this.device = device;
    return this;
  }

  public AdEvent setOs(@Nullable String os) {
    this.os = os;
    return this;
  }

  public AdEvent setBrowser(@Nullable String browser) {
    this.browser = browser;
    return this;
  }

  public AdEvent setAdFormat(@Nullable String adFormat) {
    this.adFormat = adFormat;
    return this;
  }

  public AdEvent setCostMicros(long costMicros) {
    this.costMicros = costMicros;
    return this;
  }

  public AdEvent setRevenueMicros(long revenueMicros) {
    this.revenueMicros = revenueMicros;
    return this;
  }

  /** Sets a string dimension that the cluster's schema declares. */
  public AdEvent setDimension(String name, @Nullable String value) {
    return setDeclaredValue(
        name, new DeclaredValue(NamedBatch.Kind.STRING, value == null ? "" : value, 0));
  }

  /** Sets an integer dimension that the cluster's schema declares. */
  public AdEvent setDimension(String name, long value) {
    return setDeclaredValue(name, new DeclaredValue(NamedBatch.Kind.INTEGER, "", value));
  }

  /** Sets an amount that the cluster's schema declares. */
  public AdEvent setAmount(String name, long value) {
    return setDeclaredValue(name, new DeclaredValue(NamedBatch.Kind.AMOUNT, "", value));
  }

  /** Marks a correction: the highest revision wins. Needs a token with the backfill scope. */
  public AdEvent setRevision(int revision) {
    this.revision = revision;
    return this;
  }

  /** Removes the event from all reports. Needs a revision above 0. */
  public AdEvent setVoid(boolean isVoid) {
    this.isVoid = isVoid;
    return this;
  }

  /** Records why a correction was made, in at most 256 bytes. Needs the backfill scope. */
  public AdEvent setReason(String reason) {
    this.reason = requireNonNull(reason, "reason");
    return this;
  }

  /** Returns the event as a JSON object of the HTTP API. */
  public String toJson() {
    return AdEventEncoder.formatEvent(this);
  }

  private AdEvent setDeclaredValue(String name, DeclaredValue value) {
    if (declaredValues == null) {
      declaredValues = new LinkedHashMap<>();
    }
    declaredValues.put(requireNonNull(name, "name"), value);
    return this;
  }
}
