package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.ArchiveId;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.RollupSet;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.archive.ArchivedFile;
import com.caravel.adrollup.store.cube.CubeFile;
import com.caravel.adrollup.store.cube.CubeVerifier;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.rollup.Rollup;
import com.caravel.adrollup.store.row.DimensionMask;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.StoreView;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Lists every stored rollup beside its raw rows, for reconciliation. */
public final class RollupSets {
  private RollupSets() {}

  static List<RollupSet> listRollupSets(StoreView view, long dayStartMs, Set<String> skippedFiles) {
    List<RollupSet> sets = new ArrayList<>();
    ReadBuffers buffers = new ReadBuffers();
    for (Partition partition :
        view.version().getDays(dayStartMs, dayStartMs + 1).getOrDefault(dayStartMs, List.of())) {
      if (partition.rollups() != null
          && !partition.hasExpired()
          && !skippedFiles.contains(getFileName(partition))) {
        boolean isFirstSet = true;
        IntPredicate mayHaveRollups =
            partition.rollups() instanceof CubeFile cube ? cube.createSectionFilter() : _ -> true;
        for (int sectionId : listSections(partition, buffers)) {
          // A purge removes an archived partition's raw rows before their rollups.
          if ((isFirstSet || mayHaveRollups.test(sectionId))
              && !view.progress()
                  .retention()
                  .isPurged(Sections.getAdvertiser(partition.getDictionary(), sectionId))) {
            sets.add(createSet(partition, sectionId, buffers, /* checksLevels= */ isFirstSet));
            isFirstSet = false;
          }
        }
      }
    }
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
          fileNames.add(getFileName(partition));
        }
      }
    }
    return fileNames;
  }

  /** Returns the ids of the sections that reports count. */
  public static List<Integer> listSections(Partition partition, ReadBuffers buffers) {
    List<Integer> sectionIds = new ArrayList<>();
    boolean hasRetractions = partition.getRetractionCount() > 0;
    for (int advertiserCode : Partition.listAdvertiserCodes(List.of(partition), buffers)) {
      sectionIds.add(Sections.getLiveSection(advertiserCode));
      if (hasRetractions) {
        sectionIds.add(Sections.getRetractionSection(sectionIds.getLast()));
      }
    }
    return sectionIds;
  }

  public static RollupSet createSet(Partition partition, int sectionId, ReadBuffers buffers) {
    return createSet(partition, sectionId, buffers, /* checksLevels= */ false);
  }

  /** If checksLevels, the structure check also covers the codes, which all sections share. */
  private static RollupSet createSet(
      Partition partition, int sectionId, ReadBuffers buffers, boolean checksLevels) {
    long advertiser = Sections.getAdvertiser(partition.getDictionary(), sectionId);
    List<RollupSet.Cells> tables = new ArrayList<>();
    if (partition.rollups() instanceof CubeFile cube) {
      cube.listViews().stream()
          .flatMap(view -> Stream.ofNullable(view.findSection(buffers, sectionId, advertiser)))
          .forEach(section -> tables.addAll(section.listRollups()));
    }
    partition
        .findRollups(buffers, sectionId, advertiser, 0)
        .forEach(rollup -> tables.add(describeRollup(rollup)));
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
        getFileName(partition),
        advertiser,
        List.copyOf(partition.getMeasures()),
        rawScans,
        tables,
        () ->
            partition.rollups() instanceof CubeFile cube
                ? new CubeVerifier(cube).findFault(sectionId, advertiser, rawScans, checksLevels)
                : Optional.empty());
  }

  /** A sealed cube keeps this name when it is archived, or its recount would download the day. */
  private static String getFileName(Partition partition) {
    DataFile file = Objects.requireNonNull(partition.rollups()).getFile();
    ArchivedFile archived = file.getArchivedFile();
    String contentHash =
        archived != null && archived.id() instanceof ArchiveId.WholeFile original
            ? original.contentHash()
            : file.getEntry().contentHash();
    return contentHash == null ? file.getEntry().name() : contentHash + CubeFile.EXTENSION;
  }

  private static RollupSet.Cells describeRollup(Rollup rollup) {
    List<Dimension> dimensions =
        Dimension.BUILT_IN.stream()
            .filter(
                dimension ->
                    (DimensionMask.createMask(List.of(dimension)) & rollup.dimensionMask()) != 0)
            .toList();
    long dayStartMs = Grain.DAY.getCellStart(rollup.rows().getMinTimeMs());
    List<Long> cellStartsMs =
        LongStream.iterate(
                dayStartMs,
                timeMs -> timeMs < Grain.DAY.getCellEnd(dayStartMs),
                rollup.grain()::getCellEnd)
            .boxed()
            .toList();
    return new RollupSet.Cells(dimensions, -1, cellStartsMs, List.of(rollup.rows()));
  }
}
