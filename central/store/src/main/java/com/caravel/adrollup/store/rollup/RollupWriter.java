package com.caravel.adrollup.store.rollup;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.column.ByteOutput;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.column.TableLocation;
import com.caravel.adrollup.store.column.TableWriter;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.file.DataFileWriter;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.row.Grain;
import com.caravel.adrollup.store.segment.Columns;
import com.caravel.adrollup.store.segment.TableScan;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link RollupFile}. It builds each rollup of {@link Cuboid#LATTICE} from its smallest
 * parent, and keeps it only if it is several times smaller than that parent. A rollup in which a
 * sum overflows 64 bits is dropped, so queries use its parent. Not thread-safe.
 */
public final class RollupWriter implements Closeable {
  /** The minParentRows for which {@link Cuboid}'s event counts hold. They scale with it. */
  private static final int STANDARD_PARENT_ROWS = 256;

  /** A sorted run has up to this many groups per minParentRows; more would miss the CPU cache. */
  private static final long RUN_SIZE_FACTOR = 2600;

  /** The estimated heap use of one run in a merge, or of the buffers of one input file. */
  private static final int BYTES_PER_RUN = 200_000;

  /** Rollups other than billing's need a parent of this many times minParentRows. */
  private static final int BREAKDOWN_SIZE_FACTOR = 32;

  /** A build ends once its share of the row limit exceeds its share of the input by this much. */
  private static final double ABANDON_MARGIN = 0.15;

  /** The estimated heap use of one group of the time cell that is being aggregated. */
  private static final int BYTES_PER_CELL_GROUP = 160;

  /** The estimated heap use of one encoded row, with the spare capacity of its buffer. */
  private static final int BYTES_PER_ENCODED_ROW = 24;

  private final StoreDirectory directory;
  private final Dictionary dictionary;
  private final long minTimeMs;
  private final long maxTimeMs;
  private final int minParentRows;
  private final long memoryBytes;
  private final Runnable cancellationCheck;
  private final DataFileWriter file;
  private final ReadBuffers buffers;
  private final TableWriter table = new TableWriter(Columns.ROLLUP_COLUMN_COUNT, Integer.MAX_VALUE);
  private final CellAggregator aggregator = new CellAggregator();
  private final List<ScratchFile> scratchFiles = new ArrayList<>();
  private final Map<Cuboid, GroupingKey> groupingKeys = new HashMap<>();
  private final List<long[]> directoryEntries = new ArrayList<>();

  /**
   * The current section's rollups that can still be read, and those of them that are on the heap.
   */
  private final List<Rollup> parents = new ArrayList<>();

  private final List<Rollup> heapParents = new ArrayList<>();

  /**
   * Starts a file for rows with times in [minTimeMs, maxTimeMs].
   *
   * @param minParentRows the size of a parent below which it is not rolled up further
   * @param memoryBytes the heap limit of each of: one time cell, one table, and the cached parents
   * @param cancellationCheck runs before each time cell, and throws to end the build
   */
  public RollupWriter(
      StoreDirectory directory,
      Dictionary dictionary,
      long minTimeMs,
      long maxTimeMs,
      int minParentRows,
      long memoryBytes,
      Runnable cancellationCheck)
      throws IOException {
    this.cancellationCheck = cancellationCheck;
    this.directory = directory;
    this.dictionary = dictionary;
    this.minTimeMs = minTimeMs;
    this.maxTimeMs = maxTimeMs;
    this.minParentRows = Math.max(minParentRows, 1);
    this.memoryBytes = memoryBytes;
    buffers = createBuffers(memoryBytes);
    file = new DataFileWriter(directory, RollupFile.EXTENSION);
  }

  /** Returns buffers that keep each input file's blocks, which small sections share. */
  public static ReadBuffers createBuffers(long memoryBytes) {
    return new ReadBuffers((int) (memoryBytes / 2 / BYTES_PER_RUN));
  }

  /** Writes the rollups of the union of a section's inputs. */
  public void writeLattice(int sectionId, List<RollupInput> inputs) throws IOException {
    long eventCount = inputs.stream().mapToLong(input -> countRows(input.rawScans())).sum();
    if (eventCount < minParentRows) {
      return;
    }
    long spanMs = estimateBusySpanMs(inputs, eventCount);
    long scaledEventCount = eventCount * STANDARD_PARENT_ROWS / minParentRows;
    for (Cuboid cuboid : Cuboid.LATTICE) {
      long finerCellCount = Long.MAX_VALUE;
      for (Grain grain : Grain.ALL) {
        // With about as many cells as the last attempt, this one would give about the same rows.
        long cellCount = Math.ceilDiv(spanMs, grain.getWidthMs());
        if (2 * cellCount <= finerCellCount
            && cuboid.isExpectedToReduceRows(grain, scaledEventCount, spanMs)) {
          finerCellCount = cellCount;
          tryRollup(sectionId, cuboid, grain, inputs, eventCount);
        }
      }
    }
    releaseParents();
  }

  private void tryRollup(
      int sectionId, Cuboid cuboid, Grain grain, List<RollupInput> inputs, long eventCount)
      throws IOException {
    Rollup parent = Rollup.findSmallest(parents, cuboid.dimensionMask(), Grain.QUARTER_HOUR, grain);
    long parentRowCount = parent == null ? eventCount : parent.rows().getRowCount();
    if (parentRowCount
        >= (long) minParentRows * (cuboid.servesBilling() ? 1 : BREAKDOWN_SIZE_FACTOR)) {
      writeRollup(
          sectionId,
          cuboid,
          grain,
          selectSources(inputs, parent, cuboid.dimensionMask(), grain),
          parentRowCount / cuboid.getMinReduction(parent == null));
    }
  }

  /** Writes every {@link LongTermRollup} of the union of a section's inputs, whatever its size. */
  public void writeLongTermRollups(int sectionId, List<RollupInput> inputs) throws IOException {
    for (LongTermRollup rollup : LongTermRollup.ALL) {
      List<TableScan> sources = selectSources(inputs, null, rollup.dimensionMask(), rollup.grain());
      if (sources.isEmpty()) {
        return;
      }
      GroupingKey key = new GroupingKey(dictionary, rollup.dimensionMask(), false);
      TableLocation location;
      try {
        location =
            writeUnboundedTable(
                sources,
                key,
                rollup.grain(),
                Table.BLOCK_ROW_COUNT,
                memoryBytes / BYTES_PER_CELL_GROUP);
      } catch (ArithmeticException e) {
        // One row per source row cannot overflow.
        location = writeUnboundedTable(sources, key, rollup.grain(), 1, 0);
      }
      directoryEntries.add(
          RollupFile.createDirectoryEntry(
              sectionId, key, rollup.grain(), location.offset(), location));
    }
  }

  /** Completes, syncs and opens the file. */
  public RollupFile finishFile() throws IOException {
    directoryEntries.sort(Comparator.comparingLong(entry -> entry[Table.KEY_COLUMN]));
    TableLocation location =
        TableWriter.writeRows(file, RollupFile.DIRECTORY_COLUMN_COUNT, directoryEntries);
    return RollupFile.open(
        directory,
        file.finishFile(new RollupFile.Metadata(location, minTimeMs, maxTimeMs)),
        dictionary);
  }

  @Override
  public void close() throws IOException {
    try (file) {
      releaseParents();
    }
  }

  private void releaseParents() throws IOException {
    parents.clear();
    heapParents.clear();
    while (!scratchFiles.isEmpty()) {
      scratchFiles.removeLast().close();
    }
  }

  /** Estimates the length of time that holds the rows, ignoring a sparse tail of late ones. */
  private long estimateBusySpanMs(List<RollupInput> inputs, long eventCount) {
    List<TableScan> scans = inputs.stream().flatMap(input -> input.rawScans().stream()).toList();
    long firstMs = Long.MAX_VALUE;
    long lastMs = Long.MIN_VALUE;
    for (TableScan scan : scans) {
      if (2L * scan.getRowCount() * scans.size() >= eventCount) {
        int tailRowCount = scan.getRowCount() / 20;
        firstMs = Math.min(firstMs, scan.readTimeMs(buffers, tailRowCount));
        lastMs = Math.max(lastMs, scan.readTimeMs(buffers, scan.getRowCount() - 1 - tailRowCount));
      }
    }
    return lastMs - firstMs + 1;
  }

  /** Evicts the largest parents on the heap while they exceed the memory limit. */
  private void evictParents() {
    while (heapParents.stream().mapToLong(parent -> parent.rows().getRowCount()).sum()
        > memoryBytes / BYTES_PER_ENCODED_ROW) {
      Rollup largest =
          Collections.max(
              heapParents, Comparator.comparingInt(parent -> parent.rows().getRowCount()));
      heapParents.remove(largest);
      parents.remove(largest);
    }
  }

  /** Writes a rollup unless it is too large or overflows, and adds a copy of it to the parents. */
  private void writeRollup(
      int sectionId, Cuboid cuboid, Grain grain, List<TableScan> sources, long maxRowCount)
      throws IOException {
    boolean fitsHeap =
        Math.min(maxRowCount, countRows(sources)) <= memoryBytes / BYTES_PER_ENCODED_ROW;
    ByteOutput output = new ByteOutput();
    ScratchFile scratch = new ScratchFile(directory);
    scratchFiles.add(scratch);
    table.startTable(fitsHeap ? output : scratch.openSink());
    if (!aggregateUnlessOverflowing(sources, cuboid, grain, maxRowCount)) {
      scratchFiles.removeLast().close();
      return;
    }
    TableLocation location = table.finishTable();
    ByteSource copy =
        fitsHeap
            ? new ByteSource(
                "in memory",
                MemorySegment.ofArray(output.getBytes()),
                directory.corruptionListener())
            : scratch.mapTable(location);
    directoryEntries.add(
        RollupFile.createDirectoryEntry(
            sectionId, getGroupingKey(cuboid), grain, file.getPosition(), location));
    if (fitsHeap) {
      file.writeBytes(output.getBytes(), output.getLength());
    } else {
      file.writeBytes(copy.getBytes().asSlice(0, location.length()));
    }
    TableScan rows =
        RollupFile.createScan(
            Table.open(copy, location),
            dictionary,
            sectionId,
            sources.getFirst().getAdvertiser(),
            grain,
            cuboid.isSorted() ? cuboid.dimensionMask() : 0,
            minTimeMs,
            maxTimeMs);
    parents.add(new Rollup(cuboid.dimensionMask(), grain, rows));
    if (fitsHeap) {
      heapParents.add(parents.getLast());
      evictParents();
    }
  }

  private boolean aggregateUnlessOverflowing(
      List<TableScan> sources, Cuboid cuboid, Grain grain, long maxRowCount) throws IOException {
    try {
      return aggregateCells(sources, getGroupingKey(cuboid), grain, maxRowCount);
    } catch (ArithmeticException e) {
      return false;
    }
  }

  /** Appends each time cell's groups to the table; returns false if it would exceed maxRowCount. */
  private boolean aggregateCells(
      List<TableScan> sources, GroupingKey key, Grain grain, long maxRowCount) throws IOException {
    long totalRowCount = countRows(sources);
    int adTupleCode = readAdTupleCode(sources);
    for (CellCursor cells = new CellCursor(buffers, sources, grain); cells.advanceCell(); ) {
      if (!writeCell(cells, key, adTupleCode, maxRowCount)) {
        return false;
      }
      double progress = (double) cells.getVisitedRowCount() / totalRowCount;
      if (table.getRowCount() > maxRowCount * (progress + ABANDON_MARGIN)) {
        return false;
      }
    }
    return true;
  }

  private boolean writeCell(CellCursor cell, GroupingKey key, int adTupleCode, long maxRowCount)
      throws IOException {
    cancellationCheck.run();
    long maxGroupCount = memoryBytes / BYTES_PER_CELL_GROUP;
    if (key.isSorted()) {
      var limits =
          new SortedCellWriter.Limits(
              Math.min(maxGroupCount, RUN_SIZE_FACTOR * minParentRows),
              memoryBytes / BYTES_PER_RUN);
      return new SortedCellWriter(directory, limits, key, cell.getCellStartMs(), adTupleCode)
          .writeCell(cell.getCellRows(), aggregator, table, maxRowCount);
    }
    aggregator.startCell(key, Math.min(maxRowCount - table.getRowCount(), maxGroupCount));
    for (TableScan rows : cell.getCellRows()) {
      if (!aggregator.addRows(buffers, rows, 0, rows.getRowCount())) {
        return false;
      }
    }
    aggregator.writeGroups(cell.getCellStartMs(), adTupleCode, table);
    return true;
  }

  /**
   * Writes a table of any size straight to the file. A key gets another row whenever a step of
   * stepRowCount source rows leaves more than maxGroupCount groups in memory.
   */
  private TableLocation writeUnboundedTable(
      List<TableScan> sources, GroupingKey key, Grain grain, int stepRowCount, long maxGroupCount)
      throws IOException {

    int adTupleCode = readAdTupleCode(sources);
    table.startTable(file);
    for (CellCursor cells = new CellCursor(buffers, sources, grain); cells.advanceCell(); ) {
      aggregator.startCell(key, maxGroupCount);
      for (TableScan rows : cells.getCellRows()) {
        for (int start = 0; start < rows.getRowCount(); start += stepRowCount) {
          if (!aggregator.addRows(
              buffers, rows, start, Math.min(rows.getRowCount(), start + stepRowCount))) {
            aggregator.writeGroups(cells.getCellStartMs(), adTupleCode, table);
            aggregator.startCell(key, maxGroupCount);
          }
        }
      }
      aggregator.writeGroups(cells.getCellStartMs(), adTupleCode, table);
    }
    return table.finishTable();
  }

  private GroupingKey getGroupingKey(Cuboid cuboid) {
    return groupingKeys.computeIfAbsent(
        cuboid, _ -> new GroupingKey(dictionary, cuboid.dimensionMask(), cuboid.isSorted()));
  }

  /** Returns the code of some AD tuple that has the sources' advertiser. */
  private int readAdTupleCode(List<TableScan> sources) {
    int[] codes = new int[1];
    sources.getFirst().readTupleCodes(buffers, DimensionGroup.AD, 0, 1, codes);
    return codes[0];
  }

  private static long countRows(List<TableScan> scans) {
    long rowCount = 0;
    for (TableScan scan : scans) {
      rowCount += scan.getRowCount();
    }
    return rowCount;
  }

  /** Returns the fewest rows from which the rollup by dimensionMask and grain can be computed. */
  private static List<TableScan> selectSources(
      List<RollupInput> inputs, @Nullable Rollup parent, int dimensionMask, Grain grain) {
    List<TableScan> sources = new ArrayList<>();
    for (RollupInput input : inputs) {
      Rollup rollup =
          Rollup.findSmallest(input.rollups(), dimensionMask, Grain.QUARTER_HOUR, grain);
      sources.addAll(rollup == null ? input.rawScans() : List.of(rollup.rows()));
    }
    return parent != null && parent.rows().getRowCount() <= countRows(sources)
        ? List.of(parent.rows())
        : sources;
  }
}
