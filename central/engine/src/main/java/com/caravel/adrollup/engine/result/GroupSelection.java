package com.caravel.adrollup.engine.result;

import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Which of a query's groups a shard returns. It travels between nodes.
 *
 * @param maxRowCount the maximum size of the result; {@link Kind} says what happens beyond it
 * @param hashStart only groups whose {@link GroupHash} is in [hashStart, hashEnd) are selected
 * @param hashes if not empty, only groups with one of these hashes are selected
 * @param shape replaces fields of the query. Its {@code having} applies to the shard's part of a
 *     group.
 * @param ranking what a {@link Kind#RANKED} selection keeps of the merged groups; for a {@link
 *     Kind#PROBE}, the metrics whose sign matters
 */
public record GroupSelection(
    Kind kind,
    int maxRowCount,
    int hashStart,
    int hashEnd,
    List<Integer> hashes,
    @Nullable QueryShape shape,
    RowScope scope,
    @Nullable QueryShape ranking) {

  /** What a shard does with the selected groups. */
  public enum Kind {
    /**
     * The shard holds all events, so it applies {@code having}, order and {@code limit}. It fails
     * with {@code result_too_large} beyond {@code maxRowCount}.
     */
    REPORT,
    /**
     * The first {@code maxRowCount} groups in the query's order. If that starts with an ascending
     * metric, a shard may decline a large scan by returning no rows and one omitted group: the
     * lowest parts rarely prove a report unless they are 0.
     */
    LEADING,
    /**
     * All groups, unordered. Beyond {@code maxRowCount} it returns none, and counts them as
     * omitted.
     */
    UNORDERED,
    /**
     * Like {@link #UNORDERED}, but a shard whose plan allows more than {@code maxRowCount} groups
     * omits them without a scan. With {@link #checksAmounts} it also determines {@link
     * PlanProfile#nonNegative}.
     */
    PROBE,
    /**
     * For a node that reads all shards: it fetches the groups as {@link #UNORDERED}, and returns
     * {@link #rankGroups}.
     */
    RANKED
  }

  public GroupSelection {
    hashes = List.copyOf(hashes);
  }

  public static GroupSelection ofLeadingGroups(int groupCount) {
    return new GroupSelection(
        Kind.LEADING, groupCount, 0, GroupHash.LIMIT, List.of(), null, RowScope.ALL, null);
  }

  public static GroupSelection ofHashRange(int hashStart, int hashEnd, int maxRowCount) {
    return new GroupSelection(
        Kind.UNORDERED, maxRowCount, hashStart, hashEnd, List.of(), null, RowScope.ALL, null);
  }

  /**
   * Selects all groups of rows that need not be real events, such as the corrections of a sealed
   * day without that day's rows. A group is present if any of {@code sums} is not 0. No other
   * selection is valid for such rows, and their groups must be added to the rows that they correct
   * before any {@code having}, bound or ranking.
   */
  public static GroupSelection ofSignedGroups(List<Metric> sums, int maxRowCount) {
    return new GroupSelection(
        Kind.UNORDERED,
        maxRowCount,
        0,
        GroupHash.LIMIT,
        List.of(),
        new QueryShape(sums, List.of(), List.of(), ReportQuery.NO_LIMIT),
        new RowScope(List.of(), sums, ""),
        null);
  }

  /** Selects no group, and determines {@link PlanProfile#nonNegative} for both amounts. */
  public static GroupSelection ofAmountProbe() {
    QueryShape sums = new QueryShape(Metric.SUMS, List.of(), List.of(), ReportQuery.NO_LIMIT);
    return new GroupSelection(
        Kind.PROBE, 0, 0, GroupHash.LIMIT, List.of(), sums, RowScope.ALL, sums);
  }

  /** Returns the query that a shard computes for this selection of the groups of {@code query}. */
  public ReportQuery adaptQuery(ReportQuery query) {
    return shape != null
        ? shape.applyTo(query)
        : new Subquery(query)
            .changeQuery(
                builder ->
                    builder
                        .having(List.of())
                        .limit(kind == Kind.LEADING ? maxRowCount : ReportQuery.NO_LIMIT))
            .query();
  }

  /** Returns an {@link Kind#UNORDERED} selection of all groups with a hash in [start, end). */
  public GroupSelection selectRange(int start, int end, int newMaxRowCount) {
    return new GroupSelection(
        Kind.UNORDERED, newMaxRowCount, start, end, List.of(), shape, scope, null);
  }

  /** Returns this selection of only the groups whose hash is also in [start, end). */
  public GroupSelection intersectHashRange(int start, int end) {
    int newStart = Math.max(hashStart, start);
    int newEnd = Math.max(newStart, Math.min(hashEnd, end));
    return new GroupSelection(kind, maxRowCount, newStart, newEnd, hashes, shape, scope, ranking);
  }

  /**
   * Returns this {@link Kind#UNORDERED} selection as a {@link Kind#PROBE} that checks no amount.
   */
  public GroupSelection toProbe() {
    return new GroupSelection(
        Kind.PROBE, maxRowCount, hashStart, hashEnd, hashes, shape, scope, null);
  }

  /** Returns the groups of this selection of {@code query}, without its order and limit. */
  public GroupSelection toUnordered(ReportQuery query) {
    ReportQuery unordered =
        new Subquery(adaptQuery(query))
            .changeQuery(builder -> builder.orderBy(List.of()).limit(ReportQuery.NO_LIMIT))
            .query();
    return new GroupSelection(
        Kind.UNORDERED,
        maxRowCount,
        hashStart,
        hashEnd,
        hashes,
        QueryShape.of(unordered),
        scope,
        null);
  }

  public GroupSelection withMaxRowCount(int newMaxRowCount) {
    return new GroupSelection(
        kind, newMaxRowCount, hashStart, hashEnd, hashes, shape, scope, ranking);
  }

  public GroupSelection withShapeOf(ReportQuery query) {
    return new GroupSelection(
        kind, maxRowCount, hashStart, hashEnd, hashes, QueryShape.of(query), scope, null);
  }

  public GroupSelection withScope(RowScope newScope) {
    return new GroupSelection(kind, maxRowCount, hashStart, hashEnd, hashes, shape, newScope, null);
  }

  public GroupSelection withNonZeroSums(List<Metric> sums) {
    return withScope(new RowScope(scope.restrictions(), sums, scope.hashFilter()));
  }

  /**
   * Returns a {@link Kind#RANKED} selection of these groups, with the {@code having}, order and
   * positive {@code limit} of {@code query}.
   */
  public GroupSelection rankBy(ReportQuery query) {
    return new GroupSelection(
        Kind.RANKED, maxRowCount, hashStart, hashEnd, hashes, shape, scope, QueryShape.of(query));
  }

  /** Returns what each shard contributes to this {@link Kind#RANKED} selection. */
  public GroupSelection selectParts() {
    return selectRange(hashStart, hashEnd, maxRowCount);
  }

  /**
   * Merges the shards' results of {@link #selectParts}. Of the groups that satisfy the ranking's
   * {@code having}, it returns those that do not follow the {@code limit}-th, unordered, and counts
   * the others as omitted. If a shard had too many groups, it returns none, and their number as
   * omitted.
   */
  public PartialResult rankGroups(ReportQuery query, List<PartialResult> parts) {
    ScanStats stats =
        parts.stream().map(PartialResult::getStats).reduce(ScanStats.NONE, ScanStats::plus);
    PartialResult largest =
        Collections.max(parts, Comparator.comparingLong(PartialResult::getOmittedGroupCount));
    if (largest.isTruncated()) {
      return largest.withStats(stats);
    }
    ReportQuery ranked = Objects.requireNonNull(ranking).applyTo(query);
    PartialResult accepted = ResultFinisher.applyHaving(ranked, ResultMerger.mergeResults(parts));
    PartialResult leading =
        ranked.orderBy().isEmpty()
            ? accepted
            : accepted.selectRows(
                ResultFinisher.findLeadingRowsWithTies(
                    ranked, accepted, ranked.orderBy(), ranked.limit()));
    return leading
        .withOmittedGroupCount(accepted.getRowCount() - leading.getRowCount())
        .withStats(stats);
  }

  /** Returns whether this probe asks if amounts can be negative, which reads the raw rows. */
  public boolean checksAmounts() {
    return scope.equals(RowScope.ALL)
        && ranking != null
        && ranking.sums().stream().anyMatch(Metric::isAmount);
  }

  public boolean restrictsHashes() {
    return hashStart > 0
        || hashEnd < GroupHash.LIMIT
        || !hashes.isEmpty()
        || !scope.hashFilter().isEmpty();
  }

  /**
   * Evaluates this selection on {@code groups}, which are all of one shard's groups of {@code
   * query}. The result is neither ordered nor limited.
   */
  public PartialResult filterGroups(ReportQuery query, PartialResult groups) {
    ReportQuery adapted = adaptQuery(query);
    IntPredicate predicate = ResultFinisher.createHavingPredicate(adapted, groups);
    for (KeyRestriction restriction : scope.restrictions()) {
      predicate = predicate.and(restriction.createPredicate(adapted, groups));
    }
    if (!scope.nonZeroSums().isEmpty()) {
      predicate =
          predicate.and(
              row ->
                  scope.nonZeroSums().stream()
                      .anyMatch(sum -> groups.getSums(sum).getDouble(row) != 0));
    }
    if (restrictsHashes()) {
      HashPredicate hashPredicate = new HashPredicate(this);
      predicate = predicate.and(row -> hashPredicate.acceptsHash(GroupHash.hashRow(groups, row)));
    }
    PartialResult selected = groups.filterRows(predicate);
    return selected.withSums(adapted.getRequiredSums(), selected::getSums);
  }

  /**
   * Divides this hash range, which has {@code groupCount} groups, into ascending parts that fit.
   */
  public List<GroupSelection> splitRange(long groupCount) {
    long width = (long) hashEnd - hashStart;
    if (width == 1) {
      throw ResultFinisher.createTooLargeError(maxRowCount);
    }
    // Parts are filled to three quarters, so that random variation rarely causes a second split.
    long partCount = Math.min(width, Math.ceilDiv(groupCount * 4, maxRowCount * 3L));
    return LongStream.range(0, partCount)
        .mapToObj(
            part ->
                selectRange(
                    hashStart + (int) (width * part / partCount),
                    hashStart + (int) (width * (part + 1) / partCount),
                    maxRowCount))
        .toList();
  }
}
