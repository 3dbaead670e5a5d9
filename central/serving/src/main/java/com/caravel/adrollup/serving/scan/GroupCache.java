package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.HashPredicate;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PartialResultCodec;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.RowScope;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.model.query.ReportQuery;
import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Keeps groups between the rounds of one report's search, so that those need no further scan. No
 * other report reads them. They stay until newer searches displace them. Thread-safe.
 */
final class GroupCache {
  private static final int BYTES_PER_GROUP = 96;
  private static final int MAX_GROUP_COUNT = 1 << 22;
  private static final int SEARCH_BYTES = 4 << 10;
  private static final double FILL_FACTOR = 0.85;

  /** Each failure halves a search's windows, until they follow from the size of its ranges. */
  private static final int MAX_FAILURE_COUNT = 3;

  /** The most groups of one window. */
  final int maxGroupCount;

  private final long maxBytes;
  private final SequencedMap<Key, Search> searches = new LinkedHashMap<>(16, 0.75f, true);
  private long totalBytes;

  /** A node may have several slots of one report. Kept groups include the deltas. */
  private record Key(long searchId, List<String> tablePaths, long deltaHash) {}

  /**
   * All groups of {@code selection}, which has no condition on sums.
   *
   * @param groups empty if the scan failed, or had too many
   * @param hashes the {@link GroupHash} of each of those, once a selection has needed them
   */
  record Window(
      ReportQuery query,
      GroupSelection selection,
      CompletableFuture<Optional<PartialResult>> groups,
      AtomicReference<int @Nullable []> hashes) {
    Window(
        ReportQuery query,
        GroupSelection selection,
        CompletableFuture<Optional<PartialResult>> groups) {
      this(query, selection, groups, new AtomicReference<>());
    }

    /** Returns whether this window has all that {@code input} selects. */
    boolean coversInput(ScanInput input) {
      GroupSelection other = input.selection();
      return selection.hashStart() <= other.hashStart()
          && selection.hashEnd() >= other.hashEnd()
          && (selection.scope().equals(other.scope())
              || (selection.scope().equals(RowScope.ALL) && other.scope().nonZeroSums().isEmpty()))
          && query.getRequiredSums().containsAll(input.query().getRequiredSums());
    }

    /** Returns what a scan of {@code input} would, given this window's {@code rows}. */
    PartialResult selectGroups(ScanInput input, PartialResult rows, ScanStats stats) {
      ReportQuery adapted = input.query();
      GroupSelection requested = input.selection();
      if (requested.scope().equals(selection.scope())) {
        requested = requested.withScope(RowScope.ALL);
      }
      PartialResult selected =
          requested
              .withShapeOf(adapted)
              .filterGroups(
                  adapted, requested.restrictsHashes() ? selectByHash(requested, rows) : rows);
      boolean fits = Math.min(selected.getRowCount(), adapted.limit()) <= requested.maxRowCount();
      boolean isUnordered =
          requested.kind() == GroupSelection.Kind.UNORDERED
              || requested.kind() == GroupSelection.Kind.PROBE;
      if (!fits && !isUnordered) {
        throw ResultFinisher.createTooLargeError(requested.maxRowCount());
      } else if (!fits) {
        selected = selected.selectRows(new int[0]).withOmittedGroupCount(selected.getRowCount());
      } else if (!isUnordered || adapted.hasLimit()) {
        selected = ResultFinisher.sortRows(adapted, selected, adapted.limit());
      }
      return selected.withStats(stats).withProfile(rows.getProfile());
    }

    /** An exchange reads a window in many ranges, each of which would hash all of its keys. */
    private PartialResult selectByHash(GroupSelection requested, PartialResult rows) {
      int[] known = hashes.get();
      int[] rowHashes = known != null ? known : GroupHash.hashRows(rows);
      hashes.set(rowHashes);
      int[] matches = new int[rowHashes.length];
      new HashPredicate(requested).matchHashes(rowHashes, rowHashes.length, matches);
      int count = 0;
      for (int row = 0; row < matches.length; row++) {
        if (matches[row] == 1) {
          matches[count++] = row;
        }
      }
      return rows.selectRows(Arrays.copyOf(matches, count));
    }
  }

  /** What the rounds of one report have done on some tables. Guarded by the cache. */
  final class Search {
    private final Key key;
    private @Nullable Window window;
    private long scannedRowCount;

    /** The groups for each hash in the last window, or 0. */
    private double groupsPerHash;

    /** How often a window has lacked memory, or another search has displaced it. */
    private int failureCount;

    private long byteCount;

    private Search(Key key) {
      this.key = key;
    }

    long getScannedRowCount() {
      synchronized (GroupCache.this) {
        return scannedRowCount;
      }
    }

    void addScannedRows(long rowCount) {
      synchronized (GroupCache.this) {
        scannedRowCount += rowCount;
      }
    }

    /** Returns the width of hashes whose groups would fill a window, or 0 if that is unknown. */
    long estimateWindowWidth() {
      synchronized (GroupCache.this) {
        return groupsPerHash == 0 || failureCount >= MAX_FAILURE_COUNT
            ? 0
            : (long)
                Math.min(
                    GroupHash.LIMIT, FILL_FACTOR * (maxGroupCount >> failureCount) / groupsPerHash);
      }
    }

    Optional<Window> findWindow(ScanInput input) {
      synchronized (GroupCache.this) {
        return Optional.ofNullable(window).filter(present -> present.coversInput(input));
      }
    }

    /** Returns the window that covers {@code input}, which is {@code created} if there was none. */
    Window claimWindow(ScanInput input, Window created) {
      synchronized (GroupCache.this) {
        Window claimed = findWindow(input).orElse(created);
        window = claimed;
        return claimed;
      }
    }

    /** Completes a window that {@link #claimWindow} has accepted. */
    void fillWindow(Window filled, PartialResult groups) {
      long windowBytes = groups.estimateByteSize() + (long) Integer.BYTES * groups.getRowCount();
      boolean fits = !groups.isTruncated() && windowBytes <= maxBytes - SEARCH_BYTES;
      long groupCount = groups.getRowCount() + groups.getOmittedGroupCount();
      synchronized (GroupCache.this) {
        if (filled.equals(window)) {
          groupsPerHash =
              (groupCount + 1.0)
                  / Math.max(1, filled.selection.hashEnd() - filled.selection.hashStart());
          failureCount += !fits && filled.selection.restrictsHashes() ? 1 : 0;
          // Narrower windows may still fit. After that, the ranges of a failed one scan alone.
          window =
              fits || (filled.selection.restrictsHashes() && failureCount > MAX_FAILURE_COUNT)
                  ? window
                  : null;
          resizeSearch(this, SEARCH_BYTES + (fits ? windowBytes : 0));
        }
      }
      filled.groups.complete(fits ? Optional.of(groups) : Optional.empty());
    }
  }

  GroupCache(long maxBytes) {
    this.maxBytes = maxBytes;
    maxGroupCount = Math.clamp(maxBytes / BYTES_PER_GROUP, 1, MAX_GROUP_COUNT);
  }

  Search findSearch(long searchId, List<TableRead> reads, List<PartialResult> deltas) {
    Key key =
        new Key(
            searchId,
            reads.stream().map(read -> read.getFile().getPath()).toList(),
            hashDeltas(deltas));
    synchronized (this) {
      Search search = searches.computeIfAbsent(key, Search::new);
      resizeSearch(search, Math.max(SEARCH_BYTES, search.byteCount));
      return search;
    }
  }

  private static long hashDeltas(List<PartialResult> deltas) {
    HashStream64 hash = Hashing.wyhashFinal4().hashStream();
    for (PartialResult delta : deltas) {
      ByteBuffer encoded = PartialResultCodec.encodeResult(delta);
      hash.putBytes(
          encoded.array(), encoded.arrayOffset() + encoded.position(), encoded.remaining());
    }
    return hash.getAsLong();
  }

  private void resizeSearch(Search search, long byteCount) {
    if (search.equals(searches.get(search.key))) {
      totalBytes += byteCount - search.byteCount;
      search.byteCount = byteCount;
    }
    while (totalBytes > maxBytes) {
      Search oldest = searches.pollFirstEntry().getValue();
      totalBytes -= oldest.byteCount;
      if (oldest.window != null
          && oldest.window.selection.restrictsHashes()
          && oldest.byteCount > SEARCH_BYTES) {
        // Two slots of one exchange would displace each other in every range, so each learns of it.
        oldest.window = null;
        oldest.failureCount++;
        oldest.byteCount = SEARCH_BYTES;
        searches.put(oldest.key, oldest);
        totalBytes += SEARCH_BYTES;
      }
    }
  }
}
