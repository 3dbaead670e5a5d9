package com.caravel.adrollup.billing;

import com.caravel.adrollup.query.result.Completeness;
import java.util.List;

/**
 * The frozen totals of a period. Its stored form is its JSON, and its id is the SHA-256 of that.
 *
 * @param adjustments the changes to the earlier periods of its chain that no earlier statement
 *     bills
 */
public record Statement(
    int formatVersion,
    StatementPeriod period,
    List<StatementRow> rows,
    List<StatementRow> adjustments,
    List<Completeness.LostRanges> dataLoss) {
  static final int FORMAT_VERSION = 1;

  public Statement {
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "Statement has format_version=%d, but this release reads %d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
  }
}
