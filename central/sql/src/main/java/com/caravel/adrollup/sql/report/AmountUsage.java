package com.caravel.adrollup.sql.report;

import com.caravel.adrollup.sql.catalog.EventColumn;
import com.caravel.adrollup.sql.plan.AggregateCall;
import com.caravel.adrollup.sql.plan.BoundQuery;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Plan;
import com.caravel.adrollup.sql.type.SqlType;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows amounts of money through a plan, to find which sums could mix currencies. A *separator*
 * is a column whose equal values have one currency: {@code advertiser} or {@code currency}.
 */
public final class AmountUsage {
  /** How all sums of a scan's amounts are grouped, from the weakest to the strongest. */
  enum Grouping {
    MIXED,
    BY_ADVERTISER,
    BY_CURRENCY
  }

  private record Separator(int scanId, Grouping grouping) {}

  private final Map<Integer, Set<Integer>> scansByAmountColumn = new HashMap<>();
  private final Map<Integer, Set<Separator>> separatorsByColumn = new HashMap<>();
  private final Map<Integer, Grouping> groupingsByScan = new HashMap<>();
  private final Map<Integer, Integer> sumCountsByScan = new HashMap<>();
  private final Set<Set<Integer>> alignedScans = new HashSet<>();
  private final Set<Integer> combinedScans = new HashSet<>();

  public AmountUsage(BoundQuery query) {
    query.visitAll(
        this::visitOperator,
        output -> {
          var _ = findScans(output);
        });
  }

  /** Returns how the sums of a scan's amounts are grouped, or null if there are none. */
  @Nullable Grouping findGrouping(Plan.EventScan scan) {
    return groupingsByScan.get(scan.getId());
  }

  /** Returns whether more than one operator sums the amounts of {@code scan}. */
  boolean hasRepeatedSums(Plan.EventScan scan) {
    return sumCountsByScan.getOrDefault(scan.getId(), 0) > 1;
  }

  /**
   * Returns whether amounts of {@code scan} are added to those of another scan, or another run of
   * it.
   */
  boolean isCombined(Plan.EventScan scan) {
    return combinedScans.contains(scan.getId());
  }

  private void visitOperator(Plan operator) {
    switch (operator) {
      case Plan.EventScan scan ->
          scan.columnsById()
              .forEach(
                  (id, column) -> {
                    if (column.isMoney()) {
                      scansByAmountColumn.put(id, Set.of(scan.getId()));
                    } else if (column.name().equals(EventColumn.ADVERTISER)
                        || column.kind() == EventColumn.Kind.CURRENCY) {
                      separatorsByColumn.put(
                          id,
                          Set.of(
                              new Separator(
                                  scan.getId(),
                                  column.kind() == EventColumn.Kind.CURRENCY
                                      ? Grouping.BY_CURRENCY
                                      : Grouping.BY_ADVERTISER)));
                    }
                  });
      case Plan.Projection projection ->
          copyColumns(projection.listExpressions(), projection.listOwnColumns());
      case Plan.RowList rows -> rows.rows().forEach(row -> copyColumns(row, rows.listOwnColumns()));
      case Plan.FunctionScan function ->
          copyColumns(List.of(function.call()), List.of(function.valueId()));
      case Plan.SetOperation operation -> {
        copyColumns(operation.leftOutputs(), operation.listOwnColumns());
        copyColumns(operation.rightOutputs(), operation.listOwnColumns());
      }
      case Plan.Aggregate aggregate -> {
        addSums(
            aggregate,
            aggregate.calls(),
            aggregate.callIds(),
            aggregate.groupingSets().stream()
                .map(set -> set.stream().map(aggregate.keys()::get).toList())
                .toList());
        copyColumns(aggregate.keys(), aggregate.keyIds());
      }
      case Plan.Window window ->
          addSums(
              window,
              List.of(window.call()),
              List.of(window.resultId()),
              List.of(window.partitionBy()));
      default -> {}
    }
    if (operator instanceof Plan.Join || operator instanceof Plan.Selection) {
      operator.listExpressions().forEach(this::alignSeparators);
    }
  }

  private void copyColumns(List<Expression> values, List<Integer> ids) {
    for (int index = 0; index < ids.size(); index++) {
      scansByAmountColumn.merge(ids.get(index), findScans(values.get(index)), AmountUsage::unite);
      separatorsByColumn.merge(
          ids.get(index), findSeparators(values.get(index)), AmountUsage::unite);
    }
  }

  /** Rows that a condition matches by separators have the same currency in both scans. */
  private void alignSeparators(Expression condition) {
    if (condition instanceof Expression.Call call
        && call.hasName("=")
        && call.arguments().stream().noneMatch(operand -> findSeparators(operand).isEmpty())) {
      Set<Separator> separators =
          unite(findSeparators(call.getArgument(0)), findSeparators(call.getArgument(1)));
      alignedScans.add(separators.stream().map(Separator::scanId).collect(Collectors.toSet()));
      call.visitColumns(id -> separatorsByColumn.put(id, separators));
    }
  }

  private void addSums(
      Plan operator,
      List<AggregateCall> calls,
      List<Integer> resultIds,
      List<List<Expression>> groupingSets) {
    Set<Integer> summedScans = new HashSet<>();
    for (int index = 0; index < calls.size(); index++) {
      AggregateCall call = calls.get(index);
      Set<Integer> scans =
          call.arguments().isEmpty() || call.hasName("count", "grouping", "ntile")
              ? Set.of()
              : findScans(call.arguments().getFirst());
      scansByAmountColumn.put(resultIds.get(index), scans);
      if (scans.isEmpty() || call.hasName("min", "max")) {
        continue;
      }
      summedScans.addAll(scans);
      for (List<Expression> keys : groupingSets) {
        for (int scanId : scans) {
          Grouping grouping =
              keys.stream()
                  .flatMap(key -> findSeparators(key).stream())
                  .filter(separator -> separator.scanId() == scanId)
                  .map(Separator::grouping)
                  .max(Comparator.naturalOrder())
                  .orElse(Grouping.MIXED);
          groupingsByScan.merge(scanId, grouping, BinaryOperator.minBy(Comparator.naturalOrder()));
          if (grouping == Grouping.MIXED && (scans.size() > 1 || !opensOnce(operator, scanId))) {
            combinedScans.addAll(scans);
          }
        }
      }
    }
    summedScans.forEach(scanId -> sumCountsByScan.merge(scanId, 1, Integer::sum));
  }

  /** A scan in a subquery or a lateral join can select other advertisers each time. */
  private static boolean opensOnce(Plan plan, int scanId) {
    List<Plan> inputs =
        plan instanceof Plan.Join join && join.isLateral()
            ? List.of(join.left())
            : plan.listInputs();
    return plan instanceof Plan.EventScan scan
        ? scan.getId() == scanId
        : inputs.stream().anyMatch(input -> opensOnce(input, scanId));
  }

  private Set<Separator> findSeparators(Expression value) {
    if (value instanceof Expression.Call call && call.hasName("coalesce")) {
      return call.arguments().stream()
          .map(this::findSeparators)
          .reduce(Set.of(), AmountUsage::unite);
    }
    return value instanceof Expression.Column column
        ? separatorsByColumn.getOrDefault(column.id(), Set.of())
        : Set.of();
  }

  /** Returns the ids of the scans from whose amounts {@code value} is computed. */
  private Set<Integer> findScans(Expression value) {
    if (value instanceof Expression.Column column) {
      return scansByAmountColumn.getOrDefault(column.id(), Set.of());
    }
    if (value instanceof Expression.Subquery subquery) {
      return findScans(subquery.output());
    }
    List<Set<Integer>> operands =
        value.listOperands().stream()
            .map(this::findScans)
            .filter(scans -> !scans.isEmpty())
            .toList();
    Set<Integer> scans = operands.stream().reduce(Set.of(), AmountUsage::unite);
    String name = value instanceof Expression.Call call ? call.function().name() : "";
    if (List.of("+", "-").contains(name)
        && operands.size() == 2
        && !operands.getFirst().equals(operands.getLast())
        && alignedScans.stream().noneMatch(aligned -> aligned.containsAll(scans))) {
      combinedScans.addAll(scans);
    }
    // A quotient of two amounts has no currency.
    return value.type() == SqlType.BOOL || (name.equals("/") && operands.size() == 2)
        ? Set.of()
        : scans;
  }

  private static <T> Set<T> unite(Set<T> first, Set<T> second) {
    return second.isEmpty()
        ? first
        : Stream.concat(first.stream(), second.stream()).collect(Collectors.toSet());
  }
}
