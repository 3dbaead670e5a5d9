package com.caravel.adrollup.serving.shard;

import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.report.RangeSource;
import com.caravel.adrollup.query.session.DayStripe;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SavedRows;
import com.caravel.adrollup.store.ScanSource;
import com.caravel.adrollup.store.SealedRows;
import com.caravel.adrollup.store.StoreSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How one snapshot's events of an advertiser differ from the tables of some spans. The rows of
 * {@code digestsByDay}, {@code signedRows} and {@code addedRows} together count each event of the
 * spans' days once.
 *
 * @param digestsByDay the digests of the rows that the snapshot leaves to the tables
 * @param unconfirmedDays those whose digest the replica does not know
 * @param changedDays those that may have {@code signedRows}
 * @param signedRows may retract events of the tables; null if there are none
 * @param addedRows real events that no table has and {@code signedRows} do not retract; null if
 *     there are none
 */
public record UncoveredRows(
    DigestMap digestsByDay,
    List<Long> unconfirmedDays,
    List<Long> changedDays,
    @Nullable ScanSource signedRows,
    @Nullable ScanSource addedRows) {
  /**
   * Selects the rows in {@code range} of those {@code spans} that are in {@code stripe}. Equal
   * arguments give equal rows. Call it on a worker if a span has a cutoff, and else on the event
   * loop.
   *
   * @param advertiser {@link TableSlot#ALL_ADVERTISERS} gives the digests of whole seals, and
   *     allows no cutoff
   * @param readsInventory whether the report reads publisher or placement
   * @param range whole quarter hours
   */
  public static UncoveredRows selectRows(
      SealIndex index,
      StoreSnapshot snapshot,
      long advertiser,
      boolean readsInventory,
      TimeRange range,
      List<TableSpan> spans,
      DayStripe stripe) {
    SortedMap<Long, RowDigest> digestsByDay = new TreeMap<>();
    List<Long> unconfirmedDays = new ArrayList<>();
    List<Long> changedDays = new ArrayList<>();
    List<TimeRange> unsealedRanges = new ArrayList<>();
    Map<Long, Long> cutoffsByDay = new HashMap<>();
    List<TimeRange> openRanges = new ArrayList<>();
    List<ScanSource> signedRows = new ArrayList<>();
    List<ScanSource> addedRows = new ArrayList<>();
    SealedRows sealedRows = snapshot.getSealedRows();
    for (TableSpan span : spans) {
      TimeRange times = span.clipRange(range);
      if (stripe.listRanges(times.fromMs(), times.toMs()).isEmpty()) {
        continue;
      }
      long day = span.dayStartMs();
      (advertiser == TableSlot.ALL_ADVERTISERS
              ? findSealDigest(snapshot, day)
              : index.findDigest(snapshot, advertiser, span, readsInventory))
          .ifPresentOrElse(digest -> digestsByDay.put(day, digest), () -> unconfirmedDays.add(day));
      if (span.cutoffMs() < TableSpan.PREVIOUS_SEAL_CUTOFF_MS) {
        SavedRows rows = snapshot.getSavedRows();
        cutoffsByDay.put(day, span.cutoffMs());
        openRanges.add(times);
        if (rows.mayHaveSupersededBodies(advertiser, day)) {
          changedDays.add(day);
          signedRows.add(
              new RangeSource(rows.selectSupersededBodies(span.cutoffMs()), List.of(times)));
        }
      } else if (span.hasCutoff()) {
        signedRows.add(new RangeSource(sealedRows.selectResealedRows(), List.of(times)));
        changedDays.add(day);
        unsealedRanges.add(times);
      } else if (sealedRows.mayHaveUnsealedRows(day, day + TableKey.DAY_MS)) {
        if (sealedRows.mayRetractSealedRows(day)) {
          changedDays.add(day);
          unsealedRanges.add(times);
        } else {
          addedRows.add(new RangeSource(sealedRows.selectUnsealedRows(), List.of(times)));
        }
      }
    }
    if (!openRanges.isEmpty()) {
      addedRows.add(
          new RangeSource(
              snapshot
                  .getSavedRows()
                  .selectLaterWinners(day -> Objects.requireNonNull(cutoffsByDay.get(day))),
              RangeSource.joinRanges(openRanges.stream())));
    }
    if (!unsealedRanges.isEmpty()) {
      signedRows.add(
          new RangeSource(
              sealedRows.selectUnsealedRows(), RangeSource.joinRanges(unsealedRanges.stream())));
    }
    return new UncoveredRows(
        DigestMap.of(digestsByDay),
        unconfirmedDays,
        changedDays,
        signedRows.isEmpty() ? null : new SourceUnion(signedRows),
        addedRows.isEmpty() ? null : new SourceUnion(addedRows));
  }

  private static Optional<RowDigest> findSealDigest(StoreSnapshot snapshot, long dayStartMs) {
    return dayStartMs < snapshot.getRetention().rawFloorMs()
        ? Optional.empty()
        : Optional.of(snapshot.getSealedRows().getSealDigest(dayStartMs));
  }
}
