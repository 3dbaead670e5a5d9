package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.RowCondition;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.row.DimensionMask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects the tables that answer a request on one UTC day. Not thread-safe. */
public final class CubePlanner {
  /**
   * Only a scan of more rows than this, or of most of a deep tree, is compared with other plans.
   */
  private static final int MIN_COMPARED_ROW_COUNT = RowGroup.MAX_ROW_COUNT / 2;

  private static final int MAX_COMPARED_TABLE_COUNT = 3;
  private static final int MAX_OMISSION_COUNT = 4;

  private final ScanRequest request;
  private final long dayStartMs;
  private final int keyMask;
  private final List<Conjunct> conjuncts;

  /** The sets of conjuncts without which a smaller table may do. */
  private final List<List<Conjunct>> omissions;

  private final IndexPage page = new IndexPage();
  private final RegionCompiler compiler = new RegionCompiler();

  /** The quarter hours that overlap the request's range and may meet its condition. */
  private final BitSet neededQuarters = new BitSet();

  /** For each quarter hour that starts in the range, the end of its bucket or of the range. */
  private final long[] bucketEndsMs = new long[TimeCells.QUARTER_COUNT];

  private final Map<TimeCells, BitSet> coveredQuarters = new HashMap<>();

  private record Conjunct(RowCondition condition, int dimensionMask) {}

  /** Scans of table, which may be followed by subtracted scans of others. */
  private record Plan(CubeTable table, List<Scan> scans) {
    long countRows() {
      long rowCount = 0;
      for (Scan scan : scans) {
        rowCount += scan.estimateReadRowCount();
      }
      return rowCount;
    }
  }

  public CubePlanner(ScanRequest request, long dayStartMs) {
    this.request = request;
    this.dayStartMs = dayStartMs;
    keyMask = DeclaredAxis.createMask(request.dimensions());
    conjuncts =
        request.condition().getConjuncts().stream()
            .map(
                conjunct ->
                    new Conjunct(conjunct, DeclaredAxis.createMask(conjunct.getDimensions())))
            .toList();
    omissions = listOmissions(conjuncts, keyMask);
    Arrays.fill(bucketEndsMs, Long.MIN_VALUE);
    long endMs = Math.min(request.toMs(), getStartMs(TimeCells.QUARTER_COUNT));
    for (long timeMs = Math.max(request.fromMs(), dayStartMs); timeMs < endMs; ) {
      long bucketEndMs = Math.min(endMs, request.bucketEnd().applyAsLong(timeMs));
      if (bucketEndMs <= timeMs) {
        throw new IllegalArgumentException(
            "bucketEnd=%d does not follow timeMs=%d".formatted(bucketEndMs, timeMs));
      }
      if (mayHold(request.condition(), timeMs)) {
        int endQuarter = (int) Math.ceilDiv(bucketEndMs - dayStartMs, TimeCells.QUARTER_MS);
        neededQuarters.set((int) ((timeMs - dayStartMs) / TimeCells.QUARTER_MS), endQuarter);
        Arrays.fill(
            bucketEndsMs,
            (int) Math.ceilDiv(timeMs - dayStartMs, TimeCells.QUARTER_MS),
            endQuarter,
            bucketEndMs);
      }
      timeMs = bucketEndMs;
    }
  }

  /**
   * Returns the view of cube for a request with a declared dimension, or null. Those of a declared
   * dimension have no other declared one, and no inventory.
   */
  public @Nullable CubeFile findDeclaredTables(CubeFile cube) {
    List<DimensionGroup> groups =
        Stream.concat(request.dimensions().stream(), request.condition().getDimensions().stream())
            .map(Dimension::getGroup)
            .filter(group -> group.isDeclared() || group == DimensionGroup.INVENTORY)
            .distinct()
            .toList();
    return groups.size() == 1 ? cube.findDeclaredTables(groups.getFirst()) : null;
  }

  /** Returns the times in which a section without tables must be read from raw rows. */
  public List<TimeRange> listNeededRanges() {
    return listRanges(neededQuarters);
  }

  /**
   * Adds scans of a section's tables in cube to target, and returns the times left for raw rows.
   */
  public List<TimeRange> planSection(
      CubeFile cube, ReadBuffers buffers, int sectionId, long advertiser, List<Scan> target) {
    CubeSection section =
        neededQuarters.isEmpty() ? null : cube.findSection(buffers, sectionId, advertiser);
    return section != null
        ? planTables(section, target)
        : cube.hasAllSections() ? List.of() : listNeededRanges();
  }

  private List<TimeRange> planTables(CubeSection section, List<Scan> target) {
    int requiredMask = getRequiredMask(conjuncts);
    List<CubeTable> tables = section.readTables(page, keyMask);
    List<List<CubeTable>> tablesByType = new ArrayList<>();
    int finestLevel = TimeCells.QUARTER_LEVEL;
    for (int typeCode = 0; typeCode < section.getTypeCodeLimit(); typeCode++) {
      if (needsType(section, typeCode)) {
        int typeLevel = -1;
        tablesByType.add(new ArrayList<>());
        for (CubeTable table : tables) {
          if (table.typeCode() == typeCode) {
            tablesByType.getLast().add(table);
            typeLevel =
                table.cuboid().hasDimensions(requiredMask)
                    ? Math.max(typeLevel, table.cuboid().getLevel(Cuboid.TIME_AXIS))
                    : typeLevel;
          }
        }
        // Raw rows have all types, so they replace the tables of every type.
        finestLevel = Math.min(finestLevel, typeLevel);
      }
    }
    BitSet remaining = (BitSet) neededQuarters.clone();
    if (finestLevel >= 0) {
      BitSet quarters = (BitSet) neededQuarters.clone();
      quarters.and(findCoveredQuarters(section, finestLevel));
      remaining.andNot(quarters);
      for (List<CubeTable> typeTables : tablesByType) {
        BitSet typeQuarters = (BitSet) quarters.clone();
        if (finestLevel == TimeCells.QUARTER_LEVEL) {
          subtractFromDayCells(typeTables, typeQuarters, target);
        }
        coverQuarters(typeTables, typeQuarters, Adjustment.NONE, target);
      }
    }
    return listRanges(remaining);
  }

  /** Adds scans of the coarsest cells that make up quarters, which it clears. */
  private void coverQuarters(
      List<CubeTable> tables, BitSet quarters, Adjustment adjustment, List<Scan> target) {
    CubeSection section = tables.getFirst().section();
    for (int level = 0; !quarters.isEmpty(); level++) {
      BitSet levelQuarters =
          TimeCells.of(level, section.midnightQuarter()).selectWholeCells(quarters);
      if (adjustment.timeMs() == null) {
        levelQuarters.and(findCoveredQuarters(section, level));
      }
      if (!levelQuarters.isEmpty()) {
        quarters.andNot(levelQuarters);
        target.addAll(findBestPlan(tables, level, levelQuarters, conjuncts, 0, adjustment).scans());
      }
    }
  }

  /**
   * Where one bucket has most of a day's cell and finer tables are far larger, adds the whole cell,
   * subtracts the rest of it, and clears the bucket's part from quarters.
   */
  private void subtractFromDayCells(List<CubeTable> tables, BitSet quarters, List<Scan> target) {
    long dayRowCount = listCandidates(tables, 0, conjuncts).getFirst().rowCount();
    long hourRowCount = listCandidates(tables, 1, conjuncts).getFirst().rowCount();
    TimeCells cells = TimeCells.of(0, tables.getFirst().section().midnightQuarter());
    for (int cell = 0; cell < cells.getCellCount() && dayRowCount < hourRowCount; cell++) {
      int start = cells.getStartQuarter(cell);
      int end = cells.getStartQuarter(cell + 1);
      BitSet others = new BitSet();
      for (int quarter = start; quarter < end; quarter++) {
        others.set(
            quarter,
            !quarters.get(quarter) || bucketEndsMs[quarter] != bucketEndsMs[(start + end) / 2]);
      }
      int savedQuarterCount = end - start - 2 * others.cardinality();
      if (!others.isEmpty()
          && savedQuarterCount * hourRowCount > TimeCells.QUARTER_COUNT * dayRowCount * 3 / 2) {
        long timeMs = getStartMs(others.nextClearBit(start));
        BitSet whole = new BitSet();
        whole.set(start, end);
        whole.stream().filter(quarter -> !others.get(quarter)).forEach(quarters::clear);
        coverQuarters(tables, whole, new Adjustment(false, timeMs), target);
        coverQuarters(tables, others, new Adjustment(true, timeMs), target);
      }
    }
  }

  private BitSet findCoveredQuarters(CubeSection section, int level) {
    return coveredQuarters.computeIfAbsent(
        TimeCells.of(level, section.midnightQuarter()), this::computeCoveredQuarters);
  }

  /**
   * Compares reading the rows that meet parts with leaving some of them out, which may allow a much
   * smaller table, and subtracting the few rows that fail those.
   *
   * @param firstIndex the first of omissions that may be applied
   */
  private Plan findBestPlan(
      List<CubeTable> tables,
      int level,
      BitSet quarters,
      List<Conjunct> parts,
      int firstIndex,
      Adjustment adjustment) {
    Plan best = findBestTable(tables, level, quarters, parts, adjustment);
    for (int index = firstIndex; index < omissions.size() && isLarge(best); index++) {
      List<Conjunct> omittedParts = omissions.get(index);
      List<Conjunct> others = parts.stream().filter(part -> !omittedParts.contains(part)).toList();
      if (others.size() + omittedParts.size() != parts.size()
          || 2 * listCandidates(tables, level, others).getFirst().rowCount()
              > best.table().rowCount()) {
        continue;
      }
      List<Conjunct> failing = new ArrayList<>(others);
      failing.addFirst(
          new Conjunct(
              RowCondition.allOf(omittedParts.stream().map(Conjunct::condition).toList()).negate(),
              getRequiredMask(omittedParts)));
      Plan subtracted = findBestTable(tables, level, quarters, failing, adjustment.negate());
      if (subtracted.countRows() < best.countRows()) {
        Plan whole = findBestPlan(tables, level, quarters, others, index + 1, adjustment);
        if (whole.countRows() + subtracted.countRows() < best.countRows() * 3 / 4) {
          whole.scans().addAll(subtracted.scans());
          best = whole;
        }
      }
    }
    return best;
  }

  /** Lists each conjunct that needs more than the keys, and then those of one axis together. */
  private static List<List<Conjunct>> listOmissions(List<Conjunct> conjuncts, int keyMask) {
    List<List<Conjunct>> omissions = new ArrayList<>();
    Map<List<DimensionGroup>, List<Conjunct>> conjunctsByGroups = new LinkedHashMap<>();
    for (Conjunct conjunct : conjuncts) {
      if (!DimensionMask.containsAll(keyMask, conjunct.dimensionMask())) {
        omissions.add(List.of(conjunct));
        conjunctsByGroups
            .computeIfAbsent(
                conjunct.condition().getDimensions().stream()
                    .map(Dimension::getGroup)
                    .distinct()
                    .toList(),
                _ -> new ArrayList<>())
            .add(conjunct);
      }
    }
    conjunctsByGroups.values().stream().filter(group -> group.size() > 1).forEach(omissions::add);
    return omissions.subList(0, Math.min(omissions.size(), MAX_OMISSION_COUNT));
  }

  private Plan findBestTable(
      List<CubeTable> tables,
      int level,
      BitSet quarters,
      List<Conjunct> parts,
      Adjustment adjustment) {
    List<CubeTable> candidates = listCandidates(tables, level, parts);
    Plan best = planTable(candidates.getFirst(), quarters, parts, adjustment);
    for (CubeTable table : candidates.subList(1, candidates.size())) {
      if (!parts.isEmpty()
          && isLarge(best)
          && table.rowCount() < 3 * candidates.getFirst().rowCount()) {
        Plan plan = planTable(table, quarters, parts, adjustment);
        best = plan.countRows() < best.countRows() ? plan : best;
      }
    }
    return best;
  }

  private boolean isLarge(Plan plan) {
    page.selectEntry(plan.table().entry());
    return plan.countRows()
        > Math.min(
            MIN_COMPARED_ROW_COUNT,
            page.getHeight() > 1 ? plan.table().rowCount() / 2 : Long.MAX_VALUE);
  }

  /** Returns the first of tables, which ascend in size, that have enough detail. */
  private List<CubeTable> listCandidates(List<CubeTable> tables, int level, List<Conjunct> parts) {
    int requiredMask = getRequiredMask(parts);
    List<CubeTable> candidates = new ArrayList<>(MAX_COMPARED_TABLE_COUNT);
    for (int index = 0;
        index < tables.size() && candidates.size() < MAX_COMPARED_TABLE_COUNT;
        index++) {
      Cuboid cuboid = tables.get(index).cuboid();
      if (cuboid.hasDimensions(requiredMask) && cuboid.getLevel(Cuboid.TIME_AXIS) >= level) {
        candidates.add(tables.get(index));
      }
    }
    return candidates;
  }

  private Plan planTable(
      CubeTable table, BitSet quarters, List<Conjunct> parts, Adjustment adjustment) {
    BitSet cells = new BitSet();
    TimeCells timeCells = table.getCells();
    for (int cell = 0; cell < timeCells.getCellCount(); cell++) {
      cells.set(cell, quarters.get(timeCells.getStartQuarter(cell)));
    }
    List<Region> regions = new ArrayList<>();
    page.selectEntry(table.entry());
    parts.forEach(
        part ->
            regions.add(
                compiler.compileCondition(part.condition(), table, page, cells, adjustment)));
    if (cells.cardinality() < timeCells.getCellCount()) {
      regions.add(Region.Ranges.ofCodes(Cuboid.TIME_AXIS, cells));
    }
    return new Plan(
        table,
        CubeScan.create(
            table,
            page,
            Region.join(true, regions),
            adjustment,
            cells.nextSetBit(0),
            cells.length() - 1));
  }

  private int getRequiredMask(List<Conjunct> parts) {
    int mask = keyMask;
    for (Conjunct part : parts) {
      mask |= part.dimensionMask();
    }
    return mask;
  }

  private boolean needsType(CubeSection section, int typeCode) {
    boolean isNeeded = request.nonZeroMeasures().isEmpty();
    for (Measure measure : request.nonZeroMeasures()) {
      isNeeded |=
          measure == Measure.REVENUE_MICROS
              ? section.hasProperty(CubeSection.getRevenueBit(typeCode))
              : !measure.isCount() || measure.getTypeCode() == typeCode;
    }
    return isNeeded && section.hasProperty(CubeSection.getEventBit(typeCode));
  }

  /** Returns the quarter hours of those cells that lie within one bucket and within the range. */
  private BitSet computeCoveredQuarters(TimeCells cells) {
    BitSet quarters = new BitSet();
    for (int cell = 0; cell < cells.getCellCount(); cell++) {
      int endQuarter = cells.getStartQuarter(cell + 1);
      if (bucketEndsMs[cells.getStartQuarter(cell)] >= getStartMs(endQuarter)) {
        quarters.set(cells.getStartQuarter(cell), endQuarter);
      }
    }
    return quarters;
  }

  private List<TimeRange> listRanges(BitSet quarters) {
    List<TimeRange> ranges = new ArrayList<>();
    for (int quarter = quarters.nextSetBit(0);
        quarter >= 0;
        quarter = quarters.nextSetBit(quarter)) {
      long fromMs = Math.max(request.fromMs(), getStartMs(quarter));
      quarter = quarters.nextClearBit(quarter);
      ranges.add(new TimeRange(fromMs, Math.min(request.toMs(), getStartMs(quarter))));
    }
    return ranges;
  }

  private long getStartMs(int quarter) {
    return dayStartMs + quarter * TimeCells.QUARTER_MS;
  }

  /** Returns false only if no row at timeMs meets condition. */
  private static boolean mayHold(RowCondition condition, long timeMs) {
    if (condition instanceof RowCondition.Junction junction) {
      for (RowCondition operand : junction.operands()) {
        if (mayHold(operand, timeMs) != junction.requiresAll()) {
          return !junction.requiresAll();
        }
      }
      return junction.requiresAll();
    }
    return !(condition instanceof RowCondition.Times times) || times.predicate().test(timeMs);
  }
}
