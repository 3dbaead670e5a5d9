package com.caravel.adrollup.testing.history.record;

import com.caravel.adrollup.model.batch.EventBatchBuilder;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventBuilder;
import com.caravel.adrollup.model.event.EventType;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * A set of events that is a pure function of these components, so that a history need not store
 * events. A block has its own creative, and is therefore one row of a report by creative.
 *
 * <p>Its events form {@link #SLICE_COUNT} slices, which are the unit of sending. Each event has a
 * pseudo-random 32-bit cost, so a lost event and a duplicated one cannot cancel in the cost sum.
 *
 * @param timeMs the event time of slice 0
 * @param timeStepMs how much older each further slice is; at least 1
 */
public record Block(
    int id, long seed, int sliceSize, long timeMs, long timeStepMs, DeclaredFields declaredFields) {
  public static final int SLICE_COUNT = 8;
  public static final int BLOCKS_PER_CAMPAIGN = 16;

  /** Leaves room in a variant's bit field for every event to be counted four times. */
  public static final int MAX_SLICE_SIZE = 250;

  public static final long LARGE_ADVERTISER = Long.MAX_VALUE - 24;

  private static final List<String> TYPES = List.of("impression", "click", "conversion");

  private static final ZipfSampler ADVERTISER_SAMPLER = new ZipfSampler(3000);
  private static final ZipfSampler PUBLISHER_SAMPLER = new ZipfSampler(100_000);
  private static final ZipfSampler COUNTRY_SAMPLER = new ZipfSampler(200);

  public Block(int id, long seed, int sliceSize, long timeMs, long timeStepMs) {
    this(id, seed, sliceSize, timeMs, timeStepMs, DeclaredFields.NONE);
  }

  /** Returns the large advertiser for 30% of blocks, else one of 2,999 by a Zipf distribution. */
  public long getAdvertiser() {
    long hash = hashEvent(-1);
    return hash % 10 < 3 ? LARGE_ADVERTISER : mixBits(ADVERTISER_SAMPLER.sampleRank(hash >> 8));
  }

  public long getSliceTimeMs(int slice) {
    return timeMs - slice * timeStepMs;
  }

  /**
   * Returns 0 for an impression, 1 for a click, 2 for a conversion, and more for a declared type.
   */
  public int getTypeIndex(int eventIndex) {
    int declaredIndex = declaredFields.findTypeIndex(hashEvent(eventIndex));
    if (declaredIndex >= 0) {
      return TYPES.size() + declaredIndex;
    }
    long permille = (hashEvent(eventIndex) >> 32) % 1000;
    return permille < 980 ? 0 : permille < 997 ? 1 : 2;
  }

  public long getCost(int eventIndex, Variant variant) {
    return (hashEvent(eventIndex) & 0xffffffffL) + variant.getCostOffset();
  }

  public int getPublisher(int eventIndex) {
    return PUBLISHER_SAMPLER.sampleRank(hashEvent(eventIndex) >> 40);
  }

  public int getCountry(int eventIndex) {
    return COUNTRY_SAMPLER.sampleRank(hashEvent(eventIndex) >> 20);
  }

  /** Returns a value that differs by variant, so that a correction moves the event's group. */
  public int getDevice(int eventIndex, Variant variant) {
    return (int) (hashEvent(eventIndex) % 5 + variant.getRank()) % 5;
  }

  public long getDeclaredValue(int dimensionIndex, int eventIndex, Variant variant) {
    return declaredFields.getValue(dimensionIndex, hashEvent(eventIndex), variant);
  }

  /** Returns the value of the metric at metricIndex of {@link DeclaredFields#listMetrics}. */
  public long getDeclaredMetric(int metricIndex, int eventIndex, Variant variant) {
    return declaredFields.getMetric(metricIndex, hashEvent(eventIndex), variant);
  }

  public int getCampaign() {
    return id / BLOCKS_PER_CAMPAIGN;
  }

  /** Returns the identity of the first event of slice, as a raw event query names it. */
  public Map<String, Object> getFirstIdentity(int slice) {
    return Map.of(
        "advertiser",
        getAdvertiser(),
        "type",
        getTypeName(slice * sliceSize),
        "event_time",
        getSliceTimeMs(slice),
        "event_id",
        getEventId(slice * sliceSize));
  }

  /** Appends the events of slice as NDJSON. */
  public void appendSlice(int slice, Variant variant, StringBuilder output) {
    String sharedFields =
        "\",\"event_time\":%s,\"advertiser\":%s,\"campaign\":%s,\"creative\":%s,\"revenue_micros\":%s"
            .formatted(
                getSliceTimeMs(slice), getAdvertiser(), getCampaign(), id, variant.getRevenue());
    for (int index = slice * sliceSize; index < (slice + 1) * sliceSize; index++) {
      long hash = hashEvent(index);
      int publisher = getPublisher(index);
      output.append("{\"event_id\":\"").append(getEventId(index)).append(sharedFields);
      output.append(",\"type\":\"").append(getTypeName(index));
      output.append("\",\"publisher\":\"publisher-").append(publisher);
      output.append("\",\"placement\":\"placement-").append(getPlacement(publisher, hash));
      output.append("\",\"country\":\"country-").append(getCountry(index));
      output.append("\",\"region\":\"region-").append(getRegion(hash));
      output.append("\",\"device\":\"device-").append(getDevice(index, variant));
      output.append("\",\"os\":\"os-").append(getOs(hash));
      output.append("\",\"browser\":\"browser-").append(getBrowser(hash));
      output.append("\",\"cost_micros\":").append(getCost(index, variant));
      declaredFields.appendFields(hash, variant, output);
      if (variant.getRevision() > 0) {
        output.append(",\"revision\":").append(variant.getRevision());
        output.append(",\"void\":").append(variant == Variant.VOID);
      }
      output.append("}\n");
    }
  }

  /** Adds the same events as {@link #appendSlice} to a columnar batch. */
  public void addSlice(int slice, Variant variant, EventBatchBuilder batch) {
    long advertiser = getAdvertiser();
    for (int index = slice * sliceSize; index < (slice + 1) * sliceSize; index++) {
      long hash = hashEvent(index);
      int publisher = getPublisher(index);
      EventBuilder event =
          Event.builder(
                  getEventId(index),
                  getSliceTimeMs(slice),
                  EventType.fromCode(getTypeIndex(index)),
                  advertiser)
              .setCampaign(getCampaign())
              .setCreative(id)
              .setPublisher("publisher-" + publisher)
              .setPlacement("placement-" + getPlacement(publisher, hash))
              .setCountry("country-" + getCountry(index))
              .setRegion("region-" + getRegion(hash))
              .setDevice("device-" + getDevice(index, variant))
              .setOs("os-" + getOs(hash))
              .setBrowser("browser-" + getBrowser(hash))
              .setCostMicros(getCost(index, variant))
              .setRevenueMicros(variant.getRevenue())
              .setRevision(variant.getRevision())
              .setVoid(variant == Variant.VOID);
      declaredFields.setFields(hash, variant, event);
      batch.addEvent(event.build());
    }
  }

  private String getTypeName(int eventIndex) {
    int index = getTypeIndex(eventIndex);
    return index < TYPES.size()
        ? TYPES.get(index)
        : DeclaredFields.getTypeName(index - TYPES.size());
  }

  private static long getPlacement(int publisher, long hash) {
    return publisher * 5L + (hash >> 3) % 5;
  }

  private static long getRegion(long hash) {
    return (hash >> 6) % 20;
  }

  private static long getOs(long hash) {
    return (hash >> 9) % 3;
  }

  private static long getBrowser(long hash) {
    return (hash >> 12) % 4;
  }

  /** Every fourth block repeats its ids in each slice, where only the event time differs. */
  private String getEventId(int eventIndex) {
    return id % 4 == 0
        ? "event " + id + "/" + eventIndex % sliceSize
        : new UUID(hashEvent(eventIndex), ((long) id << 32) | eventIndex).toString();
  }

  private long hashEvent(int eventIndex) {
    return mixBits(seed + eventIndex * 0x9e3779b97f4a7c15L);
  }

  /** Returns 63 bits of the SplitMix64 finalizer. */
  static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return (mixed ^ (mixed >>> 31)) >>> 1;
  }
}
