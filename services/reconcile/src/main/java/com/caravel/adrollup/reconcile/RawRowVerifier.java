package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.store.ExportRequest;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.RowHashes;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.StoreSnapshot;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks that raw rows hold each identity once, and agree with their digests and with reports. */
final class RawRowVerifier {
  private long[] hashesOfCurrentKey = new long[4];
  private int currentKeyRowCount;
  private long currentKey;
  private long identityCount;
  private long voidCount;
  private long digest;

  private RawRowVerifier() {}

  /**
   * Describes the discrepancy in hours, which are all stored hours of some range, or returns null.
   */
  static @Nullable String findDiscrepancy(StoreSnapshot snapshot, List<HourDigest> hours) {
    long fromMs = hours.getFirst().hourStartMs();
    long toMs = Hours.getHourRange(hours.getLast().hourStartMs()).toMs();
    RawRowVerifier actual = readRows(snapshot, fromMs, toMs);
    long expectedCount = hours.stream().mapToLong(HourDigest::rowCount).sum();
    long expectedDigest = hours.stream().mapToLong(HourDigest::digest).sum();
    long reportedCount = countReportedEvents(snapshot, fromMs, toMs);
    if (actual.identityCount == expectedCount
        && actual.digest == expectedDigest
        && actual.identityCount - actual.voidCount == reportedCount) {
      return null;
    }
    return "From %s to %s there are %d identities, %d of them void, with digest=%016x; the store records %d with digest=%016x, and reports count %d"
        .formatted(
            new Timestamp(fromMs),
            new Timestamp(toMs),
            actual.identityCount,
            actual.voidCount,
            actual.digest,
            expectedCount,
            expectedDigest,
            reportedCount);
  }

  /**
   * Returns the number of distinct identities in [fromMs, toMs) and the digest of their rows, or
   * null if reports count another number.
   */
  static @Nullable RowDigest recountRange(StoreSnapshot snapshot, long fromMs, long toMs) {
    RawRowVerifier actual = readRows(snapshot, fromMs, toMs);
    return actual.identityCount - actual.voidCount == countReportedEvents(snapshot, fromMs, toMs)
        ? new RowDigest(actual.identityCount, actual.digest)
        : null;
  }

  private static RawRowVerifier readRows(StoreSnapshot snapshot, long fromMs, long toMs) {
    RawRowVerifier actual = new RawRowVerifier();
    snapshot.visitHashes(ExportRequest.ofTimeRange(fromMs, toMs), actual::addRows);
    snapshot.visitSupersededHashes(
        ExportRequest.ofTimeRange(fromMs, toMs),
        rows -> actual.digest += rows.sumDigestTerms(/* areSuperseded= */ true));
    return actual;
  }

  static long countReportedEvents(StoreSnapshot snapshot, long fromMs, long toMs) {
    return snapshot
        .planScans(new ScanRequest(null, fromMs, toMs, Set.of(), ScanRequest.SINGLE_BUCKET, true))
        .stream()
        .mapToLong(scan -> scan.isRetraction() ? -scan.getRowCount() : scan.getRowCount())
        .sum();
  }

  private void addRows(RowHashes rows) {
    voidCount += rows.getVoidCount();
    digest += rows.sumDigestTerms(/* areSuperseded= */ false);
    for (int row = 0; row < rows.getRowCount(); row++) {

      identityCount += addIdentity(rows.getSortKey(row), rows.getIdentityHashes()[row]) ? 1 : 0;
    }
  }

  /**
   * Returns whether the identity is new. Its copies share a sort key, so they are in one run of
   * rows.
   */
  private boolean addIdentity(long sortKey, long identityHash) {
    if (sortKey != currentKey) {
      currentKey = sortKey;
      currentKeyRowCount = 0;
    }
    for (int index = 0; index < currentKeyRowCount; index++) {
      if (hashesOfCurrentKey[index] == identityHash) {
        return false;
      }
    }
    if (currentKeyRowCount == hashesOfCurrentKey.length) {
      hashesOfCurrentKey = Arrays.copyOf(hashesOfCurrentKey, 2 * currentKeyRowCount);
    }
    hashesOfCurrentKey[currentKeyRowCount++] = identityHash;
    return true;
  }
}
