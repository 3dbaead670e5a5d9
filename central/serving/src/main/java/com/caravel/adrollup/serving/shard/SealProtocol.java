package com.caravel.adrollup.serving.shard;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SavedRange;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Endpoint;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The messages with which any central node reads a replica's seals. */
public final class SealProtocol {
  public static final Endpoint<ListRequest, SealList> LIST =
      new Endpoint<>("serving.list_seals", ListRequest.class, SealList.class, Access.CENTRAL);

  /** Returns a seal's digests by advertiser. */
  static final Endpoint<Seal, DigestMap> GET_DIGESTS =
      new Endpoint<>("serving.get_digests", Seal.class, DigestMap.class, Access.CENTRAL);

  public static final Endpoint<Seal, SealSummary> SUMMARIZE =
      new Endpoint<>("serving.summarize_seal", Seal.class, SealSummary.class, Access.CENTRAL);

  /** Returns the digests of the advertisers that an export would send, and reads no row. */
  public static final Endpoint<Selection, DigestMap> SELECT_DIGESTS =
      new Endpoint<>("serving.select_digests", Selection.class, DigestMap.class, Access.CENTRAL);

  /**
   * The response's payload is a page of rows, by {@link InputCodec}, or their {@link Fingerprints}.
   */
  public static final Endpoint<ExportRequest, ExportResponse> EXPORT =
      new Endpoint<>(
          "serving.export_rows", ExportRequest.class, ExportResponse.class, Access.CENTRAL);

  /**
   * A summary lists each advertiser with at least the inverse of this share of the seal's events.
   */
  public static final int LISTED_SHARE_DIVISOR = 128;

  private SealProtocol() {}

  /**
   * Identifies the rows of one shard and UTC day that {@code saved} selects, on every replica that
   * has them.
   */
  public record Seal(long dayStartMs, SavedRange saved, RowDigest digest) {
    /** Creates the name of a sealed day's rows. */
    public Seal(long dayStartMs, RowDigest digest) {
      this(dayStartMs, SavedRange.SEALED, digest);
    }
  }

  /** Asks for the replica's days, unless they have {@code knownFingerprint}. */
  public record ListRequest(long knownFingerprint) {}

  /** The {@code days} are null if they are unchanged, or if the replica is not answering. */
  public record SealList(boolean answering, long fingerprint, @Nullable ReplicaDays days) {}

  /**
   * The days of which a replica has raw rows.
   *
   * @param seals those whose digests by advertiser it knows
   * @param pendingDays those that are not sealed, not indexed yet, or damaged
   * @param archivedDays those with archived rows. One that is neither sealed nor pending is too old
   *     for tables.
   * @param grownDays the sealed ones with so many later rows that they may be sealed again
   */
  public record ReplicaDays(
      List<Seal> seals,
      List<Long> pendingDays,
      List<Long> grownDays,
      List<Long> archivedDays,
      OpenDays openDays) {}

  /** A seal's digests by bucket, and those of its largest advertisers. */
  public record SealSummary(DigestMap buckets, DigestMap largeAdvertisers) {
    /**
     * Returns the summary of disjoint seals. It lists only the advertisers that all of them list.
     */
    public static SealSummary sumSummaries(List<SealSummary> summaries) {
      return new SealSummary(
          DigestMap.sumMaps(summaries.stream().map(SealSummary::buckets).toList()),
          DigestMap.sumMaps(summaries.stream().map(SealSummary::largeAdvertisers).toList())
              .filterKeys(
                  id ->
                      summaries.stream()
                          .allMatch(
                              summary -> summary.largeAdvertisers.getDigest(id).rowCount() > 0)));
    }
  }

  /** The events of a seal that belong in one table. */
  public record Selection(
      Seal seal, TableSlot slot, List<Dimension> dimensions, List<Long> excludedAdvertisers) {
    public Selection excludeAdvertisers(LongStream advertisers) {
      return new Selection(
          seal,
          slot,
          dimensions,
          Stream.concat(excludedAdvertisers.stream(), advertisers.boxed()).toList());
    }

    boolean containsAdvertiser(long advertiser) {
      return slot.containsAdvertiser(advertiser) && !excludedAdvertisers.contains(advertiser);
    }
  }

  /**
   * A position in one replica's seal: after {@code rowOffset} of the rows of {@code advertiser}.
   *
   * @param planHash identifies the order of that advertiser's rows, which compaction changes in an
   *     open day
   */
  public record Cursor(long advertiser, long rowOffset, int planHash) {
    public static final Cursor START = new Cursor(0, 0, 0);
  }

  public record ExportRequest(Selection selection, Cursor cursor, boolean fingerprintsOnly) {}

  /**
   * Describes a page.
   *
   * @param nextCursor null after the last page
   * @param scannedRowCount the events that were read for it, in all partitions
   * @param digests only in the first page, those of all selected advertisers
   */
  public record ExportResponse(
      @Nullable Cursor nextCursor, int scannedRowCount, DigestMap digests) {}
}
