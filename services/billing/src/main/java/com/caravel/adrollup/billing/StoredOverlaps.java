package com.caravel.adrollup.billing;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The division of adjustments between the overlapping statements of releases before 0.3.0.
 *
 * @param cededAdvertisersById the advertisers whose whole range another chain adjusts
 */
record StoredOverlaps(
    Map<String, Set<Long>> cededAdvertisersById,
    Map<String, List<ForeignChanges>> foreignChangesById) {
  static final StoredOverlaps NONE = new StoredOverlaps(Map.of(), Map.of());

  /**
   * Divides the overlaps of ownershipByAdvertiser. May block.
   *
   * @param summaries all statements, replaced or not, with those of the ledger in its order
   * @param replacedId counts as replaced, so that its replacement adjusts what it will own
   */
  static StoredOverlaps readOverlaps(
      StatementSource store,
      Collection<StatementSummary> summaries,
      Map<Long, ChainOwnership> ownershipByAdvertiser,
      @Nullable String replacedId)
      throws IOException, InterruptedException {
    Map<Long, List<ChainOwnership.Entry>> overlappingByAdvertiser = new TreeMap<>();
    Set<String> overlappingIds = new HashSet<>();
    for (var ownership : ownershipByAdvertiser.entrySet()) {
      List<ChainOwnership.Entry> entries =
          ownership.getValue().excludeStatement(replacedId).listOverlappingEntries();
      overlappingByAdvertiser.put(ownership.getKey(), new ArrayList<>(entries));
      entries.forEach(entry -> overlappingIds.add(entry.summary().id()));
    }
    Comparator<String> countOrder =
        LegacyCountOrder.readComparator(store, summaries, overlappingIds);
    ToLongFunction<String> countTimeMsById =
        LegacyCountOrder.readCountTimes(
            store,
            summaries.stream()
                .filter(summary -> summary.replacedBy() == null && !summary.id().equals(replacedId))
                .toList(),
            overlappingIds);
    Map<String, Set<Long>> advertisersById = new HashMap<>();
    Map<String, List<ForeignChanges>> changesById = new HashMap<>();
    overlappingByAdvertiser.forEach(
        (advertiser, entries) -> {
          entries.sort(Comparator.comparing(entry -> entry.summary().id(), countOrder));
          Set<String> cededIds = ChainOwnership.findCededStatements(entries);
          for (int index = 0; index < entries.size(); index++) {
            String id = entries.get(index).summary().id();
            if (cededIds.contains(id)) {
              advertisersById.computeIfAbsent(id, _ -> new HashSet<>()).add(advertiser);
            } else {
              changesById
                  .computeIfAbsent(id, _ -> new ArrayList<>())
                  .addAll(
                      ChainOwnership.listForeignChanges(
                          entries.get(index),
                          entries.subList(index + 1, entries.size()),
                          cededIds,
                          countTimeMsById));
            }
          }
        });
    return new StoredOverlaps(advertisersById, changesById);
  }
}
