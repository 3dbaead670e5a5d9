package com.caravel.adrollup.model.settings;

import com.caravel.adrollup.model.error.ServiceException;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The immutable values of the cluster settings that differ from their defaults. Thread-safe. */
public final class Settings {
  public static final Settings DEFAULTS = new Settings(Map.of());

  private final Map<String, String> textByKey;
  private final Map<String, Object> parsedValuesByKey = new ConcurrentHashMap<>();

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public Settings(Map<String, String> textByKey) {
    this.textByKey = Collections.unmodifiableSortedMap(new TreeMap<>(textByKey));
  }

  /** Returns the configured value of setting, or its default. */
  @SuppressWarnings("unchecked") // A key belongs to one Setting, which parsed the cached value.
  public <T> T get(Setting<T> setting) {
    return (T)
        parsedValuesByKey.computeIfAbsent(
            setting.key(),
            key -> setting.parseValue(textByKey.getOrDefault(key, setting.defaultText())));
  }

  public long getMillis(Setting<Duration> setting) {
    return get(setting).toMillis();
  }

  /** Returns a copy in which key has the value text. */
  public Settings with(String key, String text) {
    return withAll(Map.of(key, text));
  }

  public Settings withAll(Map<String, String> overrides) {
    Map<String, String> merged = new TreeMap<>(textByKey);
    merged.putAll(overrides);
    return new Settings(merged);
  }

  /** Returns a copy with those values of next that differ from previous. */
  Settings withChangedValues(Map<String, String> previous, Map<String, String> next) {
    Map<String, String> changes = new TreeMap<>(next);
    changes.entrySet().removeAll(previous.entrySet());
    return withAll(changes);
  }

  /** Throws an error that names the first key that is not in knownSettings or has a bad value. */
  public void validate(Collection<Setting<?>> knownSettings) {
    Map<String, Setting<?>> settingsByKey = new TreeMap<>();
    knownSettings.forEach(setting -> settingsByKey.put(setting.key(), setting));
    textByKey.forEach(
        (key, text) -> {
          Setting<?> setting = settingsByKey.get(key);
          if (setting == null) {
            throw ServiceException.invalidRequest(
                "unknown_setting",
                "Unknown setting '%s'. The settings are: %s"
                    .formatted(key, String.join(", ", settingsByKey.keySet())));
          }
          parsedValuesByKey.put(key, setting.parseValue(text));
        });
  }

  @JsonValue
  public Map<String, String> asMap() {
    return textByKey;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Settings settings && textByKey.equals(settings.textByKey);
  }

  @Override
  public int hashCode() {
    return textByKey.hashCode();
  }

  @Override
  public String toString() {
    return textByKey.toString();
  }
}
