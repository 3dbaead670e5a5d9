package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.serving.table.BlockWriter;
import com.caravel.adrollup.serving.table.LeafIndex;
import com.caravel.adrollup.serving.table.Rollup;
import com.caravel.adrollup.store.column.ByteOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes a rollup whose rows are too many to be dense. It applies the first levels of a {@link
 * TileCutter} to packed rows, until the parts fit. Several threads then write those, each as a
 * {@link RollupWriter} would. Not thread-safe.
 */
final class LargeRollupWriter {
  /** The blocks of one task of a pass over packed rows. */
  private static final int BLOCKS_PER_TASK = 32;

  /** A rollup, and its entries, which the caller releases. */
  record Result(Rollup rollup, PackedRows entries) {}

  private final RowLayout layout;
  private final BuildLimits limits;
  private final BlockWriter writer;
  private final ScratchSpace scratch;
  private final Executor helpers;
  private final Queue<PartWriter> idleWriters = new ConcurrentLinkedQueue<>();

  LargeRollupWriter(
      RowLayout layout,
      BuildLimits limits,
      BlockWriter writer,
      ScratchSpace scratch,
      Executor helpers) {
    this.layout = layout;
    this.limits = limits;
    this.writer = writer;
    this.scratch = scratch;
    this.helpers = helpers;
  }

  /**
   * Writes the rollup of {@code source}, whose codes have {@code depths} once {@code shortener} has
   * changed them. {@code heavyKeys} is offered all keys.
   */
  Result writeRollup(
      List<Integer> depths, RowSet source, KeyShortener shortener, @Nullable HeavyKeys heavyKeys)
      throws IOException {
    Job job = new Job(new TileCutter(layout, depths, limits.tileKeyCount()), heavyKeys);
    job.writePart(source, shortener, 0);
    return new Result(
        new Rollup(
            writer.writeRows(job.indexRows),
            job.keyCount,
            job.entries.count(),
            0,
            Rollup.NO_OMITTED_SUMS,
            depths),
        job.entries);
  }

  /**
   * Returns the rows of {@code source} with shortened keys, of which most equal ones are summed.
   * Each thread sums until its buffer is full.
   */
  PackedRows combineRows(RowSet source, KeyShortener shortener, long expectedCount)
      throws IOException {
    PackedRows combined = new PackedRows(new BlockStore(scratch), layout);
    long maxCount = limits.getMaxDenseRowCount(layout.stride) / 2;
    runPass(
        source,
        (partWriter, tasks) -> {
          RowCombiner combiner = partWriter.combiner;
          combiner.clearRows(partWriter.buffer, Math.min(maxCount, expectedCount));
          visitBatches(
              source,
              partWriter.batch,
              tasks,
              batch -> {
                combiner.addBatch(shortener.shortenKeys(batch));
                if (combiner.getRowCount() > maxCount) {
                  partWriter.codec.writeRows(combiner.getRows(), combined);
                  combiner.clearRows(partWriter.buffer, maxCount);
                }
              });
          partWriter.codec.writeRows(combiner.getRows(), combined);
        });
    return combined;
  }

  private interface PassAction {
    void run(PartWriter partWriter, IntSupplier tasks) throws IOException;
  }

  private interface BatchVisitor {
    void visitBatch(ColumnBatch batch) throws IOException;
  }

  /** Runs {@code action} on some threads, whose tasks together are all of {@code source}. */
  private void runPass(RowSet source, PassAction action) throws IOException {
    SharedTasks.runAll(
        helpers,
        Math.ceilDiv(source.countBatches(), BLOCKS_PER_TASK),
        tasks -> useWriter(partWriter -> action.run(partWriter, tasks)));
  }

  /** Loads the blocks that {@code tasks} claims into {@code batch}, and passes them to visitor. */
  private static void visitBatches(
      RowSet source, ColumnBatch batch, IntSupplier tasks, BatchVisitor visitor)
      throws IOException {
    for (int task = tasks.getAsInt(); task >= 0; task = tasks.getAsInt()) {
      int end = Math.min(source.countBatches(), (task + 1) * BLOCKS_PER_TASK);
      for (int index = task * BLOCKS_PER_TASK; index < end; index++) {
        visitor.visitBatch(batch.loadBatch(source, index));
      }
    }
  }

  /** One rollup. Its monitor guards the file and the index. */
  private final class Job {
    final PackedRows entries = new PackedRows(new BlockStore(scratch), layout);
    final List<long[]> indexRows = new ArrayList<>();
    final TileCutter cutter;
    final @Nullable HeavyKeys heavyKeys;
    long keyCount;

    Job(TileCutter cutter, @Nullable HeavyKeys heavyKeys) {
      this.cutter = cutter;
      this.heavyKeys = heavyKeys;
    }

    /**
     * Writes {@code source}, which the levels of cuts before {@code firstLevel} have left whole.
     */
    void writePart(RowSet source, KeyShortener shortener, int firstLevel) throws IOException {
      TileCutter.Sample sample = cutter.createSample(source.count());
      runPass(
          source,
          (partWriter, tasks) ->
              visitBatches(
                  source,
                  partWriter.cutBuffers.keys,
                  tasks,
                  batch -> sample.addKeys(shortener.shortenKeys(batch), partWriter.cutBuffers)));
      TileCutter.Cuts cuts = cutter.findCuts(sample, firstLevel);
      if (cuts == null) {
        useWriter(partWriter -> partWriter.writeTile(this, source, shortener));
        return;
      }
      List<PackedRows> parts = RowScatter.createTargets(cuts.countParts(), layout, scratch);
      runPass(
          source,
          (partWriter, tasks) -> {
            RowScatter scatter = new RowScatter(parts, layout.stride);
            int[] targets = partWriter.cutBuffers.parts;
            visitBatches(
                source,
                partWriter.batch,
                tasks,
                batch -> {
                  var _ = cuts.findParts(shortener.shortenKeys(batch), targets);
                  scatter.addRows(batch, targets);
                });
            scatter.flushBuffers();
          });
      writeParts(parts, cuts.level + 1);
      parts.forEach(PackedRows::releaseRows);
    }

    private void writeParts(List<PackedRows> parts, int level) throws IOException {
      List<PackedRows> denseParts = new ArrayList<>();
      for (PackedRows part : parts) {
        if (part.count() > limits.getMaxDenseRowCount(layout.stride)) {
          writePart(part, KeyShortener.createIdentity(layout), level);
        } else if (part.count() > 0) {
          denseParts.add(part);
        }
      }
      SharedTasks.runAll(
          helpers,
          denseParts.size(),
          tasks ->
              useWriter(
                  partWriter -> {
                    for (int task = tasks.getAsInt(); task >= 0; task = tasks.getAsInt()) {
                      partWriter.writeRows(
                          this, partWriter.buffer.loadRows(denseParts.get(task)), level);
                    }
                  }));
    }

    synchronized void appendLeaves(ByteOutput blocks, RollupWriter.Leaves leaves)
        throws IOException {
      long offset = writer.moveBlocks(blocks);
      leaves.indexRows().forEach(row -> indexRows.add(LeafIndex.moveRow(row, offset)));
      keyCount += leaves.keyCount();
    }
  }

  private interface WriterAction {
    void run(PartWriter partWriter) throws IOException;
  }

  private void useWriter(WriterAction action) throws IOException {
    PartWriter partWriter = Objects.requireNonNullElseGet(idleWriters.poll(), PartWriter::new);
    action.run(partWriter);
    idleWriters.add(partWriter);
  }

  /** One thread's buffers. */
  private final class PartWriter {
    final DenseBuffer buffer = new DenseBuffer(scratch, layout.stride);
    final ColumnBatch batch = new ColumnBatch(layout.stride);
    final RowCombiner combiner = new RowCombiner(layout, buffer);
    final TileCutter.Buffers cutBuffers = new TileCutter.Buffers(layout);
    private final DenseBuffer spare = new DenseBuffer(scratch, layout.stride);
    private final ByteOutput blocks = new ByteOutput();
    private final RollupWriter rollupWriter =
        new RollupWriter(layout, limits, new BlockWriter(blocks));
    private final PackedRows.Codec codec = new PackedRows.Codec(layout.stride);

    void writeRows(Job job, Rows rows, int level) throws IOException {
      RollupWriter.Leaves leaves =
          rollupWriter.writeLeaves(
              job.cutter, level, rows, spare.reserveRows(rows.count(), 0), job.heavyKeys);
      codec.writeRows(rows.sliceRows(0, leaves.entryCount()), job.entries);
      job.appendLeaves(blocks, leaves);
    }

    /** Writes many rows of few keys, which it sums as it reads them. */
    void writeTile(Job job, RowSet source, KeyShortener shortener) throws IOException {
      combiner.clearRows(buffer, limits.tileKeyCount());
      for (int index = 0; index < source.countBatches(); index++) {
        combiner.addBatch(shortener.shortenKeys(batch.loadBatch(source, index)));
      }
      writeRows(job, combiner.getRows(), job.cutter.countLevels());
    }
  }
}
