package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.BodyHasher;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.SavedTimeIndex;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sums the rows of one flush for {@link PeriodDigests}. Not thread-safe. */
public final class PeriodCollector {
  private static final long DAY_MS = Grain.DAY.getWidthMs();

  /** Receives the sums of the bodies of one day that were saved in one period. */
  interface PeriodVisitor {
    void visitPeriod(
        long dayStartMs, long period, long checksum, Map<Long, RowDigest> digestsByAdvertiser);
  }

  private record Key(long dayStartMs, long period) {}

  final long periodMs;
  final long minTimeMs;
  private final Dictionary dictionary;
  private final int advertiserCount;

  /** The row count and digest of each advertiser's code, and then the checksum. */
  private final Map<Key, long[]> wordsByKey = new HashMap<>();

  // Consecutive rows mostly have the same day and period.
  private long @Nullable [] currentWords;
  private long dayStartMs;
  private long periodStartMs;

  /**
   * Creates a collector of the days from the one that starts at {@code minTimeMs}.
   *
   * @param periodMs 0 to collect nothing
   */
  public PeriodCollector(Dictionary dictionary, long periodMs, long minTimeMs) {
    this.dictionary = dictionary;
    this.periodMs = periodMs;
    this.minTimeMs = periodMs > 0 ? minTimeMs : Long.MAX_VALUE;
    advertiserCount = dictionary.getValueCount(Dimension.ADVERTISER);
  }

  /** Adds a row, unless it is superseded. The section of such a row does not show if it is void. */
  public void addWinner(long timeMs, long bodyHash, long savedAtMs, int sectionId) {
    if (!Sections.isSuperseded(sectionId)) {
      long term = BodyHasher.computeDigestTerm(bodyHash, savedAtMs, false);
      addTerm(timeMs, savedAtMs, sectionId, Sections.isVoid(sectionId), term);
    }
  }

  /** Adds the superseded rows of {@code runs}. */
  public void addSuperseded(List<RowRun> runs) {
    for (RowRun run :
        periodMs == 0 ? List.<RowRun>of() : RowRun.selectRuns(runs, Sections::isSuperseded)) {
      BitSet rows = new BitSet();
      rows.set(0, run.getRowCount());
      SavedTimeIndex.visitRows(
          run,
          rows,
          run.startRow(),
          (_, block, row, term) ->
              addTerm(
                  block.getTimeMs(row),
                  block.getSavedAtMs(row),
                  run.sectionId(),
                  block.isVoid(row),
                  term));
    }
  }

  void visitPeriods(PeriodVisitor visitor) {
    wordsByKey.forEach(
        (key, words) -> {
          Map<Long, RowDigest> digests = new HashMap<>();
          for (int code = 0; code < advertiserCount; code++) {
            if (words[2 * code] != 0 || words[2 * code + 1] != 0) {
              digests.put(
                  dictionary.getLong(Dimension.ADVERTISER, code),
                  new RowDigest(words[2 * code], words[2 * code + 1]));
            }
          }
          visitor.visitPeriod(key.dayStartMs, key.period, words[2 * advertiserCount], digests);
        });
  }

  private void addTerm(long timeMs, long savedAtMs, int sectionId, boolean isVoid, long term) {
    if (timeMs < minTimeMs) {
      return;
    }
    if (currentWords == null
        || Long.compareUnsigned(timeMs - dayStartMs, DAY_MS) >= 0
        || Long.compareUnsigned(savedAtMs - periodStartMs, periodMs) >= 0) {
      selectPeriod(timeMs, savedAtMs);
    }
    long[] words = currentWords;
    if (words != null) {
      int weight = Sections.getRowWeight(sectionId);
      words[2 * advertiserCount] += weight * term;
      if (!isVoid) {
        int offset = 2 * Sections.getAdvertiserCode(sectionId);
        words[offset] += weight;
        words[offset + 1] += weight * term;
      }
    }
  }

  /** Periods beyond the memory are left out, so that their checksums will differ. */
  private void selectPeriod(long timeMs, long savedAtMs) {
    Key key = new Key(Grain.DAY.getCellStart(timeMs), Math.floorDiv(savedAtMs, periodMs));
    dayStartMs = key.dayStartMs;
    periodStartMs = key.period * periodMs;
    int wordCount = 2 * advertiserCount + 1;
    boolean hasRoom =
        (long) wordsByKey.size() * wordCount * Long.BYTES < PeriodDigests.getMaxBytes();
    currentWords = wordsByKey.computeIfAbsent(key, _ -> hasRoom ? new long[wordCount] : null);
  }
}
