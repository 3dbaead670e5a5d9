package com.caravel.adrollup.store.fold;

import com.caravel.adrollup.model.batch.EventBatchBuilder;
import com.caravel.adrollup.store.Conflict;
import com.caravel.adrollup.store.FoldResult;
import com.caravel.adrollup.store.memtable.Memtable;
import com.caravel.adrollup.store.row.BodyHasher;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowCodec;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.version.ConflictLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The serial stage of a fold: adds the new and the winning rows of prepared chunks to a memtable.
 */
public final class ChunkInserter {

  /** Few enough that their pages stay in the TLB between the prefetch and the probe. */
  private static final int PREFETCH_ROWS = 128;

  private final Memtable memtable;
  private final List<Conflict> conflicts = new ArrayList<>();
  private ConflictLog conflictLog;
  private @Nullable EventBatchBuilder conflictBuilder;
  private final long[] scratchWords = new long[PREFETCH_ROWS];
  private long addedCount;
  private long replacedCount;
  private long conflictCount;

  public ChunkInserter(Memtable memtable, ConflictLog conflictLog) {
    this.conflictLog = conflictLog;
    this.memtable = memtable;
  }

  public FoldResult insertChunks(List<PreparedChunk> chunks) {
    addedCount = 0;
    replacedCount = 0;
    conflictCount = 0;
    long rowCount = 0;
    for (PreparedChunk chunk : chunks) {
      rowCount += chunk.rows.getRowCount();
      insertChunk(chunk);
    }
    return new FoldResult(
        addedCount, rowCount - addedCount - replacedCount, replacedCount, conflictCount);
  }

  /** Returns the initial log with the conflicts of all inserted chunks. */
  public ConflictLog buildConflictLog() {
    return conflictLog.addConflicts(conflicts);
  }

  /** Returns the last conflicts of all inserted chunks. */
  public List<Conflict> getConflicts() {
    return conflicts;
  }

  private void insertChunk(PreparedChunk chunk) {
    if (!chunk.pendingLookups.isEmpty()) {
      throw new IllegalStateException("A chunk has pending lookups, so it may hold duplicates");
    }
    int firstStoredReference = chunk.storedRows.getRowCount() == 0 ? -1 : addStoredRows(chunk);
    int firstReference = memtable.addChunk(chunk.rows, chunk.storedKeys);
    for (int start = 0; start < chunk.hashes.length; start += PREFETCH_ROWS) {
      int end = Math.min(chunk.hashes.length, start + PREFETCH_ROWS);
      memtable.prefetchSlots(chunk.hashes, start, end, scratchWords);
      insertRows(chunk, start, end, firstReference, firstStoredReference);
    }
  }

  /** Adds the stored bodies that chunk may retract, and returns the first one's reference. */
  private int addStoredRows(PreparedChunk chunk) {
    long[] sortKeys = new long[chunk.storedRows.getRowCount()];
    long[] hashes = new long[sortKeys.length];
    for (int row = 0; row < chunk.sortKeys.length; row++) {
      if (chunk.storedRowIndexes[row] >= 0) {
        sortKeys[chunk.storedRowIndexes[row]] = chunk.sortKeys[row];
        hashes[chunk.storedRowIndexes[row]] = chunk.hashes[row];
      }
    }
    RowBuffer rows = memtable.allocateRows(chunk.storedRows.getIdWordCount(), sortKeys.length);
    rows.setRows(0, chunk.storedRows, 0, sortKeys.length);
    BodyHasher.hashRows(rows, memtable.getDictionary(), hashes);
    return memtable.addChunk(rows, memtable.storeKeys(sortKeys, hashes));
  }

  private void insertRows(
      PreparedChunk chunk, int start, int end, int firstReference, int firstStoredReference) {
    for (int row = start; row < end; row++) {
      int storedRow = chunk.storedRowIndexes[row];
      if (storedRow == PreparedChunk.DUPLICATE) {
        continue;
      }
      int slot = memtable.findSlot(chunk.rows, row, chunk.advertisers[row], chunk.hashes[row]);
      // A body in the memtable has displaced any stored one.
      int winner = memtable.getReference(slot);
      if (winner < 0 && storedRow != PreparedChunk.ABSENT) {
        winner = firstStoredReference + storedRow;
      }

      if (winner < 0) {
        addedCount++;
      } else if (!retractIfDisplaced(chunk, row, winner)) {
        continue;
      }
      memtable.setReference(slot, chunk.hashes[row], firstReference + row);
      memtable.addRow(chunk.sectionIds[row], firstReference + row);
    }
  }

  /** Retracts the memtable row with the reference winner if the chunk's row is better. */
  private boolean retractIfDisplaced(PreparedChunk chunk, int row, int winner) {
    RowBuffer winnerRows = memtable.getChunk(winner);
    int winnerRow = Memtable.getChunkRow(winner);
    if (chunk.rows.hasSameBody(row, winnerRows, winnerRow)) {
      return false;
    }
    boolean displaces = chunk.isBetterBody(chunk.rows, row, winnerRows, winnerRow);
    if (chunk.rows.getRevision(row) == winnerRows.getRevision(winnerRow)) {
      conflictCount++;
      if (displaces) {
        recordConflict(chunk.rows, row, winnerRows, winnerRow);
      } else {
        recordConflict(winnerRows, winnerRow, chunk.rows, row);
      }
    }
    if (displaces) {
      replacedCount++;
      memtable.addRow(
          Sections.getRetractionSection(
              Sections.getSection(
                  Sections.getAdvertiserCode(chunk.sectionIds[row]), winnerRows.isVoid(winnerRow))),
          winner);
    }
    return displaces;
  }

  private void recordConflict(
      RowBuffer winnerRows, int winnerRow, RowBuffer loserRows, int loserRow) {
    if (conflicts.size() == ConflictLog.CHUNK_CONFLICT_COUNT) {
      conflictLog = buildConflictLog();
      conflicts.clear();
    }
    if (conflictBuilder == null) {
      conflictBuilder = new EventBatchBuilder();
    }
    conflictBuilder.clear();
    RowCodec.decodeRow(winnerRows, winnerRow, memtable.getDictionary(), conflictBuilder);
    RowCodec.decodeRow(loserRows, loserRow, memtable.getDictionary(), conflictBuilder);
    conflicts.add(Conflict.fromRow(conflictBuilder.build(), 0));
  }
}
