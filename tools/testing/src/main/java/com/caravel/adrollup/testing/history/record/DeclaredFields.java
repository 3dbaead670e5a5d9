package com.caravel.adrollup.testing.history.record;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.batch.NamedBatch;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventBuilder;
import com.caravel.adrollup.model.event.Measure;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The fields that a run declares. Their values are functions of an event's hash and variant. */
public enum DeclaredFields {
  NONE(0, 0, 0),
  NARROW(1, 0, 1),
  WIDE(40, 10, 8);

  /** The numbers of values of the dimensions, in rotation. */
  private static final List<Integer> CARDINALITIES = List.of(500, 2, 10, 3000, 30, 100, 5);

  private final int dimensionCount;
  private final int typeCount;
  private final int amountCount;

  DeclaredFields(int dimensionCount, int typeCount, int amountCount) {
    this.dimensionCount = dimensionCount;
    this.typeCount = typeCount;
    this.amountCount = amountCount;
  }

  /** Returns the file for {@code adrollup schema apply}. */
  public String formatSchema() {
    ObjectNode schema = Json.MAPPER.createObjectNode();
    for (int index = 0; index < dimensionCount; index++) {
      schema
          .withObjectProperty("dimensions")
          .putObject(getDimensionName(index))
          .put("type", isInteger(index) ? "integer" : "string")
          .put("rollup", index % 10 != 9);
    }
    for (int index = 0; index < typeCount; index++) {
      schema
          .withObjectProperty("event_types")
          .putObject(getTypeName(index))
          .put("metric", getTypeName(index) + "_events");
    }
    for (int index = 0; index < amountCount; index++) {
      schema
          .withObjectProperty("amounts")
          .putObject("amount_" + index)
          .put("money", index % 2 == 0);
    }
    return schema.toString();
  }

  /** Returns one grouping for each dimension. */
  public List<Grouping> listGroupings() {
    return IntStream.range(0, dimensionCount)
        .mapToObj(index -> new Grouping(getDimensionName(index), this))
        .toList();
  }

  /** Returns the amounts, and then the counts of the types. */
  public List<String> listMetrics() {
    List<String> metrics = new ArrayList<>();
    IntStream.range(0, amountCount).forEach(index -> metrics.add("amount_" + index));
    IntStream.range(0, typeCount).forEach(index -> metrics.add(getTypeName(index) + "_events"));
    return metrics;
  }

  /** Returns an event's value of the metric at metricIndex of {@link #listMetrics}. */
  long getMetric(int metricIndex, long hash, Variant variant) {
    if (metricIndex >= amountCount) {
      return findTypeIndex(hash) == metricIndex - amountCount ? 1 : 0;
    }
    // Later amounts are sparser, and some values are negative.
    long bits = Block.mixBits(hash - metricIndex - 1);
    return bits % (metricIndex + 1) == 0 ? (bits >> 8) % 1_000_000 - 1000 + variant.getRank() : 0;
  }

  /** Returns the index of a declared type for a tenth of the events, and otherwise -1. */
  int findTypeIndex(long hash) {
    return typeCount > 0 && (hash >> 45) % 10 == 0 ? (int) ((hash >> 50) % typeCount) : -1;
  }

  /**
   * Returns an event's value of a dimension, or 0 if it has none. Every third differs by variant.
   */
  long getValue(int index, long hash, Variant variant) {
    if (index >= dimensionCount) {
      return 0;
    }
    return Block.mixBits(hash + index + 1) % CARDINALITIES.get(index % CARDINALITIES.size())
        + (index % 3 == 0 ? variant.getRank() : 0);
  }

  /** Appends an event's dimensions and amounts as JSON members, each after a comma. */
  void appendFields(long hash, Variant variant, StringBuilder output) {
    for (int index = 0; index < dimensionCount; index++) {
      long value = getValue(index, hash, variant);
      if (value != 0) {
        String quote = isInteger(index) ? "" : "\"";
        output.append(",\"").append(getDimensionName(index)).append("\":");
        output.append(quote).append(formatValue(index, value)).append(quote);
      }
    }
    for (int index = 0; index < amountCount; index++) {
      long value = getMetric(index, hash, variant);
      if (value != 0) {
        output.append(",\"amount_").append(index).append("\":").append(value);
      }
    }
  }

  /** Returns the names of a columnar batch, in the order of their numbers. */
  public List<NamedBatch.Field> listBatchFields() {
    List<NamedBatch.Field> fields = new ArrayList<>();
    for (int index = 0; index < dimensionCount; index++) {
      NamedBatch.Kind kind = isInteger(index) ? NamedBatch.Kind.INTEGER : NamedBatch.Kind.STRING;
      fields.add(new NamedBatch.Field(kind, getDimensionName(index)));
    }
    for (int index = 0; index < typeCount; index++) {
      fields.add(new NamedBatch.Field(NamedBatch.Kind.TYPE, getTypeName(index)));
    }
    for (int index = 0; index < amountCount; index++) {
      fields.add(new NamedBatch.Field(NamedBatch.Kind.AMOUNT, "amount_" + index));
    }
    return fields;
  }

  /** Sets the same fields as {@link #appendFields}, by the numbers of {@link #listBatchFields}. */
  void setFields(long hash, Variant variant, EventBuilder event) {
    for (int index = 0; index < dimensionCount; index++) {
      long value = getValue(index, hash, variant);
      if (value != 0) {
        DimensionGroup group = DimensionGroup.ofIndex(DimensionGroup.COUNT + index);
        event.setDeclaredValue(
            Dimension.ofDeclared(getDimensionName(index), group, isInteger(index)),
            isInteger(index) ? (Object) value : formatValue(index, value));
      }
    }
    for (int index = 0; index < amountCount; index++) {
      event.setDeclaredAmount(
          Measure.ofAmount(Measure.BUILT_IN_AMOUNT_COUNT + index), getMetric(index, hash, variant));
    }
  }

  static String formatValue(int index, long value) {
    return isInteger(index) ? Long.toString(value) : value == 0 ? "" : "value-" + value;
  }

  static boolean isInteger(int index) {
    return index % 4 == 3;
  }

  static String getTypeName(int index) {
    return "type_" + index;
  }

  static int parseDimensionIndex(String name) {
    return Integer.parseInt(name, "field_".length(), name.length(), 10);
  }

  private static String getDimensionName(int index) {
    return "field_" + index;
  }
}
