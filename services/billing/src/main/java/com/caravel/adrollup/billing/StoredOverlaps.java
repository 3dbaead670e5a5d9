package com.caravel.adrollup.billing;

import com.caravel.adrollup.billing.ChainOwnership.Entry;
import com.caravel.adrollup.model.settings.Settings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The division of adjustments between the overlapping statements of releases before 0.3.0. */
record StoredOverlaps(Map<Long, AdvertiserOverlaps> overlapsByAdvertiser) {
  static final StoredOverlaps NONE = new StoredOverlaps(Map.of());

  /**
   * Divides the overlaps of ownershipByAdvertiser. May block.
   *
   * @param summariesById all statements, replaced or not, with those of the ledger in its order
   * @param replacedId counts as replaced, so that its replacement adjusts what it will own
   */
  static StoredOverlaps readOverlaps(
      StatementSource store,
      Map<String, StatementSummary> summariesById,
      Map<Long, ChainOwnership> ownershipByAdvertiser,
      @Nullable String replacedId)
      throws IOException, InterruptedException {
    if (ownershipByAdvertiser.isEmpty()) {
      return NONE;
    }
    List<StatementSummary> valid = new ArrayList<>();
    List<StatementSummary> cancelled = new ArrayList<>();
    for (StatementSummary summary : summariesById.values()) {
      StatementSummary replacement = summariesById.get(summary.replacedBy());
      if (summary.replacedBy() == null && !summary.id().equals(replacedId)) {
        valid.add(summary);
      } else if (store.isLegacy(summary) && (replacement == null || !store.isLegacy(replacement))) {
        cancelled.add(summary);
      }
    }
    Map<Long, List<Entry>> overlappingByAdvertiser = new TreeMap<>();
    Set<String> overlappingIds = new HashSet<>();
    for (var ownership : ownershipByAdvertiser.entrySet()) {
      ChainOwnership original = ownership.getValue().excludeStatement(replacedId);
      for (StatementSummary summary : cancelled) {
        original =
            original.addEntry(
                new Entry(summary, store.readPeriod(summary).getRange(ownership.getKey())));
      }
      List<Entry> entries = original.listOverlappingEntries();
      overlappingByAdvertiser.put(ownership.getKey(), entries);
      entries.forEach(entry -> overlappingIds.add(entry.summary().id()));
    }
    Comparator<String> countOrder =
        LegacyCountOrder.readComparator(store, summariesById.values(), overlappingIds);
    ToLongFunction<String> validTimeMsById =
        LegacyCountOrder.readCountTimes(store, valid, overlappingIds);
    ToLongFunction<String> originalTimeMsById =
        LegacyCountOrder.readCountTimes(
            store, Stream.concat(valid.stream(), cancelled.stream()).toList(), overlappingIds);
    Map<String, List<StatementRow>> adjustmentsById =
        readAdjustmentsByPredecessor(store, summariesById, cancelled, overlappingIds);

    Map<Long, AdvertiserOverlaps> overlapsByAdvertiser = new TreeMap<>();
    overlappingByAdvertiser.forEach(
        (advertiser, entries) -> {
          List<Entry> original = new ArrayList<>(entries);
          original.sort(Comparator.comparing(entry -> entry.summary().id(), countOrder));
          List<Entry> remaining =
              original.stream().filter(entry -> !cancelled.contains(entry.summary())).toList();
          Set<String> excludedIds = ChainOwnership.findExcludedStatements(original, remaining);
          List<AdvertiserOverlaps.Count> counts = new ArrayList<>();
          for (Entry entry : remaining) {
            String id = entry.summary().id();
            List<StatementRow> cancelledAdjustments =
                adjustmentsById.getOrDefault(id, List.of()).stream()
                    .filter(row -> row.advertiser() == advertiser && entry.isPeriodOf(row))
                    .toList();
            counts.add(
                new AdvertiserOverlaps.Count(
                    entry,
                    excludedIds.contains(id),
                    (cancelledAdjustments.isEmpty() ? originalTimeMsById : validTimeMsById)
                        .applyAsLong(id),
                    originalTimeMsById.applyAsLong(id),
                    cancelledAdjustments));
          }
          overlapsByAdvertiser.put(advertiser, new AdvertiserOverlaps(advertiser, counts));
        });
    return new StoredOverlaps(overlapsByAdvertiser);
  }

  /** Returns the advertisers whose whole range in the statement with id another chain adjusts. */
  Set<Long> listExcludedAdvertisers(String id) {
    return overlapsByAdvertiser.values().stream()
        .filter(overlaps -> overlaps.findCount(id).filter(count -> count.isExcluded()).isPresent())
        .map(AdvertiserOverlaps::advertiser)
        .collect(Collectors.toSet());
  }

  List<ForeignChanges> listForeignChanges(String id) {
    return overlapsByAdvertiser.values().stream()
        .flatMap(overlaps -> overlaps.listForeignChanges(id).stream())
        .toList();
  }

  /** Applies {@link OverlapReplacement#checkAmountsKnown} to each advertiser. */
  void checkReplacement(String replacedId, StoredOverlaps after, Settings settings) {
    overlapsByAdvertiser.forEach(
        (advertiser, before) ->
            new OverlapReplacement(
                    replacedId,
                    before,
                    Objects.requireNonNull(after.overlapsByAdvertiser.get(advertiser)),
                    settings)
                .checkAmountsKnown());
  }

  /**
   * Throws {@code statement_conflict} if replaced has format version 1, and an overlapping chain
   * has adjusted one of the campaigns that it adjusts. Without times of saving, a recount cannot
   * tell whether both billed the same change. These overlaps must be those after the replacement.
   * May block.
   */
  void checkVersion1Replacement(
      StatementSource store, Map<String, StatementSummary> summariesById, StatementSummary replaced)
      throws IOException, InterruptedException {
    if (replaced.createdAt() != null) {
      return;
    }
    Set<String> ids = new HashSet<>();
    overlapsByAdvertiser
        .values()
        .forEach(overlaps -> overlaps.counts().forEach(count -> ids.add(count.getId())));
    List<StatementSummary> valid =
        summariesById.values().stream().filter(summary -> summary.replacedBy() == null).toList();
    var cancelledById = readAdjustmentsByPredecessor(store, summariesById, List.of(replaced), ids);
    var validById = readAdjustmentsByPredecessor(store, summariesById, valid, ids);
    for (AdvertiserOverlaps overlaps : overlapsByAdvertiser.values()) {
      StatementRow row = overlaps.findCommonAdjustment(cancelledById, validById);
      if (row != null) {
        throw StatementIndex.createConflict(
            "replaces=%s and an overlapping chain both adjust campaign=%d of advertiser=%d. Release 0.1.0 stored no times of saving, so the replacement could bill a change twice. Continue the chain with previous instead, and compare both chains' invoices with a report."
                .formatted(replaced.id(), row.campaign(), row.advertiser()));
      }
    }
  }

  /** Returns, for each of ids, all adjustments of its chain's later statements in successors. */
  private static Map<String, List<StatementRow>> readAdjustmentsByPredecessor(
      StatementSource store,
      Map<String, StatementSummary> summariesById,
      List<StatementSummary> successors,
      Set<String> ids)
      throws IOException, InterruptedException {
    Map<String, List<StatementRow>> adjustmentsById = new HashMap<>();
    for (StatementSummary summary : successors) {
      List<String> predecessorIds =
          Stream.iterate(
                  summariesById.get(summary.period().previous()),
                  Objects::nonNull,
                  predecessor -> summariesById.get(predecessor.period().previous()))
              .map(StatementSummary::id)
              .filter(ids::contains)
              .toList();
      if (!predecessorIds.isEmpty()) {
        List<StatementRow> adjustments = store.readStatement(summary).adjustments();
        predecessorIds.forEach(
            id -> adjustmentsById.computeIfAbsent(id, _ -> new ArrayList<>()).addAll(adjustments));
      }
    }
    return adjustmentsById;
  }
}
