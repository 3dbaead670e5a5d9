package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.shard.DigestMap;
import com.caravel.adrollup.serving.table.Section;
import com.caravel.adrollup.serving.table.ServingTable;
import com.caravel.adrollup.serving.table.TableFile;
import com.caravel.adrollup.store.RowDigest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * This node's verified tables of shorter ranges, from which it joins a longer range or a sealed day
 * without reading the shards again. Equal digests mean equal rows, so they stand in for exactly
 * those advertisers whose digests add up to the shards'.
 *
 * @param tables in the order of their ranges
 * @param digests of the advertisers for which they stand in
 */
record TableParts(List<StoredTable> tables, DigestMap digests) {
  static final TableParts NONE = new TableParts(List.of(), DigestMap.EMPTY);

  /**
   * Returns tables of consecutive ranges from the start of that of {@code key}, and within it, that
   * have the given dimensions. Call it on the event loop.
   */
  static List<StoredTable> listCandidates(
      TableStore store,
      TableKey key,
      List<Dimension> omittedDimensions,
      List<Dimension> declaredDimensions) {
    List<StoredTable> chain = new ArrayList<>();
    long nextFromMs = key.saved().fromMs();
    // Tables ascend by the start of their range and then by its end, so the longest one stays.
    for (StoredTable table : store.listTables(key.slot(), key.dayStartMs(), key.dayStartMs() + 1)) {
      TableKey partKey = table.getId().key();
      if (partKey.equals(key)
          || partKey.saved().toMs() > key.saved().toMs()
          || !table.getManifest().omittedDimensions().equals(omittedDimensions)
          || !table.getManifest().declaredDimensions().equals(declaredDimensions)) {
        continue;
      }
      long fromMs = partKey.saved().fromMs();
      if (!chain.isEmpty() && chain.getLast().getId().key().saved().fromMs() == fromMs) {
        chain.removeLast();
      } else if (fromMs != nextFromMs) {
        continue;
      }
      chain.add(table);
      nextFromMs = partKey.saved().toMs();
    }
    return chain;
  }

  /**
   * Returns the tables from which a multi-day table is joined, unless one is missing or not
   * {@linkplain StoredTable#isJoinable joinable}. Call it on the event loop.
   */
  static Optional<List<StoredTable>> findDayTables(TableStore store, Assignment assignment) {
    List<StoredTable> tables = new ArrayList<>();
    for (Map.Entry<Long, Long> day : assignment.goal.versionsByDay().entrySet()) {
      StoredTable table = store.findVerified(new TableKey(assignment.key.slot(), day.getKey()));
      if (table == null || table.getId().version() != day.getValue() || !table.isJoinable()) {
        return Optional.empty();
      }
      tables.add(table);
    }
    return Optional.of(tables);
  }

  static DigestMap sumDigests(List<StoredTable> tables) {
    return DigestMap.sumMaps(tables.stream().map(table -> table.getManifest().digests()).toList());
  }

  /** Returns the digest of all rows of each of {@code dayTables}, by its day. */
  static DigestMap collectDigestsByDay(List<StoredTable> dayTables) {
    SortedMap<Long, RowDigest> digestsByDay = new TreeMap<>();
    dayTables.forEach(
        table ->
            digestsByDay.put(
                table.getId().key().dayStartMs(), table.getManifest().digests().sumDigests()));
    return DigestMap.of(digestsByDay);
  }

  /** Compares {@code candidates} with the {@code expected} digests of the shards. It blocks. */
  static TableParts matchDigests(List<StoredTable> candidates, DigestMap expected) {
    // Their sums may have wrapped around.
    Set<Long> coarseAdvertisers = new HashSet<>();
    for (StoredTable candidate : candidates) {
      try (ServingTable table = candidate.openTable()) {
        ((TableFile) table)
            .listSections(null).stream()
                .filter(Section::hasCoarseSums)
                .forEach(section -> coarseAdvertisers.add(section.advertiser()));
      }
    }
    DigestMap actual = sumDigests(candidates);
    DigestMap matched =
        expected.filterKeys(
            id ->
                actual.getDigest(id).equals(expected.getDigest(id))
                    && !coarseAdvertisers.contains(id));
    return matched.equals(DigestMap.EMPTY) ? NONE : new TableParts(candidates, matched);
  }

  boolean hasAdvertiser(long advertiser) {
    return digests.getDigest(advertiser).rowCount() > 0;
  }
}
