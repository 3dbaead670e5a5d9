package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.RollupSet;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.rollup.DimensionMask;
import com.caravel.adrollup.store.rollup.Rollup;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.StoreView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Lists every stored rollup beside its raw rows, for reconciliation. */
final class RollupSets {
  private RollupSets() {}

  static List<RollupSet> listRollupSets(StoreView view, long dayStartMs, Set<String> skippedFiles) {
    List<RollupSet> sets = new ArrayList<>();
    ReadBuffers buffers = new ReadBuffers();
    for (Partition partition :
        view.version().getDays(dayStartMs, dayStartMs + 1).getOrDefault(dayStartMs, List.of())) {
      if (partition.rollups() != null && !partition.hasExpired()) {
        String fileName = partition.rollups().getFile().getEntry().name();
        if (skippedFiles.contains(fileName)) {
          continue;
        }
        for (int advertiserCode : Partition.listAdvertiserCodes(List.of(partition), buffers)) {
          sets.add(createSet(partition, fileName, advertiserCode, buffers));
        }
      }
    }
    // A purge removes an archived partition's raw rows before their rollups.
    sets.removeIf(set -> view.progress().retention().isPurged(set.advertiser()));
    return sets;
  }

  static Set<String> listRollupFiles(StoreView view, long fromMs, long toMs) {
    Set<String> fileNames = new HashSet<>();
    for (List<Partition> day : view.version().getDays(fromMs, toMs).values()) {
      for (Partition partition : day) {
        if (partition.rollups() != null
            && !partition.hasExpired()
            && partition.getMinTimeMs() < toMs
            && partition.getMaxTimeMs() >= fromMs) {
          fileNames.add(partition.rollups().getFile().getEntry().name());
        }
      }
    }
    return fileNames;
  }

  private static RollupSet createSet(
      Partition partition, String fileName, int advertiserCode, ReadBuffers buffers) {
    long advertiser = partition.getDictionary().getLong(Dimension.ADVERTISER, advertiserCode);
    int sectionId = Sections.getLiveSection(advertiserCode);
    List<Scan> rawScans = new ArrayList<>();
    for (Segment segment : partition.segments()) {
      segment.addScan(
          buffers,
          sectionId,
          advertiser,
          partition.getMinTimeMs(),
          partition.getMaxTimeMs() + 1,
          rawScans);
    }
    return new RollupSet(
        fileName,
        advertiser,
        rawScans,
        partition.findRollups(buffers, sectionId, advertiser, 0).stream()
            .map(RollupSets::describeRollup)
            .toList());
  }

  private static RollupSet.Cells describeRollup(Rollup rollup) {
    List<Dimension> dimensions =
        Arrays.stream(Dimension.values())
            .filter(
                dimension ->
                    (DimensionMask.createMask(List.of(dimension)) & rollup.dimensionMask()) != 0)
            .toList();
    return new RollupSet.Cells(dimensions, rollup.grain().getWidthMs(), rollup.rows());
  }
}
