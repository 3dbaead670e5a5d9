package com.caravel.adrollup.serving.placement;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.serving.table.TablePartition;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The events that one table of each day holds. A slot's tables of all days are on the same nodes.
 *
 * <p>Advertisers are hashed into <i>buckets</i>, whose tables have all dimensions. On a day on
 * which an advertiser is large, its events are instead in several <i>partitions</i>, by a hash of
 * the publisher, and again in its <i>summary</i>, which lacks publisher and placement, and is
 * divided by a hash of the campaign.
 *
 * <p>Declared dimensions are only in <i>declared</i> slots, which also have the dimensions of a
 * summary. Each bucket has one, and a large advertiser has some by a hash of the campaign.
 *
 * @param advertiser {@link #ALL_ADVERTISERS} in a bucket's slot
 * @param partitionCount 1 for a bucket
 */
public record TableSlot(
    int bucket,
    long advertiser,
    int partitionIndex,
    int partitionCount,
    @JsonProperty("is_summary") boolean isSummary,
    @JsonProperty("is_declared") @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isDeclared)
    implements Comparable<TableSlot> {
  public static final int BUCKET_COUNT = 256;
  public static final long ALL_ADVERTISERS = -1;

  private static final List<Dimension> ALL_DIMENSIONS = Dimension.BUILT_IN;
  private static final List<Dimension> SUMMARY_DIMENSIONS =
      ALL_DIMENSIONS.stream()
          .filter(dimension -> dimension.getGroup() != DimensionGroup.INVENTORY)
          .toList();
  private static final Comparator<TableSlot> ORDER =
      Comparator.comparingInt(TableSlot::bucket)
          .thenComparingLong(TableSlot::advertiser)
          .thenComparingInt(TableSlot::partitionCount)
          .thenComparingInt(TableSlot::partitionIndex)
          .thenComparing(TableSlot::isSummary)
          .thenComparing(TableSlot::isDeclared);

  public static int findBucket(long advertiser) {
    return Math.floorMod(GroupHash.hashLong(advertiser), BUCKET_COUNT);
  }

  public static TableSlot ofBucket(int bucket) {
    return new TableSlot(bucket, ALL_ADVERTISERS, 0, 1, false, false);
  }

  public static List<TableSlot> listPartitions(
      long advertiser, int partitionCount, boolean isSummary) {
    return IntStream.range(0, partitionCount)
        .mapToObj(
            index ->
                new TableSlot(
                    findBucket(advertiser), advertiser, index, partitionCount, isSummary, false))
        .toList();
  }

  /** Returns whether a summary or a declared slot has every built-in dimension of {@code query}. */
  public static boolean fitsSummary(ReportQuery query) {
    return query.getRequiredDimensions().stream()
        .noneMatch(dimension -> dimension.getGroup() == DimensionGroup.INVENTORY);
  }

  /** Returns the declared slot with the events of this bucket or summary partition. */
  public TableSlot toDeclared() {
    return new TableSlot(bucket, advertiser, partitionIndex, partitionCount, false, true);
  }

  public boolean containsAdvertiser(long id) {
    return advertiser == ALL_ADVERTISERS ? findBucket(id) == bucket : id == advertiser;
  }

  /** Returns the built-in dimensions of its tables. */
  public List<Dimension> listDimensions() {
    return isSummary || isDeclared ? SUMMARY_DIMENSIONS : ALL_DIMENSIONS;
  }

  public TablePartition toPartition() {
    return new TablePartition(
        isSummary || isDeclared ? Dimension.CAMPAIGN : Dimension.PUBLISHER,
        partitionIndex,
        partitionCount);
  }

  /** Returns the name of the slots whose tables reports read together. */
  public String toFamilyName() {
    return (advertiser == ALL_ADVERTISERS ? "bucket" + bucket : "advertiser" + advertiser)
        + (isDeclared ? "-declared" : "");
  }

  @Override
  public int compareTo(TableSlot other) {
    return ORDER.compare(this, other);
  }
}
