package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.engine.result.LongIndex;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.serving.table.Axis;
import com.caravel.adrollup.serving.table.Block;
import com.caravel.adrollup.serving.table.BlockWriter;
import com.caravel.adrollup.serving.table.Section;
import com.caravel.adrollup.serving.table.ServingTable;
import com.caravel.adrollup.serving.table.StoredSum;
import com.caravel.adrollup.serving.table.TableFile;
import com.caravel.adrollup.serving.table.TableMetadata;
import com.caravel.adrollup.serving.table.TableSpec;
import com.caravel.adrollup.serving.table.TupleList;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Builds a {@link TableFile}. Rows are staged with provisional codes. When all have arrived, the
 * dictionaries are sorted, the rows are ordered by advertiser, and each section is written tile by
 * tile. The heap holds the dictionaries and one tile. Methods block, and calls must not overlap.
 * Closing it before {@link #finishTable} deletes the file.
 */
public final class TableFileBuilder implements Closeable {
  /** A staged block has these two columns, then one for each axis, then the input's sums. */
  private static final int ADVERTISER_COLUMN = 0;

  private static final int SLOT_COLUMN = 1;
  private static final int FIRST_AXIS_COLUMN = 2;

  /** Values rarely repeat if an axis has this many tuples, and this share of the events. */
  private static final int MIN_UNIQUE_TUPLE_COUNT = 1 << 17;

  private static final double MIN_UNIQUE_SHARE = 0.75;

  /** The union of a dimension with more values would evict those of the built-in ones. */
  private static final int MAX_DECLARED_VALUE_COUNT = 1 << 17;

  private final Disk disk;
  private final String path;
  private final TableSpec spec;
  private final BuildLimits limits;
  private final List<Axis> axes;
  private final List<TupleInterner> interners = new ArrayList<>();
  private final ScratchSpace scratch;
  private final Executor helpers;
  private final PackedRows stagedRows;
  private final PackedRows.Codec stagingCodec = new PackedRows.Codec(0);
  private final LongIndex advertisers = new LongIndex();
  private final List<SectionTotals> totals = new ArrayList<>();
  private long eventCount;
  private boolean finished;

  /**
   * Creates a builder of the file at {@code path}, whose directory must exist.
   *
   * @param helpers runs parts of a large build on other threads, or drops them
   */
  public TableFileBuilder(
      Disk disk, String path, TableSpec spec, BuildLimits limits, Executor helpers) {
    this(disk, path, spec, limits, helpers, new AtomicLong(Long.MAX_VALUE));
  }

  /**
   * Creates a builder that takes its native memory from {@code freeNodeBytes}, which it shares with
   * others.
   */
  public TableFileBuilder(
      Disk disk,
      String path,
      TableSpec spec,
      BuildLimits limits,
      Executor helpers,
      AtomicLong freeNodeBytes) {
    this.helpers = helpers;
    this.disk = disk;
    this.path = path;
    this.spec = spec;
    this.limits = limits;
    axes = Axis.listAxes(spec.dimensions());
    axes.forEach(_ -> interners.add(new TupleInterner()));
    scratch = new ScratchSpace(disk, path + ".tmp", limits.maxRowBytes(), freeNodeBytes);
    stagedRows = new PackedRows(new BlockStore(scratch), 0, FIRST_AXIS_COLUMN + axes.size());
  }

  public void addRows(InputRows rows) throws IOException {
    stageRows(rows, createTupleIds(rows.tuples().subList(1, rows.tuples().size())));
  }

  /**
   * Adds the events of those advertisers of {@code table} that {@code isSelected} accepts. It must
   * have this table's dimensions, and they no coarse sums.
   */
  public void addTable(ServingTable table, LongPredicate isSelected) throws IOException {
    BaseReader reader = new BaseReader((TableFile) table);
    int[][] tupleIds = createTupleIds(reader.listDictionaries());
    for (Section section : ((TableFile) table).listSections(null)) {
      if (isSelected.test(section.advertiser())) {
        SectionTotals sectionTotals = totals.get(findSection(section.advertiser()));
        double magnitude = sectionTotals.magnitude;
        reader.readSection(section, rows -> stageRows(rows, tupleIds));
        // Amounts of opposite signs have cancelled in its entries.
        sectionTotals.magnitude = magnitude + section.magnitude();
        sectionTotals.addFlags(section);
      }
    }
  }

  /**
   * Returns for each axis an array for the ids of its {@code tuples}, which are interned on first
   * use.
   */
  private static int[][] createTupleIds(List<TupleList> tuples) {
    int[][] tupleIds = tuples.stream().map(list -> new int[list.size()]).toArray(int[][]::new);
    Arrays.stream(tupleIds).forEach(ids -> Arrays.fill(ids, -1));
    return tupleIds;
  }

  private void stageRows(InputRows rows, int[][] tupleIds) throws IOException {
    eventCount += Arrays.stream(rows.sums()[0], 0, rows.rowCount()).sum();
    int[] sections = Arrays.stream(rows.listAdvertisers()).mapToInt(this::findSection).toArray();
    int blockSize = Math.min(PackedRows.MAX_BLOCK_ROW_COUNT, rows.rowCount());
    int firstSumColumn = FIRST_AXIS_COLUMN + axes.size();
    long[][] columns = new long[firstSumColumn + rows.sums().length][blockSize];
    int firstCell = InputRows.findCell(spec.fromMs());
    int cellCount = spec.countCells();
    for (int start = 0; start < rows.rowCount(); start += blockSize) {
      int count = Math.min(blockSize, rows.rowCount() - start);
      for (int index = 0; index < count; index++) {
        int row = start + index;
        int typeIndex = rows.getTypeCodes()[row];
        int section = sections[rows.keys()[0][row]];
        int cell = rows.getCells()[row] - firstCell;
        if (cell < 0 || cell >= cellCount) {
          throw new IllegalArgumentException(
              "A row in cell=%d is outside the span of %s".formatted(cell, spec));
        }
        totals.get(section).addRow(rows.sums(), row, typeIndex);
        columns[ADVERTISER_COLUMN][index] = section;
        columns[SLOT_COLUMN][index] = (long) typeIndex * cellCount + cell;
      }
      for (int axis = 0; axis < axes.size(); axis++) {
        interners
            .get(axis)
            .internColumn(
                rows.tuples().get(axis + 1),
                tupleIds[axis],
                rows.keys()[axis + 1],
                start,
                count,
                columns[FIRST_AXIS_COLUMN + axis]);
      }
      for (int sum = 0; sum < rows.sums().length; sum++) {
        System.arraycopy(rows.sums()[sum], start, columns[firstSumColumn + sum], 0, count);
      }
      stagingCodec.writeColumns(columns, count, stagedRows);
    }
    checkDictionaries(/* isComplete= */ false);
  }

  /**
   * Completes the file and syncs its contents, but not its directory.
   *
   * @param attachment any bytes to keep with the table, such as the digests that it stands for
   */
  public void finishTable(byte[] attachment) throws IOException {
    for (SectionTotals section : totals) {
      if (section.magnitude >= StoredSum.MAX_MAGNITUDE) {
        throw new TableTooLargeException(
            "The absolute amounts of advertiser=%d total %g, expected less than %g"
                .formatted(section.advertiser, section.magnitude, StoredSum.MAX_MAGNITUDE),
            null,
            false);
      }
    }
    checkDictionaries(/* isComplete= */ true);
    try (DiskFile file = disk.create(path)) {
      FileSink sink = new FileSink(file);
      TableFile.writeFooter(writeContents(new BlockWriter(sink), attachment), sink);
      sink.syncFile();
    }
    finished = true;
  }

  @Override
  public void close() throws IOException {
    scratch.close();
    if (!finished) {
      disk.delete(path);
    }
  }

  private int findSection(long advertiser) {
    int section = advertisers.internKey(advertiser);
    if (section == totals.size()) {
      totals.add(new SectionTotals(advertiser));
    }
    return section;
  }

  /**
   * Refuses dictionaries that exceed the heap, and values that rarely repeat. No node could merge
   * those of many days, and they would make the base as large as the events.
   */
  private void checkDictionaries(boolean isComplete) throws TableTooLargeException {
    List<TupleList> lists = interners.stream().map(TupleInterner::getTuples).toList();
    for (int axis = 0; axis < axes.size(); axis++) {
      if (axes.get(axis).isDeclared() && lists.get(axis).size() > MAX_DECLARED_VALUE_COUNT) {
        Dimension dimension = axes.get(axis).dimensions().getFirst();
        throw new TableTooLargeException(
            "%s has valueCount=%d, expected at most %d"
                .formatted(dimension, lists.get(axis).size(), MAX_DECLARED_VALUE_COUNT),
            dimension,
            false);
      }
    }
    long byteCount = lists.stream().mapToLong(TupleList::getByteCount).sum();
    Optional<TupleList> largest =
        lists.stream().max(Comparator.comparingInt(TupleList::getByteCount));
    int tupleCount = largest.map(TupleList::size).orElse(0);
    boolean rarelyRepeat =
        tupleCount >= Math.max(MIN_UNIQUE_TUPLE_COUNT, MIN_UNIQUE_SHARE * eventCount);
    if (byteCount > limits.maxDictionaryBytes() || (isComplete && rarelyRepeat)) {
      Dimension dimension = axes.get(lists.indexOf(largest.orElseThrow())).dimensions().getLast();
      boolean isOmittable =
          spec.partition().count() == 1 || dimension != spec.partition().dimension();
      if (isOmittable || byteCount > limits.maxDictionaryBytes()) {
        throw new TableTooLargeException(
            "%s has tupleCount=%d in eventCount=%d, and all values take %d of maxDictionaryBytes=%d"
                .formatted(
                    dimension, tupleCount, eventCount, byteCount, limits.maxDictionaryBytes()),
            isOmittable ? dimension : null,
            !rarelyRepeat || !isOmittable);
      }
    }
  }

  private TableMetadata writeContents(BlockWriter writer, byte[] attachment) throws IOException {
    List<AxisCodes> codes = new ArrayList<>();
    for (Axis axis : axes) {
      codes.add(new AxisCodes(axis, interners.removeFirst().getTuples(), writer));
    }
    List<StoredSum> sums = listSums();
    int typeCount =
        totals.stream()
            .mapToInt(section -> section.maxTypeCode + 1)
            .reduce(EventType.BUILT_IN_COUNT, Math::max);
    RowLayout layout = new RowLayout(codes, typeCount, spec.countCells(), sums);
    List<? extends RowSet> rows =
        stagedRows.count() > limits.getMaxDenseRowCount(layout.stride)
            ? packSections(layout)
            : sortSections(layout);
    stagedRows.releaseRows();
    long minRowCount = limits.getMinRollupEntryCount(spec);
    boolean hasOnlyBases = totals.stream().allMatch(section -> section.rowCount < minRowCount);
    Function<Boolean, RollupLattice> lattices =
        hasLocalDays ->
            hasOnlyBases
                ? new RollupLattice(codes)
                : new RollupLattice(axes, codes, findPartitionAxis(), hasLocalDays);
    SectionWriter sectionWriter =
        new SectionWriter(spec, layout, lattices, limits, writer, scratch, helpers);
    List<Section> sections = new ArrayList<>();
    for (int index = 0; index < totals.size(); index++) {
      SectionTotals section = totals.get(index);
      sections.add(section.toSection(sectionWriter.writeSection(rows.get(index), section)));
    }
    sections.sort(Comparator.comparingLong(Section::advertiser));
    return new TableMetadata(
        spec,
        axes,
        IntStream.range(0, typeCount).mapToObj(EventType::fromCode).toList(),
        sums,
        codes.stream().map(axis -> axis.locations).toList(),
        writer.writeRows(sections.stream().map(Section::toRow).toList()),
        writer.writeBlock(new long[0][], 0, attachment, attachment.length));
  }

  /** Returns the exact sums, then the coarse ones if any section needs those. */
  private List<StoredSum> listSums() {
    int usedMask =
        totals.stream()
            .mapToInt(section -> section.usedSumMask)
            .reduce(0, (left, right) -> left | right);
    List<StoredSum> exact =
        IntStream.range(0, StoredSum.MAX_COUNT)
            .filter(number -> number < StoredSum.BUILT_IN_COUNT || ((usedMask >>> number) & 1) != 0)
            .mapToObj(number -> new StoredSum(number, false))
            .toList();
    return totals.stream().noneMatch(SectionTotals::hasCoarseSums)
        ? exact
        : Stream.concat(
                exact.stream(),
                exact.stream().skip(1).map(sum -> new StoredSum(sum.number(), true)))
            .toList();
  }

  /**
   * Returns the axis that all reports of this table read, or -1. Those without publishers read the
   * summary of a table that is partitioned by them.
   */
  private int findPartitionAxis() {
    boolean hasSummary =
        spec.partition().count() > 1 && spec.partition().dimension() == Dimension.PUBLISHER;
    return IntStream.range(0, hasSummary ? axes.size() : 0)
        .filter(axis -> axes.get(axis).dimensions().contains(spec.partition().dimension()))
        .findFirst()
        .orElse(-1);
  }

  /** Returns the dense rows of each of {@link #totals}. */
  private List<Rows> sortSections(RowLayout layout) throws IOException {
    Rows rows = Rows.allocateRows(scratch, layout.stride, stagedRows.count());
    List<Rows> sections = new ArrayList<>();
    long start = 0;
    for (SectionTotals section : totals) {
      sections.add(rows.sliceRows(start, start + section.rowCount));
      start += section.rowCount;
    }
    long[] cursors = new long[totals.size()];
    StagedReader reader = new StagedReader(layout);
    for (int index = 0; index < stagedRows.countBatches(); index++) {
      ColumnBatch batch = reader.readBatch(index);
      for (int row = 0; row < batch.getRowCount(); row++) {
        int section = reader.sections[row];
        sections.get(section).setRow(cursors[section]++, batch.columns, row);
      }
    }
    return sections;
  }

  /** Returns the packed rows of each of {@link #totals}. */
  private List<PackedRows> packSections(RowLayout layout) throws IOException {
    List<PackedRows> sections = RowScatter.createTargets(totals.size(), layout, scratch);
    SharedTasks.runAll(
        helpers,
        stagedRows.countBatches(),
        tasks -> {
          StagedReader reader = new StagedReader(layout);
          RowScatter scatter = new RowScatter(sections, layout.stride);
          for (int index = tasks.getAsInt(); index >= 0; index = tasks.getAsInt()) {
            scatter.addRows(reader.readBatch(index), reader.sections);
          }
          scatter.flushBuffers();
        });
    return sections;
  }

  /** Gives staged rows their final codes. Not thread-safe. */
  private final class StagedReader {
    /** The section of each row of the last batch. */
    final int[] sections = new int[ColumnBatch.MAX_ROW_COUNT];

    private final RowLayout layout;
    private final Block block = new Block();
    private final int[] ids = new int[ColumnBatch.MAX_ROW_COUNT];
    private final ColumnBatch batch;

    StagedReader(RowLayout layout) {
      this.layout = layout;
      batch = new ColumnBatch(layout.stride);
    }

    ColumnBatch readBatch(int index) {
      int count = stagedRows.loadBlock(index, block).getRowCount();
      batch.setRowCount(count);
      block.readInts(ADVERTISER_COLUMN, sections);
      for (int word = 0; word < layout.stride; word++) {
        int sum = word - layout.keyWordCount - 1;
        if (word < layout.keyWordCount) {
          readKeys(word, count, batch.columns[word]);
        } else if (sum < 0) {
          block.readLongs(SLOT_COLUMN, 0, count, batch.columns[word]);
        } else {
          readSums(layout.sums.get(sum), count, batch.columns[word]);
        }
      }
      return batch;
    }

    private void readSums(StoredSum sum, int count, long[] words) {
      int column = FIRST_AXIS_COLUMN + axes.size() + sum.number();
      if (column >= block.getColumnCount()) {
        Arrays.fill(words, 0, count, 0);
        return;
      }
      block.readLongs(column, 0, count, words);
      for (int row = 0; sum.coarse() && row < count; row++) {
        words[row] = totals.get(sections[row]).hasCoarseSums() ? sum.convertValue(words[row]) : 0;
      }
    }

    private void readKeys(int word, int count, long[] words) {
      Arrays.fill(words, 0, count, 0);
      for (int axis = 0; axis < axes.size(); axis++) {
        if (layout.getWord(axis) == word) {
          block.readInts(FIRST_AXIS_COLUMN + axis, ids);
          int[] codesById = layout.axes.get(axis).codesById;
          for (int row = 0; row < count; row++) {
            words[row] = layout.setCode(words[row], axis, codesById[ids[row]]);
          }
        }
      }
    }
  }
}
