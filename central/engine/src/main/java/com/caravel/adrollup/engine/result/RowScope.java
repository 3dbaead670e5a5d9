package com.caravel.adrollup.engine.result;

import com.caravel.adrollup.model.query.Metric;
import java.util.List;

/**
 * The part of a query's stored rows that a round of its merge reads.
 *
 * @param nonZeroSums if not empty, only the rows in which one of these sums is not 0 are read. They
 *     are then exact, and the other sums are incomplete. A group in which they are all 0 may be
 *     missing.
 * @param hashFilter if not empty, an encoded {@link HashFilter} that a group must pass
 */
public record RowScope(
    List<KeyRestriction> restrictions, List<Metric> nonZeroSums, String hashFilter) {
  public static final RowScope ALL = new RowScope(List.of(), List.of(), "");

  public RowScope {
    restrictions = List.copyOf(restrictions);
    nonZeroSums = List.copyOf(nonZeroSums);
  }
}
