package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.StoreDictionary;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.column.TableLocation;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.Translation;
import com.caravel.adrollup.store.file.ByteRange;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.segment.SummaryFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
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

  /**
   * The footer. The levels are listed by axis.
   *
   * @param levelMasks the dimensions of those levels; null before format version 6
   * @param amounts those of the {@link TreeFile}; null before format version 6, which has the
   *     built-in ones
   * @param isProvisional see {@link CubeFile#isProvisional}
   * @param plannedRowCount if the file sums other cubes, the mean row count of those that were
   *     built from raw rows, and otherwise 0
   */
  record Metadata(
      long dayStartMs,
      boolean hasAllSections,
      TableLocation directory,
      List<List<TableLocation>> levels,
      @Nullable List<List<Integer>> levelMasks,
      @Nullable List<Measure> amounts,
      long plannedRowCount,
      boolean isProvisional,
      List<DeclaredAxis> declared) {
    Metadata {
      declared = Objects.requireNonNullElse(declared, List.of());
    }
  }

  /** The levels of the files that do not record them. */
  private static final List<List<Integer>> ORIGINAL_LEVEL_MASKS =
      List.of(
          List.of(0, 0x2, 0x6, 0xE),
          List.of(0, 0x10, 0x30),
          List.of(0, 0x100, 0x300),
          List.of(0, 0x1000, 0x8000, 0x7000, 0xF000));

  /** Larger cubes are mostly base tables, of which queries read little. */
  private static final long MAX_HOT_BYTES = 64 << 20;

  private final DataFile file;
  private final Metadata metadata;
  private final StoreDictionary dictionary;
  private final Table directory;
  private final TreeFile trees;
  private final boolean isOrdered;
  private final Level[][] levels = new Level[DimensionGroup.COUNT][];

  /** Set in the view of a {@link DeclaredAxis}. */
  private final @Nullable DimensionGroup declaredGroup;

  private final Map<DimensionGroup, CubeFile> declaredViews = new ConcurrentHashMap<>(0);

  private CubeFile(
      DataFile file, Metadata metadata, Dictionary stored, @Nullable Translation translation) {
    List<List<Integer>> levelMasks =
        Objects.requireNonNullElse(metadata.levelMasks(), ORIGINAL_LEVEL_MASKS);
    if (!levelMasks.equals(Cuboid.LEVEL_MASKS)) {
      throw new IllegalStateException(
          "Cube %s has levelMasks=%s, but this release reads %s"
              .formatted(file.getEntry().name(), levelMasks, Cuboid.LEVEL_MASKS));
    }
    declaredGroup = null;
    this.file = file;
    this.metadata = metadata;
    trees =
        new TreeFile(
            file.getSource(),
            Objects.requireNonNullElse(metadata.amounts(), TreeFile.BUILT_IN_AMOUNTS));
    dictionary = translation == null ? stored : translation.getTarget();
    directory = Table.openDirectory(file.getSource(), metadata.directory());
    isOrdered = translation == null ? stored.isOrdered() : translation.isOrdered();
    for (DimensionGroup group : DimensionGroup.ALL) {
      int axis = group.getIndex();
      List<TableLocation> locations = metadata.levels().get(axis);
      levels[axis] = new Level[locations.size()];
      Arrays.setAll(
          levels[axis],
          level ->
              new Level(
                  axis,
                  Table.open(file.getSource(), locations.get(level)),
                  translation == null ? null : translation.getMapping(group),
                  isOrdered && Cuboid.isPrefix(axis, level)));
    }
  }

  private CubeFile(CubeFile whole, DeclaredAxis axis) {
    file = whole.file;
    metadata = whole.metadata;
    trees = whole.trees;
    isOrdered = whole.isOrdered;
    dictionary = whole.dictionary;
    declaredGroup = axis.group();
    directory = Table.openDirectory(file.getSource(), axis.directory());
    Arrays.setAll(levels, index -> whole.levels[index].clone());
    Arrays.fill(
        levels[DeclaredAxis.AXIS],
        new Level(
            DeclaredAxis.AXIS,
            Table.open(file.getSource(), axis.tuples()),
            null,
            /* isAscending= */ true));
  }

  public static CubeFile open(StoreDirectory directory, FileEntry entry, Dictionary dictionary)
      throws IOException {
    return DataFile.open(
        directory,
        entry,
        Metadata.class,
        (file, metadata) -> {
          if (entry.sizeBytes() <= MAX_HOT_BYTES) {
            file.markHotIfOpen(0, Grain.DAY.getCellEnd(metadata.dayStartMs()));
          }
          return new CubeFile(file, metadata, dictionary, null);
        });
  }

  @Override
  public SummaryFile reopen(StoreDirectory storeDirectory, Dictionary newDictionary)
      throws IOException {
    return open(storeDirectory, file.getEntry(), newDictionary);
  }

  /** Returns whether the dictionary's codes ascend with their values. */
  boolean hasOrderedDictionary() {
    return isOrdered;
  }

  /** Returns a view of this file, whose dictionary is stored, with translated tuple codes. */
  public CubeFile translateCodes(Dictionary stored, Translation translation) {
    return translation.getView(this, () -> new CubeFile(file, metadata, stored, translation));
  }

  /**
   * Returns a view of the tables by a declared group, or null if there are none. This file's codes
   * must not be translated.
   */
  public @Nullable CubeFile findDeclaredTables(DimensionGroup group) {
    for (DeclaredAxis axis : metadata.declared()) {
      if (axis.group() == group) {
        return declaredViews.computeIfAbsent(group, _ -> new CubeFile(this, axis));
      }
    }
    return null;
  }

  /** Returns this file, and then each result of {@link #findDeclaredTables}. */
  public List<CubeFile> listViews() {
    return Stream.concat(
            Stream.of(this),
            metadata.declared().stream()
                .map(axis -> Objects.requireNonNull(findDeclaredTables(axis.group()))))
        .toList();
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
    return readSection(buffers, row, advertiser);
  }

  /**
   * Returns what stays on the disk when the file is archived: the directory, the levels and the
   * {@link SmallTables}.
   */
  public List<ByteRange> listStubRanges() {
    List<ByteRange> ranges = new ArrayList<>();
    Stream.of(
            Stream.of(metadata.directory()),
            metadata.levels().stream().flatMap(List::stream),
            metadata.declared().stream()
                .flatMap(axis -> Stream.of(axis.directory(), axis.tuples())))
        .flatMap(tables -> tables)
        .forEach(
            table -> ranges.add(new ByteRange(table.offset(), table.offset() + table.length())));
    ReadBuffers buffers = new ReadBuffers();
    for (CubeFile view : listViews()) {
      for (int row = 0; row < view.directory.getRowCount(); row++) {
        SmallTables.collectRanges(view.readSection(buffers, row, /* advertiser= */ 0), ranges);
      }
    }
    return ranges;
  }

  private CubeSection readSection(ReadBuffers buffers, int row, long advertiser) {
    return new CubeSection(
        this,
        (int) directory.getValue(buffers, Table.KEY_COLUMN, row),
        advertiser,
        directory.getValue(buffers, 1, row),
        (int) directory.getValue(buffers, 2, row),
        directory.getValue(buffers, 3, row));
  }

  /** Returns a test for the ids of the sections that have tables, or must have them. */
  public IntPredicate createSectionFilter() {
    ReadBuffers buffers = new ReadBuffers();
    Set<Integer> sectionIds = new HashSet<>();
    for (CubeFile view : listViews()) {
      for (int row = 0; row < view.directory.getRowCount(); row++) {
        sectionIds.add((int) view.directory.getValue(buffers, Table.KEY_COLUMN, row));
      }
    }
    return sectionId -> hasAllSections() || sectionIds.contains(sectionId);
  }

  /** Returns whether every section that reports count has tables, however small it is. */
  boolean hasAllSections() {
    return metadata.hasAllSections() && declaredGroup == null;
  }

  int findAxis(DimensionGroup group) {
    return group == declaredGroup ? DeclaredAxis.AXIS : group.getIndex();
  }

  DimensionGroup getGroup(int axis) {
    return axis == DeclaredAxis.AXIS && declaredGroup != null
        ? declaredGroup
        : DimensionGroup.ALL.get(axis);
  }

  /** Returns the dimensions of a table of cuboid. A declared one has no name or type in a file. */
  List<Dimension> listDimensions(Cuboid cuboid) {
    return cuboid.getDimensions().stream()
        .map(
            dimension ->
                declaredGroup != null && dimension == DeclaredAxis.REPLACED_DIMENSION
                    ? Dimension.ofDeclared(
                        declaredGroup.toString(), declaredGroup, /* numeric= */ false)
                    : dimension)
        .toList();
  }

  /** Returns whether the file has only the largest sections, until a complete cube replaces it. */
  public boolean isProvisional() {
    return metadata.isProvisional();
  }

  TreeFile getTrees() {
    return trees;
  }

  long getPlannedRowCount() {
    return metadata.plannedRowCount();
  }

  StoreDictionary getDictionary() {
    return dictionary;
  }

  long getDayStartMs() {
    return metadata.dayStartMs();
  }

  Level getLevel(int axis, int level) {
    return levels[axis][level];
  }
}
