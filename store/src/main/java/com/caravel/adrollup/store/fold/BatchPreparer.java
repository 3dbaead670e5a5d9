package com.caravel.adrollup.store.fold;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.memtable.Memtable;
import com.caravel.adrollup.store.memtable.MemtableView;
import com.caravel.adrollup.store.row.Grain;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.segment.IdentityFilter;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.StoreView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The parallel stage of a fold: encodes batches and looks their identities up in the segments and
 * the flushing memtable. It changes nothing but the dictionary. One instance per task.
 */
public final class BatchPreparer {
  private static final Comparator<Segment> LATEST_END_FIRST =
      Comparator.comparingLong(segment -> -segment.getMetadata().maxTimeMs());
  private static final ThreadLocal<ReadBuffers> READ_BUFFERS =
      ThreadLocal.withInitial(ReadBuffers::new);

  private final StoreView view;

  private final Map<Long, List<Segment>> segmentsByDay = new HashMap<>();
  private final int[] dayRows;
  private final long[] dayTimesMs;
  private final int[] selectedRows;
  private final long[] scratchWords;

  private BatchPreparer(StoreView view, int maxChunkRows) {
    this.view = view;
    dayRows = new int[maxChunkRows];
    dayTimesMs = new long[maxChunkRows];
    selectedRows = new int[maxChunkRows];
    scratchWords = new long[maxChunkRows];
  }

  /**
   * Returns the chunks of each batch, prepared against view, whose version the caller keeps pinned.
   * Archived segments are not read; archivedCopies has their rows.
   */
  public static List<List<PreparedChunk>> prepareBatches(
      StoreView view, List<ArchivedCopies> archivedCopies, List<EventBatch> batches) {
    int maxRowCount = batches.stream().mapToInt(EventBatch::getRowCount).max().orElse(0);
    BatchPreparer preparer =
        new BatchPreparer(view, Math.min(maxRowCount, Memtable.MAX_CHUNK_ROWS));
    return batches.stream()
        .map(batch -> BatchFilters.removePurgedRows(batch, view.progress().retention()))
        .map(batch -> preparer.prepareBatch(batch, archivedCopies))
        .toList();
  }

  private List<PreparedChunk> prepareBatch(EventBatch batch, List<ArchivedCopies> archivedCopies) {
    List<PreparedChunk> chunks = new ArrayList<>();
    Dictionary dictionary = view.active().getDictionary();
    int[][] storeCodes = new int[DimensionGroup.COUNT][];
    for (DimensionGroup group : DimensionGroup.ALL) {
      storeCodes[group.getIndex()] =
          dictionary.getGroup(group).internTuples(batch.getTuples(group));
    }
    for (int start = 0; start < batch.getRowCount(); start += Memtable.MAX_CHUNK_ROWS) {
      PreparedChunk chunk =
          new PreparedChunk(
              batch,
              start,
              Math.min(Memtable.MAX_CHUNK_ROWS, batch.getRowCount() - start),
              dictionary,
              storeCodes);
      RowBuffer copies = new RowBuffer(chunk.rows.getIdWordCount(), 1);
      chunk.dropExpiredRows(view.progress().retention());
      MemtableView flushing = view.flushing();
      if (flushing != null) {
        searchMemtable(flushing.getMemtable(), chunk, copies);
      }
      searchSegments(chunk, copies);
      archivedCopies.forEach(archived -> archived.addTo(chunk));
      chunks.add(chunk);
    }
    return chunks;
  }

  private void searchMemtable(Memtable memtable, PreparedChunk chunk, RowBuffer copies) {
    memtable.prefetchSlots(chunk.hashes, scratchWords);
    for (int row = 0; row < chunk.hashes.length; row++) {
      int reference =
          memtable.getReference(
              memtable.findSlot(chunk.rows, row, chunk.advertisers[row], chunk.hashes[row]));
      if (reference >= 0) {
        copies.appendRows(memtable.getChunk(reference), Memtable.getChunkRow(reference), 1);
        chunk.addStoredCopies(row, copies, memtable.getDictionary());
      }
    }
  }

  /** Moves the rows of one day after another to the end of dayRows, and searches that day. */
  private void searchSegments(PreparedChunk chunk, RowBuffer copies) {
    int end = chunk.rows.getRowCount();
    chunk.rows.readColumn(RowBuffer.TIME_WORD, 0, end, dayTimesMs, 0);
    for (int row = 0; row < end; row++) {
      dayRows[row] = row;
    }
    while (end > 0) {
      long dayStartMs = Grain.DAY.getCellStart(dayTimesMs[end - 1]);
      long dayEndMs = Grain.DAY.getCellEnd(dayStartMs);
      int start = moveRowsToEnd(end, dayStartMs, dayEndMs);
      List<Segment> segments =
          segmentsByDay.computeIfAbsent(
              dayStartMs,
              _ ->
                  view.version().findSegments(dayStartMs, dayEndMs).stream()
                      .filter(segment -> !segment.isArchived())
                      .sorted(LATEST_END_FIRST)
                      .toList());
      // Rows after a segment's end are after all remaining segments, so recent rows drop out early.
      int candidateEnd = end;
      for (int index = 0; index < segments.size() && start < candidateEnd; index++) {
        candidateEnd =
            removeRowsAfter(start, candidateEnd, segments.get(index).getMetadata().maxTimeMs());
        searchSegment(segments.get(index), start, candidateEnd, chunk, copies);
      }
      end = start;
    }
  }

  /**
   * Moves the rows in [fromMs, toMs) to the end of dayRows[0, end), and returns the first one's
   * index.
   */
  private int moveRowsToEnd(int end, long fromMs, long toMs) {
    int otherCount = 0;
    for (int index = 0; index < end; index++) {
      long timeMs = dayTimesMs[index];
      if (timeMs < fromMs || timeMs >= toMs) {
        int row = dayRows[index];
        dayRows[index] = dayRows[otherCount];
        dayTimesMs[index] = dayTimesMs[otherCount];
        dayRows[otherCount] = row;
        dayTimesMs[otherCount++] = timeMs;
      }
    }
    return otherCount;
  }

  /** Removes the rows after maxTimeMs from dayRows[start, end), and returns the new end. */
  private int removeRowsAfter(int start, int end, long maxTimeMs) {
    int newEnd = start;
    for (int index = start; index < end; index++) {
      long timeMs = dayTimesMs[index];
      dayRows[newEnd] = dayRows[index];
      dayTimesMs[newEnd] = timeMs;
      newEnd += timeMs <= maxTimeMs ? 1 : 0;
    }
    return newEnd;
  }

  private void searchSegment(
      Segment segment, int start, int end, PreparedChunk chunk, RowBuffer copies) {
    long minTimeMs = segment.getMetadata().minTimeMs();
    int selectedCount = 0;
    for (int index = start; index < end; index++) {
      selectedRows[selectedCount] = dayRows[index];
      selectedCount += dayTimesMs[index] >= minTimeMs ? 1 : 0;
    }
    IdentityFilter filter = segment.getFilter();
    for (int index = 0; index < selectedCount; index++) {
      scratchWords[index] = filter.readWord(chunk.hashes[selectedRows[index]]);
    }
    int matchCount = 0;
    for (int index = 0; index < selectedCount; index++) {
      int row = selectedRows[index];
      if (filter.mayContain(chunk.hashes[row], scratchWords[index])
          && chunk.storedRowIndexes[row] != PreparedChunk.DUPLICATE) {
        scratchWords[matchCount++] = ((long) chunk.sectionIds[row] << Integer.SIZE) | row;
      }
    }
    // In a replayed batch, the rows of one advertiser mostly lie in the same blocks.
    Arrays.sort(scratchWords, 0, matchCount);
    for (int index = 0; index < matchCount; index++) {
      int row = (int) scratchWords[index];
      segment.findCopies(READ_BUFFERS.get(), chunk.rows, row, chunk.advertisers[row], copies);
      chunk.addStoredCopies(row, copies, segment.getDictionary());
    }
  }
}
