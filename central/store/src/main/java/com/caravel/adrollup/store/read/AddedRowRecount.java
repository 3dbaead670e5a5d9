package com.caravel.adrollup.store.read;

import com.caravel.adrollup.store.AddedRows;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.row.BodyHasher;
import com.caravel.adrollup.store.row.DigestAccumulator;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.StoreView;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@link com.caravel.adrollup.store.StoreSnapshot#recountAddedRows}. All copies of an
 * identity have one time. A new winner is always in one segment with the retraction of the previous
 * one, so an identity with neither an added row nor a retraction has one row, if its segments were
 * once verified together. Not thread-safe.
 */
final class AddedRowRecount {
  /** Bounds the memory of one window, to about 50 MB. */
  private static final int MAX_WINDOW_ROWS = 1 << 20;

  /** One advertiser's runs, and those of them whose times are checked. */
  private record AdvertiserRuns(List<RowRun> all, List<RowRun> selectors) {}

  /** Hashes of rows, and those of their retractions. */
  private record Hashes(LongStream.Builder rows, LongStream.Builder retractions) {
    Hashes() {
      this(LongStream.builder(), LongStream.builder());
    }

    void addHash(long hash, int sectionId) {
      (Sections.isRetraction(sectionId) ? retractions : rows).add(hash);
    }

    /** Returns whether each retraction cancels a row, and the remaining rows are distinct. */
    boolean areDistinct() {
      long[] added = rows.build().sorted().toArray();
      long[] removed = retractions.build().sorted().toArray();
      int removedCount = 0;
      for (int index = 0; index < added.length; index++) {
        if (removedCount < removed.length && removed[removedCount] == added[index]) {
          removedCount++;
        } else if (index + 1 < added.length && added[index + 1] == added[index]) {
          return false;
        }
      }
      return removedCount == removed.length;
    }
  }

  private final Map<Long, AdvertiserRuns> runsByAdvertiser = new LinkedHashMap<>();
  private final DigestAccumulator digests = new DigestAccumulator();
  private final long[] identityHashes = new long[Table.BLOCK_ROW_COUNT];
  private final long[] bodyHashes = new long[Table.BLOCK_ROW_COUNT];
  private long totalEventCount;

  private AddedRowRecount() {}

  static @Nullable AddedRows recountRows(
      StoreView view, long fromMs, long toMs, Set<String> verifiedFiles) {
    AddedRowRecount recount = new AddedRowRecount();
    for (Segment segment : view.version().findSegments(fromMs, toMs)) {
      recount.addRuns(
          RowRun.sliceRuns(segment.createRuns(null), fromMs, toMs),
          verifiedFiles.contains(segment.getFile().getEntry().name()));
    }
    view.listMemtables()
        .forEach(
            memtable ->
                recount.addRuns(memtable.createRuns(null, fromMs, toMs), /* isVerified= */ false));
    if (!recount.runsByAdvertiser.entrySet().stream()
        .allMatch(entry -> recount.checkAdvertiser(entry.getKey(), entry.getValue()))) {
      return null;
    }
    return new AddedRows(recount.digests.sumHours(), recount.totalEventCount);
  }

  private void addRuns(List<RowRun> runs, boolean isVerified) {
    if (!isVerified) {
      digests.addRuns(runs);
    }
    for (RowRun run : runs) {
      AdvertiserRuns target =
          runsByAdvertiser.computeIfAbsent(
              run.getAdvertiser(), _ -> new AdvertiserRuns(new ArrayList<>(), new ArrayList<>()));
      target.all().add(run);
      if (!isVerified || Sections.isRetraction(run.sectionId())) {
        target.selectors().add(run);
      }
      totalEventCount += (long) Sections.getEventWeight(run.sectionId()) * run.getRowCount();
    }
  }

  private boolean checkAdvertiser(long advertiser, AdvertiserRuns runs) {
    for (Iterator<long[]> windows = BodySelection.listTimeWindows(runs.selectors()).iterator();
        windows.hasNext(); ) {
      long[] timesMs = windows.next();
      List<RowRun> window =
          runs.all().stream().flatMap(run -> run.selectTimes(timesMs).stream()).toList();
      if (RowRun.countRows(window) > MAX_WINDOW_ROWS || !checkWindow(advertiser, window)) {
        return false;
      }
    }
    return true;
  }

  private boolean checkWindow(long advertiser, List<RowRun> window) {
    Hashes identities = new Hashes();
    Hashes digestTerms = new Hashes();
    RowBuffer rows = new RowBuffer(RowRun.getMaxIdWordCount(window), 0);
    long unreportedCount = 0;
    for (RowRun run : window) {
      int sectionId = run.sectionId();
      boolean isSuperseded = Sections.isSuperseded(sectionId);
      unreportedCount -= (long) Sections.getEventWeight(sectionId) * run.getRowCount();
      for (RowRun rest = run; rest.getRowCount() > 0; rest = rest.skipRows(rows.getRowCount())) {
        run.source()
            .readRows(rest.startRow(), rest.takeBlock(bodyHashes.length).getRowCount(), rows);
        rows.computeIdentityHashes(advertiser, identityHashes);
        System.arraycopy(identityHashes, 0, bodyHashes, 0, rows.getRowCount());
        BodyHasher.hashRows(rows, run.source().getDictionary(), bodyHashes);
        for (int row = 0; row < rows.getRowCount(); row++) {
          digestTerms.addHash(
              BodyHasher.computeDigestTerm(bodyHashes[row], rows.getSavedAtMs(row), isSuperseded),
              sectionId);
          if (!isSuperseded) {
            identities.addHash(identityHashes[row], sectionId);
            unreportedCount += rows.isVoid(row) ? 0 : Sections.getRowWeight(sectionId);
          }
        }
      }
    }
    return unreportedCount == 0 && identities.areDistinct() && digestTerms.areDistinct();
  }
}
