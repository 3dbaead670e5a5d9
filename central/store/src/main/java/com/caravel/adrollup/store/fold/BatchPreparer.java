package com.caravel.adrollup.store.fold;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.store.memtable.Memtable;
import com.caravel.adrollup.store.memtable.MemtableView;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.version.StoreView;
import java.util.ArrayList;
import java.util.List;

/**
 * The parallel stage of a fold: encodes batches and looks their identities up in the segments and
 * the flushing memtable. It changes nothing but the dictionary. One instance per task.
 */
public final class BatchPreparer {

  /** Lookups for more than one row in this many are left to be shared with other tasks' lookups. */
  private static final int MIN_ROWS_PER_LOOKUP = 8;

  private final StoreView view;
  private final List<ArchivedCopies> archivedCopies;

  private final FilterSearch filterSearch;
  private int[] selectedRows = {};
  private long[] scratchWords = {};

  private BatchPreparer(StoreView view, DaySegments days, List<ArchivedCopies> archivedCopies) {
    this.archivedCopies = archivedCopies;
    this.view = view;
    filterSearch = new FilterSearch(days);
  }

  /**
   * Returns the chunks of each group of batches, prepared against view, whose version the caller
   * keeps pinned and days lists. No chunk has rows of two groups. Archived segments are not read;
   * archivedCopies has their rows. The chunks may have pending lookups; see {@link
   * SegmentLookups#takeLookups}.
   */
  public static List<List<PreparedChunk>> prepareBatches(
      StoreView view,
      DaySegments days,
      List<ArchivedCopies> archivedCopies,
      List<List<EventBatch>> groups) {
    List<List<PreparedChunk>> chunksByGroup = new ArrayList<>();
    List<PreparedChunk> chunks = new ArrayList<>();
    BatchPreparer preparer = new BatchPreparer(view, days, archivedCopies);
    for (List<EventBatch> group : groups) {
      chunksByGroup.add(preparer.prepareGroup(group));
      chunks.addAll(chunksByGroup.getLast());
    }
    if (!hasManyLookups(chunks)) {
      SegmentLookups.takeLookups(chunks, 1).forEach(Runnable::run);
    }
    return chunksByGroup;
  }

  private static boolean hasManyLookups(List<PreparedChunk> chunks) {
    long rowCount = 0;
    long lookupCount = 0;
    for (PreparedChunk chunk : chunks) {
      rowCount += chunk.rows.getRowCount();
      lookupCount += SegmentLookups.countRows(chunk.pendingLookups);
    }
    return lookupCount * MIN_ROWS_PER_LOOKUP > rowCount;
  }

  private List<PreparedChunk> prepareGroup(List<EventBatch> batches) {
    List<PreparedChunk> chunks = new ArrayList<>();
    List<CodedSlice> slices = new ArrayList<>();
    int rowCount = 0;
    for (EventBatch batch : batches) {
      EventBatch retained = BatchFilters.removePurgedRows(batch, view.progress().retention());
      for (CodedSlice slice : CodedSlice.sliceBatch(retained, view.active().getDictionary())) {
        if (rowCount + slice.getRowCount() > Memtable.MAX_CHUNK_ROWS) {
          chunks.add(prepareChunk(slices));
          slices.clear();
          rowCount = 0;
        }
        slices.add(slice);
        rowCount += slice.getRowCount();
      }
    }
    if (rowCount > 0) {
      chunks.add(prepareChunk(slices));
    }
    return chunks;
  }

  private PreparedChunk prepareChunk(List<CodedSlice> slices) {
    PreparedChunk chunk = new PreparedChunk(slices, view.active().getMemtable());
    int rowCount = chunk.rows.getRowCount();
    if (selectedRows.length < rowCount) {
      selectedRows = new int[rowCount];
      scratchWords = new long[rowCount];
    }

    chunk.dropExpiredRows(view.progress().retention());
    MemtableView flushing = view.flushing();
    if (flushing != null) {
      searchMemtable(flushing, chunk);
    }
    filterSearch.searchSegments(chunk);
    archivedCopies.forEach(archived -> archived.addTo(chunk));
    return chunk;
  }

  private void searchMemtable(MemtableView flushing, PreparedChunk chunk) {
    int selectedCount = 0;
    for (int row = 0; row < chunk.hashes.length; row++) {
      if (flushing.overlapsRange(chunk.getTimeMs(row), chunk.getTimeMs(row) + 1)) {
        scratchWords[selectedCount] = chunk.hashes[row];
        selectedRows[selectedCount++] = row;
      }
    }
    Memtable memtable = flushing.getMemtable();
    RowBuffer copies = new RowBuffer(chunk.rows.getIdWordCount(), 1);
    memtable.prefetchSlots(scratchWords, 0, selectedCount, scratchWords);
    for (int index = 0; index < selectedCount; index++) {
      int row = selectedRows[index];
      int reference =
          memtable.getReference(
              memtable.findSlot(chunk.rows, row, chunk.advertisers[row], chunk.hashes[row]));
      if (reference >= 0) {
        copies.appendRows(memtable.getChunk(reference), Memtable.getChunkRow(reference), 1);
        chunk.addStoredCopies(row, copies, memtable.getDictionary());
      }
      if (!memtable.getSupersededIndex().isEmpty()) {
        memtable
            .getSupersededIndex()
            .visitCandidates(
                chunk.bodyHashes[row],
                candidate ->
                    chunk.addSupersededCopy(
                        row,
                        memtable.getChunk(candidate),
                        Memtable.getChunkRow(candidate),
                        memtable.getDictionary()));
      }
    }
  }
}
