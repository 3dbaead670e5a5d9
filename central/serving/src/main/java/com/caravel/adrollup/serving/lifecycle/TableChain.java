package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SavedRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tables of one slot and day whose ranges of saving follow each other from the start.
 *
 * @param previous the chain without {@code table}, unless that is the first
 * @param tableDigest of the advertiser's rows in {@code table}
 */
record TableChain(
    DayCoverage coverage,
    @Nullable TableChain previous,
    StoredTable table,
    RowDigest tableDigest,
    int length) {
  /**
   * Returns the shortest chain to each cutoff that {@code tables} reach, in the order of days and
   * cutoffs.
   *
   * @param tables of one slot, in the order of their keys
   */
  static Collection<TableChain> listChains(Collection<StoredTable> tables, long advertiser) {
    record End(long dayStartMs, long cutoffMs) {}
    Map<End, TableChain> chainsByEnd =
        new TreeMap<>(Comparator.comparingLong(End::dayStartMs).thenComparingLong(End::cutoffMs));
    for (StoredTable table : tables) {
      TableKey key = table.getId().key();
      TableChain previous = chainsByEnd.get(new End(key.dayStartMs(), key.saved().fromMs()));
      RowDigest digest = table.getManifest().findDigest(advertiser).orElse(null);
      if (digest != null && (previous != null || key.saved().fromMs() == SavedRange.START_MS)) {
        chainsByEnd.merge(
            new End(key.dayStartMs(), key.saved().toMs()),
            new TableChain(
                new DayCoverage(
                    key.dayStartMs(),
                    key.saved().toMs(),
                    previous == null ? digest : previous.coverage.digest().plus(digest)),
                previous,
                table,
                digest,
                previous == null ? 1 : previous.length + 1),
            (known, added) -> added.length < known.length ? added : known);
      }
    }
    return chainsByEnd.values();
  }

  /** Returns the tables that have rows of the advertiser. */
  List<StoredTable> listTables() {
    List<StoredTable> tables = new ArrayList<>();
    for (TableChain link = this; link != null; link = link.previous) {
      if (!link.tableDigest.equals(RowDigest.EMPTY)) {
        tables.addFirst(link.table);
      }
    }
    return tables;
  }
}
