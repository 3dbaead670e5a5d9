package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.file.ByteRange;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.row.DigestAccumulator;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.row.SortedRows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of raw rows from one UTC day, sorted by section and then by sort key. Its body
 * is the row {@link Table} with the {@link Columns}, the section table and the {@link
 * IdentityFilter}. Thread-safe.
 */
public final class Segment {
  public static final String EXTENSION = ".segment";

  static final int SECTION_COLUMN_COUNT = 3;

  private static final int FIRST_ROW_COLUMN = 1;
  private static final int ROW_COUNT_COLUMN = 2;

  private final DataFile file;
  private final SegmentMetadata metadata;
  private final EventTable rows;
  private final Table sections;
  private final @Nullable IdentityFilter filter;
  private final DeclaredColumns declaredColumns;
  private @Nullable BodyLayout bodyLayout;
  private volatile @Nullable SavedTimeIndex savedTimeIndex;

  private Segment(DataFile file, SegmentMetadata metadata, Dictionary dictionary) {
    this.file = file;
    this.metadata = metadata;
    Optional.ofNullable(metadata.archivedRows()).ifPresent(file::attachRowBlocks);
    rows =
        new EventTable(
            Table.open(file.getSource(), metadata.rows()),
            dictionary,
            false,
            metadata.minTimeMs(),
            metadata.maxTimeMs(),
            metadata.declared());
    declaredColumns = metadata.declared().toRowColumns();
    bodyLayout = metadata.bodyLayout();
    sections = Table.openDirectory(file.getSource(), metadata.sections());
    filter =
        metadata.filterChecksumOffset() == 0
            ? null
            : new IdentityFilter(
                file.getSource(),
                metadata.filterOffset(),
                metadata.filterWordCount(),
                metadata.filterChecksumOffset(),
                metadata.hasWideFilterBlocks(),
                metadata.filterBuckets());
    // Lookups and plans read the block index, the sections and the filter.
    file.markHotIfOpen(rows.table().getIndexOffset(), metadata.maxTimeMs());
  }

  public static Segment open(StoreDirectory directory, FileEntry entry, Dictionary dictionary)
      throws IOException {
    return DataFile.open(
        directory,
        entry,
        SegmentMetadata.class,
        (file, metadata) -> new Segment(file, metadata, dictionary));
  }

  public static DigestAccumulator sumDigests(List<Segment> segments) {
    DigestAccumulator digests = new DigestAccumulator();
    segments.forEach(segment -> digests.addDigests(segment.metadata.digests()));
    return digests;
  }

  public static RowDigest computeRowDigest(List<Segment> segments) {
    long rowCount = 0;
    long digest = 0;
    for (Segment segment : segments) {
      for (HourDigest hour : segment.metadata.digests()) {
        rowCount += hour.rowCount();
        digest += hour.digest();
      }
    }
    return new RowDigest(rowCount, digest);
  }

  public DataFile getFile() {
    return file;
  }

  public SegmentMetadata getMetadata() {
    return metadata;
  }

  public Dictionary getDictionary() {
    return rows.dictionary();
  }

  /** Returns the filter, or null if it cannot be verified. Lookups must then read the rows. */
  public @Nullable IdentityFilter getFilter() {
    return filter;
  }

  /** Unless the footer has the layout, the first call reads all superseded rows that are local. */
  public synchronized BodyLayout getBodyLayout() {
    if (bodyLayout == null) {
      bodyLayout = isArchived() ? BodyLayout.UNORDERED : BodyLayout.readLayout(this);
    }
    return bodyLayout;
  }

  /** Concurrent first calls may get different instances, which only repeats some work. */
  public SavedTimeIndex getSavedTimeIndex() {
    SavedTimeIndex index = savedTimeIndex;
    if (index == null) {
      index = new SavedTimeIndex(this);
      savedTimeIndex = index;
    }
    return index;
  }

  SortedRows createReader(ReadBuffers buffers) {
    return new SortedSegmentRows(this, rows, buffers);
  }

  /** Returns the built-in measures, and the declared ones that rows may have, ascending. */
  public SortedSet<Measure> getMeasures() {
    SortedSet<Measure> measures = new TreeSet<>(Measure.BUILT_IN);
    measures.addAll(metadata.declared().measures());
    IntStream.range(0, EventType.MAX_COUNT)
        .filter(code -> ((metadata.declared().typeMask() >> code) & 1) != 0)
        .forEach(code -> measures.add(Measure.ofCount(EventType.fromCode(code))));
    return measures;
  }

  DeclaredColumns getDeclaredColumns() {
    return declaredColumns;
  }

  /** Returns whether reading rows may wait for the archive. Sections are always local. */
  public boolean isArchived() {
    return file.getArchivedFile() != null;
  }

  /**
   * Returns whether the filter is on the disk. Release 0.1.0 left it there when it archived rows.
   */
  public boolean hasLocalFilter() {
    return !isArchived() || metadata.archivedRows() != null;
  }

  /** Returns what stays on the disk when the file is archived: the block index and the sections. */
  public List<ByteRange> listStubRanges() {
    return List.of(new ByteRange(rows.table().getIndexOffset(), metadata.filterOffset()));
  }

  public boolean overlapsRange(long fromMs, long toMs) {
    return metadata.minTimeMs() < toMs && metadata.maxTimeMs() >= fromMs;
  }

  /** Returns false if no row belongs to advertiser. Reads no file. */
  public boolean mayHaveAdvertiser(long advertiser) {
    AdvertiserRange advertisers = metadata.advertisers();
    return advertisers == null || advertisers.containsAdvertiser(advertiser);
  }

  /** Returns, for each part of the dictionary, the tuple codes that the rows use. */
  public List<BitSet> findUsedCodes() {
    List<BitSet> usedCodes = Dictionary.createCodeSets();
    Table table = rows.table();
    ReadBuffers buffers = new ReadBuffers();
    int[] codes = new int[Table.BLOCK_ROW_COUNT];
    long[] headers = new long[Table.BLOCK_ROW_COUNT];
    List<DimensionGroup> groups = new ArrayList<>(DimensionGroup.ALL);
    groups.addAll(metadata.declared().groups());
    for (int start = 0; start < table.getRowCount(); start += codes.length) {
      int count = Math.min(codes.length, table.getRowCount() - start);
      for (DimensionGroup group : groups) {
        table.readInts(buffers, rows.findCodeColumn(group), start, count, codes);
        BitSet used = usedCodes.get(Dictionary.getPartIndex(group));
        for (int row = 0; row < count; row++) {
          used.set(codes[row]);
        }
      }
      table.readLongs(buffers, Columns.HEADER, start, count, headers);
      for (int row = 0; row < count; row++) {
        int reasonCode = (int) (headers[row] >>> (Integer.SIZE - RowBuffer.TYPE_BITS));
        if (reasonCode > 0) {
          usedCodes.get(Dictionary.REASON_PART).set(reasonCode - 1);
        }
      }
    }
    return usedCodes;
  }

  /** Returns the ids of all sections, ascending. */
  public IntStream listSections(ReadBuffers buffers) {
    return IntStream.range(0, sections.getRowCount())
        .map(entry -> (int) sections.getValue(buffers, Table.KEY_COLUMN, entry));
  }

  /**
   * Adds to target a scan of the rows in [fromMs, toMs) of a section of advertiser, if it has any.
   */
  public void addScan(
      ReadBuffers buffers,
      int sectionId,
      long advertiser,
      long fromMs,
      long toMs,
      List<? super TableScan> target) {
    int entry =
        overlapsRange(fromMs, toMs) && mayHaveAdvertiser(advertiser)
            ? findSection(buffers, sectionId)
            : -1;
    if (entry >= 0) {
      TableScan scan =
          new TableScan(
                  rows,
                  advertiser,
                  Sections.isRetraction(sectionId),
                  getFirstRow(buffers, entry),
                  getEndRow(buffers, entry))
              .sliceRows(buffers, fromMs, toMs);
      if (scan.getRowCount() > 0) {
        target.add(scan);
      }
    }
  }

  /** Returns one run per section of advertiser, or of all if it is null, for use by one thread. */
  public List<RowRun> createRuns(@Nullable Long advertiser) {
    return createRuns(advertiser, new ReadBuffers());
  }

  /** Works like {@link #createRuns(Long)}, with runs that read through buffers. */
  public List<RowRun> createRuns(@Nullable Long advertiser, ReadBuffers buffers) {
    if (advertiser != null && !mayHaveAdvertiser(advertiser)) {
      return List.of();
    }
    SortedRows reader = createReader(buffers);
    IntStream sectionIds =
        advertiser == null
            ? listSections(buffers)
            : Sections.listSections(
                getDictionary().findValueCode(Dimension.ADVERTISER, advertiser));
    List<RowRun> runs = new ArrayList<>();
    for (int sectionId : sectionIds.toArray()) {
      int entry = findSection(buffers, sectionId);
      if (entry >= 0) {
        runs.add(
            new RowRun(reader, sectionId, getFirstRow(buffers, entry), getEndRow(buffers, entry)));
      }
    }
    return runs;
  }

  /** Returns a finder for each section that has present or former winners of advertiser. */
  public List<CopyFinder> createFinders(ReadBuffers buffers, long advertiser) {
    int advertiserCode = getDictionary().findValueCode(Dimension.ADVERTISER, advertiser);
    return createSectionFinders(
        buffers,
        advertiser,
        Sections.getLiveSection(advertiserCode),
        Sections.getSection(advertiserCode, true),
        Sections.getRetimedSection(advertiserCode));
  }

  /** Returns a finder for the superseded rows of advertiser, if it has any. */
  public List<CopyFinder> createSupersededFinders(ReadBuffers buffers, long advertiser) {
    int advertiserCode = getDictionary().findValueCode(Dimension.ADVERTISER, advertiser);
    return createSectionFinders(buffers, advertiser, Sections.getSupersededSection(advertiserCode));
  }

  private List<CopyFinder> createSectionFinders(
      ReadBuffers buffers, long advertiser, int... sectionIds) {
    List<CopyFinder> finders = new ArrayList<>(sectionIds.length);
    for (int sectionId : sectionIds) {
      int entry = findSection(buffers, sectionId);
      if (entry >= 0) {
        finders.add(
            new CopyFinder(
                rows,
                metadata,
                declaredColumns,
                buffers,
                advertiser,
                getFirstRow(buffers, entry),
                getEndRow(buffers, entry)));
      }
    }
    return finders;
  }

  public int getIdWordCount() {
    return metadata.getIdWordCount();
  }

  /** Returns the row of sectionId in the section table, or -1. */
  private int findSection(ReadBuffers buffers, int sectionId) {
    int entry =
        sections.findRowInBounds(
            buffers, 0, sections.getRowCount(), sectionId, 0, metadata.maxSectionId());
    return entry < sections.getRowCount()
            && sections.getValue(buffers, Table.KEY_COLUMN, entry) == sectionId
        ? entry
        : -1;
  }

  private int getFirstRow(ReadBuffers buffers, int entry) {
    return (int) sections.getValue(buffers, FIRST_ROW_COLUMN, entry);
  }

  private int getEndRow(ReadBuffers buffers, int entry) {
    return getFirstRow(buffers, entry) + (int) sections.getValue(buffers, ROW_COUNT_COLUMN, entry);
  }
}
