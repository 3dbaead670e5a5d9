package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.EventType;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Report fields by their names in requests, in the order in which error messages list them. */
public final class FieldNames {
  /** The keys that filters accept: all but the time keys. */
  public static final Map<String, GroupKey> DIMENSIONS =
      indexByName(
          Stream.<GroupKey>concat(
                  Stream.of(Dimension.values()).map(DimensionKey::new),
                  Stream.of(DerivedKey.values()))
              .toList(),
          GroupKey::getFieldName);

  public static final Map<String, EventType> EVENT_TYPES =
      indexByName(List.of(EventType.values()), EventType::getApiName);
  public static final Map<String, Metric> METRICS =
      indexByName(List.of(Metric.values()), Metric::getFieldName);
  public static final Map<String, GroupKey> GROUP_KEYS =
      indexByName(
          Stream.<GroupKey>concat(DIMENSIONS.values().stream(), Stream.of(TimeGrain.values()))
              .toList(),
          GroupKey::getFieldName);

  private FieldNames() {}

  /** Returns {@code values} by name, in their order, for {@link RequestValue#asChoice}. */
  public static <T> Map<String, T> indexByName(List<T> values, Function<T, String> nameFunction) {
    Map<String, T> valuesByName = new LinkedHashMap<>();
    values.forEach(value -> valuesByName.put(nameFunction.apply(value), value));
    return Collections.unmodifiableMap(valuesByName);
  }
}
