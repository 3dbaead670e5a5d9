package com.caravel.adrollup.store.seal;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.row.DigestAccumulator;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.BodyLayout;
import com.caravel.adrollup.store.segment.FilterProbes;
import com.caravel.adrollup.store.segment.IdentityFilter;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.SegmentMetadata;
import java.util.Map;

/** Recomputes from a segment's rows everything that lookups, scans and digests take on trust. */
final class SegmentVerifier {
  private final Segment segment;
  private final SegmentMetadata metadata;
  private final RowBuffer block;
  private final long[] hashes = new long[Table.BLOCK_ROW_COUNT];
  private final long[] timesMs = new long[Table.BLOCK_ROW_COUNT];
  private final FilterProbes probes = new FilterProbes();
  private final int[] advertiserCodes = new int[Table.BLOCK_ROW_COUNT];
  private final DigestAccumulator digests = new DigestAccumulator();
  private final DigestAccumulator supersededAdjustments = new DigestAccumulator();
  private long previousKey;

  SegmentVerifier(Segment segment) {
    this.segment = segment;
    metadata = segment.getMetadata();
    block = new RowBuffer(segment.getIdWordCount(), Table.BLOCK_ROW_COUNT);
  }

  /**
   * Throws IllegalStateException at the first difference. Adds the digests of the live rows to a
   * concurrent map.
   */
  void verifySegment(long dayStartMs, Map<Long, RowDigest> digestsByAdvertiser) {
    checkCondition(!segment.isArchived(), "location");
    checkCondition(
        metadata.minTimeMs() >= dayStartMs
            && metadata.maxTimeMs() < Grain.DAY.getCellEnd(dayStartMs),
        "day");
    long eventCount = 0;
    long retractionCount = 0;
    int previousSectionId = -1;
    int endRow = 0;
    for (RowRun run : segment.createRuns(null)) {
      checkCondition(
          run.sectionId() > previousSectionId && run.startRow() == endRow, "section table");
      checkCondition(segment.mayHaveAdvertiser(run.getAdvertiser()), "advertiser range");
      RowDigest before = digests.sumHours();
      verifyRun(run);
      if (Sections.getEventWeight(run.sectionId()) != 0) {
        RowDigest after = digests.sumHours();
        digestsByAdvertiser.merge(
            run.getAdvertiser(),
            new RowDigest(after.rowCount() - before.rowCount(), after.digest() - before.digest()),
            RowDigest::plus);
      }
      eventCount += (long) Sections.getEventWeight(run.sectionId()) * run.getRowCount();
      retractionCount += Sections.isRetraction(run.sectionId()) ? run.getRowCount() : 0;
      previousSectionId = run.sectionId();
      endRow = run.endRow();
    }
    checkCondition(endRow == metadata.rows().rowCount(), "row count");
    checkCondition(
        metadata.bodyLayout() == null || metadata.bodyLayout() == BodyLayout.readLayout(segment),
        "body layout");
    checkCondition(eventCount == metadata.eventCount(), "event count");
    checkCondition(retractionCount == metadata.retractionCount(), "retraction count");
    checkCondition(digests.getDigests().equals(metadata.digests()), "digest");
    checkCondition(
        supersededAdjustments.getDigests().equals(metadata.supersededAdjustments()),
        "digest of superseded rows");
  }

  private void verifyRun(RowRun run) {
    long advertiser = run.getAdvertiser();
    previousKey = Long.MIN_VALUE;
    for (int row = run.startRow(); row < run.endRow(); row += block.getRowCount()) {
      run.source()
          .readRows(
              row,
              Math.min(Table.BLOCK_ROW_COUNT - row % Table.BLOCK_ROW_COUNT, run.endRow() - row),
              block);
      block.computeIdentityHashes(advertiser, hashes);
      verifyBlock(run.sectionId());
      if (Sections.isSuperseded(run.sectionId())) {
        supersededAdjustments.addSupersededAdjustments(
            block, hashes.clone(), segment.getDictionary(), run.sectionId());
      }
      digests.addRows(block, hashes, segment.getDictionary(), run.sectionId());
    }
  }

  private void verifyBlock(int sectionId) {
    IdentityFilter filter = segment.getFilter();
    int rowCount = block.getRowCount();
    for (int row = 0; row < rowCount; row++) {
      advertiserCodes[row] = block.getTupleCode(row, DimensionGroup.AD.getIndex());
    }
    segment
        .getDictionary()
        .projectCodes(Dimension.ADVERTISER, advertiserCodes, rowCount, advertiserCodes);

    int group = Sections.getCancellationGroup(sectionId);
    for (int row = 0; row < rowCount; row++) {
      long key = RowBuffer.createSortKey(block.getTimeMs(row), hashes[row]);
      checkCondition(key >= previousKey, "row order");
      previousKey = key;
      int typeMask = EventType.BUILT_IN_MASK | metadata.declared().typeMask();
      checkCondition(((typeMask >> block.getTypeCode(row)) & 1) != 0, "set of types");

      checkCondition(
          block.getSavedAtMs(row) <= metadata.maxSavedAtMs()
              && block.getSavedAtMs(row) >= metadata.minSavedAtMs(),
          "range of times of saving");
      int expectedGroup =
          Sections.isSuperseded(sectionId)
              ? Sections.getSupersededSection(advertiserCodes[row])
              : Sections.getSection(advertiserCodes[row], block.isVoid(row));
      checkCondition(group == expectedGroup, "section id");
    }
    checkCondition(
        block.getTimeMs(0) >= metadata.minTimeMs()
            && block.getTimeMs(rowCount - 1) <= metadata.maxTimeMs(),
        "time range");
    block.readColumn(RowBuffer.TIME_WORD, timesMs);
    probes.setProbes(timesMs, hashes, rowCount);
    checkCondition(filter == null || probes.areAllCandidates(filter), "filter");
  }

  private void checkCondition(boolean condition, String structure) {
    if (!condition) {
      throw new IllegalStateException(
          "Segment %s has a wrong %s".formatted(segment.getFile().getEntry().name(), structure));
    }
  }
}
