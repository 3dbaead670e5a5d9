package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.error.ServiceException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Converts times without a UTC offset to instants. The instant is part of an event's identity, so a
 * file that is loaded under two versions of the zone rules could count twice.
 *
 * @param otherRulesByVersion the rules that must agree with {@code rules} on each time
 */
public record LocalTimeZone(
    ZoneId zone, ZoneRules rules, Map<String, ZoneRules> otherRulesByVersion) {
  /** Selects the active zone rules, whatever their version. */
  public static final String CURRENT_RULES = "current";

  /** Uses the rules of rulesVersion. If it is null, all known versions must agree on each time. */
  public static LocalTimeZone create(ZoneId zone, @Nullable String rulesVersion) {
    if (CURRENT_RULES.equals(rulesVersion) || zone.getRules().isFixedOffset()) {
      return new LocalTimeZone(zone, zone.getRules(), Map.of());
    }
    Map<String, ZoneRules> rulesByVersion = ZoneRulesProvider.getVersions(zone.getId());
    if (rulesVersion == null) {
      return new LocalTimeZone(zone, zone.getRules(), rulesByVersion);
    }
    ZoneRules rules = rulesByVersion.get(rulesVersion);
    if (rules == null) {
      throw ServiceException.invalidRequest(
          "invalid_parameter",
          "The zone rules %s are unknown; expected %s or one of %s"
              .formatted(ErrorText.quote(rulesVersion), CURRENT_RULES, rulesByVersion.keySet()));
    }
    return new LocalTimeZone(zone, rules, Map.of());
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
