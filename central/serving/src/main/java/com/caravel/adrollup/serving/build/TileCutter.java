package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.model.BinarySearch;
import com.caravel.adrollup.model.event.Dimension;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a rollup's rows into tiles of a bounded number of keys. The first axis is cut into bands,
 * between values of its first column, and the second cuts each band. A tile that is still too large
 * is cut on each axis in turn. All cuts are {@linkplain AxisCodes#findBranch branches of a trie}.
 * Immutable.
 */
final class TileCutter {
  private static final int SAMPLED_KEYS_PER_TILE = 256;
  private static final int MAX_SAMPLE_SIZE = 1 << 18;
  private static final int MAX_DASHBOARD_AXIS_COUNT = 3;

  /** A dashboard's rollup has this many times the ranges of ads, and as many times fewer bands. */
  private static final int AD_RANGE_FACTOR = 3;

  /** Receives the tiles in order. */
  interface TileConsumer {
    /** Both arguments have the same length, and may be overwritten. */
    void acceptTile(Rows tile, Rows spare) throws IOException;
  }

  /** One thread's working memory. */
  static final class Buffers {
    final ColumnBatch keys;
    final long[] hashes = new long[ColumnBatch.MAX_ROW_COUNT];
    final int[] parts = new int[ColumnBatch.MAX_ROW_COUNT];

    Buffers(RowLayout layout) {
      keys = new ColumnBatch(layout.keyWordCount);
    }
  }

  private final RowLayout layout;
  private final List<Integer> depths;
  private final int tileKeyCount;

  /** The axis of each level of cuts. */
  private final int[] cutAxes;

  /** The axis that divides a tile into leaves, or -1 if the order of the keys does. */
  private final int leafAxis;

  TileCutter(RowLayout layout, List<Integer> depths, int tileKeyCount) {
    this.layout = layout;
    this.depths = depths;
    this.tileKeyCount = tileKeyCount;
    int[] axes = IntStream.range(0, depths.size()).filter(axis -> depths.get(axis) > 0).toArray();
    cutAxes = IntStream.concat(Arrays.stream(axes), Arrays.stream(axes).limit(1)).toArray();
    leafAxis =
        Arrays.stream(axes)
            .filter(axis -> layout.axes.get(axis).firstDimension == Dimension.CAMPAIGN)
            .filter(_ -> axes.length > 1 && axes.length <= MAX_DASHBOARD_AXIS_COUNT)
            .findFirst()
            .orElse(-1);
  }

  /**
   * Returns the ids of a tile's keys in the order of its leaves. Dashboards read the rollups with
   * few axes, which have few tiles, and mostly filter by campaign or creative.
   */
  int[] sortKeys(TileKeys keys) {
    int[] ids = keys.sortKeys();
    if (leafAxis < 0) {
      return ids;
    }
    int word = layout.getWord(leafAxis);
    long[] ranks = new long[ids.length];
    Arrays.setAll(
        ranks,
        rank ->
            ((long) layout.getCode(keys.getWord(ids[rank], word), leafAxis) << Integer.SIZE)
                | rank);
    Arrays.sort(ranks);
    return Arrays.stream(ranks).mapToInt(rank -> ids[(int) rank]).toArray();
  }

  int countLevels() {
    return cutAxes.length;
  }

  /**
   * Passes the tiles of {@code rows} to the consumer, by the cuts from {@code firstLevel} on.
   * {@code spare} has the same length.
   */
  void cutRows(Rows rows, Rows spare, int firstLevel, Buffers buffers, TileConsumer consumer)
      throws IOException {
    Cuts cuts = null;
    if (rows.count() > tileKeyCount && firstLevel < cutAxes.length) {
      Sample sample = createSample(rows.count());
      for (int index = 0; index < rows.countBatches(); index++) {
        sample.addKeys(buffers.keys.loadBatch(rows, index), buffers);
      }
      cuts = findCuts(sample, firstLevel);
    }
    if (cuts == null) {
      consumer.acceptTile(rows, spare);
      return;
    }
    long start = 0;
    for (long end : scatterRows(rows, spare, cuts, buffers)) {
      if (end > start) {
        cutRows(
            spare.sliceRows(start, end),
            rows.sliceRows(start, end),
            cuts.level + 1,
            buffers,
            consumer);
      }
      start = end;
    }
  }

  Sample createSample(long rowCount) {
    return new Sample(
        Long.highestOneBit(
            Math.max(
                1, Math.max(tileKeyCount / SAMPLED_KEYS_PER_TILE, rowCount / MAX_SAMPLE_SIZE))));
  }

  /**
   * Returns the cuts of the first level from {@code firstLevel} that has any, or null for a tile.
   */
  @Nullable Cuts findCuts(Sample sample, int firstLevel) {
    double tileCount = (double) sample.keys.size() * sample.step / tileKeyCount;
    for (int level = firstLevel; tileCount > 1 && level < cutAxes.length; level++) {
      int[] codes = sample.listCodes(cutAxes[level]);
      boolean cutsBands = level == 0 && cutAxes.length > 2 && countFirstValues(cutAxes[1]) > 1;
      double partCount =
          cutsBands
              ? Math.max(
                  Math.sqrt(tileCount) / (cutAxes[1] == leafAxis ? AD_RANGE_FACTOR : 1),
                  tileCount / countFirstValues(cutAxes[1]))
              : tileCount;
      IntStream.Builder cuts = IntStream.builder();
      addCuts(codes, 0, codes.length, codes.length / partCount, level, cuts);
      int[] firstCodes = cuts.build().toArray();
      if (firstCodes.length > 0) {
        return new Cuts(level, firstCodes);
      }
    }
    return null;
  }

  private int countFirstValues(int axis) {
    return layout.axes.get(axis).countCodes(1);
  }

  /** Adds, ascending, the cuts that divide sample[start, end) into parts of at most maxSize. */
  private void addCuts(
      int[] sample, int start, int end, double maxSize, int level, IntStream.Builder cuts) {
    if (end - start <= maxSize) {
      return;
    }
    AxisCodes codes = layout.axes.get(cutAxes[level]);
    int depth = depths.get(cutAxes[level]);
    int cutDepth = level == 0 ? 1 : depth;
    if (codes.getPrefixCode(sample[start], depth, cutDepth)
        == codes.getPrefixCode(sample[end - 1], depth, cutDepth)) {
      return;
    }
    int cut = codes.findBranch(depth, sample[start], sample[end - 1]);
    int middle = start + BinarySearch.findFirst(end - start, index -> sample[start + index] >= cut);
    addCuts(sample, start, middle, maxSize, level, cuts);
    cuts.add(cut);
    addCuts(sample, middle, end, maxSize, level, cuts);
  }

  /** Copies the rows to {@code target} in order of their parts, and returns the parts' ends. */
  private static long[] scatterRows(Rows rows, Rows target, Cuts cuts, Buffers buffers) {
    long[] cursors = new long[cuts.countParts() + 1];
    int[] parts = buffers.parts;
    for (int batch = 0; batch < rows.countBatches(); batch++) {
      int count = cuts.findParts(buffers.keys.loadBatch(rows, batch), parts);
      for (int index = 0; index < count; index++) {
        cursors[1 + parts[index]]++;
      }
    }
    for (int part = 1; part < cursors.length; part++) {
      cursors[part] += cursors[part - 1];
    }
    long start = 0;
    for (int batch = 0; batch < rows.countBatches(); batch++) {
      int count = cuts.findParts(buffers.keys.loadBatch(rows, batch), parts);
      for (int index = 0; index < count; index++) {
        rows.copyRow(start + index, target, cursors[parts[index]]++);
      }
      start += count;
    }
    return cursors;
  }

  /** About one in {@link #step} of the distinct keys of some rows. Threads may add rows at once. */
  final class Sample {
    private final long step;
    private final TileKeys keys = new TileKeys(layout.keyWordCount);

    private Sample(long step) {
      this.step = step;
      keys.clearKeys(SAMPLED_KEYS_PER_TILE);
    }

    void addKeys(ColumnBatch batch, Buffers buffers) {
      long[] hashes = buffers.hashes;
      int[] rows = buffers.parts;
      batch.hashRows(layout.keyWordCount, hashes);
      int count = 0;
      for (int row = 0; row < batch.getRowCount(); row++) {
        rows[count] = row;
        count += (int) ((((hashes[row] >>> Integer.SIZE) & (step - 1)) - 1) >>> (Long.SIZE - 1));
      }
      synchronized (this) {
        for (int index = 0; index < count; index++) {
          keys.addKey(batch.columns, rows[index]);
        }
      }
    }

    /** Returns each key's code, ascending. */
    private int[] listCodes(int axis) {
      int[] codes = new int[keys.size()];
      Arrays.setAll(codes, id -> layout.getCode(keys.getWord(id, layout.getWord(axis)), axis));
      Arrays.sort(codes);
      return codes;
    }
  }

  /** The cuts of one level. Immutable. */
  final class Cuts {
    final int level;
    private final int axis;
    private final int word;
    private final int partCount;

    private final int minCode;

    /** The part of each code from the one before the first cut, to the last cut. */
    private final int[] partsByCode;

    private Cuts(int level, int[] firstCodes) {
      this.level = level;
      axis = cutAxes[level];
      word = layout.getWord(axis);
      partCount = firstCodes.length + 1;
      minCode = firstCodes[0] - 1;
      partsByCode = new int[firstCodes[firstCodes.length - 1] - minCode + 1];
      for (int part = 1; part < partCount; part++) {
        int end = part < firstCodes.length ? firstCodes[part] - minCode : partsByCode.length;
        Arrays.fill(partsByCode, firstCodes[part - 1] - minCode, end, part);
      }
    }

    int countParts() {
      return partCount;
    }

    /** Writes the part of each row to {@code parts}, and returns the number of rows. */
    int findParts(ColumnBatch batch, int[] parts) {
      int count = batch.getRowCount();
      layout.readCodes(batch.columns[word], count, axis, parts);
      int maxIndex = partsByCode.length - 1;
      for (int row = 0; row < count; row++) {
        parts[row] = partsByCode[Math.min(maxIndex, Math.max(0, parts[row] - minCode))];
      }
      return count;
    }
  }
}
