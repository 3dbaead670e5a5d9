package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.time.Zone;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Converts times without a UTC offset to instants. The instant is part of an event's identity, so a
 * file that is loaded under two versions of the zone rules could count twice.
 *
 * @param otherRulesByVersion the rules that must agree with {@code rules} on each time
 */
public record LocalTimeZone(
    String zone, ZoneRules rules, Map<String, ZoneRules> otherRulesByVersion) {
  /** Selects the active zone rules, whatever their version. */
  public static final String CURRENT_RULES = "current";

  /** Uses the rules of rulesVersion. If it is null, all known versions must agree on each time. */
  public static LocalTimeZone create(String zone, @Nullable String rulesVersion) {
    NavigableMap<String, ZoneRules> rulesByVersion = Zone.listVersions(zone);
    if (rulesByVersion.isEmpty()) {
      throw ServiceException.invalidRequest(
          "invalid_parameter",
          "time_zone is "
              + ErrorText.quote(zone)
              + "; expected an IANA name such as Europe/Berlin");
    }
    String currentVersion = rulesByVersion.lastKey();
    String version =
        rulesVersion == null || rulesVersion.equals(CURRENT_RULES) ? currentVersion : rulesVersion;
    ZoneRules rules = rulesByVersion.get(version);
    if (rules == null) {
      throw ServiceException.invalidRequest(
          "invalid_parameter",
          "The zone rules %s are unknown; expected %s or one of %s"
              .formatted(ErrorText.quote(version), CURRENT_RULES, rulesByVersion.keySet()));
    }
    return new LocalTimeZone(
        zone, rules, rulesVersion == null ? rulesByVersion.headMap(currentVersion) : Map.of());
  }

  long toEpochMillis(LocalDateTime local) throws InvalidValueException {
    List<ZoneOffset> offsets = rules.getValidOffsets(local);
    if (offsets.size() != 1) {
      throw new InvalidValueException(
          "ambiguous_time",
          "a clock change in %s %s that time, so add a UTC offset"
              .formatted(zone, offsets.isEmpty() ? "skips" : "repeats"));
    }
    for (Map.Entry<String, ZoneRules> other : otherRulesByVersion.entrySet()) {
      List<ZoneOffset> otherOffsets = other.getValue().getValidOffsets(local);
      // A time that the other rules skip or repeat was never accepted under them.
      if (otherOffsets.size() == 1 && !otherOffsets.equals(offsets)) {
        throw new InvalidValueException(
            "zone_rules_changed",
            ("its offset in %s is %s, but %s in the zone rules %s, so an event that was loaded"
                    + " under those would count twice. If this one was, state zone_rules as %4$s;"
                    + " otherwise as %s")
                .formatted(
                    zone,
                    offsets.getFirst(),
                    otherOffsets.getFirst(),
                    other.getKey(),
                    CURRENT_RULES));
      }
    }
    return local.toInstant(offsets.getFirst()).toEpochMilli();
  }
}
