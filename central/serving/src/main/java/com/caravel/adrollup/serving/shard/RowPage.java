package com.caravel.adrollup.serving.shard;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.KeyColumn;
import com.caravel.adrollup.engine.result.LongColumn;
import com.caravel.adrollup.engine.result.LongIndex;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.SumColumn;
import com.caravel.adrollup.engine.result.TextColumn;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.serving.build.TableBuilder;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.table.TablePartition;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.StoreDictionary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Collects the raw rows of one slot from scans of one dictionary. Not thread-safe. */
final class RowPage {
  private final TableSlot slot;
  private final int maxRowCount;
  private final ReadBuffers buffers = new ReadBuffers();
  private final Map<DimensionGroup, IntStream.Builder> tupleCodesByGroup = new TreeMap<>();
  private final LongStream.Builder timesMs = LongStream.builder();
  private final LongStream.Builder typeCodes = LongStream.builder();
  private final LongStream.Builder costs = LongStream.builder();
  private final LongStream.Builder revenues = LongStream.builder();

  /** Numbers the publisher codes that were read. */
  private final LongIndex publishers = new LongIndex();

  /** The numbers of the publishers in the slot's partition. */
  private final BitSet selectedPublishers = new BitSet();

  private final int[] positions = new int[Scan.MAX_BATCH_ROW_COUNT];
  private final int[] ints = new int[Scan.MAX_BATCH_ROW_COUNT];
  private final long[] longs = new long[Scan.MAX_BATCH_ROW_COUNT];
  private @Nullable StoreDictionary dictionary;
  private int remainingScanCount;
  private int rowCount;

  /**
   * Creates a page that keeps up to {@code maxRowCount} rows, and reads up to {@code maxScanCount}.
   */
  RowPage(TableSlot slot, int maxRowCount, int maxScanCount) {
    this.slot = slot;
    this.maxRowCount = maxRowCount;
    remainingScanCount = maxScanCount;
    slot.listDimensions()
        .forEach(dimension -> tupleCodesByGroup.put(dimension.getGroup(), IntStream.builder()));
  }

  /** Reads {@code scan} from {@code startRow} until the page is full, and returns the next row. */
  @SuppressWarnings("ReferenceEquality") // Codes belong to one instance.
  int addRows(Scan scan, int startRow) {
    if (startRow == scan.getRowCount()
        || (dictionary != null && dictionary != scan.getDictionary())) {
      return startRow;
    }
    dictionary = scan.getDictionary();
    int row = startRow;
    while (row < scan.getRowCount() && rowCount < maxRowCount && remainingScanCount > 0) {
      int count =
          Math.min(
              Math.min(scan.countBatchRows(buffers, row), scan.getRowCount() - row),
              Math.min(maxRowCount - rowCount, remainingScanCount));
      addBatch(scan, row, count);
      row += count;
      remainingScanCount -= count;
    }
    return row;
  }

  /** Returns the rows in the form of {@link TableBuilder#addRows}. Call it once. */
  PartialResult buildRows() {
    Map<DimensionGroup, int[]> tupleCodes = new TreeMap<>();
    tupleCodesByGroup.forEach((group, codes) -> tupleCodes.put(group, codes.build().toArray()));
    List<KeyColumn> keys = new ArrayList<>();
    for (Dimension dimension : slot.listDimensions()) {
      keys.add(
          buildColumn(dimension, Objects.requireNonNull(tupleCodes.get(dimension.getGroup()))));
    }
    keys.add(new LongColumn(timesMs.build().toArray()));
    keys.add(new LongColumn(typeCodes.build().toArray()));
    long[] eventCounts = new long[rowCount];
    Arrays.fill(eventCounts, 1);
    return new PartialResult(
        rowCount,
        keys,
        Map.of(
            Metric.EVENTS, new SumColumn(eventCounts),
            Metric.COST_MICROS, new SumColumn(costs.build().toArray()),
            Metric.REVENUE_MICROS, new SumColumn(revenues.build().toArray())));
  }

  private KeyColumn buildColumn(Dimension dimension, int[] tupleCodes) {
    int[] codes = new int[rowCount];
    if (rowCount > 0) {
      getDictionary().projectCodes(dimension, tupleCodes, rowCount, codes);
    }
    return dimension.isNumeric()
        ? new LongColumn(
            Arrays.stream(codes)
                .mapToLong(code -> getDictionary().getLong(dimension, code))
                .toArray())
        : TextColumn.fromCodes(codes, code -> getDictionary().getUtf8(dimension, code));
  }

  private void addBatch(Scan scan, int startRow, int count) {
    int selectedCount = selectRows(scan, startRow, count);
    rowCount += selectedCount;
    tupleCodesByGroup.forEach(
        (group, codes) -> {
          scan.readTupleCodes(buffers, group, startRow, count, ints);
          for (int index = 0; index < selectedCount; index++) {
            codes.add(ints[positions[index]]);
          }
        });
    scan.readTypeCodes(buffers, startRow, count, ints);
    for (int index = 0; index < selectedCount; index++) {
      typeCodes.add(ints[positions[index]]);
    }
    scan.readTimesMs(buffers, startRow, count, longs);
    appendSelected(selectedCount, timesMs);
    scan.readMeasure(buffers, Measure.COST_MICROS, startRow, count, longs);
    appendSelected(selectedCount, costs);
    scan.readMeasure(buffers, Measure.REVENUE_MICROS, startRow, count, longs);
    appendSelected(selectedCount, revenues);
  }

  private void appendSelected(int selectedCount, LongStream.Builder target) {
    for (int index = 0; index < selectedCount; index++) {
      target.add(longs[positions[index]]);
    }
  }

  /** Writes the positions of the rows in the slot's partition, and returns their number. */
  private int selectRows(Scan scan, int startRow, int count) {
    if (slot.partitionCount() == 1) {
      Arrays.setAll(positions, index -> index);
      return count;
    }
    TablePartition partition = slot.toPartition();
    scan.readTupleCodes(buffers, DimensionGroup.INVENTORY, startRow, count, ints);
    getDictionary().projectCodes(Dimension.PUBLISHER, ints, count, ints);
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      int knownCount = publishers.size();
      int publisher = publishers.internKey(ints[index]);
      if (publisher == knownCount) {
        selectedPublishers.set(
            publisher,
            partition.containsHash(
                GroupHash.hashText(getDictionary().getUtf8(Dimension.PUBLISHER, ints[index]))));
      }
      positions[selectedCount] = index;
      selectedCount += selectedPublishers.get(publisher) ? 1 : 0;
    }
    return selectedCount;
  }

  private StoreDictionary getDictionary() {
    return Objects.requireNonNull(dictionary);
  }
}
