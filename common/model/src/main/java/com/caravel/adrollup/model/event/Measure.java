package com.caravel.adrollup.model.event;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A stored sum: the number of events of one type, or the total of one amount over all types. There
 * is one instance for each index. Only a schema knows the name of a declared measure.
 */
public final class Measure implements Comparable<Measure> {
  /** The number of built-in amounts, and the number of the first declared one. */
  public static final int BUILT_IN_AMOUNT_COUNT = 2;

  public static final int MAX_DECLARED_AMOUNT_COUNT = 16;
  public static final int MAX_AMOUNT_COUNT = BUILT_IN_AMOUNT_COUNT + MAX_DECLARED_AMOUNT_COUNT;
  public static final int MAX_COUNT = EventType.MAX_COUNT + MAX_AMOUNT_COUNT;

  private static final int FIRST_DECLARED_AMOUNT_INDEX = MAX_COUNT - MAX_DECLARED_AMOUNT_COUNT;
  private static final Measure[] BY_INDEX =
      IntStream.range(0, MAX_COUNT).mapToObj(Measure::new).toArray(Measure[]::new);

  public static final Measure IMPRESSIONS = ofCount(EventType.IMPRESSION);
  public static final Measure CLICKS = ofCount(EventType.CLICK);
  public static final Measure CONVERSIONS = ofCount(EventType.CONVERSION);
  public static final Measure COST_MICROS = ofAmount(0);
  public static final Measure REVENUE_MICROS = ofAmount(1);

  /** The built-in measures, ordered by {@link #getIndex}. */
  public static final List<Measure> BUILT_IN =
      List.of(IMPRESSIONS, CLICKS, CONVERSIONS, COST_MICROS, REVENUE_MICROS);

  private final int index;
  private final int typeCode;
  private final int amountNumber;

  /** The order of indexes is: built-in counts and amounts, then declared counts and amounts. */
  private Measure(int index) {
    this.index = index;
    if (index < EventType.BUILT_IN_COUNT) {
      typeCode = index;
      amountNumber = -1;
    } else if (index < EventType.BUILT_IN_COUNT + BUILT_IN_AMOUNT_COUNT) {
      typeCode = -1;
      amountNumber = index - EventType.BUILT_IN_COUNT;
    } else if (index < FIRST_DECLARED_AMOUNT_INDEX) {
      typeCode = index - BUILT_IN_AMOUNT_COUNT;
      amountNumber = -1;
    } else {
      typeCode = -1;
      amountNumber = index - EventType.MAX_COUNT;
    }
  }

  @JsonCreator
  public static Measure ofIndex(int index) {
    return BY_INDEX[index];
  }

  public static Measure ofCount(EventType type) {
    return BY_INDEX[type.getCode() + (type.isDeclared() ? BUILT_IN_AMOUNT_COUNT : 0)];
  }

  /** Returns the amount with a number in [0, MAX_AMOUNT_COUNT). Cost is 0, and revenue 1. */
  public static Measure ofAmount(int number) {
    return BY_INDEX[
        number + (number < BUILT_IN_AMOUNT_COUNT ? EventType.BUILT_IN_COUNT : EventType.MAX_COUNT)];
  }

  /** Returns the first count declared amounts. */
  public static List<Measure> listDeclaredAmounts(int count) {
    return Collections.unmodifiableList(
        Arrays.asList(BY_INDEX)
            .subList(FIRST_DECLARED_AMOUNT_INDEX, FIRST_DECLARED_AMOUNT_INDEX + count));
  }

  /** Returns the number in [0, MAX_COUNT) that stands for this measure in arrays and files. */
  @JsonValue
  public int getIndex() {
    return index;
  }

  public boolean isCount() {
    return typeCode >= 0;
  }

  public boolean isDeclared() {
    return index >= EventType.BUILT_IN_COUNT + BUILT_IN_AMOUNT_COUNT;
  }

  /** Returns the code of the event type that this measure counts, or -1 for an amount. */
  public int getTypeCode() {
    return typeCode;
  }

  /** Returns the argument of {@link #ofAmount}, or -1 for a count. */
  public int getAmountNumber() {
    return amountNumber;
  }

  /** Returns this declared amount's position among the declared ones. */
  public int getDeclaredIndex() {
    return index - FIRST_DECLARED_AMOUNT_INDEX;
  }

  @Override
  public int compareTo(Measure other) {
    return Integer.compare(index, other.index);
  }

  @Override
  public String toString() {
    return isCount() ? "count of " + EventType.fromCode(typeCode) : "amount #" + amountNumber;
  }
}
