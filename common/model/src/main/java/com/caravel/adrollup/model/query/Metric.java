package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Amount;
import com.caravel.adrollup.model.event.Measure;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.lang.ref.WeakReference;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An exact sum, or a ratio or formula that is computed from sums after the complete merge. There is
 * one instance for each definition. Metrics sort with the built-in ones first.
 */
public final class Metric implements ReportField, Comparable<Metric> {
  public static final Metric IMPRESSIONS = createSum(0, "impressions", Measure.IMPRESSIONS, false);
  public static final Metric CLICKS = createSum(1, "clicks", Measure.CLICKS, false);
  public static final Metric CONVERSIONS = createSum(2, "conversions", Measure.CONVERSIONS, false);
  public static final Metric COST_MICROS = createSum(3, "cost_micros", Measure.COST_MICROS, true);
  public static final Metric REVENUE_MICROS =
      createSum(4, "revenue_micros", Measure.REVENUE_MICROS, true);

  /** The number of events of every type. */
  public static final Metric EVENTS = createSum(5, "events", null, false);

  public static final Metric CTR = createRatio(6, "ctr", CLICKS, IMPRESSIONS);
  public static final Metric CPC_MICROS = createRatio(7, "cpc_micros", COST_MICROS, CLICKS);
  public static final Metric CPM_MICROS = createRatio(8, "cpm_micros", COST_MICROS, IMPRESSIONS);
  public static final Metric CPA_MICROS = createRatio(9, "cpa_micros", COST_MICROS, CONVERSIONS);
  public static final Metric CONVERSION_RATE =
      createRatio(10, "conversion_rate", CONVERSIONS, CLICKS);
  public static final Metric ROAS = createRatio(11, "roas", REVENUE_MICROS, COST_MICROS);

  /** The sums of {@link Measure#BUILT_IN}, which are also the default of {@code metrics}. */
  public static final List<Metric> SUMS =
      List.of(IMPRESSIONS, CLICKS, CONVERSIONS, COST_MICROS, REVENUE_MICROS);

  public static final List<Metric> BUILT_IN =
      List.of(
          IMPRESSIONS,
          CLICKS,
          CONVERSIONS,
          COST_MICROS,
          REVENUE_MICROS,
          EVENTS,
          CTR,
          CPC_MICROS,
          CPM_MICROS,
          CPA_MICROS,
          CONVERSION_RATE,
          ROAS);

  private static final Comparator<Metric> ORDER =
      Comparator.<Metric>comparingInt(metric -> metric.rank).thenComparing(Metric::getFieldName);
  private static final Map<Definition, Metric> DECLARED = new ConcurrentHashMap<>();

  /** The formulas and distinct counts that are in use. Requests can define any number. */
  private static final Map<Definition, WeakReference<Metric>> DEFINED = new WeakHashMap<>();

  /**
   * The JSON form of a declared metric.
   *
   * @param formula a formula's text, or the key of a distinct count
   * @param operands a ratio's numerator and denominator, or the metrics that formula names
   */
  private record Definition(
      String name,
      @Nullable Measure measure,
      boolean money,
      String formula,
      List<Metric> operands) {}

  private final int rank;
  private final Definition definition;
  private final @Nullable Formula formula;
  private final boolean isRatio;
  private final List<Metric> sums;

  private Metric(int rank, Definition definition, @Nullable Formula formula) {
    this.rank = rank;
    this.definition = definition;
    this.formula = formula;
    isRatio = formula == null ? !definition.operands().isEmpty() : !formula.isInteger();
    sums =
        definition.operands().isEmpty()
            ? List.of(this)
            : definition.operands().stream()
                .flatMap(operand -> operand.sums.stream())
                .distinct()
                .toList();
  }

  private static Metric createSum(int rank, String name, @Nullable Measure measure, boolean money) {
    return new Metric(rank, new Definition(name, measure, money, "", List.of()), null);
  }

  private static Metric createRatio(int rank, String name, Metric numerator, Metric denominator) {
    return new Metric(
        rank, new Definition(name, null, false, "", List.of(numerator, denominator)), null);
  }

  /** Returns the sum of measure, which has name unless it is built in. */
  public static Metric ofSum(String name, Measure measure, boolean isMoney) {
    return measure.isDeclared()
        ? DECLARED.computeIfAbsent(
            new Definition(name, measure, isMoney, "", List.of()),
            definition -> new Metric(BUILT_IN.size() + measure.getIndex(), definition, null))
        : SUMS.get(measure.getIndex());
  }

  public static Metric ofAmount(Amount amount) {
    return ofSum(amount.name(), amount.measure(), amount.isMoney());
  }

  /**
   * Returns the metric that the formula text defines, whose names resolver turns into metrics.
   *
   * @throws IllegalArgumentException with a clause that says what is wrong with text
   */
  public static Metric ofFormula(String name, String text, Function<String, Metric> resolver) {
    Formula formula = FormulaParser.parseFormula(text, resolver);
    return internDefined(
        new Definition(name, null, false, text, formula.streamOperands().distinct().toList()),
        formula);
  }

  private static synchronized Metric internDefined(
      Definition definition, @Nullable Formula formula) {
    WeakReference<Metric> reference = DEFINED.get(definition);
    Metric metric = reference == null ? null : reference.get();
    if (metric == null) {
      metric = new Metric(Integer.MAX_VALUE, definition, formula);
      // The entry must have this instance as its key, which lives as long as the metric.
      DEFINED.remove(definition);
      DEFINED.put(definition, new WeakReference<>(metric));
    }
    return metric;
  }

  /** Returns the number of distinct values of key. Only a coordinator computes it. */
  public static Metric ofDistinctCount(String name, GroupKey key) {
    return internDefined(new Definition(name, null, false, key.getFieldName(), List.of()), null);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  private static Metric fromJson(Object json) {
    if (json instanceof String name) {
      return findByName(BUILT_IN, name);
    }
    Definition definition = Json.MAPPER.convertValue(json, Definition.class);
    return definition.measure() != null
        ? ofSum(definition.name(), definition.measure(), definition.money())
        : ofFormula(
            definition.name(),
            definition.formula(),
            name -> findByName(definition.operands(), name));
  }

  private static Metric findByName(List<Metric> metrics, String name) {
    return metrics.stream()
        .filter(metric -> metric.getFieldName().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("Unknown metric '" + name + "'"));
  }

  @JsonValue
  Object toJson() {
    return isDeclared() ? definition : getFieldName();
  }

  @Override
  public String getFieldName() {
    return definition.name();
  }

  public boolean isDeclared() {
    return rank >= BUILT_IN.size();
  }

  /** Returns whether this is a sum of money. */
  public boolean isAmount() {
    return definition.money();
  }

  /** Returns whether this is the sum of one {@link Measure}, unlike {@link #EVENTS}. */
  public boolean hasMeasure() {
    return definition.measure() != null;
  }

  public Measure getMeasure() {
    return Objects.requireNonNull(definition.measure(), () -> "metric=" + this + " is not stored");
  }

  /** Returns whether values are doubles, which may be null. Otherwise they are exact integers. */
  public boolean isRatio() {
    return isRatio;
  }

  /** Returns whether a formula defines this metric. No part of a group then bounds its value. */
  public boolean isFormula() {
    return formula != null;
  }

  /** Returns whether one of {@link #getSums} adds up an amount, of money or not. */
  public boolean dependsOnAmounts() {
    return sums.stream().anyMatch(sum -> sum.hasMeasure() && !sum.getMeasure().isCount());
  }

  /**
   * Returns whether values may be negative although no event has a negative cost or revenue, which
   * is all that the store records about signs.
   */
  public boolean mayBeNegativeUnchecked() {
    return isFormula() || (isDeclared() && dependsOnAmounts());
  }

  /** Returns the sums that this metric is computed from, or this metric if it is a sum. */
  public List<Metric> getSums() {
    return sums;
  }

  /** Returns the sum in a ratio's numerator, or this metric if it is a sum. Not for a formula. */
  public Metric getNumerator() {
    if (isFormula()) {
      throw new IllegalStateException("metric=" + this + " is a formula");
    }
    return sums.getFirst();
  }

  /** Returns the sum in a ratio's denominator. Throws if this metric is a sum or a formula. */
  public Metric getDenominator() {
    if (!isRatio || isFormula()) {
      throw new IllegalStateException("metric=" + this + " is not a ratio");
    }
    return sums.getLast();
  }

  /**
   * Computes this ratio from its two sums. Output, {@code order_by} and {@code having} all use this
   * value.
   *
   * @return NaN, which stands for null, if {@code denominator} is zero; never negative zero
   */
  public double computeRatio(double numerator, double denominator) {
    if (denominator == 0) {
      return Double.NaN;
    }
    double scale = this == CPM_MICROS ? 1000 : 1;
    return numerator == 0 ? 0 : numerator * scale / denominator;
  }

  /** Computes any metric from the values of {@link #getSums}, as {@link #computeRatio} does. */
  public double computeValue(Function<Metric, BigInteger> sumValues) {
    if (formula != null) {
      return normalizeValue(formula.evaluate(sumValues));
    }
    double first = sumValues.apply(sums.getFirst()).doubleValue();
    return isRatio ? computeRatio(first, sumValues.apply(sums.getLast()).doubleValue()) : first;
  }

  /** Computes a metric that is not a ratio from the values of {@link #getSums}. */
  public BigInteger computeInteger(Function<Metric, BigInteger> sumValues) {
    return formula == null ? sumValues.apply(this) : formula.evaluateExactly(sumValues);
  }

  /**
   * Returns {@link #computeValue} as a function of a row, which allocates nothing. It throws {@link
   * ArithmeticException} if an integer part exceeds 64 bits.
   *
   * @param sumColumns gives each sum's value by row
   */
  public IntToDoubleFunction bindValue(Function<Metric, IntToLongFunction> sumColumns) {
    if (formula != null) {
      IntToDoubleFunction values = formula.bindValue(sumColumns);
      return row -> normalizeValue(values.applyAsDouble(row));
    }
    IntToLongFunction first = sumColumns.apply(sums.getFirst());
    IntToLongFunction last = sumColumns.apply(sums.getLast());
    return isRatio
        ? row -> computeRatio((double) first.applyAsLong(row), (double) last.applyAsLong(row))
        : row -> (double) first.applyAsLong(row);
  }

  /** Works like {@link #bindValue} for {@link #computeInteger}. */
  public IntToLongFunction bindInteger(Function<Metric, IntToLongFunction> sumColumns) {
    return formula == null ? sumColumns.apply(this) : formula.bindInteger(sumColumns);
  }

  private static double normalizeValue(double value) {
    return Double.isInfinite(value) ? Double.NaN : value == 0 ? 0 : value;
  }

  public boolean isDistinctCount() {
    return formula == null && !definition.formula().isEmpty();
  }

  /** Returns the name of the key whose values a distinct count counts. */
  public String getDistinctKeyName() {
    return definition.formula();
  }

  String getFormulaText() {
    return definition.formula();
  }

  /** Returns the names of this metric and of all fields that it is computed from. */
  Stream<String> streamUsedNames() {
    return Stream.concat(
        isDistinctCount() ? Stream.of(getDistinctKeyName()) : Stream.of(getFieldName()),
        definition.operands().stream().flatMap(Metric::streamUsedNames));
  }

  Formula getFormula() {
    return Objects.requireNonNull(formula);
  }

  @Override
  public int compareTo(Metric other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return getFieldName();
  }
}
