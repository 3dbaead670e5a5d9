package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.serving.table.BlockWriter;
import com.caravel.adrollup.serving.table.Rollup;
import com.caravel.adrollup.serving.table.TableSpec;
import com.caravel.adrollup.serving.table.TimeGrid;
import com.caravel.adrollup.store.CellGrid;
import com.caravel.adrollup.store.Grain;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rollups of one advertiser after another. Each rollup is summed from the smallest one
 * that covers it, depth first, so that only one chain of rollups is in scratch space. Not
 * thread-safe.
 */
final class SectionWriter {
  /** A small section's rollups are nearly as large as its base, so it gets up to this much more. */
  private static final long MAX_EXTRA_BYTES = 4 << 20;

  /** The types that together have at most this share of the entries get a base of their own. */
  private static final int RARE_TYPE_DIVISOR = 8;

  /** An iceberg has this share of its rollup's keys, between one leaf and this many. */
  private static final int ICEBERG_KEY_DIVISOR = 32;

  private static final int MAX_ICEBERG_LEAF_COUNT = 64;

  /** A partition has few publishers, so its iceberg is smaller than a leaf. */
  private static final int SMALL_ICEBERG_KEY_DIVISOR = 12;

  private static final int MIN_ICEBERG_KEY_COUNT = 128;
  private static final int MIN_KEYS_PER_ICEBERG_KEY = 6;

  /** A large parent is summed in hash tables first if it has this many times the entries. */
  private static final int MIN_COMBINED_RATIO = 2;

  private final TableSpec spec;
  private final RowLayout layout;
  private final Function<Boolean, RollupLattice> latticeFactory;
  private final Map<Boolean, RollupLattice> lattices = new HashMap<>();
  private final BuildLimits limits;
  private final BlockWriter writer;
  private final ScratchSpace scratch;
  private final RollupWriter rollupWriter;

  private final LargeRollupWriter largeWriter;
  private final DenseBuffer spare;
  private final ColumnBatch batch;
  private final RowCombiner combiner;

  /** By distance from the base rollup, the space for a rollup's rows. */
  private final Map<Integer, DenseBuffer> buffers = new HashMap<>();

  private final List<Rollup> rollups = new ArrayList<>();

  /** That of the current section. */
  private RollupLattice lattice;

  /** The rollups of one section besides its base. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Choice(
      SectionTotals section,
      TimeGrid dailyGrid,
      int[] dailySlots,
      RollupSizes sizes,
      RollupSelection selection,
      Map<Integer, List<Integer>> childIds) {}

  SectionWriter(
      TableSpec spec,
      RowLayout layout,
      Function<Boolean, RollupLattice> latticeFactory,
      BuildLimits limits,
      BlockWriter writer,
      ScratchSpace scratch,
      Executor helpers) {
    this.spec = spec;
    this.layout = layout;
    this.latticeFactory = latticeFactory;
    lattice = new RollupLattice(layout.axes);
    this.limits = limits;
    this.writer = writer;
    this.scratch = scratch;
    rollupWriter = new RollupWriter(layout, limits, writer);
    largeWriter = new LargeRollupWriter(layout, limits, writer, scratch, helpers);
    spare = new DenseBuffer(scratch, layout.stride);
    batch = new ColumnBatch(layout.stride);
    combiner = new RowCombiner(layout, spare);
  }

  /** Writes the section of {@code rows}, which it consumes. Returns the offset of its rollups. */
  long writeSection(RowSet rows, SectionTotals section) throws IOException {
    rollups.clear();
    boolean isSmall = rows.count() < limits.getMinRollupEntryCount(spec);
    int midnightQuarter =
        isSmall
            ? 0
            : CellGrid.findMidnightQuarter(
                limits.zones(), section.advertiser, Grain.DAY.getCellStart(spec.fromMs()));
    lattice =
        lattices.computeIfAbsent(
            midnightQuarter != 0 || (!isSmall && limits.zones().hasZone(section.advertiser)),
            latticeFactory);
    double budgetBytes = limits.bytesPerEvent() * section.eventCount;
    RowSet entries = writeRows(lattice.getBaseId(), rows, null, 0);
    if (entries.count() >= limits.getMinRollupEntryCount(spec) && budgetBytes > 0) {
      writeRareTypes(entries);
      TimeGrid dailyGrid =
          lattice.isDaily(0) ? new TimeGrid(midnightQuarter) : TimeGrid.QUARTER_HOURS;
      int[] dailySlots = new int[layout.typeCount * layout.cellCount];
      Arrays.setAll(
          dailySlots,
          slot ->
              slot
                  - slot % layout.cellCount
                  + dailyGrid.findEntryCell(spec, slot % layout.cellCount));
      RollupSizes sizes = new RollupSizes(lattice, layout, entries, dailySlots);
      RollupSelection selection =
          new RollupSelection(
              lattice, sizes, budgetBytes + Math.min(budgetBytes / 2, MAX_EXTRA_BYTES));
      List<Integer> ids = selection.chooseRollups();
      Map<Integer, List<Integer>> childIds =
          ids.stream().collect(Collectors.groupingBy(id -> findParent(id, ids, sizes)));
      writeChildren(
          lattice.getBaseId(),
          entries,
          new Choice(section, dailyGrid, dailySlots, sizes, selection, childIds),
          1);
    }
    releaseRows(entries);
    return writer.writeRows(rollups.stream().map(Rollup::toRow).toList());
  }

  /** Copies the base's rare event types, so that a report of only those reads few keys. */
  private void writeRareTypes(RowSet entries) throws IOException {
    long[] counts = new long[layout.typeCount];
    for (int index = 0; index < entries.countBatches(); index++) {
      long[] slots = batch.loadBatch(entries, index).columns[layout.keyWordCount];
      for (int row = 0; row < batch.getRowCount(); row++) {
        counts[layout.getTypeIndex(slots[row])]++;
      }
    }
    long rareCount = 0;
    long omittedTypeMask = 0;
    for (int typeIndex = 0; typeIndex < counts.length; typeIndex++) {
      if (rareCount + counts[typeIndex] <= entries.count() / RARE_TYPE_DIVISOR) {
        rareCount += counts[typeIndex];
      } else {
        omittedTypeMask |= 1L << typeIndex;
      }
    }
    if (rareCount > 0 && entries.count() >= (long) RARE_TYPE_DIVISOR * limits.leafKeyCount()) {
      long mask = omittedTypeMask;
      writeSubset(
          lattice.getBaseId(),
          entries,
          (columns, row) ->
              ((mask >>> layout.getTypeIndex(columns[layout.keyWordCount][row])) & 1) == 0,
          rareCount,
          1);
      rollups.add(rollups.removeLast().withOmissions(mask, Rollup.NO_OMITTED_SUMS));
    }
  }

  private int findParent(int id, List<Integer> ids, RollupSizes sizes) {
    return ids.stream()
        .filter(other -> other != id && lattice.coversRollup(other, id))
        .min(Comparator.comparingDouble(other -> sizes.entryCounts[other]))
        .orElse(lattice.getBaseId());
  }

  private void writeChildren(int id, RowSet entries, Choice choice, int level) throws IOException {
    for (int childId : choice.childIds().getOrDefault(id, List.of())) {

      HeavyKeys heavyKeys = createHeavyKeys(childId, choice);
      RowSet childEntries = writeChild(childId, id, entries, choice, heavyKeys, level);
      TimeGrid grid = lattice.isDaily(childId) ? choice.dailyGrid() : TimeGrid.QUARTER_HOURS;
      rollups.add(rollups.removeLast().withGrid(grid));
      if (heavyKeys != null
          && heavyKeys.getKeyCount() > 0
          && (long) MIN_KEYS_PER_ICEBERG_KEY * heavyKeys.getKeyCount()
              <= rollups.getLast().keyCount()) {
        writeSubset(
            childId,
            childEntries,
            heavyKeys.createPredicate(layout),
            heavyKeys.getEntryCount(),
            level + 1);
        rollups.add(
            rollups.removeLast().withOmissions(0, heavyKeys.listMaxOmittedSums()).withGrid(grid));
      }
      writeChildren(childId, childEntries, choice, level + 1);
      releaseRows(childEntries);
    }
  }

  /** Returns null if the rollup gets no iceberg. Its bounds need amounts that only add, and fit. */
  private @Nullable HeavyKeys createHeavyKeys(int id, Choice choice) {
    long maxEntryCount = choice.selection().getMaxIcebergEntryCount(id);
    if (maxEntryCount == 0
        || !choice.section().isNonNegative()
        || choice.section().hasCoarseSums()) {
      return null;
    }
    long allKeyCount = (long) choice.sizes().keyCounts[id];
    int minKeyCount =
        Math.clamp(
            allKeyCount / SMALL_ICEBERG_KEY_DIVISOR,
            Math.min(MIN_ICEBERG_KEY_COUNT, limits.leafKeyCount()),
            limits.leafKeyCount());
    int keyCount =
        Math.clamp(
            allKeyCount / ICEBERG_KEY_DIVISOR,
            minKeyCount,
            MAX_ICEBERG_LEAF_COUNT * limits.leafKeyCount());
    return new HeavyKeys(keyCount, maxEntryCount, choice.section());
  }

  /** Writes the {@code rowCount} rows of {@code source} that {@code predicate} accepts. */
  private void writeSubset(
      int id, RowSet source, RowSet.RowPredicate predicate, long rowCount, int level)
      throws IOException {
    if (rowCount <= limits.getMaxDenseRowCount(layout.stride)) {
      Rows rows = getBuffer(level).reserveRows(rowCount, 0);
      for (int index = 0, count = 0; index < source.countBatches(); index++) {
        long[][] columns = batch.loadBatch(source, index).columns;
        for (int row = 0; row < batch.getRowCount(); row++) {
          if (predicate.acceptsRow(columns, row)) {
            rows.setRow(count++, columns, row);
          }
        }
      }
      var _ = writeDense(id, rows, null);
      return;
    }
    List<PackedRows> subset = RowScatter.createTargets(1, layout, scratch);
    RowScatter scatter = new RowScatter(subset, layout.stride);
    int[] targets = new int[ColumnBatch.MAX_ROW_COUNT];
    for (int index = 0; index < source.countBatches(); index++) {
      long[][] columns = batch.loadBatch(source, index).columns;
      for (int row = 0; row < batch.getRowCount(); row++) {
        targets[row] = predicate.acceptsRow(columns, row) ? 0 : -1;
      }
      scatter.addRows(batch, targets);
    }
    scatter.flushBuffers();
    releaseRows(writeRows(id, subset.getFirst(), null, level));
  }

  /** Writes the rollup of {@code rows}, which it consumes, and returns its entries. */
  private RowSet writeRows(int id, RowSet rows, @Nullable HeavyKeys heavyKeys, int level)
      throws IOException {
    RowSet entries =
        rows instanceof Rows dense
            ? writeDense(id, dense, heavyKeys)
            : isLarge(rows)
                ? writeLarge(id, rows, KeyShortener.createIdentity(layout), heavyKeys)
                : writeDense(id, getBuffer(level).loadRows(rows), heavyKeys);
    releaseRows(rows);
    return entries;
  }

  /** Writes a rollup from the entries of its parent, and returns its own. */
  private RowSet writeChild(
      int id, int parentId, RowSet source, Choice choice, @Nullable HeavyKeys heavyKeys, int level)
      throws IOException {
    KeyShortener shortener =
        new KeyShortener(
            layout,
            lattice.depths[parentId],
            lattice.depths[id],
            lattice.isDaily(id) ? choice.dailySlots() : new int[0]);
    long expectedCount = Math.min(source.count(), (long) choice.sizes().entryCounts[id]);
    if (!isLarge(source)) {
      combiner.clearRows(getBuffer(level), expectedCount);
      for (int index = 0; index < source.countBatches(); index++) {
        combiner.addBatch(shortener.shortenKeys(batch.loadBatch(source, index)));
      }
      return writeDense(id, combiner.getRows(), heavyKeys);
    }
    // The parent's entries of one band are adjacent, so equal keys meet soon if the child has its
    // axis.
    boolean keepsBands = findFirstAxis(id) == findFirstAxis(parentId);
    return MIN_COMBINED_RATIO * expectedCount <= source.count()
            && (keepsBands
                || expectedCount <= MIN_COMBINED_RATIO * limits.getMaxDenseRowCount(layout.stride))
        ? writeRows(id, largeWriter.combineRows(source, shortener, expectedCount), heavyKeys, level)
        : writeLarge(id, source, shortener, heavyKeys);
  }

  private int findFirstAxis(int id) {
    return (int) Arrays.stream(lattice.depths[id]).takeWhile(depth -> depth == 0).count();
  }

  private boolean isLarge(RowSet rows) {
    return rows instanceof PackedRows && rows.count() > limits.getMaxDenseRowCount(layout.stride);
  }

  private RowSet writeLarge(
      int id, RowSet source, KeyShortener shortener, @Nullable HeavyKeys heavyKeys)
      throws IOException {
    LargeRollupWriter.Result result =
        largeWriter.writeRollup(lattice.listDepths(id), source, shortener, heavyKeys);
    rollups.add(result.rollup());
    return result.entries();
  }

  /** Returns the rollup's entries, which replace {@code rows}. */
  private Rows writeDense(int id, Rows rows, @Nullable HeavyKeys heavyKeys) throws IOException {
    List<Integer> depths = lattice.listDepths(id);
    TileCutter cutter = new TileCutter(layout, depths, limits.tileKeyCount());
    RollupWriter.Leaves leaves =
        rollupWriter.writeLeaves(cutter, 0, rows, spare.reserveRows(rows.count(), 0), heavyKeys);
    rollups.add(
        new Rollup(
            writer.writeRows(leaves.indexRows()),
            leaves.keyCount(),
            leaves.entryCount(),
            0,
            Rollup.NO_OMITTED_SUMS,
            depths));
    return rows.sliceRows(0, leaves.entryCount());
  }

  private DenseBuffer getBuffer(int level) {
    return buffers.computeIfAbsent(level, _ -> new DenseBuffer(scratch, layout.stride));
  }

  private static void releaseRows(RowSet rows) {
    if (rows instanceof PackedRows packed) {
      packed.releaseRows();
    }
  }
}
