package com.caravel.adrollup.query.output;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.ReportQuery;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The catalog's names for the advertisers of one report. */
@FunctionalInterface
public interface ReportNames {
  ReportNames NONE = _ -> Map.of();

  /** Returns the names of the integer {@code dimension}, by advertiser and then by decimal id. */
  Map<Long, Map<String, String>> listNames(Dimension dimension);

  /**
   * Returns the column of names that follows the key at {@code keyIndex}, if {@code query} has one.
   * A row without an advertiser has no name if advertisers give its id different ones.
   */
  default Optional<ReportColumn> findColumn(ReportQuery query, int keyIndex) {
    if (!query.options().names()
        || !(query.groupBy().get(keyIndex) instanceof DimensionKey(Dimension dimension)
            && dimension.isNumeric())) {
      return Optional.empty();
    }
    Map<Long, Map<String, String>> namesByAdvertiser = listNames(dimension);
    int advertiserIndex = query.groupBy().indexOf(new DimensionKey(Dimension.ADVERTISER));
    Map<String, String> sharedNames =
        advertiserIndex < 0 ? mergeNames(namesByAdvertiser.values()) : Map.of();
    return Optional.of(
        new ReportColumn(
            dimension.getFieldName() + "_name",
            ReportColumn.Type.NAME,
            row -> {
              Map<String, String> names =
                  advertiserIndex < 0
                      ? sharedNames
                      : namesByAdvertiser.getOrDefault(row.getLongKey(advertiserIndex), Map.of());
              return names.get(Long.toString(row.getLongKey(keyIndex)));
            }));
  }

  private static Map<String, String> mergeNames(Collection<Map<String, String>> nameMaps) {
    Map<String, String> merged = new HashMap<>();
    Set<String> ambiguousIds = new HashSet<>();
    for (Map<String, String> names : nameMaps) {
      names.forEach(
          (id, name) -> {
            if (!merged.computeIfAbsent(id, _ -> name).equals(name)) {
              ambiguousIds.add(id);
            }
          });
    }
    merged.keySet().removeAll(ambiguousIds);
    return merged;
  }
}
