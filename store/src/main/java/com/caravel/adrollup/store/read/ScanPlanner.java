package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.rollup.DimensionMask;
import com.caravel.adrollup.store.rollup.Rollup;
import com.caravel.adrollup.store.rollup.RollupFile;
import com.caravel.adrollup.store.row.Grain;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.TableScan;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.StoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Selects the scans of one request. */
final class ScanPlanner {
  private final ScanRequest request;
  private final int dimensionMask;
  private final ReadBuffers buffers = new ReadBuffers();
  private final List<Scan> scans = new ArrayList<>();

  private ScanPlanner(ScanRequest request) {
    this.request = request;
    dimensionMask = DimensionMask.createMask(request.dimensions());
  }

  static List<Scan> planScans(StoreView view, ScanRequest request) {
    ScanPlanner planner = new ScanPlanner(request);
    view.version().getDays(request.fromMs(), request.toMs()).forEach(planner::addDay);
    view.listMemtables().forEach(memtable -> memtable.planScans(request, planner.scans));
    return planner.scans;
  }

  private void addDay(long dayStartMs, List<Partition> partitions) {
    CellCover cover = new CellCover(request, dayStartMs);
    for (Partition partition : partitions) {
      if (partition.segments().stream()
          .anyMatch(segment -> segment.overlapsRange(request.fromMs(), request.toMs()))) {
        addPartition(partition, cover);
      }
    }
  }

  private void addPartition(Partition partition, CellCover cover) {
    Dictionary dictionary = partition.getDictionary();
    Long advertiser = request.advertiser();
    if (advertiser == null) {
      for (int advertiserCode : partition.listAdvertiserCodes(buffers)) {
        addAdvertiser(
            partition,
            cover,
            advertiserCode,
            dictionary.getLong(Dimension.ADVERTISER, advertiserCode));
      }
    } else {
      int advertiserCode = dictionary.findValueCode(Dimension.ADVERTISER, advertiser);
      if (advertiserCode >= 0) {
        addAdvertiser(partition, cover, advertiserCode, advertiser);
      }
    }
  }

  private void addAdvertiser(
      Partition partition, CellCover cover, int advertiserCode, long advertiser) {
    RollupFile file = partition.rollups();
    List<Rollup> rollups =
        file == null || request.rawOnly()
            ? List.of()
            : file.findRollups(buffers, advertiserCode, advertiser, dimensionMask);
    int liveSection = Sections.getLiveSection(advertiserCode);
    for (CellCover.CellRange range : cover.getRanges(selectGrains(rollups))) {
      Grain grain = range.grain();
      if (grain == null) {
        for (Segment segment : partition.segments()) {
          segment.addScan(buffers, liveSection, advertiser, range.fromMs(), range.toMs(), scans);
        }
      } else {
        Rollup rollup =
            Objects.requireNonNull(Rollup.findSmallest(rollups, dimensionMask, grain, grain));
        TableScan scan = rollup.rows().sliceRows(buffers, range.fromMs(), range.toMs());
        if (scan.getRowCount() > 0) {
          scans.add(scan);
        }
      }
    }
    for (Segment segment : partition.segments()) {
      if (segment.getMetadata().retractionCount() > 0) {
        segment.addScan(
            buffers,
            Sections.getRetractionSection(liveSection),
            advertiser,
            request.fromMs(),
            request.toMs(),
            scans);
      }
    }
  }

  /** Returns a bit for each grain whose smallest rollup is smaller than all finer rollups. */
  private int selectGrains(List<Rollup> rollups) {
    int grainMask = 0;
    for (Grain grain : Grain.ALL) {
      Rollup smallest = Rollup.findSmallest(rollups, dimensionMask, Grain.QUARTER_HOUR, grain);
      grainMask |= smallest == null ? 0 : 1 << smallest.grain().getIndex();
    }
    return grainMask;
  }
}
