package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.schema.DeclaredField;
import com.caravel.adrollup.model.schema.FieldKind;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.schema.SchemaErrors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The report fields of one schema by their names in requests, in the order in which error messages
 * list them. Immutable.
 */
public final class FieldNames {
  private static final int MAX_CACHED_COUNT = 256;
  private static final Map<Schema, FieldNames> CACHE = new ConcurrentHashMap<>();

  private final Schema schema;
  private final Map<String, GroupKey> dimensions;
  private final Map<String, GroupKey> groupKeys;
  private final Map<String, EventType> eventTypes;
  private final Map<String, Metric> metrics;

  /** The metrics of fields in any state, which formulas may name. */
  private final Map<String, Metric> operands = new HashMap<>();

  private FieldNames(Schema schema) {
    this.schema = schema;
    dimensions =
        indexByName(
            Stream.<GroupKey>concat(
                    schema.listDimensions().stream().map(DimensionKey::new),
                    Stream.of(DerivedKey.values()))
                .toList(),
            GroupKey::getFieldName);
    groupKeys =
        indexByName(
            Stream.<GroupKey>concat(dimensions.values().stream(), Stream.of(TimeGrain.values()))
                .toList(),
            GroupKey::getFieldName);
    List<EventType> types = new ArrayList<>(EventType.BUILT_IN);
    Metric.BUILT_IN.forEach(metric -> operands.put(metric.getFieldName(), metric));
    for (DeclaredField field : schema.fields()) {
      if (field.kind() == FieldKind.EVENT_TYPE) {
        types.add(field.toEventType());
        operands.put(
            field.definition(),
            Metric.ofSum(field.definition(), Measure.ofCount(field.toEventType()), false));
      } else if (field.kind().isAmount()) {
        operands.put(field.name(), Metric.ofAmount(field.toAmount()));
      }
    }
    eventTypes = indexByName(types, schema::getTypeName);
    List<Metric> activeMetrics = new ArrayList<>(Metric.BUILT_IN);
    for (DeclaredField field : schema.selectFields(kind -> !kind.isDimension())) {
      Metric metric =
          resolveMetric(
              field.kind() == FieldKind.EVENT_TYPE ? field.definition() : field.name(), List.of());
      if (field.isActive()) {
        activeMetrics.add(metric);
      }
    }
    metrics = indexByName(activeMetrics, Metric::getFieldName);
  }

  /** Returns the names of schema. Throws {@code invalid_schema} if it has an invalid formula. */
  public static FieldNames of(Schema schema) {
    if (CACHE.size() > MAX_CACHED_COUNT) {
      CACHE.clear();
    }
    return CACHE.computeIfAbsent(schema, FieldNames::new);
  }

  /** Returns {@code values} by name, in their order, for {@link RequestValue#asChoice}. */
  public static <T> Map<String, T> indexByName(List<T> values, Function<T, String> nameFunction) {
    Map<String, T> valuesByName = new LinkedHashMap<>();
    values.forEach(value -> valuesByName.put(nameFunction.apply(value), value));
    return Collections.unmodifiableMap(valuesByName);
  }

  /** Returns the keys that filters accept: all but the time keys. */
  public Map<String, GroupKey> getDimensions() {
    return dimensions;
  }

  public Map<String, GroupKey> getGroupKeys() {
    return groupKeys;
  }

  /** Returns the values of {@code type}, including retired ones, which stored events still have. */
  public Map<String, EventType> getEventTypes() {
    return eventTypes;
  }

  public Map<String, Metric> getMetrics() {
    return metrics;
  }

  /** Returns the number of events of type, which the schema must have. */
  public Metric getCountMetric(EventType type) {
    return type.isDeclared()
        ? Objects.requireNonNull(operands.get(schema.findType(type).orElseThrow().definition()))
        : Metric.SUMS.get(type.getCode());
  }

  /** Returns the metric with name, which the formulas of dependents need. */
  private Metric resolveMetric(String name, List<String> dependents) {
    Metric known = operands.get(name);
    if (known != null) {
      return known;
    }
    List<String> path = Stream.concat(dependents.stream(), Stream.of(name)).toList();
    if (dependents.contains(name)) {
      throw SchemaErrors.createInvalidError(
          "the formulas have a cycle: "
              + String.join(" -> ", path.subList(path.indexOf(name), path.size())));
    }
    DeclaredField field =
        schema
            .findField(name)
            .filter(candidate -> candidate.kind() == FieldKind.METRIC)
            .orElseThrow(() -> new IllegalArgumentException("'" + name + "' is not a metric"));
    try {
      Metric metric =
          Metric.ofFormula(name, field.definition(), operand -> resolveMetric(operand, path));
      operands.put(name, metric);
      return metric;
    } catch (IllegalArgumentException e) {
      throw SchemaErrors.createInvalidError(
          "metric '%s' has the formula '%s', but %s"
              .formatted(name, field.definition(), e.getMessage()));
    }
  }
}
