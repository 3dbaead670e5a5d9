package com.caravel.adrollup.store.dictionary;

import static com.caravel.adrollup.store.dictionary.SortedValues.BLOCK_UNIT_BYTES;
import static com.caravel.adrollup.store.dictionary.SortedValues.BLOCK_VALUE_COUNT;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.store.column.ByteOutput;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.column.LittleEndian;
import com.caravel.adrollup.store.file.IntArray;
import com.caravel.adrollup.store.file.ParallelTasks;
import com.caravel.adrollup.store.file.SpillArena;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Writes {@link SortedValues}. The bytes depend only on the values and their offset. */
final class SortedValuesWriter {
  private static final int BLOCKS_PER_TASK = 1 << 10;
  private static final int TASKS_PER_THREAD = 2;

  /** Fewer values would not pay for a symbol table. */
  private static final int MIN_COMPRESSED_COUNT = 1 << 11;

  private static final int MAX_SAMPLE_COUNT = 1 << 10;
  private static final int MAX_SAMPLE_BYTES = 128;

  private final int count;
  private final Supplier<IntFunction<byte[]>> readerFactory;
  private final SpillArena arena;
  private final IntArray blockStarts;
  private final AtomicLong totalBytes = new AtomicLong();

  /** Up to {@link #BLOCKS_PER_TASK} blocks. */
  private record Task(int firstBlock, ByteOutput output) {}

  /**
   * Creates a writer of count values.
   *
   * @param readerFactory creates one thread's function from a rank to its value
   */
  SortedValuesWriter(int count, Supplier<IntFunction<byte[]>> readerFactory, SpillArena arena)
      throws IOException {
    this.arena = arena;
    this.count = count;
    this.readerFactory = readerFactory;
    blockStarts = arena.allocateArray(Math.ceilDiv(count, BLOCK_VALUE_COUNT) + 1);
  }

  SortedValues.Location writeValues(ByteSink file, ParallelTasks tasks) throws IOException {
    SymbolTable symbols =
        count < MIN_COMPRESSED_COUNT ? SymbolTable.EMPTY : SymbolTable.trainTable(sampleSuffixes());
    long symbolsOffset = file.getPosition();
    symbols.writeTable(file);
    long blocksOffset = file.getPosition();
    SymbolTable.Encoder encoder = symbols.new Encoder();
    for (int block = 0; block < getBlockCount(); ) {
      List<Task> round = new ArrayList<>();
      while (block < getBlockCount() && round.size() < TASKS_PER_THREAD * tasks.threadCount()) {
        round.add(new Task(block, new ByteOutput()));
        block += BLOCKS_PER_TASK;
      }
      tasks.processAll(round, task -> encodeBlocks(task, encoder));
      for (Task task : round) {
        task.output().drainTo(file);
      }
    }
    blockStarts.computePrefixSums();
    PackedInts.Location startsLocation = PackedInts.writeArray(file, blockStarts);
    arena.freeArray(blockStarts);
    return new SortedValues.Location(
        count,
        totalBytes.get(),
        symbolsOffset,
        symbols.getSymbolCount(),
        blocksOffset,
        startsLocation);
  }

  private int getBlockCount() {
    return blockStarts.getLength() - 1;
  }

  private List<byte[]> sampleSuffixes() {
    IntFunction<byte[]> reader = readerFactory.get();
    List<byte[]> samples = new ArrayList<>();
    // An odd interval is less likely to follow a period of the values.
    int interval = Math.max(BLOCK_VALUE_COUNT, count / MAX_SAMPLE_COUNT) | 1;
    for (int rank = 1; rank < count; rank += interval) {
      byte[] previous = reader.apply(rank - 1);
      byte[] value = reader.apply(rank);
      int start = Arrays.mismatch(previous, value);
      samples.add(
          Arrays.copyOfRange(value, start, Math.min(value.length, start + MAX_SAMPLE_BYTES)));
    }
    return samples;
  }

  /** Also sets each block's successor in blockStarts to the block's size. */
  private void encodeBlocks(Task task, SymbolTable.Encoder encoder) throws IOException {
    IntFunction<byte[]> reader = readerFactory.get();
    ByteOutput output = task.output();
    ByteOutput codes = new ByteOutput();
    int endBlock = Math.min(getBlockCount(), task.firstBlock() + BLOCKS_PER_TASK);
    long byteCount = 0;
    for (int block = task.firstBlock(); block < endBlock; block++) {
      int start = output.getLength();
      output.writeInt(0);
      byte[] previous = new byte[0];
      int endRank = Math.min(count, (block + 1) * BLOCK_VALUE_COUNT);
      for (int rank = block * BLOCK_VALUE_COUNT; rank < endRank; rank++) {
        byte[] value = reader.apply(rank);
        int prefixLength = Math.max(0, Arrays.mismatch(previous, value));
        encoder.encodeText(value, prefixLength, codes);
        writeLength(prefixLength, output);
        writeLength(codes.getLength(), output);
        codes.drainTo(output);
        byteCount += value.length;
        previous = value;
      }
      finishBlock(output, start);
      blockStarts.set(block + 1, (output.getLength() - start) / BLOCK_UNIT_BYTES);
    }
    totalBytes.addAndGet(byteCount);
  }

  private static void finishBlock(ByteOutput output, int start) {
    output.writeBytes(new byte[BLOCK_UNIT_BYTES], -output.getLength() & (BLOCK_UNIT_BYTES - 1));
    int bodyStart = start + Integer.BYTES;
    LittleEndian.setInt(
        output.getBytes(),
        start,
        Checksums.computeChecksum(output.getBytes(), bodyStart, output.getLength() - bodyStart));
  }

  private static void writeLength(int length, ByteOutput output) {
    byte[] bytes = output.reserveBytes(Short.BYTES);
    int end = output.getLength();
    if (length >= SortedValues.LONG_LENGTH_FLAG) {
      bytes[end++] = (byte) (SortedValues.LONG_LENGTH_FLAG | (length >>> Byte.SIZE));
    }
    bytes[end] = (byte) length;
    output.setLength(end + 1);
  }
}
