package com.caravel.adrollup.store.fold;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.store.Conflict;
import com.caravel.adrollup.store.FoldResult;
import com.caravel.adrollup.store.memtable.Memtable;
import com.caravel.adrollup.store.row.BodyHasher;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowCodec;
import com.caravel.adrollup.store.row.Sections;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The serial stage of a fold: adds prepared chunks to a memtable. Afterwards the store holds each
 * distinct body of an identity once, with its earliest time of saving. The best is the winner, and
 * the others are superseded. That does not depend on the order of arrival.
 */
public final class ChunkInserter {

  /** Few enough that their pages stay in the TLB between the prefetch and the probe. */
  private static final int PREFETCH_ROWS = 128;

  private static final int MAX_SAMPLED_CONFLICTS = 10;

  private final Memtable memtable;
  private final List<Conflict> conflicts = new ArrayList<>();

  private final long[] scratchWords = new long[PREFETCH_ROWS];
  private long addedCount;
  private long replacedCount;
  private long conflictCount;
  private long historyCount;
  private long copySum;

  public ChunkInserter(Memtable memtable) {
    this.memtable = memtable;
  }

  public FoldResult insertChunks(List<PreparedChunk> chunks) {
    addedCount = 0;
    replacedCount = 0;
    conflictCount = 0;
    historyCount = 0;
    long rowCount = 0;
    for (PreparedChunk chunk : chunks) {
      rowCount += chunk.rows.getRowCount();
      insertChunk(chunk);
    }
    return new FoldResult(
        addedCount,
        rowCount - addedCount - replacedCount,
        replacedCount,
        conflictCount,
        historyCount);
  }

  /**
   * Returns and resets the sum of the digest terms of the copies that are not stored, because their
   * body is stored with a time of saving that is no later. Each term has the hash of that stored
   * body.
   */
  public long takeCopySum() {
    long sum = copySum;
    copySum = 0;
    return sum;
  }

  /** Returns the first few conflicts of all inserted chunks. */
  public List<Conflict> getConflicts() {
    return conflicts;
  }

  private void insertChunk(PreparedChunk chunk) {
    if (!chunk.pendingLookups.isEmpty()) {
      throw new IllegalStateException("A chunk has pending lookups, so it may hold duplicates");
    }
    int firstStoredReference = needsStoredRows(chunk) ? addStoredRows(chunk) : -1;
    int firstReference = memtable.addChunk(chunk.rows, chunk.storedKeys);
    for (int start = 0; start < chunk.hashes.length; start += PREFETCH_ROWS) {
      int end = Math.min(chunk.hashes.length, start + PREFETCH_ROWS);
      memtable.prefetchSlots(chunk.hashes, start, end, scratchWords);
      insertRows(chunk, start, end, firstReference, firstStoredReference);
    }
  }

  private static boolean needsStoredRows(PreparedChunk chunk) {
    return chunk.storedRows.getRowCount() > 0
        && IntStream.range(0, chunk.hashes.length)
            .anyMatch(row -> chunk.storedRowIndexes[row] >= 0 && !chunk.isStored(row));
  }

  /** Adds the stored bodies that chunk may retract, and returns the first one's reference. */
  private int addStoredRows(PreparedChunk chunk) {
    long[] sortKeys = new long[chunk.storedRows.getRowCount()];
    long[] hashes = new long[sortKeys.length];
    // Rows that only duplicates have found are never used, but must not widen the time range.
    Arrays.fill(sortKeys, chunk.sortKeys[0]);
    for (int[] indexes : List.of(chunk.storedRowIndexes, chunk.supersededRowIndexes)) {
      for (int row = 0; row < indexes.length; row++) {
        if (indexes[row] >= 0) {
          sortKeys[indexes[row]] = chunk.sortKeys[row];
          hashes[indexes[row]] = chunk.hashes[row];
        }
      }
    }
    RowBuffer rows =
        memtable.allocateRows(
            chunk.storedRows.getIdWordCount(),
            chunk.storedRows.getDeclaredColumns(),
            sortKeys.length);
    rows.setRows(0, chunk.storedRows, 0, sortKeys.length);
    BodyHasher.hashRows(rows, memtable.getDictionary(), hashes);
    return memtable.addChunk(rows, memtable.storeKeys(sortKeys, hashes));
  }

  private void insertRows(
      PreparedChunk chunk, int start, int end, int firstReference, int firstStoredReference) {
    for (int row = start; row < end; row++) {
      int storedRow = chunk.storedRowIndexes[row];
      if (chunk.isStored(row)) {
        addCopy(chunk.getStoredBodyHash(row), chunk.rows.getSavedAtMs(row));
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
        memtable.addRow(chunk.sectionIds[row], firstReference + row);
      } else if (!insertCopy(chunk, row, firstReference + row, winner, firstStoredReference)) {
        continue;
      }
      memtable.setReference(slot, chunk.hashes[row], firstReference + row);
    }
  }

  /**
   * Adds the row with reference, whose identity has a winner. Returns whether it is the new winner.
   */
  private boolean insertCopy(
      PreparedChunk chunk, int row, int reference, int winner, int firstStoredReference) {
    int advertiserCode = Sections.getAdvertiserCode(chunk.sectionIds[row]);
    RowBuffer winnerRows = memtable.getChunk(winner);
    int winnerRow = Memtable.getChunkRow(winner);
    int equalBody =
        chunk.rows.hasSameBody(row, winnerRows, winnerRow)
            ? winner
            : findSupersededCopy(chunk, row, firstStoredReference);
    if (equalBody >= 0) {
      addCopy(
          memtable.getBodyHash(equalBody),
          Math.max(getSavedAtMs(equalBody), getSavedAtMs(reference)));
    }
    if (equalBody >= 0 && getSavedAtMs(equalBody) <= getSavedAtMs(reference)) {
      return false;
    }
    if (equalBody == winner) {
      int sectionId =
          chunk.rows.isVoid(row)
              ? chunk.sectionIds[row]
              : Sections.getRetimedSection(advertiserCode);
      memtable.addRow(Sections.getRetractionSection(sectionId), winner);
      memtable.addRow(sectionId, reference);
      historyCount++;
      return true;
    }
    boolean displaces = chunk.isBetterBody(chunk.rows, row, winnerRows, winnerRow);
    int loser = displaces ? winner : reference;
    int supersededSection = Sections.getSupersededSection(advertiserCode);
    if (equalBody >= 0) {
      memtable.addRow(Sections.getRetractionSection(supersededSection), equalBody);
    } else if (chunk.rows.getRevision(row) == winnerRows.getRevision(winnerRow)) {
      recordConflict(displaces ? reference : winner, loser);
    }
    memtable.addSupersededRow(supersededSection, loser);
    if (displaces) {
      replacedCount++;
      memtable.addRow(
          Sections.getRetractionSection(
              Sections.getSection(advertiserCode, winnerRows.isVoid(winnerRow))),
          winner);
      memtable.addRow(chunk.sectionIds[row], reference);
    } else {
      historyCount++;
    }
    return displaces;
  }

  /**
   * Returns the reference of the earliest superseded copy of a row's body, or -1. All later copies
   * are retracted.
   */
  private int findSupersededCopy(PreparedChunk chunk, int row, int firstStoredReference) {
    int storedRow = chunk.supersededRowIndexes[row];
    int[] earliest = {storedRow < 0 ? -1 : firstStoredReference + storedRow};
    memtable
        .getSupersededIndex()
        .visitCandidates(
            chunk.bodyHashes[row],
            candidate -> {
              if (chunk.rows.hasSameBody(
                      row, memtable.getChunk(candidate), Memtable.getChunkRow(candidate))
                  && (earliest[0] < 0 || getSavedAtMs(candidate) < getSavedAtMs(earliest[0]))) {
                earliest[0] = candidate;
              }
            });
    return earliest[0];
  }

  private void addCopy(long bodyHash, long savedAtMs) {
    copySum += BodyHasher.computeDigestTerm(bodyHash, savedAtMs, false);
  }

  private long getSavedAtMs(int reference) {
    return memtable.getChunk(reference).getSavedAtMs(Memtable.getChunkRow(reference));
  }

  private void recordConflict(int winner, int loser) {
    conflictCount++;
    if (conflicts.size() < MAX_SAMPLED_CONFLICTS) {
      conflicts.add(new Conflict(decodeEvent(winner), decodeEvent(loser)));
    }
  }

  private Event decodeEvent(int reference) {
    return RowCodec.decodeEvent(
        memtable.getChunk(reference), Memtable.getChunkRow(reference), memtable.getDictionary());
  }
}
