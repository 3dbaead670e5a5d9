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
import java.util.function.Consumer;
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
   * Writes the rollup of {@code source}, whose codes have {@code depths} once {@code keyMapper} has
   * changed them. {@code heavyKeys} is offered all keys.
   */
  Result writeRollup(
      List<Integer> depths,
      PackedRows source,
      Consumer<Rows> keyMapper,
      @Nullable HeavyKeys heavyKeys)
      throws IOException {
    Job job = new Job(new TileCutter(layout, depths, limits.tileKeyCount()), heavyKeys);
    job.writePart(source, keyMapper, 0);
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

  /** Passes the blocks that {@code tasks} claims to {@code visitor}. */
  private void visitBlocks(
      PackedRows source, Consumer<Rows> keyMapper, IntSupplier tasks, RowSet.ChunkVisitor visitor)
      throws IOException {
    PackedRows.Codec codec = new PackedRows.Codec(layout.stride);
    for (int task = tasks.getAsInt(); task >= 0; task = tasks.getAsInt()) {
      int end = Math.min(source.countBlocks(), (task + 1) * BLOCKS_PER_TASK);
      for (int index = task * BLOCKS_PER_TASK; index < end; index++) {
        Rows chunk = codec.readChunk(source, index);
        keyMapper.accept(chunk);
        visitor.visitChunk(chunk);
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
    void writePart(PackedRows source, Consumer<Rows> keyMapper, int firstLevel) throws IOException {
      int taskCount = Math.ceilDiv(source.countBlocks(), BLOCKS_PER_TASK);
      TileCutter.Sample sample = cutter.createSample(source.count());
      SharedTasks.runAll(
          helpers, taskCount, tasks -> visitBlocks(source, keyMapper, tasks, sample::addRows));
      TileCutter.Cuts cuts = cutter.findCuts(sample, firstLevel);
      if (cuts == null) {
        useWriter(partWriter -> partWriter.writeTile(this, source, keyMapper));
        return;
      }
      List<PackedRows> parts = RowScatter.createTargets(cuts.countParts(), layout, scratch);
      SharedTasks.runAll(
          helpers,
          taskCount,
          tasks -> {
            RowScatter scatter = new RowScatter(parts, layout.stride);
            visitBlocks(
                source,
                keyMapper,
                tasks,
                chunk -> {
                  for (long row = 0; row < chunk.count(); row++) {
                    scatter.addRow(cuts.findPart(chunk, row), chunk, row);
                  }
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
          writePart(part, _ -> {}, level);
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
    void writeTile(Job job, PackedRows source, Consumer<Rows> keyMapper) throws IOException {
      int firstSum = layout.keyWordCount + 1;
      TileKeys entries = new TileKeys(firstSum);
      entries.clearKeys(limits.tileKeyCount());
      source.visitChunks(
          chunk -> {
            keyMapper.accept(chunk);
            Rows sums = buffer.reserveRows(entries.size() + chunk.count(), entries.size());
            for (long row = 0; row < chunk.count(); row++) {
              int newId = entries.size();
              int id = entries.internKey(chunk, row);
              if (id == newId) {
                chunk.copyRow(row, sums, id);
                continue;
              }
              for (int word = firstSum; word < layout.stride; word++) {
                sums.setWord(id, word, sums.getWord(id, word) + chunk.getWord(row, word));
              }
            }
          });
      writeRows(job, buffer.reserveRows(entries.size(), entries.size()), job.cutter.countLevels());
    }
  }
}
