package com.caravel.adrollup.model.query;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a report beyond one ordered list of groups.
 *
 * @param subtotals further groupings, each a proper subset of {@code group_by}, in its order
 */
public record ReportShape(List<List<GroupKey>> subtotals, @Nullable PartitionLimit limitPer) {
  public static final ReportShape NONE = new ReportShape(List.of(), null);

  /**
   * Keeps the first {@code limit} rows of each partition, which is the rows with equal keys.
   *
   * @param keys a proper subset of {@code group_by}, in its order
   * @param others adds a row with the sums of each partition's remaining groups
   */
  public record PartitionLimit(List<GroupKey> keys, int limit, boolean others) {
    public PartitionLimit {
      keys = List.copyOf(keys);
    }
  }

  /** What a row adds up. The name is that of its array in a JSON answer. */
  public enum RowKind {
    ROWS,
    OTHERS,
    SUBTOTALS
  }

  /** The kind and the keys of some rows of a report. */
  public record Grouping(RowKind kind, List<GroupKey> keys) {
    /** Returns the value of the column {@code row_type}. */
    public String getLabel() {
      return switch (kind) {
        case ROWS -> "group";
        case OTHERS -> "others";
        case SUBTOTALS ->
            keys.stream()
                .map(GroupKey::getFieldName)
                .collect(Collectors.joining(",", "subtotal(", ")"));
      };
    }
  }

  public ReportShape {
    subtotals = subtotals.stream().map(List::copyOf).toList();
  }

  public boolean isEmpty() {
    return subtotals.isEmpty() && limitPer == null;
  }

  /** Returns whether rows with fewer keys follow the groups. */
  public boolean hasSummaryRows() {
    return !subtotals.isEmpty() || (limitPer != null && limitPer.others());
  }

  /** Returns the groupings of a report by groupBy, in the order of their rows. */
  public List<Grouping> listGroupings(List<GroupKey> groupBy) {
    List<Grouping> groupings = new ArrayList<>(List.of(new Grouping(RowKind.ROWS, groupBy)));
    if (limitPer != null && limitPer.others()) {
      groupings.add(new Grouping(RowKind.OTHERS, limitPer.keys()));
    }
    subtotals.forEach(keys -> groupings.add(new Grouping(RowKind.SUBTOTALS, keys)));
    return groupings;
  }
}
