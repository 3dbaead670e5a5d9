package com.caravel.adrollup.store.rollup;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.CellGrid;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.column.TableLocation;
import com.caravel.adrollup.store.column.TableWriter;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.DataFileWriter;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.segment.ColumnList;
import com.caravel.adrollup.store.segment.Columns;
import com.caravel.adrollup.store.segment.TableScan;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Writes a {@link RollupFile} of {@link LongTermRollup}s. Not thread-safe. */
public final class RollupWriter implements Closeable {
  /** The estimated heap use of the buffers of one input file. */
  private static final int BYTES_PER_RUN = 200_000;

  /** The estimated heap use of one group of the time cell that is being aggregated. */
  private static final int BYTES_PER_CELL_GROUP = 160;

  private static final int BYTES_PER_DECLARED_SUM = 20;

  private final StoreDirectory directory;
  private final Dictionary dictionary;
  private final long minTimeMs;
  private final long maxTimeMs;

  private final long memoryBytes;

  private final DataFileWriter file;
  private final ReadBuffers buffers;
  private final List<Measure> declaredMeasures;
  private final TableWriter builtInTable;
  private final TableWriter declaredTable;
  private final List<DimensionGroup> droppedGroups;
  private final CellAggregator aggregator;

  private final List<long[]> directoryEntries = new ArrayList<>();
  private final Map<DimensionGroup, List<long[]>> declaredEntries = new TreeMap<>();

  /**
   * Starts a file for rows with times in [minTimeMs, maxTimeMs]. One time cell may take
   * memoryBytes.
   *
   * @param measures include all that the inputs have
   * @param groups the declared dimensions that the inputs have or had
   * @param rawOnlyGroups get no rollups
   */
  public RollupWriter(
      StoreDirectory directory,
      Dictionary dictionary,
      Collection<Measure> measures,
      Collection<DimensionGroup> groups,
      Collection<DimensionGroup> rawOnlyGroups,
      long minTimeMs,
      long maxTimeMs,
      long memoryBytes)
      throws IOException {
    this.directory = directory;
    this.dictionary = dictionary;
    this.minTimeMs = minTimeMs;
    this.maxTimeMs = maxTimeMs;

    this.memoryBytes = memoryBytes;
    buffers = createBuffers(memoryBytes);
    declaredMeasures = measures.stream().filter(Measure::isDeclared).distinct().sorted().toList();
    int columnCount = Columns.ROLLUP_COLUMN_COUNT + declaredMeasures.size();
    builtInTable = new TableWriter(columnCount, Integer.MAX_VALUE);
    declaredTable = new TableWriter(columnCount + 1, Integer.MAX_VALUE);
    droppedGroups = groups.stream().filter(rawOnlyGroups::contains).distinct().sorted().toList();
    groups.stream()
        .filter(group -> !droppedGroups.contains(group))
        .forEach(group -> declaredEntries.put(group, new ArrayList<>()));
    aggregator = new CellAggregator(declaredMeasures);
    file = new DataFileWriter(directory, RollupFile.EXTENSION);
  }

  /** Returns buffers that keep each input file's blocks, which small sections share. */
  public static ReadBuffers createBuffers(long memoryBytes) {
    return new ReadBuffers((int) (memoryBytes / 2 / BYTES_PER_RUN));
  }

  /**
   * Writes every {@link LongTermRollup} of the union of a section's inputs, whatever its size.
   *
   * @param midnightQuarter where to cut the day, unless an input has only rollups
   */
  public void writeLongTermRollups(int sectionId, List<RollupInput> inputs, int midnightQuarter)
      throws IOException {
    int cutQuarter =
        inputs.stream()
            .filter(input -> input.rawScans().isEmpty())
            .flatMap(input -> input.rollups().stream())
            .filter(rollup -> rollup.grain() == Grain.DAY)
            .mapToInt(rollup -> rollup.cells().midnightQuarter())
            .reduce((first, second) -> first == second ? first : 0)
            .orElse(midnightQuarter);
    for (LongTermRollup rollup : LongTermRollup.ALL) {
      writeRollup(sectionId, inputs, rollup, null, cutQuarter, directoryEntries);
    }
    for (var entry : declaredEntries.entrySet()) {
      writeRollup(
          sectionId, inputs, LongTermRollup.DECLARED, entry.getKey(), cutQuarter, entry.getValue());
    }
  }

  /** Writes a rollup, also by group unless that is null, and adds it to entries. */
  private void writeRollup(
      int sectionId,
      List<RollupInput> inputs,
      LongTermRollup rollup,
      @Nullable DimensionGroup group,
      int cutQuarter,
      List<long[]> entries)
      throws IOException {
    CellGrid grid = new CellGrid(rollup.grain(), cutQuarter);
    List<TableScan> sources = selectSources(inputs, rollup.dimensionMask(), group, grid);
    if (sources.isEmpty()) {
      return;
    }
    GroupingKey key = new GroupingKey(dictionary, rollup.dimensionMask(), group);
    TableLocation location;
    try {
      location =
          writeUnboundedTable(
              sources,
              key,
              grid,
              Table.BLOCK_ROW_COUNT,
              memoryBytes
                  / (BYTES_PER_CELL_GROUP + BYTES_PER_DECLARED_SUM * declaredMeasures.size()));
    } catch (ArithmeticException e) {
      // One row per source row cannot overflow.
      location = writeUnboundedTable(sources, key, grid, 1, 0);
    }
    entries.add(RollupFile.createDirectoryEntry(sectionId, key, grid, location.offset(), location));
  }

  /** Completes, syncs and opens the file. */
  public RollupFile finishFile() throws IOException {
    TableLocation location = writeDirectory(directoryEntries);
    List<RollupFile.DeclaredDirectory> declaredDirectories = new ArrayList<>();
    for (var entry : declaredEntries.entrySet()) {
      declaredDirectories.add(
          new RollupFile.DeclaredDirectory(entry.getKey(), writeDirectory(entry.getValue())));
    }
    int typeMask =
        declaredMeasures.stream()
            .filter(Measure::isCount)
            .mapToInt(count -> 1 << count.getTypeCode())
            .sum();
    ColumnList declared =
        new ColumnList(Columns.ROLLUP_COLUMN_COUNT, List.of(), declaredMeasures, typeMask);
    return RollupFile.open(
        directory,
        file.finishFile(
            new RollupFile.Metadata(
                location, minTimeMs, maxTimeMs, declared, declaredDirectories, droppedGroups),
            DataFile.MAX_FORMAT_VERSION),
        dictionary);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private TableLocation writeDirectory(List<long[]> entries) throws IOException {
    entries.sort(Comparator.comparingLong(entry -> entry[Table.KEY_COLUMN]));
    return TableWriter.writeRows(file, RollupFile.DIRECTORY_COLUMN_COUNT, entries);
  }

  /**
   * Writes a table of any size straight to the file. A key gets another row whenever a step of
   * stepRowCount source rows leaves more than maxGroupCount groups in memory.
   */
  private TableLocation writeUnboundedTable(
      List<TableScan> sources, GroupingKey key, CellGrid grid, int stepRowCount, long maxGroupCount)
      throws IOException {

    int adTupleCode = readAdTupleCode(sources);
    TableWriter table = key.getDeclaredGroup() == null ? builtInTable : declaredTable;
    table.startTable(file);
    for (CellCursor cells = new CellCursor(buffers, sources, grid); cells.advanceCell(); ) {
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

  /** Returns the code of some AD tuple that has the sources' advertiser. */
  private int readAdTupleCode(List<TableScan> sources) {
    int[] codes = new int[1];
    sources.getFirst().readTupleCodes(buffers, DimensionGroup.AD, 0, 1, codes);
    return codes[0];
  }

  /** Returns the fewest rows from which the rollup by dimensionMask and grid can be computed. */
  private static List<TableScan> selectSources(
      List<RollupInput> inputs, int dimensionMask, @Nullable DimensionGroup group, CellGrid grid) {
    List<TableScan> sources = new ArrayList<>();
    for (RollupInput input : inputs) {
      List<Rollup> usable =
          (group == null ? input.rollups() : input.declaredRollups().apply(group))
              .stream().filter(rollup -> rollup.cells().refinesGrid(grid)).toList();
      Rollup rollup = Rollup.findSmallest(usable, dimensionMask, Grain.QUARTER_HOUR, grid.grain());
      sources.addAll(rollup == null ? input.rawScans() : List.of(rollup.rows()));
    }
    return sources;
  }
}
