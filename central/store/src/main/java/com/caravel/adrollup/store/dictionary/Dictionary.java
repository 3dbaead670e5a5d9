package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Tuples;
import com.caravel.adrollup.store.StoreDictionary;
import com.caravel.adrollup.store.column.LittleEndian;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.MappedFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The off-heap implementation of {@link StoreDictionary}. Thread-safe. */
public final class Dictionary implements StoreDictionary {
  private static final Logger LOG = LoggerFactory.getLogger(Dictionary.class);
  private static final Cleaner CLEANER = Cleaner.create();
  private static final int WRITE_BYTES = 1 << 20;

  /** The number of parts: one for each dimension group, and then one for reasons. */
  public static final int PART_COUNT = DimensionGroup.COUNT + 1;

  private final GroupDictionary reasons = new GroupDictionary(0, false);
  private final GroupDictionary[] groups =
      Stream.concat(
              DimensionGroup.ALL.stream()
                  .map(group -> new GroupDictionary(group.getDimensionCount(), group.isNumeric())),
              Stream.of(reasons))
          .toArray(GroupDictionary[]::new);
  private final List<NativeBuffer> buffers =
      Arrays.stream(groups).flatMap(GroupDictionary::listBuffers).toList();

  private volatile boolean spilled;

  GroupDictionary getPart(int partIndex) {
    return groups[partIndex];
  }

  /**
   * Returns the part whose tuples are reasons in UTF-8. A reason's code is its tuple code plus 1.
   */
  public GroupDictionary getReasons() {
    return reasons;
  }

  /** Returns the code of reason, which is 0 for the empty string. */
  public int internReason(String reason) {
    return reason.isEmpty() ? 0 : reasons.internTuple(reason.getBytes(StandardCharsets.UTF_8)) + 1;
  }

  public String getReason(int reasonCode) {
    return reasonCode == 0
        ? ""
        : new String(reasons.getTuple(reasonCode - 1), StandardCharsets.UTF_8);
  }

  public GroupDictionary getGroup(DimensionGroup group) {
    return groups[group.getIndex()];
  }

  public long getMemoryBytes() {
    long byteCount = 0;
    for (NativeBuffer buffer : buffers) {
      byteCount += buffer.getMemory().byteSize();
    }
    return byteCount;
  }

  /**
   * Moves the memory to a mapped temporary file, so that old generations take only page cache.
   * Readers may go on meanwhile, but no tuple may be added any more. Blocks.
   */
  public void spillToDisk(StoreDirectory directory) throws IOException {
    if (spilled) {
      return;
    }
    Disk disk = directory.getDisk();
    String path = StoreDirectory.getPath(directory.createFileName(".tmp"));
    try (DiskFile file = disk.create(path)) {
      for (NativeBuffer buffer : buffers) {
        MemorySegment memory = buffer.getMemory();
        for (long offset = 0; offset < memory.byteSize(); offset += WRITE_BYTES) {
          file.append(
              memory
                  .asSlice(offset, Math.min(WRITE_BYTES, memory.byteSize() - offset))
                  .asByteBuffer());
        }
      }
      file.sync();
      MappedFile mapping = disk.map(path);
      CLEANER.register(this, mapping::close);
      long offset = 0;
      for (NativeBuffer buffer : buffers) {
        buffer.setMemory(mapping.segment().asSlice(offset, buffer.getMemory().byteSize()));
        offset += buffer.getMemory().byteSize();
      }
      spilled = true;
    } finally {
      disk.delete(path);
    }
  }

  /**
   * Works like {@link #spillToDisk}, but stays in memory if the file cannot be written, as on a
   * full disk.
   */
  public void spillIfPossible(StoreDirectory directory) {
    try {
      spillToDisk(directory);
    } catch (IOException e) {
      LOG.warn(
          "A dictionary of {} bytes stays in memory until the next start: {}",
          getMemoryBytes(),
          e.toString());
      // Unlike an automatic arena, a shared one does not count toward the direct memory limit.
      Arena arena = Arena.ofShared();
      CLEANER.register(this, arena::close);
      for (NativeBuffer buffer : buffers) {
        MemorySegment memory = buffer.getMemory();
        buffer.setMemory(
            arena.allocate(memory.byteSize(), NativeBuffer.CACHE_LINE_BYTES).copyFrom(memory));
      }
    }
  }

  @Override
  public int getTupleCount(DimensionGroup group) {
    return getGroup(group).getTupleCount();
  }

  @Override
  public int getValueCount(Dimension dimension) {
    return getValues(dimension).getEntryCount();
  }

  @Override
  public int getValueCode(Dimension dimension, int tupleCode) {
    return getGroup(dimension.getGroup())
        .getProjection(dimension)
        .getAtIndex(LittleEndian.INT_LAYOUT, tupleCode);
  }

  @Override
  public void projectCodes(Dimension dimension, int[] tupleCodes, int count, int[] valueCodes) {
    MemorySegment projection = getGroup(dimension.getGroup()).getProjection(dimension);
    for (int index = 0; index < count; index++) {
      valueCodes[index] = projection.getAtIndex(LittleEndian.INT_LAYOUT, tupleCodes[index]);
    }
  }

  @Override
  public int findValueCode(Dimension dimension, long value) {
    byte[] bytes = new byte[Long.BYTES];
    Tuples.writeLong(value, bytes, 0);
    return findEncodedValue(dimension, bytes);
  }

  @Override
  public int findValueCode(Dimension dimension, String value) {
    return findEncodedValue(dimension, value.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public long getLong(Dimension dimension, int valueCode) {
    return Tuples.readLong(getValues(dimension).getBytes(valueCode), 0, 0);
  }

  @Override
  public byte[] getUtf8(Dimension dimension, int valueCode) {
    return getValues(dimension).getBytes(valueCode);
  }

  private int findEncodedValue(Dimension dimension, byte[] bytes) {
    return getValues(dimension)
        .findCode(ByteDictionary.computeHash(bytes, 0, bytes.length), bytes, 0, bytes.length);
  }

  private ByteDictionary getValues(Dimension dimension) {
    return getGroup(dimension.getGroup()).getValues(dimension);
  }
}
