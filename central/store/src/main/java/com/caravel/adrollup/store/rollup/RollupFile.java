package com.caravel.adrollup.store.rollup;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.CellGrid;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.column.TableLocation;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.row.DimensionMask;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.ColumnList;
import com.caravel.adrollup.store.segment.Columns;
import com.caravel.adrollup.store.segment.EventTable;
import com.caravel.adrollup.store.segment.SummaryFile;
import com.caravel.adrollup.store.segment.TableScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The long-term rollups of an expired partition, or those that release 0.1.0 built instead of a
 * cube. Thread-safe.
 *
 * <p>The body is one {@link Table} per rollup, sorted by time, then a directory table with one row
 * per rollup: {@code (section id << 19) | (an ignored bit << 18) | (dimension mask << 2) | grain
 * index}, the table's offset and length, and {@code (midnight quarter << 32) | row count}.
 *
 * <p>The rollups by each declared dimension have a directory of their own, and one more column.
 */
public final class RollupFile implements SummaryFile {
  public static final String EXTENSION = ".rollup";

  static final int DIRECTORY_COLUMN_COUNT = 4;

  private static final int OFFSET_COLUMN = 1;
  private static final int LENGTH_COLUMN = 2;
  private static final int ROW_COUNT_COLUMN = 3;
  private static final int GRAIN_BITS = 2;

  private static final int SECTION_SHIFT = DimensionMask.BIT_COUNT + GRAIN_BITS + 1;

  /**
   * The footer. The times are the inclusive bounds of the raw rows.
   *
   * @param declared the further columns of every rollup; empty before format version 6
   * @param declaredDirectories those of the declared dimensions that have rollups
   * @param droppedGroups the declared dimensions whose values are lost. The rows had only defaults
   *     in any other.
   */
  record Metadata(
      TableLocation directory,
      long minTimeMs,
      long maxTimeMs,
      ColumnList declared,
      List<DeclaredDirectory> declaredDirectories,
      List<DimensionGroup> droppedGroups) {
    Metadata {
      declared = Objects.requireNonNullElse(declared, ColumnList.EMPTY);
      declaredDirectories = Objects.requireNonNullElse(declaredDirectories, List.of());
      droppedGroups = Objects.requireNonNullElse(droppedGroups, List.of());
    }
  }

  record DeclaredDirectory(DimensionGroup group, TableLocation location) {}

  private final DataFile file;
  private final Metadata metadata;
  private final Dictionary dictionary;
  private final Table directory;

  private RollupFile(DataFile file, Metadata metadata, Dictionary dictionary) {
    this.file = file;
    this.metadata = metadata;
    this.dictionary = dictionary;
    directory = Table.openDirectory(file.getSource(), metadata.directory());
  }

  public static RollupFile open(StoreDirectory directory, FileEntry entry, Dictionary dictionary)
      throws IOException {
    return DataFile.open(
        directory,
        entry,
        Metadata.class,
        (file, metadata) -> new RollupFile(file, metadata, dictionary));
  }

  static long[] createDirectoryEntry(
      int sectionId, GroupingKey groupingKey, CellGrid cells, long offset, TableLocation location) {
    long key =
        ((long) sectionId << SECTION_SHIFT)
            | ((long) groupingKey.getDimensionMask() << GRAIN_BITS)
            | cells.grain().getIndex();
    return new long[] {
      key,
      offset,
      location.length(),
      ((long) cells.midnightQuarter() << Integer.SIZE) | location.rowCount()
    };
  }

  /** Returns a scan of a whole rollup table. */
  private TableScan createScan(
      Table table, ColumnList declared, int sectionId, long advertiser, CellGrid cells) {
    return new TableScan(
        new EventTable(
            table,
            dictionary,
            true,
            cells.getCellStart(getMinTimeMs()),
            cells.getCellStart(getMaxTimeMs()),
            declared),
        advertiser,
        Sections.isRetraction(sectionId),
        0,
        table.getRowCount());
  }

  public Dictionary getDictionary() {
    return dictionary;
  }

  public List<Measure> listDeclaredMeasures() {
    return metadata.declared().measures();
  }

  /** Returns the declared dimensions that have rollups. */
  public List<DimensionGroup> listKeptGroups() {
    return metadata.declaredDirectories().stream().map(DeclaredDirectory::group).toList();
  }

  /** Returns the declared dimensions that its rows had, and that have no rollups. */
  public List<DimensionGroup> listDroppedGroups() {
    return metadata.droppedGroups();
  }

  public long getMinTimeMs() {
    return metadata.minTimeMs();
  }

  public long getMaxTimeMs() {
    return metadata.maxTimeMs();
  }

  /** Returns the section id of each rollup. */
  public IntStream listSections(ReadBuffers buffers) {
    return IntStream.range(0, directory.getRowCount())
        .map(
            entry ->
                (int) (directory.getValue(buffers, Table.KEY_COLUMN, entry) >>> SECTION_SHIFT));
  }

  @Override
  public SummaryFile reopen(StoreDirectory storeDirectory, Dictionary newDictionary)
      throws IOException {
    return open(storeDirectory, file.getEntry(), newDictionary);
  }

  @Override
  public DataFile getFile() {
    return file;
  }

  /** Returns the rollups of a section of advertiser that have all dimensions of requiredMask. */
  public List<Rollup> findRollups(
      ReadBuffers buffers, int sectionId, long advertiser, int requiredMask) {
    return findRollups(
        directory, metadata.declared(), buffers, sectionId, advertiser, requiredMask);
  }

  /**
   * Returns the rollups of a section that also have a declared group, which must not be dropped. If
   * that had only defaults, those are the ordinary rollups.
   */
  public List<Rollup> findDeclaredRollups(
      DimensionGroup group, ReadBuffers buffers, int sectionId, long advertiser, int requiredMask) {
    if (listDroppedGroups().contains(group)) {
      throw new IllegalArgumentException("group=%s has no rollups".formatted(group));
    }
    int index = listKeptGroups().indexOf(group);
    ColumnList common = metadata.declared();
    return index < 0
        ? findRollups(buffers, sectionId, advertiser, requiredMask)
        : findRollups(
            Table.openDirectory(
                file.getSource(), metadata.declaredDirectories().get(index).location()),
            new ColumnList(
                common.firstColumn(), List.of(group), common.measures(), common.typeMask()),
            buffers,
            sectionId,
            advertiser,
            requiredMask);
  }

  private List<Rollup> findRollups(
      Table directory,
      ColumnList declared,
      ReadBuffers buffers,
      int sectionId,
      long advertiser,
      int requiredMask) {
    List<Rollup> rollups = new ArrayList<>();
    int entryCount = directory.getRowCount();
    for (int entry = directory.findRow(buffers, 0, entryCount, (long) sectionId << SECTION_SHIFT);
        entry < entryCount;
        entry++) {
      long key = directory.getValue(buffers, Table.KEY_COLUMN, entry);
      if (key >>> SECTION_SHIFT != sectionId) {
        break;
      }
      int dimensionMask = (char) (key >>> GRAIN_BITS);
      if (DimensionMask.containsAll(dimensionMask, requiredMask)) {
        CellGrid cells =
            new CellGrid(
                Grain.ALL.get((int) key & ((1 << GRAIN_BITS) - 1)),
                (int) (directory.getValue(buffers, ROW_COUNT_COLUMN, entry) >>> Integer.SIZE));
        rollups.add(
            new Rollup(
                dimensionMask,
                cells,
                createScan(
                    openTable(directory, declared, buffers, entry),
                    declared,
                    sectionId,
                    advertiser,
                    cells)));
      }
    }
    return rollups;
  }

  private Table openTable(Table directory, ColumnList declared, ReadBuffers buffers, int entry) {
    return Table.open(
        file.getSource(),
        new TableLocation(
            directory.getValue(buffers, OFFSET_COLUMN, entry),
            directory.getValue(buffers, LENGTH_COLUMN, entry),
            (int) directory.getValue(buffers, ROW_COUNT_COLUMN, entry),
            Columns.ROLLUP_COLUMN_COUNT + declared.groups().size() + declared.measures().size()));
  }
}
