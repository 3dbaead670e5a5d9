package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.column.TableLocation;
import com.caravel.adrollup.store.column.TableWriter;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.DataFileWriter;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.row.BlockPool;
import com.caravel.adrollup.store.row.DigestAccumulator;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowCodec;
import com.caravel.adrollup.store.row.RowDifference;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.Sections;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges runs into segment files, cancelling retractions against the rows that they retract. Its
 * memory is one row group of the table, one block per run and the filter.
 */
public final class SegmentWriter {
  private final Dictionary dictionary;
  private final HashRange range;

  private final boolean computesDigests;
  private final EventTableWriter table;
  private final BlockPool blocks;
  private final RowBuffer block;
  private final FilterBuilder filter;
  private final long[] hashes;
  private final DigestAccumulator digests = new DigestAccumulator();
  private final DigestAccumulator supersededAdjustments = new DigestAccumulator();
  private final List<long[]> sectionEntries = new ArrayList<>();
  private final Set<Integer> groupsWithPairs = new HashSet<>();
  private final LongSummaryStatistics advertisers = new LongSummaryStatistics();
  private long minTimeMs = Long.MAX_VALUE;
  private long maxTimeMs = Long.MIN_VALUE;

  private long eventCount;
  private long retractionCount;
  private boolean hasBodyOrder = true;

  private SegmentWriter(
      Dictionary dictionary, List<RowRun> runs, List<HourDigest> knownDigests, HashRange range) {
    this.range = range;
    computesDigests = knownDigests.isEmpty();
    digests.addDigests(knownDigests);
    this.dictionary = dictionary;
    long maxRowCount = RowRun.countRows(runs);
    int idWordCount = RowRun.getMaxIdWordCount(runs);
    DeclaredColumns declaredColumns = RowRun.getDeclaredColumns(runs);
    blocks = new BlockPool(idWordCount);

    hashes = new long[(int) Math.min(maxRowCount, Table.BLOCK_ROW_COUNT)];
    block = new RowBuffer(idWordCount, declaredColumns, hashes.length);
    // A child shard has half of its parent's rows.
    filter = new FilterBuilder(runs, range.equals(HashRange.FULL) ? 1 : 2);

    table = new EventTableWriter(idWordCount, declaredColumns, maxRowCount, filter);
  }

  /**
   * Writes and syncs one segment of runs, which share dictionary and a UTC day. Some row always
   * remains, because a retraction is stored together with the row that caused it.
   *
   * @param knownDigests the digests of runs, or an empty list to compute them from the rows
   */
  public static Segment writeSegment(
      StoreDirectory directory,
      Dictionary dictionary,
      List<RowRun> runs,
      List<HourDigest> knownDigests)
      throws IOException {
    try (DataFileWriter file = new DataFileWriter(directory, Segment.EXTENSION)) {
      SegmentWriter writer = new SegmentWriter(dictionary, runs, knownDigests, HashRange.FULL);
      SegmentMetadata metadata = writer.writeBody(runs, file);
      return Segment.open(
          directory, file.finishFile(metadata, DataFile.MAX_FORMAT_VERSION), dictionary);
    }
  }

  /** Writes and syncs the rows of input that belong to range. Returns null if there are none. */
  public static @Nullable FileEntry writeHashRange(
      StoreDirectory directory, Segment input, HashRange range) throws IOException {
    List<RowRun> runs = input.createRuns(null);
    try (DataFileWriter file = new DataFileWriter(directory, Segment.EXTENSION)) {
      SegmentMetadata metadata =
          new SegmentWriter(input.getDictionary(), runs, List.of(), range).writeBody(runs, file);
      return metadata.rows().rowCount() == 0
          ? null
          : file.finishFile(metadata, DataFile.MAX_FORMAT_VERSION);
    }
  }

  private SegmentMetadata writeBody(List<RowRun> runs, ByteSink sink) throws IOException {
    Map<Integer, List<RowRun>> runsByGroup = new HashMap<>();
    IntStream.Builder sectionIds = IntStream.builder();
    for (RowRun run : runs) {
      runsByGroup
          .computeIfAbsent(Sections.getCancellationGroup(run.sectionId()), _ -> new ArrayList<>(1))
          .add(run);
      addOutputSections(run.sectionId(), sectionIds);
    }
    table.startTable(sink);
    for (int sectionId : sectionIds.build().sorted().distinct().toArray()) {
      writeSection(
          sectionId, runsByGroup.getOrDefault(Sections.getCancellationGroup(sectionId), List.of()));
    }

    TableLocation rowLocation = table.finishTable();
    TableLocation sectionLocation =
        TableWriter.writeRows(sink, Segment.SECTION_COLUMN_COUNT, sectionEntries);
    long filterOffset = sink.getPosition();
    long filterChecksumOffset = filter.writeWords(sink);
    return new SegmentMetadata(
        rowLocation,
        sectionLocation,
        sectionEntries.isEmpty() ? 0 : (int) sectionEntries.getLast()[0],
        filterOffset,
        filter.getWordCount(),
        filterChecksumOffset,
        /* hasWideFilterBlocks= */ true,
        filter.writeBuckets(sink),
        minTimeMs,
        maxTimeMs,
        eventCount,
        retractionCount,
        digests.getDigests(),
        /* archivedRows= */ null,
        table.getSavedTimeColumn(),
        table.getMaxSavedAtMs(),
        table.getMinSavedAtMs(),
        supersededAdjustments.getDigests(),
        new AdvertiserRange(advertisers.getMin(), advertisers.getMax()),
        table.listColumns(),
        hasBodyOrder ? BodyLayout.INDEXED : null);
  }

  /**
   * Adds the sections that an input section can cause. A live row and a retraction of its body with
   * another time of saving become retimed.
   */
  private static void addOutputSections(int inputSectionId, IntStream.Builder target) {
    int group = Sections.getCancellationGroup(inputSectionId);
    target.add(group);
    if (Sections.isRetraction(inputSectionId)) {
      target.add(Sections.getRetractionSection(group));
      if (Sections.getEventWeight(group) != 0) {
        int retimedSection = Sections.getRetimedSection(Sections.getAdvertiserCode(group));
        target.add(retimedSection);
        target.add(Sections.getRetractionSection(retimedSection));
      }
    }
  }

  /** Writes the rows of one section, given all runs of its cancellation group. */
  private void writeSection(int sectionId, List<RowRun> groupRuns) throws IOException {
    int group = Sections.getCancellationGroup(sectionId);
    if (Sections.isRetimed(sectionId) && !groupsWithPairs.contains(group)) {
      return;
    }
    List<RowRun> runs =
        RowRun.selectRuns(
            groupRuns, id -> Sections.isRetraction(id) == Sections.isRetraction(sectionId));
    List<RowRun> subtractedRuns =
        RowRun.selectRuns(
            groupRuns, id -> Sections.isRetraction(id) != Sections.isRetraction(sectionId));
    RowDifference.Part part =
        Sections.isRetimed(sectionId)
            ? RowDifference.Part.PAIRED
            : Sections.getEventWeight(sectionId) == 0
                ? RowDifference.Part.ALL
                : RowDifference.Part.UNPAIRED;
    long advertiser = Sections.getAdvertiser(dictionary, sectionId);
    int firstRow = table.getRowCount();
    boolean ordersBodies =
        Sections.isSuperseded(sectionId)
            && groupRuns.stream().allMatch(run -> run.source().hasBodyOrder());
    hasBodyOrder &= ordersBodies || !Sections.isSuperseded(sectionId);
    if (runs.size() == 1
        && subtractedRuns.isEmpty()
        && runs.getFirst().source().getDictionary() == dictionary) {
      copyRun(runs.getFirst(), sectionId, advertiser);
    } else {
      RowDifference difference =
          new RowDifference(
              runs, subtractedRuns, part, advertiser, dictionary, blocks, ordersBodies);
      while (difference.readRows(block, table.getFreeRowCount())) {
        writeBlock(sectionId, advertiser);
      }
      if (difference.hasFoundPairs()) {
        groupsWithPairs.add(group);
      }
    }
    long rowCount = table.getRowCount() - (long) firstRow;
    if (rowCount > 0) {
      advertisers.accept(advertiser);
      sectionEntries.add(new long[] {sectionId, firstRow, rowCount});
      eventCount += Sections.getEventWeight(sectionId) * rowCount;
      retractionCount += Sections.isRetraction(sectionId) ? rowCount : 0;
    }
  }

  private void copyRun(RowRun run, int sectionId, long advertiser) throws IOException {
    for (int row = run.startRow(); row < run.endRow(); ) {
      run.source().readRows(row, Math.min(table.getFreeRowCount(), run.endRow() - row), block);
      row += block.getRowCount();
      writeBlock(sectionId, advertiser);
    }
  }

  private void writeBlock(int sectionId, long advertiser) throws IOException {
    if (!range.equals(HashRange.FULL)) {
      int count = 0;
      for (int row = 0; row < block.getRowCount(); row++) {
        if (RowCodec.isInHashRange(block, row, advertiser, range)) {
          block.setRows(count++, block, row, 1);
        }
      }
      block.setRowCount(count);
    }
    if (block.getRowCount() > 0) {
      indexBlock(sectionId, advertiser);
      table.appendRows(block, advertiser);
    }
  }

  private void indexBlock(int sectionId, long advertiser) {
    int count = block.getRowCount();
    minTimeMs = Math.min(minTimeMs, block.getTimeMs(0));
    maxTimeMs = Math.max(maxTimeMs, block.getTimeMs(count - 1));
    if (Sections.isSuperseded(sectionId)) {
      block.computeIdentityHashes(advertiser, hashes);
      supersededAdjustments.addSupersededAdjustments(block, hashes, dictionary, sectionId);
      filter.addHashes(block, hashes);
    }
    if (computesDigests) {
      block.computeIdentityHashes(advertiser, hashes);
      digests.addRows(block, hashes, dictionary, sectionId);
    }
  }
}
