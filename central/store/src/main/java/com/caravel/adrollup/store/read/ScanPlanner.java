package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.StoreDictionary;
import com.caravel.adrollup.store.cube.CubeFile;
import com.caravel.adrollup.store.cube.CubePlanner;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.Translation;
import com.caravel.adrollup.store.memtable.MemtableView;
import com.caravel.adrollup.store.rollup.LongTermRollup;
import com.caravel.adrollup.store.rollup.Rollup;
import com.caravel.adrollup.store.rollup.RollupFile;
import com.caravel.adrollup.store.row.DimensionMask;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.StoreView;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** Selects the scans of one request. */
final class ScanPlanner {
  private final ScanRequest request;
  private final int dimensionMask;
  private final Retention retention;
  private final boolean mayMixTypes;

  /** False if only raw rows have the detail that the request needs. */
  private final boolean mayReadSums;

  private final boolean readsDeclaredDimensions;
  private final List<Dimension> declaredDimensions;

  private final Function<StoreDictionary, Optional<Translation>> translations;
  private final ReadBuffers buffers = new ReadBuffers();
  private final List<Scan> scans = new ArrayList<>();
  private final AdvertiserTotals totals;

  /** Plans one day's rollup files and cubes. */
  private record DayPlanners(CellCover cover, CubePlanner cubes) {}

  private ScanPlanner(ScanRequest request, Retention retention, ScanTranslator translator) {
    translations = translator.prepareRequest(request);
    this.retention = retention;
    this.request = request;
    totals = new AdvertiserTotals(request, buffers);
    mayReadSums = request.detail() != ScanRequest.Detail.EVENTS;
    declaredDimensions = request.listDeclaredDimensions();
    readsDeclaredDimensions = !declaredDimensions.isEmpty();
    mayMixTypes = request.detail() == ScanRequest.Detail.SUMS;
    dimensionMask =
        DimensionMask.createMask(request.dimensions())
            | DimensionMask.createMask(request.condition().getDimensions());
  }

  static List<Scan> planScans(StoreView view, ScanTranslator translator, ScanRequest request) {
    return planScans(view, translator, request, _ -> true, view.listMemtables());
  }

  /** Plans only the rows of memtables, and of the partitions that isSelected accepts. */
  static List<Scan> planScans(
      StoreView view,
      ScanTranslator translator,
      ScanRequest request,
      Predicate<Partition> isSelected,
      List<MemtableView> memtables) {
    ScanPlanner planner = new ScanPlanner(request, view.progress().retention(), translator);
    planner.checkRetention();
    view.version()
        .getDays(request.fromMs(), request.toMs())
        .forEach((dayStartMs, partitions) -> planner.addDay(dayStartMs, partitions, isSelected));
    for (MemtableView memtable : memtables) {
      if (!planner.totals.tryAddMemtable(memtable)) {
        memtable.planScans(request, planner.scans);
      }
    }
    planner.totals.planScans(planner.scans);
    // A memtable keeps a purged advertiser's rows and retractions until it is flushed.
    planner.scans.removeIf(scan -> planner.retention.isPurged(scan.getAdvertiser()));
    planner.scans.replaceAll(planner::translateScan);
    return planner.scans;
  }

  /** A cube's scans are translated already, so that their conditions use the same codes. */
  private Scan translateScan(Scan scan) {
    return translations
        .apply(scan.getDictionary())
        .<Scan>map(translation -> new TranslatedScan(scan, translation))
        .orElse(scan);
  }

  private CubeFile translateCube(CubeFile cube, Dictionary dictionary) {
    return translations
        .apply(dictionary)
        .map(translation -> cube.translateCodes(dictionary, translation))
        .orElse(cube);
  }

  private void checkRetention() {
    if (request.fromMs() < retention.rollupFloorMs()) {
      throw ServiceException.invalidRequest(
          "data_expired",
          "Data before %s has expired, but from=%s"
              .formatted(
                  Instant.ofEpochMilli(retention.rollupFloorMs()),
                  Instant.ofEpochMilli(request.fromMs())));
    }
  }

  /** Refuses a day before the raw floor that long-term rollups cannot answer in any zone. */
  private void checkLongTermCover(CellCover cover) {
    int grainMask =
        mayMixTypes ? LongTermRollup.findGrains(dimensionMask, declaredDimensions.size()) : 0;
    if (cover.getRanges(grainMask, cover.findFirstCutQuarter()).stream()
        .anyMatch(range -> range.grain() == null)) {
      throw createRawExpiredError();
    }
  }

  private ServiceException createRawExpiredError() {
    return ServiceException.invalidRequest(
        "data_expired",
        "Raw events before %s have expired. For earlier times a report may use %s"
            .formatted(Instant.ofEpochMilli(retention.rawFloorMs()), LongTermRollup.DESCRIPTION));
  }

  private void addDay(
      long dayStartMs, List<Partition> partitions, Predicate<Partition> isSelected) {
    DayPlanners day =
        new DayPlanners(new CellCover(request, dayStartMs), new CubePlanner(request, dayStartMs));
    if (dayStartMs < retention.rawFloorMs()) {
      checkLongTermCover(day.cover());
    }
    for (Partition partition : partitions) {
      if (isSelected.test(partition)
          && (partition.hasExpired()
              || partition.segments().stream()
                  .anyMatch(segment -> segment.overlapsRange(request.fromMs(), request.toMs())))) {
        totals.addPartition(partition).ifPresent(rest -> addPartition(rest, day));
      }
    }
  }

  private void addPartition(Partition partition, DayPlanners day) {
    Dictionary dictionary = partition.getDictionary();
    Long advertiser = request.advertiser();
    boolean hasRetractions = partition.hasExpired() || partition.getRetractionCount() > 0;
    if (advertiser == null) {
      for (int advertiserCode : Partition.listAdvertiserCodes(List.of(partition), buffers)) {
        addAdvertiser(
            partition,
            day,
            advertiserCode,
            dictionary.getLong(Dimension.ADVERTISER, advertiserCode),
            hasRetractions);
      }
    } else {
      int advertiserCode = dictionary.findValueCode(Dimension.ADVERTISER, advertiser);
      if (advertiserCode >= 0) {
        addAdvertiser(partition, day, advertiserCode, advertiser, hasRetractions);
      }
    }
  }

  private void addAdvertiser(
      Partition partition,
      DayPlanners day,
      int advertiserCode,
      long advertiser,
      boolean hasRetractions) {
    if (retention.isPurged(advertiser)) {
      return;
    }
    int liveSection = Sections.getLiveSection(advertiserCode);
    addSection(partition, day, liveSection, advertiser);
    if (hasRetractions) {
      addSection(partition, day, Sections.getRetractionSection(liveSection), advertiser);
    }
  }

  private void addSection(Partition partition, DayPlanners day, int sectionId, long advertiser) {
    if (partition.rollups() instanceof RollupFile
        && mayMixTypes
        && (!readsDeclaredDimensions || partition.hasExpired())) {
      addRollups(partition, day.cover(), sectionId, advertiser);
      return;
    }
    CubeFile view = null;
    if (partition.rollups() instanceof CubeFile cube && mayReadSums) {
      view =
          readsDeclaredDimensions
              ? day.cubes().findDeclaredTables(cube)
              : translateCube(cube, partition.getDictionary());
    }
    List<TimeRange> rawRanges =
        view == null
            ? day.cubes().listNeededRanges()
            : day.cubes().planSection(view, buffers, sectionId, advertiser, scans);
    rawRanges.forEach(
        range -> addRawRows(partition, sectionId, advertiser, range.fromMs(), range.toMs()));
  }

  private void addRawRows(
      Partition partition, int sectionId, long advertiser, long fromMs, long toMs) {
    for (Segment segment : partition.segments()) {
      if (!Sections.isRetraction(sectionId) || segment.getMetadata().retractionCount() > 0) {
        segment.addScan(buffers, sectionId, advertiser, fromMs, toMs, scans);
      }
    }
  }

  private void addRollups(Partition partition, CellCover cover, int sectionId, long advertiser) {
    List<Rollup> rollups =
        readsDeclaredDimensions
            ? findDeclaredRollups(partition, sectionId, advertiser)
            : partition.findRollups(buffers, sectionId, advertiser, dimensionMask);
    int midnightQuarter =
        rollups.stream().mapToInt(rollup -> rollup.cells().midnightQuarter()).max().orElse(0);
    for (CellCover.CellRange range : cover.getRanges(selectGrains(rollups), midnightQuarter)) {
      Grain grain = range.grain();
      if (grain == null && partition.hasExpired() && !rollups.isEmpty()) {
        throw createRawExpiredError();
      } else if (grain == null) {
        addRawRows(partition, sectionId, advertiser, range.fromMs(), range.toMs());
      } else {
        Rollup rollup =
            Objects.requireNonNull(Rollup.findSmallest(rollups, dimensionMask, grain, grain));
        Scan cells = rollup.rows().sliceRows(buffers, range.fromMs(), range.toMs());
        if (cells.getRowCount() > 0) {
          scans.add(cells);
        }
      }
    }
  }

  private List<Rollup> findDeclaredRollups(Partition partition, int sectionId, long advertiser) {
    DimensionGroup group = declaredDimensions.getFirst().getGroup();
    if (LongTermRollup.findGrains(dimensionMask, declaredDimensions.size()) == 0
        || partition.listDroppedGroups().contains(group)) {
      throw createRawExpiredError();
    }
    return partition.findDeclaredRollups(group, buffers, sectionId, advertiser);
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
