package com.caravel.adrollup.model.time;

import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The JSON form of a zone's rules within a time range. Other nodes and browsers compute with it, so
 * that their own rules play no part in an answer.
 *
 * @param zoneRules the version of the rules
 * @param offsets at least one, in time order
 */
public record ZoneOffsets(String timeZone, String zoneRules, List<Offset> offsets) {
  /** A UTC offset that applies from {@code fromMs} to the next one's start. */
  public record Offset(long fromMs, int offsetSeconds) {}

  /** Returns the offsets of {@code zone} in [{@code fromMs}, {@code toMs}]. */
  public static ZoneOffsets of(Zone zone, long fromMs, long toMs) {
    List<Offset> offsets = new ArrayList<>();
    offsets.add(new Offset(fromMs, zone.toOffsetTime(fromMs).getOffset().getTotalSeconds()));
    for (var transition : zone.listTransitions(fromMs, toMs)) {
      offsets.add(
          new Offset(
              transition.getInstant().toEpochMilli(),
              transition.getOffsetAfter().getTotalSeconds()));
    }
    return new ZoneOffsets(zone.id(), zone.version(), offsets);
  }

  /** Returns a zone that equals the original one within the range. */
  public Zone toZone() {
    NavigableMap<Long, ZoneOffset> offsetsByEpochSecond = new TreeMap<>();
    for (Offset offset : offsets.subList(1, offsets.size())) {
      offsetsByEpochSecond.put(
          offset.fromMs() / 1_000, ZoneOffset.ofTotalSeconds(offset.offsetSeconds()));
    }
    ZoneOffset initialOffset = ZoneOffset.ofTotalSeconds(offsets.getFirst().offsetSeconds());
    return new Zone(
        timeZone, zoneRules, TzifParser.createRules(initialOffset, offsetsByEpochSecond));
  }
}
