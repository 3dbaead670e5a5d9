package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.StoreDictionary;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.GroupDictionary;
import com.caravel.adrollup.store.rollup.LongTermRollup;
import com.caravel.adrollup.store.rollup.Rollup;
import com.caravel.adrollup.store.row.DimensionMask;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Partition;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sums, over all cells and measures of long-term rollups, the value times a hash of its key. The
 * sum is linear, so retractions and the division into partitions do not affect it. Not thread-safe.
 */
public final class RollupDigester {
  private final ReadBuffers buffers = new ReadBuffers();
  private final int[] codes = new int[Scan.MAX_BATCH_ROW_COUNT];
  private final long[] keyHashes = new long[Scan.MAX_BATCH_ROW_COUNT];
  private final long[] values = new long[Scan.MAX_BATCH_ROW_COUNT];

  private final List<DimensionGroup> rawOnlyGroups;

  private RollupDigester(Schema schema) {
    rawOnlyGroups = LongTermRollup.listRawOnlyGroups(schema);
  }

  /**
   * Returns the digest of the partitions of one day, or null once isCurrent returns false. Raw rows
   * count with the declared dimensions that schema keeps. Blocks.
   */
  public static @Nullable Long computeDigest(
      List<Partition> partitions,
      Schema schema,
      Set<Long> excludedAdvertisers,
      BooleanSupplier isCurrent) {
    RollupDigester digester = new RollupDigester(schema);
    long digest = 0;
    for (Partition partition : partitions) {
      for (int code : Partition.listAdvertiserCodes(List.of(partition), digester.buffers)) {
        long advertiser = partition.getDictionary().getLong(Dimension.ADVERTISER, code);
        if (!isCurrent.getAsBoolean()) {
          return null;
        } else if (!excludedAdvertisers.contains(advertiser)) {
          int liveSection = Sections.getLiveSection(code);
          digest +=
              digester.sumSection(partition, liveSection, advertiser)
                  - digester.sumSection(
                      partition, Sections.getRetractionSection(liveSection), advertiser);
        }
      }
    }
    return digest;
  }

  private long sumSection(Partition partition, int sectionId, long advertiser) {
    Set<Measure> measures = partition.getMeasures();
    long sum = 0;
    for (LongTermRollup grouping : LongTermRollup.ALL) {
      for (Scan scan : listScans(partition, sectionId, advertiser, grouping, null)) {
        sum += sumScan(scan, grouping, null, measures);
      }
    }
    for (DimensionGroup group : partition.getDeclaredGroups()) {
      if (partition.hasExpired() || !rawOnlyGroups.contains(group)) {
        for (Scan scan :
            listScans(partition, sectionId, advertiser, LongTermRollup.DECLARED, group)) {
          sum += sumScan(scan, LongTermRollup.DECLARED, group, measures);
        }
      }
    }
    return sum;
  }

  private List<Scan> listScans(
      Partition partition,
      int sectionId,
      long advertiser,
      LongTermRollup grouping,
      @Nullable DimensionGroup declared) {
    List<Scan> scans = new ArrayList<>();
    long startMs = partition.getDayStartMs();
    for (Segment segment : partition.segments()) {
      segment.addScan(
          buffers, sectionId, advertiser, startMs, Grain.DAY.getCellEnd(startMs), scans);
    }
    if (partition.hasExpired()) {
      int mask = grouping.dimensionMask();
      Rollup rollup =
          Rollup.findSmallest(
              declared == null
                  ? partition.findRollups(buffers, sectionId, advertiser, mask)
                  : partition.findDeclaredRollups(declared, buffers, sectionId, advertiser),
              mask,
              Grain.QUARTER_HOUR,
              grouping.grain());
      if (rollup != null) {
        scans.add(rollup.rows());
      }
    }
    return scans;
  }

  private long sumScan(
      Scan scan,
      LongTermRollup grouping,
      @Nullable DimensionGroup declared,
      Set<Measure> measures) {
    long sum = 0;
    for (int startRow = 0, rowCount; startRow < scan.getRowCount(); startRow += rowCount) {
      rowCount = Math.min(scan.countBatchRows(buffers, startRow), scan.getRowCount() - startRow);
      hashKeys(scan, grouping, startRow, rowCount);
      if (declared != null) {
        hashDeclaredValues(scan, declared, startRow, rowCount);
      }
      for (Measure measure : measures) {
        long measureHash =
            measure.isDeclared()
                ? measure.getIndex()
                : Metric.SUMS
                    .get(measure.getIndex())
                    .getFieldName()
                    .toUpperCase(Locale.ROOT)
                    .hashCode();
        scan.readMeasure(buffers, measure, startRow, rowCount, values);
        for (int row = 0; row < rowCount; row++) {
          // A default adds nothing, because a partition without other values lacks the dimension.
          if (declared == null || codes[row] != 0) {
            sum += (RowBuffer.mixHash(keyHashes[row], measureHash) | 1) * values[row];
          }
        }
      }
    }
    return sum;
  }

  private void hashKeys(Scan scan, LongTermRollup grouping, int startRow, int rowCount) {
    long seed =
        RowBuffer.mixHash(RowBuffer.mixHash(0, grouping.dimensionMask()), scan.getAdvertiser());
    scan.readTimesMs(buffers, startRow, rowCount, values);
    for (int row = 0; row < rowCount; row++) {
      keyHashes[row] = RowBuffer.mixHash(seed, grouping.grain().getCellStart(values[row]));
    }
    for (DimensionGroup group : DimensionGroup.ALL) {
      for (Dimension dimension : DimensionMask.listDimensions(grouping.dimensionMask(), group)) {
        scan.readTupleCodes(buffers, group, startRow, rowCount, codes);
        scan.getDictionary().projectCodes(dimension, codes, rowCount, codes);
        for (int row = 0; row < rowCount; row++) {
          keyHashes[row] =
              RowBuffer.mixHash(
                  keyHashes[row], hashValue(scan.getDictionary(), dimension, codes[row]));
        }
      }
    }
  }

  /** Leaves the tuple codes of group in {@link #codes}. */
  private void hashDeclaredValues(Scan scan, DimensionGroup group, int startRow, int rowCount) {
    scan.readTupleCodes(buffers, group, startRow, rowCount, codes);
    IntToLongFunction hashes = ((Dictionary) scan.getDictionary()).getGroup(group).getTupleHashes();
    for (int row = 0; row < rowCount; row++) {
      keyHashes[row] =
          RowBuffer.mixHash(
              RowBuffer.mixHash(keyHashes[row], group.getIndex()), hashes.applyAsLong(codes[row]));
    }
  }

  private static long hashValue(StoreDictionary dictionary, Dimension dimension, int valueCode) {
    return dimension.isNumeric()
        ? dictionary.getLong(dimension, valueCode)
        : GroupDictionary.hashTuple(dictionary.getUtf8(dimension, valueCode));
  }
}
