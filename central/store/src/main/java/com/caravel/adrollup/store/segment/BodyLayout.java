package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.row.BodyHasher;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.Sections;

/**
 * How the superseded rows of one sort key can be searched. A faulty sender can give an identity
 * millions of them. If the footer does not have the layout, a reader finds it by one pass over the
 * superseded rows.
 */
public enum BodyLayout {
  /** They must all be read, as in some segments of releases up to 0.3.0. */
  UNORDERED,
  /** They ascend by body hash. */
  ORDERED,
  /** They ascend by body hash, and the segment's filter has these hashes too. */
  INDEXED;

  /** Determines the layout from the rows. */
  public static BodyLayout readLayout(Segment segment) {
    IdentityFilter filter = segment.getFilter();
    FilterProbes probes = new FilterProbes();
    long[] timesMs = new long[Table.BLOCK_ROW_COUNT];
    boolean isInFilter = true;
    RowBuffer rows = new RowBuffer(segment.getIdWordCount(), 0);
    long[] hashes = new long[Table.BLOCK_ROW_COUNT];
    for (RowRun run : RowRun.selectRuns(segment.createRuns(null), Sections::isSuperseded)) {
      long advertiser = run.getAdvertiser();
      long previousKey = Long.MIN_VALUE;
      long previousHash = Long.MIN_VALUE;
      for (RowRun rest = run; rest.getRowCount() > 0; rest = rest.skipRows(rows.getRowCount())) {
        run.source().readRows(rest.startRow(), rest.takeBlock(hashes.length).getRowCount(), rows);
        rows.computeIdentityHashes(advertiser, hashes);
        BodyHasher.hashRows(rows, segment.getDictionary(), hashes);
        for (int row = 0; row < rows.getRowCount(); row++) {
          long key = rows.computeSortKey(row, advertiser);
          if (key == previousKey && hashes[row] < previousHash) {
            return UNORDERED;
          }

          previousKey = key;
          previousHash = hashes[row];
        }
        rows.readColumn(RowBuffer.TIME_WORD, timesMs);
        probes.setProbes(timesMs, hashes, rows.getRowCount());
        isInFilter = isInFilter && filter != null && probes.areAllCandidates(filter);
      }
    }
    return isInFilter ? INDEXED : ORDERED;
  }
}
