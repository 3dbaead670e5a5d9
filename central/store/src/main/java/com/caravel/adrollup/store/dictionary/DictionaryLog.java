package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.column.ByteOutput;
import com.caravel.adrollup.store.column.LittleEndian;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.ParallelTasks;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/**
 * The append-only file of a dictionary that grows. The manifest records its length, so a torn
 * append is ignored. Adding the file's tuples in order reproduces all tuple and value codes.
 *
 * <p>Format, little-endian: a sequence of chunks. A chunk is int32 length of the chunk, int32 magic
 * {@code ADDC}, int32 format version, int32 part index, for each tuple an int32 length and its
 * bytes, and int32 CRC-32C of the chunk's preceding bytes. Version 2 adds the part for reasons. The
 * chunks of declared groups have version 3.
 */
final class DictionaryLog {
  private static final int MAGIC = 0x43444441;
  private static final int BUILT_IN_FORMAT_VERSION = 2;
  private static final int FORMAT_VERSION = 3;
  private static final int HEADER_BYTES = 4 * Integer.BYTES;
  private static final int TARGET_CHUNK_BYTES = 1 << 18;

  private static final List<Integer> PART_INDEXES =
      IntStream.range(0, Dictionary.MAX_PART_COUNT).boxed().toList();

  /** After this share of a file, as a divisor, a loader makes room for the rest. */
  private static final int SAMPLE_DIVISOR = 16;

  private interface ChunkVisitor {
    /** Receives a verified chunk, and the offset of its end in the file. */
    void visitChunk(int partIndex, byte[] chunk, long endOffset);
  }

  private interface TupleVisitor {
    void visitTuple(byte[] chunk, int start, int end);
  }

  /** A pass over the chunks of some parts. */
  private record Pass(List<Integer> partIndexes, ChunkVisitor visitor) {}

  private DictionaryLog() {}

  /** Loads the prefix. The inventory, which can be huge, takes a thread for each structure. */
  static Dictionary loadTuples(Disk disk, FileEntry entry, ParallelTasks tasks) throws IOException {
    NativeMemory memory = NativeMemory.createExplicit();
    List<AppendableGroup> parts = Dictionary.createParts(memory);
    Dictionary dictionary = new Dictionary(parts, memory);
    int inventoryIndex = DimensionGroup.INVENTORY.getIndex();
    List<Pass> passes = new ArrayList<>();
    for (TupleLoader loader : parts.get(inventoryIndex).listLoaders()) {
      passes.add(new Pass(List.of(inventoryIndex), createVisitor(loader, entry.sizeBytes())));
    }
    passes.add(
        new Pass(
            PART_INDEXES.stream().filter(index -> index != inventoryIndex).toList(),
            (partIndex, chunk, _) ->
                visitTuples(
                    chunk,
                    (_, start, end) ->
                        dictionary
                            .requirePart(partIndex)
                            .internTuple(Arrays.copyOfRange(chunk, start, end)))));
    tasks.processAll(passes, pass -> readChunks(disk, entry, pass.partIndexes(), pass.visitor()));
    return dictionary;
  }

  private static ChunkVisitor createVisitor(TupleLoader loader, long fileBytes) {
    AtomicBoolean hasReserved = new AtomicBoolean();
    return (_, chunk, endOffset) -> {
      visitTuples(chunk, loader::prefetchTuple);
      visitTuples(chunk, loader::addTuple);
      if (endOffset >= Math.max(fileBytes / SAMPLE_DIVISOR, SAMPLE_DIVISOR * TARGET_CHUNK_BYTES)
          && !hasReserved.getAndSet(true)) {
        loader.reserveMultiple(
            (int) Math.ceilDiv(fileBytes + fileBytes / SAMPLE_DIVISOR, endOffset));
      }
    };
  }

  /** Reads the prefix and throws unless every checksum is right. */
  static void verifyChunks(Disk disk, FileEntry entry) throws IOException {
    readChunks(disk, entry, PART_INDEXES, (_, _, _) -> {});
  }

  /**
   * Appends and syncs the tuples from oldCounts up to newCounts of each part, and returns the new
   * prefix.
   */
  static FileEntry appendTuples(
      Disk disk,
      FileEntry entry,
      Dictionary dictionary,
      List<Integer> oldCounts,
      List<Integer> newCounts)
      throws IOException {
    String path = StoreDirectory.getPath(entry.name());
    try (DiskFile file = entry.sizeBytes() == 0 ? disk.create(path) : disk.open(path)) {
      checkSize(file, entry);
      file.truncate(entry.sizeBytes());
      for (int partIndex = 0; partIndex < newCounts.size(); partIndex++) {
        int endCode = newCounts.get(partIndex);
        for (int code = partIndex < oldCounts.size() ? oldCounts.get(partIndex) : 0;
            code < endCode; ) {
          code = appendChunk(file, dictionary, partIndex, code, endCode);
        }
      }
      file.sync();
      if (entry.sizeBytes() == 0) {
        disk.syncDirectory(StoreDirectory.PATH);
      }
      return new FileEntry(entry.name(), file.size());
    }
  }

  /**
   * Appends one chunk of the tuples in [startCode, endCode), and returns the first code left out.
   */
  private static int appendChunk(
      DiskFile file, Dictionary dictionary, int partIndex, int startCode, int endCode)
      throws IOException {
    ByteOutput chunk = new ByteOutput();
    chunk.writeInt(0);
    chunk.writeInt(MAGIC);
    chunk.writeInt(
        partIndex < Dictionary.BUILT_IN_PART_COUNT ? BUILT_IN_FORMAT_VERSION : FORMAT_VERSION);
    chunk.writeInt(partIndex);
    int code = startCode;
    while (code < endCode && chunk.getLength() < TARGET_CHUNK_BYTES) {
      byte[] tuple = dictionary.getPart(partIndex).getTuple(code++);
      chunk.writeInt(tuple.length);
      chunk.writeBytes(tuple, tuple.length);
    }
    LittleEndian.setInt(chunk.getBytes(), 0, chunk.getLength() + Integer.BYTES);
    chunk.writeInt(Checksums.computeChecksum(chunk.getBytes(), 0, chunk.getLength()));
    file.append(ByteBuffer.wrap(chunk.getBytes(), 0, chunk.getLength()));
    return code;
  }

  private static void checkSize(DiskFile file, FileEntry entry) throws IOException {
    if (file.size() < entry.sizeBytes()) {
      throw new CorruptFileException(
          StoreDirectory.getPath(entry.name()),
          "size=%d, expected at least %d".formatted(file.size(), entry.sizeBytes()));
    }
  }

  /** Verifies and visits the chunks of partIndexes. */
  private static void readChunks(
      Disk disk, FileEntry entry, List<Integer> partIndexes, ChunkVisitor visitor)
      throws IOException {
    String path = StoreDirectory.getPath(entry.name());
    try (DiskFile file = disk.open(path)) {
      checkSize(file, entry);
      byte[] header = new byte[HEADER_BYTES];
      for (long position = 0; position < entry.sizeBytes(); ) {
        file.read(position, ByteBuffer.wrap(header));
        int length = LittleEndian.getInt(header, 0);
        int partIndex = LittleEndian.getInt(header, 3 * Integer.BYTES);
        if (length <= HEADER_BYTES
            || length > Math.min(entry.sizeBytes() - position, 2 * TARGET_CHUNK_BYTES)) {
          throw new CorruptFileException(
              path, "chunkLength=%d at offset=%d is out of range".formatted(length, position));
        }
        if (!PART_INDEXES.contains(partIndex)) {
          // An intact chunk of a later version fails with its own error.
          readChunk(path, file, position, length);
          throw new CorruptFileException(
              path, "partIndex=%d at offset=%d is out of range".formatted(partIndex, position));
        }
        if (partIndexes.contains(partIndex)) {
          visitor.visitChunk(partIndex, readChunk(path, file, position, length), position + length);
        }
        position += length;
      }
    }
  }

  private static void visitTuples(byte[] chunk, TupleVisitor visitor) {
    for (int position = HEADER_BYTES; position < chunk.length - Integer.BYTES; ) {
      int start = position + Integer.BYTES;
      position = start + LittleEndian.getInt(chunk, position);
      visitor.visitTuple(chunk, start, position);
    }
  }

  private static byte[] readChunk(String path, DiskFile file, long position, int length)
      throws IOException {
    byte[] chunk = new byte[length];
    file.read(position, ByteBuffer.wrap(chunk));
    int checksumOffset = length - Integer.BYTES;
    DataFile.checkChecksum(
        path,
        Checksums.computeChecksum(chunk, 0, checksumOffset),
        LittleEndian.getInt(chunk, checksumOffset));
    int formatVersion = LittleEndian.getInt(chunk, 2 * Integer.BYTES);
    if (LittleEndian.getInt(chunk, Integer.BYTES) != MAGIC) {
      throw new IOException("File %s is not a dictionary".formatted(path));
    }
    if (formatVersion > FORMAT_VERSION) {
      throw new UnsupportedFormatException("File " + path, formatVersion, FORMAT_VERSION);
    }
    return chunk;
  }
}
