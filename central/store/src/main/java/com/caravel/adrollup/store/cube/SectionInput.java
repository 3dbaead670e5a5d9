package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.column.ByteOutput;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.segment.TableScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The raw rows of one section, and what a build has learned and written of them. Thread-safe. */
final class SectionInput {
  final int sectionId;
  final List<TableScan> scans;
  final long rowCount;
  final int midnightQuarter;
  private final long[] countsByType = new long[EventType.BUILT_IN_COUNT];
  private final List<TreeNode> roots = new ArrayList<>();
  private long properties;

  SectionInput(int sectionId, List<TableScan> scans, int midnightQuarter) {
    this.sectionId = sectionId;
    this.scans = scans;
    this.midnightQuarter = midnightQuarter;
    rowCount = scans.stream().mapToLong(Scan::getRowCount).sum();
    properties = midnightQuarter;
  }

  /** Counts a batch of raw rows. */
  void inspectBatch(CodeBatch batch) {
    int[] counts = new int[EventType.BUILT_IN_COUNT];
    long[] revenueBits = new long[EventType.BUILT_IN_COUNT];
    long amountBits = 0;
    int firstType = batch.types[0];
    for (int row = 0; row < batch.size; row++) {
      long revenue = batch.measures[CodeBatch.REVENUE][row];
      amountBits |= batch.measures[CodeBatch.COST][row] | revenue;
      if (batch.types[row] != firstType || revenue != 0) {
        counts[batch.types[row]]++;
        revenueBits[batch.types[row]] |= revenue;
      }
    }
    counts[firstType] += batch.size - Arrays.stream(counts).sum();
    synchronized (this) {
      properties |= amountBits < 0 ? CubeSection.NEGATIVE_AMOUNT_BIT : 0;
      for (int typeCode = 0; typeCode < EventType.BUILT_IN_COUNT; typeCode++) {
        countsByType[typeCode] += counts[typeCode];
        properties |= counts[typeCode] > 0 ? CubeSection.getEventBit(typeCode) : 0;
        properties |= revenueBits[typeCode] != 0 ? CubeSection.getRevenueBit(typeCode) : 0;
      }
    }
  }

  synchronized long countEvents(int typeCode) {
    return countsByType[typeCode];
  }

  synchronized void addTable(TreeNode root) {
    roots.add(root);
  }

  /** Appends the page of the tables, smallest first, and adds its directory row, if it has any. */
  synchronized void writeTables(ByteSink file, List<long[]> directory) throws IOException {
    if (!roots.isEmpty()) {
      roots.sort(
          Comparator.comparingLong((TreeNode root) -> root.rowCount)
              .thenComparingInt(root -> root.tag));
      directory.add(new long[] {sectionId, file.getPosition(), roots.size(), properties});
      ByteOutput output = new ByteOutput();
      IndexPage.writePage(roots, file.getPosition(), output);
      output.drainTo(file);
    }
  }

  /**
   * Returns about sampleCount evenly spread rows, by type, with the codes of {@link Cuboid#BASE}.
   */
  List<CubeRows> sampleRows(long sampleCount, Translations translations) {
    List<CubeRows> samples =
        IntStream.range(0, EventType.BUILT_IN_COUNT)
            .mapToObj(typeCode -> new CubeRows(countEvents(typeCode) * sampleCount / rowCount))
            .toList();
    ReadBuffers buffers = new ReadBuffers();
    CodeBatch batch = new CodeBatch(rowCount);
    Runnable addBatch =
        () -> {
          translations.translateRawRows(batch);
          for (int row = 0; row < batch.size; row++) {
            samples.get(batch.types[row]).appendRow(batch, row);
          }
        };
    long runLength =
        sampleCount == rowCount
            ? rowCount
            : Math.clamp(sampleCount / 1024, 1, Table.BLOCK_ROW_COUNT);
    long interval = runLength * rowCount / sampleCount;
    long start = 0;
    for (TableScan scan : scans) {
      for (; start < scan.getRowCount(); start += interval) {
        batch.readScan(
            scan,
            buffers,
            (int) Math.max(0, start),
            (int) Math.min(scan.getRowCount(), start + runLength),
            addBatch);
        if (start + runLength > scan.getRowCount()) {
          break;
        }
      }
      start -= scan.getRowCount();
    }
    return samples;
  }
}
