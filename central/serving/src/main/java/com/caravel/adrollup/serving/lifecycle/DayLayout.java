package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.shard.DigestMap;
import com.caravel.adrollup.serving.shard.SealProtocol;
import com.caravel.adrollup.serving.shard.SealProtocol.Seal;
import com.caravel.adrollup.serving.shard.SealProtocol.SealSummary;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SavedRange;
import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables that one UTC day should have. It is a function of the shards' seals, the settings and
 * the number of nodes, so all nodes compute the same one. Immutable.
 */
public final class DayLayout implements TableLayout {
  /** An advertiser with less than the inverse of this share of the day's events is never large. */
  private static final int LARGE_SHARE_DIVISOR = SealProtocol.LISTED_SHARE_DIVISOR / 2;

  /** Partition counts are powers of this, so that few of them occur among an advertiser's days. */
  private static final int PARTITION_FACTOR = 4;

  /** A partition has between half and twice the inverse of this share of the day's events. */
  private static final int PARTITION_SHARE_DIVISOR = 256;

  private static final int MAX_PARTITIONS_PER_NODE = 2;

  /** Each partition of a summary repeats the groups that have no campaign, so there are few. */
  private static final int PARTITIONS_PER_SUMMARY_PARTITION = 16;

  /** A declared slot's base has about a row for each event, so there are more of those. */
  private static final int PARTITIONS_PER_DECLARED_PARTITION = 4;

  /**
   * Everything that decides a layout.
   *
   * @param sealsByShard omits the shards without rows of the day
   * @param declaredDimensions those of the declared slots, which exist only if there are any
   */
  record Inputs(
      SortedMap<Integer, Seal> sealsByShard,
      Set<Long> purgedAdvertisers,
      List<Dimension> declaredDimensions,
      long minDayRows,
      long minPartitionRows,
      int nodeCount) {
    /**
     * Returns inputs that give the rows of {@code dayShare} of a day the slots of the whole day.
     */
    Inputs forPartOfDay(double dayShare) {
      return new Inputs(
          sealsByShard,
          purgedAdvertisers,
          declaredDimensions,
          /* minDayRows= */ 0,
          (long) Math.ceil(dayShare * minPartitionRows),
          nodeCount);
    }

    Inputs withSeals(SortedMap<Integer, Seal> newSealsByShard) {
      return new Inputs(
          newSealsByShard,
          purgedAdvertisers,
          declaredDimensions,
          minDayRows,
          minPartitionRows,
          nodeCount);
    }
  }

  /**
   * One range of saving of an open day.
   *
   * @param laterBuckets has the buckets of all the day's ranges after the first. Each gets a table
   *     of every range.
   */
  record Range(RangePlanner.PlannedRange plan, SealSummary summary, DigestMap laterBuckets) {}

  /**
   * The table that a slot should have.
   *
   * @param version changes with the slot's rows, and with none of another bucket
   * @param excludedAdvertisers those of a bucket that are large or purged, ascending
   * @param declaredDimensions empty unless the slot is declared. They change the version too.
   * @param versionsByDay those of the tables from which a multi-day table is joined; otherwise
   *     empty
   */
  public record Goal(
      long version,
      long rowCount,
      List<Long> excludedAdvertisers,
      List<Dimension> declaredDimensions,
      SortedMap<Long, Long> versionsByDay) {}

  private final long dayStartMs;
  private final Inputs inputs;
  private final DigestMap buckets;
  private final DigestMap largeAdvertisers;

  /**
   * Null for a sealed day. Otherwise the digests above are those of the day's first range, and
   * decide only the slots.
   */
  private final @Nullable Range range;

  /** Creates the layout of {@code inputs}, whose seals have {@code summaries}. */
  DayLayout(long dayStartMs, Inputs inputs, List<SealSummary> summaries) {
    this.dayStartMs = dayStartMs;
    this.inputs = inputs;
    range = null;
    DigestMap allBuckets = DigestMap.sumMaps(summaries.stream().map(SealSummary::buckets).toList());
    long dayRowCount = allBuckets.countRows();
    boolean hasTables = dayRowCount >= inputs.minDayRows();
    buckets = hasTables ? allBuckets : DigestMap.EMPTY;
    DigestMap listed =
        DigestMap.sumMaps(summaries.stream().map(SealSummary::largeAdvertisers).toList());
    // The sum is an advertiser's whole digest only if every shard lists it.
    largeAdvertisers =
        listed.filterKeys(
            id ->
                hasTables
                    && summaries.stream()
                        .allMatch(
                            summary -> summary.largeAdvertisers().getDigest(id).rowCount() > 0)
                    && !inputs.purgedAdvertisers().contains(id)
                    && listed.getDigest(id).rowCount() >= dayRowCount / LARGE_SHARE_DIVISOR
                    && listed.getDigest(id).rowCount() / PARTITION_FACTOR
                        >= inputs.minPartitionRows());
  }

  private DayLayout(DayLayout first, Range range) {
    this.range = range;
    dayStartMs = first.dayStartMs;
    inputs = first.inputs.withSeals(range.plan().sealsByShard());
    buckets = first.buckets;
    largeAdvertisers = first.largeAdvertisers;
  }

  /** Returns the layout of {@code newRange} that has the slots of this one. */
  DayLayout forRange(Range newRange) {
    return new DayLayout(this, newRange);
  }

  /** Returns the slots that have the events and dimensions of one advertiser's query, or none. */
  public List<TableSlot> listSlots(long advertiser, ReportQuery query) {
    List<Dimension> declared = query.listDeclaredDimensions();
    if (declared.isEmpty()) {
      return listSlots(advertiser, TableSlot.fitsSummary(query));
    }
    return TableSlot.fitsSummary(query) && inputs.declaredDimensions().containsAll(declared)
        ? listDeclaredSlots(advertiser)
        : List.of();
  }

  private List<TableSlot> listDeclaredSlots(long advertiser) {
    int partitionCount = countPartitions(advertiser);
    List<TableSlot> slots =
        partitionCount == 0
            ? listSlots(advertiser, /* fitsSummary= */ true)
            : TableSlot.listPartitions(
                advertiser,
                partitionCount / PARTITIONS_PER_DECLARED_PARTITION,
                /* isSummary= */ true);
    return slots.stream().map(TableSlot::toDeclared).toList();
  }

  /**
   * Returns the slots that together have the events of {@code advertiser}, or none if its bucket is
   * empty.
   *
   * @param fitsSummary whether a summary will do
   */
  private List<TableSlot> listSlots(long advertiser, boolean fitsSummary) {
    int partitionCount = countPartitions(advertiser);
    if (partitionCount == 0) {
      int bucket = TableSlot.findBucket(advertiser);
      return hasBucket(bucket) ? List.of(TableSlot.ofBucket(bucket)) : List.of();
    }
    return TableSlot.listPartitions(
        advertiser,
        fitsSummary
            ? Math.ceilDiv(partitionCount, PARTITIONS_PER_SUMMARY_PARTITION)
            : partitionCount,
        fitsSummary);
  }

  /**
   * Returns the buckets and summaries of a sealed day, which together have each of its events once.
   * Each has the sum of the digests in its table's manifest, unless that lacks a purged advertiser.
   */
  public Map<TableSlot, RowDigest> getDigestsBySummarySlot() {
    Map<TableSlot, RowDigest> digestsBySlot = new LinkedHashMap<>();
    IntStream.range(0, TableSlot.BUCKET_COUNT)
        .filter(this::hasBucket)
        .forEach(bucket -> digestsBySlot.put(TableSlot.ofBucket(bucket), getBucketDigest(bucket)));
    largeAdvertisers.forEachDigest(
        (advertiser, digest) ->
            listSlots(advertiser, /* fitsSummary= */ true)
                .forEach(slot -> digestsBySlot.put(slot, digest)));
    return digestsBySlot;
  }

  /**
   * Returns the sum of the digests in the manifest of a sealed day's table of {@code slot}, if
   * {@code advertiser} is in that kind of slot, and its bucket has no purged advertiser.
   */
  public Optional<RowDigest> findSlotDigest(TableSlot slot, long advertiser) {
    RowDigest large = largeAdvertisers.getDigest(advertiser);
    boolean isBucket = slot.advertiser() == TableSlot.ALL_ADVERTISERS;
    return Optional.of(isBucket ? getBucketDigest(slot.bucket()) : large)
        .filter(digest -> digest.rowCount() > 0 && isBucket == (large.rowCount() == 0));
  }

  /** Returns the sum of the digests of the seals from which this layout follows. */
  public RowDigest sumSealDigests() {
    RowDigest sum = RowDigest.EMPTY;
    for (Seal seal : inputs.sealsByShard().values()) {
      sum = sum.plus(seal.digest());
    }
    return sum;
  }

  /**
   * Returns the number of partitions of {@code advertiser}, or 0 if it is in its bucket's table.
   */
  private int countPartitions(long advertiser) {
    long rowCount = largeAdvertisers.getDigest(advertiser).rowCount();
    if (rowCount == 0) {
      return 0;
    }
    long maxCount =
        Math.min(
            Math.min(
                2 * PARTITION_SHARE_DIVISOR * rowCount / buckets.countRows(),
                rowCount / Math.max(1, inputs.minPartitionRows())),
            (long) MAX_PARTITIONS_PER_NODE * inputs.nodeCount());
    int count = PARTITION_FACTOR;
    while ((long) count * PARTITION_FACTOR <= maxCount) {
      count *= PARTITION_FACTOR;
    }
    return count;
  }

  @Override
  public TableKey createKey(TableSlot slot) {
    return new TableKey(slot, dayStartMs, getSavedRange());
  }

  SavedRange getSavedRange() {
    return range == null ? SavedRange.SEALED : range.plan().saved();
  }

  /** Returns whether its tables extend an open day, so that no long build should delay them. */
  boolean isNewest() {
    return range != null && range.plan().isNewest();
  }

  Inputs getInputs() {
    return inputs;
  }

  @Override
  public List<TableSlot> listAllSlots() {
    List<TableSlot> slots = new ArrayList<>();
    IntStream.range(0, TableSlot.BUCKET_COUNT)
        .filter(this::hasBucket)
        .forEach(bucket -> slots.add(TableSlot.ofBucket(bucket)));
    if (!inputs.declaredDimensions().isEmpty()) {
      slots.addAll(slots.stream().map(TableSlot::toDeclared).toList());
      largeAdvertisers
          .streamKeys()
          .forEach(advertiser -> slots.addAll(listDeclaredSlots(advertiser)));
    }
    slots.addAll(listLargeSlots());
    return slots;
  }

  /** Returns the summaries and partitions of all large advertisers. */
  List<TableSlot> listLargeSlots() {
    List<TableSlot> slots = new ArrayList<>();
    largeAdvertisers
        .streamKeys()
        .forEach(
            advertiser -> {
              slots.addAll(listSlots(advertiser, /* fitsSummary= */ true));
              slots.addAll(listSlots(advertiser, /* fitsSummary= */ false));
            });
    return slots;
  }

  @Override
  public Goal getGoal(TableSlot slot) {
    boolean isBucket = slot.advertiser() == TableSlot.ALL_ADVERTISERS;
    // A range's summary need not list a large advertiser, so its bucket's digest names its rows.
    RowDigest digest =
        range != null
            ? range.summary().buckets().getDigest(slot.bucket())
            : isBucket
                ? getBucketDigest(slot.bucket())
                : largeAdvertisers.getDigest(slot.advertiser());
    List<Long> excluded =
        isBucket
            ? Stream.concat(
                    largeAdvertisers.streamKeys().boxed(), inputs.purgedAdvertisers().stream())
                .filter(slot::containsAdvertiser)
                .sorted()
                .toList()
            : List.of();
    HashStream64 version =
        Hashing.wyhashFinal4().hashStream().putLong(digest.rowCount()).putLong(digest.digest());
    excluded.forEach(version::putLong);
    List<Dimension> declared = slot.isDeclared() ? inputs.declaredDimensions() : List.of();
    declared.forEach(dimension -> version.putInt(dimension.getNumber()));
    long excludedRowCount =
        range == null
            ? 0
            : excluded.stream()
                .mapToLong(id -> range.summary().largeAdvertisers().getDigest(id).rowCount())
                .sum();
    return new Goal(
        version.getAsLong(),
        (digest.rowCount() - excludedRowCount) / slot.partitionCount(),
        excluded,
        declared,
        Collections.emptySortedMap());
  }

  private boolean hasBucket(int bucket) {
    return (range != null && range.laterBuckets().getDigest(bucket).rowCount() > 0)
        || getBucketDigest(bucket).rowCount() > 0;
  }

  private RowDigest getBucketDigest(int bucket) {
    return largeAdvertisers
        .streamKeys()
        .filter(id -> TableSlot.findBucket(id) == bucket)
        .mapToObj(largeAdvertisers::getDigest)
        .reduce(
            buckets.getDigest(bucket),
            (rest, large) ->
                new RowDigest(rest.rowCount() - large.rowCount(), rest.digest() - large.digest()));
  }
}
