package com.caravel.adrollup.client.report;

import com.caravel.adrollup.client.report.ReportField.TimeGrain;
import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigInteger;
import java.time.OffsetDateTime;
import java.util.Optional;
import java.util.OptionalDouble;

/** One row of a report. A getter throws IllegalArgumentException if its field is not in the row. */
public record ReportRow(JsonNode json) {
  /** Returns false for a key that a subtotal or a row of others adds up. */
  public boolean hasField(ReportField field) {
    return json.has(field.getApiName());
  }

  public String getString(ReportField field) {
    return getValue(field).asText();
  }

  /** Returns an id or a sum, or throws ArithmeticException if it exceeds 64 bits. */
  public long getLong(ReportField field) {
    return getBigInteger(field).longValueExact();
  }

  public BigInteger getBigInteger(ReportField field) {
    return new BigInteger(getString(field));
  }

  /** Returns a derived metric, which is empty if its divisor is zero. */
  public OptionalDouble getRatio(ReportField.Figure metric) {
    JsonNode value = getValue(metric);
    return value.isNull() ? OptionalDouble.empty() : OptionalDouble.of(value.doubleValue());
  }

  /** Returns the first instant of the row's time bucket. */
  public OffsetDateTime getTime(TimeGrain grain) {
    return OffsetDateTime.parse(getString(grain));
  }

  /** Returns the metrics in the comparison range. */
  public ReportRow getPrevious() {
    return new ReportRow(json.required("previous"));
  }

  /** Returns the name of the row's id, which is empty if the catalog has none. */
  public Optional<String> getName(ReportField.Dimension dimension) {
    return Optional.ofNullable(json.required(dimension.getApiName() + "_name").textValue());
  }

  private JsonNode getValue(ReportField field) {
    JsonNode value = json.get(field.getApiName());
    if (value == null) {
      throw new IllegalArgumentException("The report has no field " + field.getApiName());
    }
    return value;
  }
}
