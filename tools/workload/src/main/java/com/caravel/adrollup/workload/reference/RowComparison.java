package com.caravel.adrollup.workload.reference;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;

/** Compares the rows of reports in their JSON form. */
public final class RowComparison {
  private static final double RATIO_TOLERANCE = 1e-12;

  private RowComparison() {}

  /**
   * Describes the first difference between two arrays of rows, if any. Row order, keys, offsets and
   * sums must be equal; ratios may differ by floating-point rounding.
   */
  public static Optional<String> findDifference(JsonNode expectedRows, JsonNode actualRows) {
    if (!actualRows.isArray()) {
      return Optional.of("Expected an array of rows, but found " + actualRows.getNodeType());
    }
    for (int index = 0; index < Math.max(expectedRows.size(), actualRows.size()); index++) {
      JsonNode expected = expectedRows.path(index);
      JsonNode actual = actualRows.path(index);
      if (!isEqualRow(expected, actual)) {
        return Optional.of(
            "Row index=%d differs: expected=%s actual=%s (expectedRowCount=%d actualRowCount=%d)"
                .formatted(index, expected, actual, expectedRows.size(), actualRows.size()));
      }
    }
    return Optional.empty();
  }

  /** Returns whether no count or amount in lowerRow exceeds the same field of upperRow. */
  public static boolean hasSumsAtMost(JsonNode lowerRow, JsonNode upperRow) {
    return GroupTotals.SUM_NAMES.stream()
        .allMatch(
            name ->
                lowerRow
                        .path(name)
                        .bigIntegerValue()
                        .compareTo(upperRow.path(name).bigIntegerValue())
                    <= 0);
  }

  private static boolean isEqualRow(JsonNode expected, JsonNode actual) {
    return expected.size() == actual.size()
        && expected
            .propertyStream()
            .allMatch(
                field -> isEqual(field.getKey(), field.getValue(), actual.path(field.getKey())));
  }

  private static boolean isEqual(String name, JsonNode expected, JsonNode actual) {
    if (expected.isObject()) {
      return isEqualRow(expected, actual);
    }
    if (expected.isIntegralNumber()) {
      return actual.isIntegralNumber()
          && expected.bigIntegerValue().equals(actual.bigIntegerValue());
    }
    if (expected.isNumber()) {
      return actual.isNumber()
          && Math.abs(expected.asDouble() - actual.asDouble())
              <= RATIO_TOLERANCE * Math.abs(expected.asDouble());
    }
    if (TimeKey.BUCKET_NAMES.contains(name) && actual.isTextual()) {
      return EventFields.parseValue(name, expected).equals(EventFields.parseValue(name, actual));
    }
    return expected.equals(actual);
  }
}
