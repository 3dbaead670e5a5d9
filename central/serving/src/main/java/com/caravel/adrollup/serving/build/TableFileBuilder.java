package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.engine.result.LongIndex;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.serving.table.Axis;
import com.caravel.adrollup.serving.table.Block;
import com.caravel.adrollup.serving.table.BlockWriter;
import com.caravel.adrollup.serving.table.Section;
import com.caravel.adrollup.serving.table.SumSpec;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Builds a {@link TableFile}. Rows are staged with provisional codes. When all have arrived, the
 * dictionaries are sorted, the rows are ordered by advertiser, and each section is written tile by
 * tile. The heap holds the dictionaries and one tile. Methods block, and calls must not overlap.
 * Closing it before {@link #finishTable} deletes the file.
 */
public final class TableFileBuilder implements Closeable {
  private static final List<EventType> TYPES = EventType.BUILT_IN;

  /** The exact sums, then the coarse ones. */
  private static final List<SumSpec> ALL_SUMS =
      Stream.concat(
              SumSpec.INPUT_SUMS.stream().map(sum -> new SumSpec(sum, false)),
              SumSpec.INPUT_SUMS.stream()
                  .filter(Metric::isAmount)
                  .map(sum -> new SumSpec(sum, true)))
          .toList();

  /** A staged block has these two columns, then one for each axis, then {@link #ALL_SUMS}. */
  private static final int ADVERTISER_COLUMN = 0;

  private static final int SLOT_COLUMN = 1;
  private static final int FIRST_AXIS_COLUMN = 2;

  private final Disk disk;
  private final String path;
  private final TableSpec spec;
  private final BuildLimits limits;
  private final List<Axis> axes;
  private final List<TupleInterner> interners = new ArrayList<>();
  private final ScratchSpace scratch;
  private final StagedRows stagedRows;
  private final LongIndex advertisers = new LongIndex();
  private final List<SectionTotals> totals = new ArrayList<>();
  private boolean finished;

  /** Creates a builder of the file at {@code path}, whose directory must exist. */
  public TableFileBuilder(Disk disk, String path, TableSpec spec, BuildLimits limits) {
    this.disk = disk;
    this.path = path;
    this.spec = spec;
    this.limits = limits;
    axes = Axis.listAxes(spec.dimensions());
    axes.forEach(_ -> interners.add(new TupleInterner()));
    scratch = new ScratchSpace(disk, path + ".tmp", limits.maxRowBytes());
    stagedRows = new StagedRows(scratch);
  }

  public void addRows(InputRows rows) throws IOException {
    int[][] tupleIds = new int[axes.size()][];
    Arrays.setAll(tupleIds, axis -> interners.get(axis).internTuples(rows.tuples().get(axis + 1)));
    checkDictionarySize();
    int[] sections = Arrays.stream(rows.listAdvertisers()).mapToInt(this::findSection).toArray();
    int blockSize = Math.min(StagedRows.MAX_BLOCK_ROW_COUNT, rows.rowCount());
    int firstSumColumn = FIRST_AXIS_COLUMN + axes.size();
    long[][] columns = new long[firstSumColumn + ALL_SUMS.size()][blockSize];
    int firstCell = InputRows.findCell(spec.fromMs());
    int cellCount = spec.countCells();
    for (int start = 0; start < rows.rowCount(); start += blockSize) {
      int count = Math.min(blockSize, rows.rowCount() - start);
      for (int index = 0; index < count; index++) {
        int row = start + index;
        int typeIndex = rows.getTypeCodes()[row];
        int section = sections[rows.keys()[0][row]];
        int cell = rows.getCells()[row] - firstCell;
        if (cell < 0 || cell >= cellCount || typeIndex >= TYPES.size()) {
          throw new IllegalArgumentException(
              "A row of typeCode=%d in cell=%d is outside the span or the types of %s"
                  .formatted(typeIndex, cell, spec));
        }
        totals.get(section).addRow(rows.sums(), row, typeIndex);
        columns[ADVERTISER_COLUMN][index] = section;
        columns[SLOT_COLUMN][index] = (long) typeIndex * cellCount + cell;
      }
      for (int axis = 0; axis < axes.size(); axis++) {
        for (int index = 0; index < count; index++) {
          columns[FIRST_AXIS_COLUMN + axis][index] =
              tupleIds[axis][rows.keys()[axis + 1][start + index]];
        }
      }
      for (int sum = 0; sum < ALL_SUMS.size(); sum++) {
        long[] values = rows.sums()[SumSpec.INPUT_SUMS.indexOf(ALL_SUMS.get(sum).metric())];
        boolean isCoarse = ALL_SUMS.get(sum).coarse();
        for (int index = 0; index < count; index++) {
          long value = values[start + index];
          columns[firstSumColumn + sum][index] = isCoarse ? SumSpec.toCoarseValue(value) : value;
        }
      }
      stagedRows.addBlock(columns, count);
    }
  }

  /**
   * Completes the file and syncs its contents, but not its directory.
   *
   * @param attachment any bytes to keep with the table, such as the digests that it stands for
   */
  public void finishTable(byte[] attachment) throws IOException {
    for (SectionTotals section : totals) {
      if (section.magnitude >= SumSpec.MAX_MAGNITUDE) {
        throw new TableTooLargeException(
            "The absolute amounts of advertiser=%d total %g, expected less than %g"
                .formatted(section.advertiser, section.magnitude, SumSpec.MAX_MAGNITUDE));
      }
    }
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

  private void checkDictionarySize() throws TableTooLargeException {
    long byteCount =
        interners.stream().map(TupleInterner::getTuples).mapToLong(TupleList::getByteCount).sum();
    if (byteCount > limits.maxDictionaryBytes()) {
      throw new TableTooLargeException(
          "The distinct values of table %s exceed maxDictionaryBytes=%d"
              .formatted(path, limits.maxDictionaryBytes()));
    }
  }

  private TableMetadata writeContents(BlockWriter writer, byte[] attachment) throws IOException {
    List<AxisCodes> codes = new ArrayList<>();
    for (Axis axis : axes) {
      codes.add(new AxisCodes(axis, interners.removeFirst().getTuples(), writer));
    }
    boolean hasCoarseSums = totals.stream().anyMatch(SectionTotals::hasCoarseSums);
    List<SumSpec> sums = ALL_SUMS.stream().filter(sum -> hasCoarseSums || !sum.coarse()).toList();
    RowLayout layout = new RowLayout(codes, TYPES.size(), spec.countCells(), sums.size());
    Rows rows = sortByAdvertiser(layout);
    RollupLattice lattice = new RollupLattice(codes, findPartitionAxis());
    SectionWriter sectionWriter = new SectionWriter(layout, lattice, limits, writer, scratch);
    List<Section> sections = new ArrayList<>();
    long start = 0;
    for (SectionTotals section : totals) {
      Rows sectionRows = rows.sliceRows(start, start + section.rowCount);
      sections.add(section.toSection(sectionWriter.writeSection(sectionRows, section)));
      start += section.rowCount;
    }
    sections.sort(Comparator.comparingLong(Section::advertiser));
    return new TableMetadata(
        spec,
        axes,
        TYPES,
        sums,
        codes.stream().map(axis -> axis.locations).toList(),
        writer.writeRows(sections.stream().map(Section::toRow).toList()),
        writer.writeBlock(new long[0][], 0, attachment, attachment.length));
  }

  /** Returns the axis that divides this table from others, or -1. */
  private int findPartitionAxis() {
    return IntStream.range(0, spec.partition().count() > 1 ? axes.size() : 0)
        .filter(axis -> axes.get(axis).dimensions().contains(spec.partition().dimension()))
        .findFirst()
        .orElse(-1);
  }

  /** Returns the staged rows with their final codes, in the order of {@link #totals}. */
  private Rows sortByAdvertiser(RowLayout layout) throws IOException {
    long[] cursors = new long[totals.size() + 1];
    for (int section = 0; section < totals.size(); section++) {
      cursors[section + 1] = cursors[section] + totals.get(section).rowCount;
    }
    Rows rows = Rows.allocateRows(scratch, layout.stride, cursors[totals.size()]);
    stagedRows.drainBlocks(block -> copyBlock(block, layout, cursors, rows));
    return rows;
  }

  private void copyBlock(Block block, RowLayout layout, long[] cursors, Rows target) {
    int count = block.getRowCount();
    long[][] words = new long[layout.stride][];
    Arrays.setAll(words, word -> word < layout.keyWordCount ? new long[count] : new long[0]);
    for (int axis = 0; axis < axes.size(); axis++) {
      long[] ids = block.readColumn(FIRST_AXIS_COLUMN + axis);
      long[] keyWords = words[layout.getWord(axis)];
      int[] codesById = layout.axes.get(axis).codesById;
      for (int row = 0; row < count; row++) {
        keyWords[row] = layout.setCode(keyWords[row], axis, codesById[(int) ids[row]]);
      }
    }
    words[layout.keyWordCount] = block.readColumn(SLOT_COLUMN);
    for (int sum = 0; sum < layout.sumCount; sum++) {
      words[layout.keyWordCount + 1 + sum] =
          block.readColumn(FIRST_AXIS_COLUMN + axes.size() + sum);
    }
    long[] sections = block.readColumn(ADVERTISER_COLUMN);
    int exactWordCount = layout.keyWordCount + 1 + SumSpec.INPUT_SUMS.size();
    for (int row = 0; row < count; row++) {
      int section = (int) sections[row];
      long targetRow = cursors[section]++;
      // New scratch space holds zeros, which a section without coarse sums keeps.
      int wordCount = totals.get(section).hasCoarseSums() ? layout.stride : exactWordCount;
      for (int word = 0; word < wordCount; word++) {
        target.setWord(targetRow, word, words[word][row]);
      }
    }
  }
}
