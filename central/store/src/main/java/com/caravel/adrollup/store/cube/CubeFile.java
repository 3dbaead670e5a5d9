package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.column.TableLocation;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.file.SummaryFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cube of one partition: for each advertiser, tables of sums by time and sets of dimensions,
 * each clustered as a k-d tree. Thread-safe.
 *
 * <p>The body has the trees' leaves and {@link IndexPage}s; for each {@link CubeSection} a page
 * with its tables' roots, tagged with {@code (cuboid id << 4) | type code}; a one-column {@link
 * Table} of tuples for each {@link Level}; and a directory table with a row per section: its id,
 * and its pageOffset, tableCount and properties.
 */
public final class CubeFile implements SummaryFile {
  public static final String EXTENSION = ".cube";
  static final int DIRECTORY_COLUMN_COUNT = 4;

  /** The footer. The levels are listed by axis. */
  record Metadata(
      long dayStartMs,
      boolean hasAllSections,
      TableLocation directory,
      List<List<TableLocation>> levels) {}

  private final DataFile file;
  private final Dictionary dictionary;
  private final long dayStartMs;
  private final boolean hasAllSections;
  private final Table directory;
  private final Level[][] levels = new Level[DimensionGroup.COUNT][];

  private CubeFile(DataFile file, Metadata metadata, Dictionary dictionary) {
    this.file = file;
    this.dictionary = dictionary;
    dayStartMs = metadata.dayStartMs();
    hasAllSections = metadata.hasAllSections();
    directory = Table.openDirectory(file.getSource(), metadata.directory());
    Arrays.setAll(
        levels,
        axis ->
            metadata.levels().get(axis).stream()
                .map(location -> new Level(axis, Table.open(file.getSource(), location)))
                .toArray(Level[]::new));
  }

  public static CubeFile open(StoreDirectory directory, FileEntry entry, Dictionary dictionary)
      throws IOException {
    return DataFile.open(
        directory,
        entry,
        Metadata.class,
        (file, metadata) -> new CubeFile(file, metadata, dictionary));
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

  /** Returns the tables of a section of advertiser, or null if it has too few rows for any. */
  public @Nullable CubeSection findSection(ReadBuffers buffers, int sectionId, long advertiser) {
    int row = directory.findRow(buffers, 0, directory.getRowCount(), sectionId);
    if (row == directory.getRowCount()
        || directory.getValue(buffers, Table.KEY_COLUMN, row) != sectionId) {
      return null;
    }
    return new CubeSection(
        this,
        sectionId,
        advertiser,
        directory.getValue(buffers, 1, row),
        (int) directory.getValue(buffers, 2, row),
        directory.getValue(buffers, 3, row));
  }

  /** Returns whether every section that reports count has tables, however small it is. */
  boolean hasAllSections() {
    return hasAllSections;
  }

  Dictionary getDictionary() {
    return dictionary;
  }

  long getDayStartMs() {
    return dayStartMs;
  }

  Level getLevel(int axis, int level) {
    return levels[axis][level];
  }
}
