package com.caravel.adrollup.sql.function;

import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.sql.type.Interval;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The arguments of one call. A typed getter needs a value that is not null. */
public final class Arguments {
  private final Object[] values;
  private final FunctionContext context;

  public Arguments(Object[] values, FunctionContext context) {
    this.values = values;
    this.context = context;
  }

  public FunctionContext getContext() {
    return context;
  }

  public int getCount() {
    return values.length;
  }

  public @Nullable Object find(int index) {
    return values[index];
  }

  public Object get(int index) {
    return values[index];
  }

  public long getLong(int index) {
    return (Long) values[index];
  }

  double getDouble(int index) {
    return (Double) values[index];
  }

  BigDecimal getDecimal(int index) {
    return (BigDecimal) values[index];
  }

  String getText(int index) {
    return (String) values[index];
  }

  /** Returns an optional argument. */
  String getText(int index, String defaultValue) {
    return index < values.length ? getText(index) : defaultValue;
  }

  List<?> getList(int index) {
    return (List<?>) values[index];
  }

  Interval getInterval(int index) {
    return (Interval) values[index];
  }

  LocalDate getDate(int index) {
    return (LocalDate) values[index];
  }

  LocalDateTime getTimestamp(int index) {
    return (LocalDateTime) values[index];
  }

  Instant getInstant(int index) {
    return (Instant) values[index];
  }

  Zone getZone() {
    return context.getZone();
  }
}
