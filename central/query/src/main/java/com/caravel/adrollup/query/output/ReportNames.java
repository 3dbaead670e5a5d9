package com.caravel.adrollup.query.output;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.result.ReportRow;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The catalog's names for the advertisers of one report. */
@FunctionalInterface
public interface ReportNames {
  ReportNames NONE = (_, _) -> null;

  /**
   * Returns the name of the row's id in the integer {@code dimension}. A row without an advertiser
   * has no name if advertisers give its id different ones.
   */
  @Nullable String findName(Dimension dimension, ReportRow row);

  /**
   * Returns the column of names that follows the key at {@code keyIndex}, if {@code query} has one.
   */
  default Optional<ReportColumn> findColumn(ReportQuery query, int keyIndex) {
    if (!query.options().names()
        || !(query.groupBy().get(keyIndex) instanceof DimensionKey(Dimension dimension)
            && dimension.hasCatalogNames())) {
      return Optional.empty();
    }
    return Optional.of(
        new ReportColumn(
            dimension.getFieldName() + "_name",
            ReportColumn.Type.NAME,
            row -> findName(dimension, row)));
  }
}
