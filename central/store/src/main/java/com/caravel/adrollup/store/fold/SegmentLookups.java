package com.caravel.adrollup.store.fold;

import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.row.KeySorter;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.BodyLayout;
import com.caravel.adrollup.store.segment.CopyFinder;
import com.caravel.adrollup.store.segment.FilterProbes;
import com.caravel.adrollup.store.segment.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads the stored copies of the rows that passed a segment's filter. It visits the rows of all its
 * chunks in each segment's own order, so that it loads and verifies each block once.
 */
public final class SegmentLookups {
  /** If a sort key has more superseded rows, they are searched by body hash instead of all read. */
  private static final int MAX_SCANNED_BODIES = 16;

  private static final ThreadLocal<ReadBuffers> READ_BUFFERS =
      ThreadLocal.withInitial(ReadBuffers::new);

  /** The rows of chunk whose identities segment may have. */
  @SuppressWarnings("ArrayRecordComponent")
  record Candidates(PreparedChunk chunk, Segment segment, int[] rows) {}

  private final Segment segment;

  // Candidate i is row rows[i] of chunks[i]. The arrays keys and order are sorted together.
  private final PreparedChunk[] chunks;
  private final int[] rows;
  private final long[] sortKeys;
  private final long[] keys;
  private final int[] order;
  private int count;

  private SegmentLookups(Segment segment, List<Candidates> candidates) {
    this.segment = segment;
    int capacity = countRows(candidates);
    chunks = new PreparedChunk[capacity];
    rows = new int[capacity];
    sortKeys = new long[capacity];
    keys = new long[capacity];
    order = new int[capacity];
  }

  /**
   * Takes the pending lookups of chunks, and returns up to maxTaskCount tasks that do them, each
   * for a range of advertisers. All must end before the chunks are inserted; they may run at once.
   */
  public static List<Runnable> takeLookups(List<PreparedChunk> chunks, int maxTaskCount) {
    Map<Segment, List<Candidates>> candidatesBySegment = new LinkedHashMap<>();
    int[] sectionIds = {};
    for (PreparedChunk chunk : chunks) {
      for (Candidates candidates : chunk.pendingLookups) {
        candidatesBySegment
            .computeIfAbsent(candidates.segment(), _ -> new ArrayList<>())
            .add(candidates);
        sectionIds = chunk.sectionIds.length > sectionIds.length ? chunk.sectionIds : sectionIds;
      }
      chunk.pendingLookups.clear();
    }
    List<Runnable> tasks = new ArrayList<>();
    for (int index = 0; index < maxTaskCount && sectionIds.length > 0; index++) {
      int fromCode = findQuantile(sectionIds, index, maxTaskCount);
      int toCode = findQuantile(sectionIds, index + 1, maxTaskCount);
      if (fromCode < toCode) {
        tasks.add(() -> searchSegments(candidatesBySegment, fromCode, toCode));
      }
    }
    return tasks;
  }

  static int countRows(List<Candidates> candidates) {
    int rowCount = 0;
    for (Candidates part : candidates) {
      rowCount += part.rows().length;
    }
    return rowCount;
  }

  /** Returns the first advertiser code of part index; the parts cover all codes. */
  private static int findQuantile(int[] sectionIds, int index, int partCount) {
    if (index == 0 || index == partCount) {
      return index == 0 ? 0 : Integer.MAX_VALUE;
    }
    return Sections.getAdvertiserCode(sectionIds[index * sectionIds.length / partCount]);
  }

  private static void searchSegments(
      Map<Segment, List<Candidates>> candidatesBySegment, int fromCode, int toCode) {
    candidatesBySegment.forEach(
        (segment, candidates) -> {
          SegmentLookups lookups = new SegmentLookups(segment, candidates);
          candidates.forEach(part -> lookups.addCandidates(part, fromCode, toCode));
          lookups.searchSegment();
        });
  }

  private void addCandidates(Candidates candidates, int fromCode, int toCode) {
    PreparedChunk chunk = candidates.chunk();
    for (int row : candidates.rows()) {
      int advertiserCode = Sections.getAdvertiserCode(chunk.sectionIds[row]);
      if (advertiserCode >= fromCode
          && advertiserCode < toCode
          && chunk.storedRowIndexes[row] != PreparedChunk.DUPLICATE) {
        chunks[count] = chunk;
        rows[count] = row;
        sortKeys[count] = chunk.sortKeys[row];
        keys[count] = advertiserCode;
        order[count] = count;
        count++;
      }
    }
  }

  private void searchSegment() {
    KeySorter.sortRows(keys, order, 0, count);
    RowBuffer copies = new RowBuffer(segment.getIdWordCount(), 1);
    for (int start = 0, end = 0; start < count; start = end) {
      for (long advertiserCode = keys[start]; end < count && keys[end] == advertiserCode; end++) {
        keys[end] = sortKeys[order[end]];
      }
      KeySorter.sortRows(keys, order, start, end);
      searchAdvertiser(start, end, copies);
    }
  }

  private void searchAdvertiser(int start, int end, RowBuffer copies) {
    long advertiser = chunks[order[start]].advertisers[rows[order[start]]];
    for (CopyFinder finder : segment.createFinders(READ_BUFFERS.get(), advertiser)) {
      for (int index = start; index < end; index++) {
        PreparedChunk chunk = chunks[order[index]];
        finder.findCopies(chunk.rows, rows[order[index]], keys[index], copies);
        chunk.addStoredCopies(rows[order[index]], copies, segment.getDictionary());
      }
    }
    for (CopyFinder finder : segment.createSupersededFinders(READ_BUFFERS.get(), advertiser)) {
      for (int keyStart = start, keyEnd = start; keyStart < end; keyStart = keyEnd) {
        while (keyEnd < end && keys[keyEnd] == keys[keyStart]) {
          keyEnd++;
        }
        if (finder.hasMoreRows(keys[keyStart], MAX_SCANNED_BODIES)
            && segment.getBodyLayout() != BodyLayout.UNORDERED) {
          searchBodies(finder, keyStart, keyEnd);
        } else {
          SupersededCopies superseded =
              new SupersededCopies(segment, finder, advertiser, keys[keyStart]);
          for (int index = keyStart; index < keyEnd; index++) {
            superseded.addTo(chunks[order[index]], rows[order[index]]);
          }
        }
      }
    }
  }

  /** Looks up the candidates [start, end), which share a sort key, by their body hashes. */
  private void searchBodies(CopyFinder finder, int start, int end) {
    long[] timesMs = new long[end - start];
    long[] allBodyHashes = new long[end - start];
    Arrays.fill(timesMs, keys[start] >> RowBuffer.KEY_HASH_BITS);
    Arrays.setAll(
        allBodyHashes,
        index -> chunks[order[start + index]].bodyHashes[rows[order[start + index]]]);
    FilterProbes probes = new FilterProbes();
    probes.setProbes(timesMs, allBodyHashes, timesMs.length);
    int[] candidates =
        probes.findCandidates(
            segment.getBodyLayout() == BodyLayout.INDEXED ? segment.getFilter() : null,
            0,
            Long.MAX_VALUE,
            _ -> true);
    int candidateCount = candidates.length;
    long[] bodyHashes = new long[candidateCount];
    for (int index = 0; index < candidateCount; index++) {
      bodyHashes[index] = allBodyHashes[candidates[index]];
      candidates[index] = order[start + candidates[index]];
    }

    KeySorter.sortRows(bodyHashes, candidates, 0, candidateCount);
    RowBuffer copies = new RowBuffer(segment.getIdWordCount(), 1);
    for (int index = 0; index < candidateCount; index++) {
      if (index == 0 || bodyHashes[index] != bodyHashes[index - 1]) {
        copies.setRowCount(0);
        finder.findBodies(keys[start], bodyHashes[index], copies);
      }
      int candidate = candidates[index];
      for (int copy = 0; copy < copies.getRowCount(); copy++) {
        chunks[candidate].addSupersededCopy(rows[candidate], copies, copy, segment.getDictionary());
      }
    }
  }
}
