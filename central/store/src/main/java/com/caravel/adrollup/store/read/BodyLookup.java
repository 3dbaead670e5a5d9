package com.caravel.adrollup.store.read;

import com.caravel.adrollup.store.BodyProbes;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.memtable.MemtableView;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.row.SortedRows;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.StoreView;
import java.util.List;

/**
 * Looks for bodies by a merge join on time, which reads dense ranges sequentially and skips to
 * sparse times. It does not use the filters on which deduplication relies. Not thread-safe.
 */
final class BodyLookup {
  private final StoreView view;
  private final ReadBuffers buffers = new ReadBuffers();
  private final BlockHashes hashes = new BlockHashes();
  private RowBuffer block = new RowBuffer(0, 0);

  private BodyLookup(StoreView view) {
    this.view = view;
  }

  /** Implements {@link com.caravel.adrollup.store.StoreSnapshot#findAbsentBodies}. */
  static long[] findAbsentBodies(StoreView view, List<BodyProbes> probes) {
    Retention retention = view.progress().retention();
    List<ProbeCounts> counts =
        probes.stream()
            .filter(group -> !retention.isPurged(group.advertiser()))
            .map(ProbeCounts::new)
            .toList();
    new BodyLookup(view).countRows(counts);
    return counts.stream()
        .flatMapToLong(group -> group.streamAbsentHashes(retention.rawFloorMs()))
        .toArray();
  }

  private void countRows(List<ProbeCounts> groups) {
    long fromMs = groups.stream().mapToLong(ProbeCounts::getMinTimeMs).min().orElse(0);
    long toMs = groups.stream().mapToLong(ProbeCounts::getMaxTimeMs).max().orElse(0) + 1;
    for (Segment segment : view.version().findSegments(fromMs, toMs)) {
      for (ProbeCounts probes : groups) {
        int start = probes.findProbe(0, segment.getMetadata().minTimeMs());
        int end = probes.findProbe(start, segment.getMetadata().maxTimeMs() + 1);
        if (start < end) {
          segment
              .createRuns(probes.getAdvertiser(), buffers)
              .forEach(run -> joinRun(run, probes, start, end));
        }
      }
    }
    for (MemtableView memtable : view.listMemtables()) {
      for (ProbeCounts probes : groups) {
        memtable
            .createRuns(probes.getAdvertiser(), probes.getMinTimeMs(), probes.getMaxTimeMs() + 1)
            .forEach(run -> joinRun(run, probes, 0, probes.getProbeCount()));
      }
    }
  }

  /** Counts at least the rows of run that have the time of one of the probes [start, end). */
  private void joinRun(RowRun run, ProbeCounts probes, int start, int end) {
    SortedRows source = run.source();
    if (block.getIdWordCount() != source.getIdWordCount()) {
      block = new RowBuffer(source.getIdWordCount(), 0);
    }
    int readCount = 1;
    for (int row = run.startRow(), probe = start; row < run.endRow(); ) {
      long rowTimeMs = source.readTimeMs(row);
      probe = probes.findProbe(probe, rowTimeMs);
      if (probe >= end) {
        return;
      }
      if (probes.getTimeMs(probe) > rowTimeMs) {
        int nextRow = source.findRow(row, run.endRow(), probes.getTimeMs(probe));
        readCount = nextRow - row > readCount ? 1 : readCount;
        row = nextRow;
      } else {
        // Reads grow while they follow each other closely.
        readCount = Math.min(8 * readCount, Table.BLOCK_ROW_COUNT);
        source.readRows(row, Math.min(readCount, run.endRow() - row), block);
        hashes.hashRows(block, probes.getAdvertiser(), source.getDictionary());
        probes.countRows(hashes, Sections.getRowWeight(run.sectionId()));
        row += block.getRowCount();
      }
    }
  }
}
