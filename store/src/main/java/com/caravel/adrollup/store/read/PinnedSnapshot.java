package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.store.Conflict;
import com.caravel.adrollup.store.ExportRequest;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.RollupSet;
import com.caravel.adrollup.store.RowExport;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.row.DigestAccumulator;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.StoreView;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/** A {@link StoreSnapshot} that owns one reference to its view's version. */
public final class PinnedSnapshot implements StoreSnapshot {
  private final StoreView view;
  private final AtomicBoolean closed = new AtomicBoolean();

  public PinnedSnapshot(StoreView view) {
    this.view = view;
  }

  @Override
  public Retention getRetention() {
    return view.progress().retention();
  }

  @Override
  public Coverage getCoverage() {
    return view.progress().coverage();
  }

  @Override
  public Map<String, Long> getWatermarksMs() {
    return view.progress().watermarksMs();
  }

  @Override
  public List<Conflict> getConflicts() {
    return view.conflictLog().conflicts();
  }

  @Override
  public List<Scan> planScans(ScanRequest request) {
    return ScanPlanner.planScans(view, request);
  }

  @Override
  public List<HourDigest> computeHourDigests() {
    DigestAccumulator digests =
        Segment.sumDigests(Partition.listSegments(view.version().getContents().partitions()));
    view.listMemtables()
        .forEach(
            memtable -> digests.addRuns(memtable.createRuns(null, Long.MIN_VALUE, Long.MAX_VALUE)));
    return digests.getDigests().stream()
        .filter(digest -> digest.hourStartMs() >= getRetention().rawFloorMs())
        .toList();
  }

  @Override
  public List<RollupSet> listRollupSets(long dayStartMs) {
    return RollupSets.listRollupSets(view, dayStartMs);
  }

  @Override
  public RowExport exportRows(ExportRequest request) {
    return new ViewExport(view, request);
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      view.version().release();
    }
  }
}
