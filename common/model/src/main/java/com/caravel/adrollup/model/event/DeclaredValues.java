package com.caravel.adrollup.model.event;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * An event's values of declared dimensions and amounts, by number. It needs no schema, so code that
 * copies an event keeps fields that it does not know. Immutable.
 *
 * <p>The order is that of the dimensions' tuples, and then of the amounts, each by number.
 */
public final class DeclaredValues implements Comparable<DeclaredValues> {
  public static final DeclaredValues NONE = new DeclaredValues(new byte[0][], new long[0]);

  private static final byte[] DEFAULT_TUPLE = {};

  /** The JSON form, which has only the values that are not defaults. */
  record Entries(Map<Integer, byte[]> tuples, Map<Integer, Long> amounts) {}

  // Neither array ends with a default value, so equal values have equal arrays.
  private final byte[][] tuples;
  private final long[] amounts;

  private DeclaredValues(byte[][] tuples, long[] amounts) {
    this.tuples = tuples;
    this.amounts = amounts;
  }

  /** Creates values from tuples and amounts by declared index. Takes ownership of the tuples. */
  public static DeclaredValues of(byte[][] tuples, long[] amounts) {
    int tupleCount = tuples.length;
    while (tupleCount > 0 && tuples[tupleCount - 1].length == 0) {
      tupleCount--;
    }
    int amountCount = amounts.length;
    while (amountCount > 0 && amounts[amountCount - 1] == 0) {
      amountCount--;
    }
    return new DeclaredValues(
        Arrays.copyOf(tuples, tupleCount), Arrays.copyOf(amounts, amountCount));
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  private static DeclaredValues fromJson(Entries entries) {
    DeclaredValues values = NONE;
    for (Map.Entry<Integer, byte[]> tuple : entries.tuples().entrySet()) {
      values = values.withTuple(DimensionGroup.ofIndex(tuple.getKey()), tuple.getValue());
    }
    for (Map.Entry<Integer, Long> amount : entries.amounts().entrySet()) {
      values = values.withAmount(Measure.ofAmount(amount.getKey()), amount.getValue());
    }
    return values;
  }

  @JsonValue
  Entries toJson() {
    Entries entries = new Entries(new TreeMap<>(), new TreeMap<>());
    listGroups().forEach(group -> entries.tuples().put(group.getIndex(), getTuple(group)));
    listAmounts().forEach(sum -> entries.amounts().put(sum.getAmountNumber(), getAmount(sum)));
    return entries;
  }

  public boolean isEmpty() {
    return tuples.length == 0 && amounts.length == 0;
  }

  /** Returns the approximate heap size. */
  public long estimateHeapBytes() {
    return (long) Long.BYTES * amounts.length
        + Arrays.stream(tuples).mapToLong(tuple -> 24 + tuple.length).sum();
  }

  /** Returns the groups whose value is not the default, ascending. */
  public List<DimensionGroup> listGroups() {
    return IntStream.range(0, tuples.length)
        .filter(index -> tuples[index].length > 0)
        .mapToObj(index -> DimensionGroup.ofIndex(DimensionGroup.COUNT + index))
        .toList();
  }

  /** Returns the amounts that are not 0, ascending. */
  public List<Measure> listAmounts() {
    return IntStream.range(0, amounts.length)
        .filter(index -> amounts[index] != 0)
        .mapToObj(index -> Measure.ofAmount(Measure.BUILT_IN_AMOUNT_COUNT + index))
        .toList();
  }

  /** Returns a declared group's tuple in the form of {@link Tuples}, which must not be modified. */
  public byte[] getTuple(DimensionGroup group) {
    return getTuple(group.getDeclaredIndex());
  }

  /** Returns the value of a declared dimension: a Long if it is numeric, and otherwise a String. */
  public Object getValue(Dimension dimension) {
    byte[] tuple = getTuple(dimension.getGroup());
    return dimension.isNumeric()
        ? (Object) Tuples.readDeclaredLong(tuple, 0, tuple.length)
        : new String(tuple, StandardCharsets.UTF_8);
  }

  public long getAmount(Measure amount) {
    return getAmount(amount.getDeclaredIndex());
  }

  /** Returns these values with another tuple of a declared group. Takes ownership of tuple. */
  public DeclaredValues withTuple(DimensionGroup group, byte[] tuple) {
    byte[][] changed = new byte[Math.max(tuples.length, group.getDeclaredIndex() + 1)][];
    Arrays.setAll(changed, this::getTuple);
    changed[group.getDeclaredIndex()] = tuple;
    return of(changed, amounts);
  }

  /** Returns these values with a Long or a String for a declared dimension. */
  public DeclaredValues withValue(Dimension dimension, Object value) {
    return withTuple(
        dimension.getGroup(),
        dimension.isNumeric()
            ? Tuples.encodeDeclaredLong((Long) value)
            : ((String) value).getBytes(StandardCharsets.UTF_8));
  }

  public DeclaredValues withAmount(Measure amount, long value) {
    int index = amount.getDeclaredIndex();
    long[] changed = Arrays.copyOf(amounts, Math.max(amounts.length, index + 1));
    changed[index] = value;
    return of(tuples, changed);
  }

  @Override
  public int compareTo(DeclaredValues other) {
    int order = 0;
    for (int index = 0;
        order == 0 && index < Math.max(tuples.length, other.tuples.length);
        index++) {
      order = Arrays.compareUnsigned(getTuple(index), other.getTuple(index));
    }
    for (int index = 0;
        order == 0 && index < Math.max(amounts.length, other.amounts.length);
        index++) {
      order = Long.compare(getAmount(index), other.getAmount(index));
    }
    return order;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof DeclaredValues values
        && Arrays.deepEquals(tuples, values.tuples)
        && Arrays.equals(amounts, values.amounts);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.deepHashCode(tuples) + Arrays.hashCode(amounts);
  }

  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(", ", "{", "}");
    listGroups()
        .forEach(
            group -> text.add(group + "=" + new String(getTuple(group), StandardCharsets.UTF_8)));
    listAmounts().forEach(amount -> text.add(amount + "=" + getAmount(amount)));
    return text.toString();
  }

  private byte[] getTuple(int declaredIndex) {
    return declaredIndex < tuples.length ? tuples[declaredIndex] : DEFAULT_TUPLE;
  }

  private long getAmount(int declaredIndex) {
    return declaredIndex < amounts.length ? amounts[declaredIndex] : 0;
  }

  /** Makes Jackson omit empty values, by being equal to them. */
  static final class EmptyFilter {
    @Override
    @SuppressWarnings("EqualsBrokenForNull")
    public boolean equals(Object other) {
      return other instanceof DeclaredValues values && values.isEmpty();
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }
}
