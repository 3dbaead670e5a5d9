package com.caravel.adrollup.engine.result;

import com.caravel.adrollup.engine.scan.KeyConditions;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.MetricCondition;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryBuilder;
import com.caravel.adrollup.model.query.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A query with the range, filter and keys of a report, over the rows of {@code scope}. */
public record Subquery(ReportQuery query, RowScope scope) {
  /** Room for other groups that have the hash of a requested one. */
  private static final int MAX_COLLISION_COUNT = 1 << 19;

  /**
   * If the values of a lookup have this few combinations, returning them all is cheaper than
   * hashing each row.
   */
  private static final double MAX_COMBINATIONS_PER_GROUP = 4;

  public Subquery(ReportQuery query) {
    this(query, RowScope.ALL);
  }

  /**
   * Returns a copy whose query computes the same sums, unless {@code change} sets {@code metrics}.
   */
  public Subquery changeQuery(UnaryOperator<ReportQueryBuilder> change) {
    return new Subquery(
        change.apply(query.toBuilder().metrics(List.copyOf(query.getRequiredSums()))).build(),
        scope);
  }

  public Subquery addRestrictions(List<KeyRestriction> restrictions) {
    return new Subquery(
        query,
        new RowScope(
            Stream.concat(scope.restrictions().stream(), restrictions.stream()).distinct().toList(),
            scope.nonZeroSums(),
            scope.hashFilter()));
  }

  public Subquery withNonZeroSums(Set<Metric> sums) {
    return new Subquery(
        query,
        new RowScope(scope.restrictions(), sums.stream().sorted().toList(), scope.hashFilter()));
  }

  public Subquery withHashFilter(HashFilter filter) {
    return new Subquery(
        query, new RowScope(scope.restrictions(), scope.nonZeroSums(), filter.encodeWords()));
  }

  public GroupSelection selectReport(int maxRowCount) {
    return createSelection(GroupSelection.Kind.REPORT, maxRowCount, List.of());
  }

  /**
   * Selects a shard's first {@code groupCount} groups whose part satisfies {@code partConditions}.
   */
  public GroupSelection selectLeadingGroups(int groupCount, List<MetricCondition> partConditions) {
    return changeQuery(builder -> builder.having(partConditions).limit(groupCount))
        .createSelection(GroupSelection.Kind.LEADING, groupCount, List.of());
  }

  /** Selects all groups whose part satisfies {@code partConditions}. */
  public GroupSelection selectAllGroups(int maxRowCount, List<MetricCondition> partConditions) {
    return removeOrder(partConditions)
        .createSelection(GroupSelection.Kind.UNORDERED, maxRowCount, List.of());
  }

  public GroupSelection selectProbe(int maxRowCount) {
    ReportQuery boundedByZero =
        query.toBuilder()
            .metrics(List.of())
            .orderBy(query.orderBy().stream().filter(sortKey -> !sortKey.descending()).toList())
            .build();
    return new GroupSelection(
        GroupSelection.Kind.PROBE,
        maxRowCount,
        0,
        GroupHash.LIMIT,
        List.of(),
        QueryShape.of(removeOrder(List.of()).query),
        scope,
        QueryShape.of(boundedByZero));
  }

  /**
   * Selects the groups with the keys of {@code groups}, which is not empty, and perhaps others,
   * whose sums may be wrong.
   */
  public GroupSelection selectLookup(PartialResult groups) {
    List<KeyRestriction> restrictions = new ArrayList<>();
    // Groups that keys have ranked lie in a range that is narrower than the product of their
    // values.
    List<SortKey> keyOrder =
        query.getTotalOrder().stream()
            .dropWhile(sortKey -> sortKey.field() instanceof Metric && !sortKey.descending())
            .takeWhile(sortKey -> KeyConditions.supportsKey(sortKey.field()))
            .toList();
    if (!keyOrder.isEmpty()) {
      RowOrder order = new RowOrder(query.groupBy(), keyOrder);
      int lastRow =
          IntStream.range(0, groups.getRowCount())
              .reduce((last, row) -> order.compareRows(groups, row, groups, last) > 0 ? row : last)
              .orElseThrow();
      restrictions.add(KeyRestriction.matchKeysUpTo(query, keyOrder, groups, lastRow));
    }
    List<KeyRestriction> values = KeyRestriction.matchValues(query, query.groupBy(), groups);
    restrictions.addAll(values);
    Subquery restricted = removeOrder(List.of()).addRestrictions(restrictions);
    double combinationCount =
        values.stream()
            .mapToDouble(KeyRestriction::countValues)
            .reduce(1, (left, right) -> left * right);
    if (values.size() == query.groupBy().size()
        && combinationCount <= MAX_COMBINATIONS_PER_GROUP * groups.getRowCount()) {
      // Without having and limit, a shard's report is its part of every group.
      return restricted.selectReport((int) combinationCount);
    }
    List<Integer> hashes =
        IntStream.range(0, groups.getRowCount())
            .mapToObj(row -> GroupHash.hashRow(groups, row))
            .toList();
    return restricted
        .addRestrictions(KeyRestriction.matchPoints(query, groups).stream().toList())
        .selectHashes(hashes);
  }

  /** Selects the groups that have one of {@code hashes}, which is not empty. */
  private GroupSelection selectHashes(List<Integer> hashes) {
    return removeOrder(List.of())
        .createSelection(
            GroupSelection.Kind.UNORDERED, hashes.size() + MAX_COLLISION_COUNT, hashes);
  }

  private Subquery removeOrder(List<MetricCondition> partConditions) {
    return changeQuery(
        builder -> builder.having(partConditions).orderBy(List.of()).limit(ReportQuery.NO_LIMIT));
  }

  private GroupSelection createSelection(
      GroupSelection.Kind kind, int maxRowCount, List<Integer> hashes) {
    return new GroupSelection(
        kind, maxRowCount, 0, GroupHash.LIMIT, hashes, QueryShape.of(query), scope, null);
  }
}
