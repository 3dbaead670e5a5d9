package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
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
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The raw rows of one section, and what a build has learned and written of them. Thread-safe. */
final class SectionInput {
  private static final int SAMPLED_RUN_COUNT = 1024;

  final int sectionId;
  final List<TableScan> scans;
  final long rowCount;
  final int midnightQuarter;
  private final List<Measure> amounts;
  private final long[] countsByType = new long[EventType.MAX_COUNT];
  private final int[] measureMasksByType = new int[EventType.MAX_COUNT];
  private final List<TreeNode> roots = new ArrayList<>();
  private long properties;
  private @Nullable SummedSection summed;

  SectionInput(int sectionId, List<TableScan> scans, int midnightQuarter, List<Measure> amounts) {
    this.amounts = amounts;
    this.sectionId = sectionId;
    this.scans = scans;
    this.midnightQuarter = midnightQuarter;
    rowCount = scans.stream().mapToLong(Scan::getRowCount).sum();
    properties = midnightQuarter;
  }

  /** Makes the build sum the parts of section, and counts their events. */
  synchronized void sumParts(SummedSection section) {
    summed = section;
    for (SummedSection.Part part : section.parts()) {
      properties |= part.section().properties();
      int[] masks = part.listMeasureMasks(amounts);
      for (int typeCode = 0; typeCode < masks.length; typeCode++) {
        measureMasksByType[typeCode] |= masks[typeCode];
        countsByType[typeCode] += part.hasType(typeCode) ? part.countEvents(typeCode) : 0;
      }
    }
  }

  synchronized @Nullable SummedSection getSummed() {
    return summed;
  }

  /** Returns the rows that {@link #inspectBatch} must get. */
  synchronized List<TableScan> listUncountedScans() {
    return summed == null ? scans : summed.rawScans();
  }

  /** Counts a batch of raw rows. */
  void inspectBatch(CodeBatch batch) {
    int[] types = batch.types;
    int count = batch.size;
    int[] counts = new int[EventType.MAX_COUNT];
    int[] masks = new int[EventType.MAX_COUNT];
    int firstType = types[0];
    counts[firstType] = count;
    for (int row = 0; row < count; row++) {
      if (types[row] != firstType) {
        counts[types[row]]++;
        counts[firstType]--;
      }
    }
    long signBits = 0;
    for (int measure = 0; measure < batch.measures.length; measure++) {
      long[] values = batch.measures[measure];
      long bits = 0;
      for (int row = 0; row < count; row++) {
        bits |= values[row];
      }
      signBits |= bits;
      for (int row = 0; measure >= CodeBatch.REVENUE && bits != 0 && row < count; row++) {
        if (values[row] != 0) {
          masks[types[row]] |= 1 << measure;
        }
      }
    }
    synchronized (this) {
      properties |= signBits < 0 ? CubeSection.NEGATIVE_AMOUNT_BIT : 0;
      for (int typeCode = 0; typeCode < EventType.MAX_COUNT; typeCode++) {
        countsByType[typeCode] += counts[typeCode];
        measureMasksByType[typeCode] |= masks[typeCode];
        properties |= counts[typeCode] > 0 ? CubeSection.getEventBit(typeCode) : 0;
        properties |=
            (masks[typeCode] & (1 << CodeBatch.REVENUE)) != 0
                ? CubeSection.getRevenueBit(typeCode)
                : 0;
      }
    }
  }

  synchronized RowLayout getLayout(int typeCode) {
    return new RowLayout(amounts, measureMasksByType[typeCode]);
  }

  /** Returns a layout for the events of all types. */
  synchronized RowLayout getCommonLayout() {
    return new RowLayout(
        amounts, Arrays.stream(measureMasksByType).reduce(0, (first, second) -> first | second));
  }

  synchronized long countEvents(int typeCode) {
    return countsByType[typeCode];
  }

  synchronized void addTable(TreeNode root) {
    roots.add(root);
  }

  /** Appends the page of the tables, smallest first, and adds its directory row, if it has any. */
  synchronized void writeTables(ByteSink file, List<long[]> directory) throws IOException {
    writeTables(roots, file, directory);
  }

  /** Works like the other overload, for the tables of a {@link DeclaredAxis}. */
  synchronized void writeTables(List<TreeNode> tables, ByteSink file, List<long[]> directory)
      throws IOException {
    if (!tables.isEmpty()) {
      directory.add(new long[] {sectionId, file.getPosition(), tables.size(), properties});
      ByteOutput output = new ByteOutput();
      IndexPage.writePage(
          tables.stream()
              .sorted(
                  Comparator.comparingLong((TreeNode root) -> root.rowCount)
                      .thenComparingInt(root -> root.tag))
              .toList(),
          file.getPosition(),
          output);
      output.drainTo(file);
    }
  }

  /**
   * Returns about sampleCount evenly spread rows, by type code, with the codes of {@link
   * Cuboid#BASE}.
   */
  Map<Integer, CubeRows> sampleRows(long sampleCount, Translations translations) {
    Map<Integer, CubeRows> samples = new TreeMap<>();
    for (int typeCode = 0; typeCode < EventType.MAX_COUNT; typeCode++) {
      if (countEvents(typeCode) > 0) {
        samples.put(
            typeCode,
            new CubeRows(countEvents(typeCode) * sampleCount / rowCount, getLayout(typeCode)));
      }
    }
    if (sampleCount == 0) {
      return samples;
    }
    ReadBuffers buffers = new ReadBuffers();
    CodeBatch batch = new CodeBatch(rowCount, amounts);
    int[] positions = new int[batch.types.length];
    Runnable addBatch =
        () -> {
          translations.translateRawRows(batch);
          samples.forEach(
              (typeCode, sample) ->
                  sample.appendRows(batch, positions, batch.findRows(typeCode, positions)));
        };
    long runLength =
        sampleCount == rowCount
            ? rowCount
            : Math.clamp(sampleCount / SAMPLED_RUN_COUNT, 1, Table.BLOCK_ROW_COUNT);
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
