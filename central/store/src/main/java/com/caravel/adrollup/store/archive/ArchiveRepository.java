package com.caravel.adrollup.store.archive;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.ObjectStorage;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The archived segments of one cluster. Thread-safe; methods block.
 *
 * <p>Layout under {@code archive-v1/CLUSTER_ID}: {@code rows/XX/ID.INDEX} is a part of a segment's
 * row blocks, where XX is the start of the {@link ArchiveId}. The marker {@code segments/ID} is
 * written before the parts and deleted after them, so an interrupted upload can be found.
 *
 * <p>A part ends with a big-endian trailer, with which it can be verified without its segment:
 * int32 magic {@code ADAR}, int32 version, int64 number of the id, int32 INDEX, and the int32
 * CRC-32C of all preceding bytes.
 */
public record ArchiveRepository(ObjectStorage storage, String clusterId) {
  private static final int MAGIC = 0x41444152;
  private static final int FORMAT_VERSION = 1;
  private static final int TRAILER_BYTES = 24;

  /** Returns the segments of which any object may exist. */
  public List<ArchiveId> listSegments() throws IOException {
    return storage.listNames(getKey("segments")).stream()
        .filter(ArchiveId.TEXT_FORM.asMatchPredicate())
        .map(ArchiveId::parse)
        .toList();
  }

  /** Throws unless every part of id exists. */
  void checkSegmentExists(ArchiveId id) throws IOException {
    for (int index = 0; index < id.objectCount(); index++) {
      storage.getRange(getPartKey(id, index), 0, 1);
    }
  }

  /** Reads every part of id, and throws if one is missing or corrupt. */
  public void verifySegment(ArchiveId id) throws IOException {
    for (int index = 0; index < id.objectCount(); index++) {
      byte[] part = storage.getObject(getPartKey(id, index));
      if (part.length < TRAILER_BYTES
          || !Arrays.equals(
              part,
              encodePart(
                  id,
                  index,
                  MemorySegment.ofArray(part).asSlice(0, part.length - TRAILER_BYTES)))) {
        throw new CorruptFileException(
            getPartKey(id, index), "its trailer does not match its name and contents");
      }
    }
  }

  public void deleteSegment(ArchiveId id) throws IOException {
    for (int index = 0; index < id.objectCount(); index++) {
      storage.deleteObject(getPartKey(id, index));
    }
    storage.deleteObject(getKey("segments/" + id));
  }

  /** Throws unless the storage answers. */
  void checkReachable() throws IOException {
    try {
      storage.getRange(getKey("probe"), 0, 1);
    } catch (NoSuchFileException _) {
      // The key never exists. Only a range request has short timeouts.
    }
  }

  /** Uploads bytes, and reads them back, because the caller will delete the original. */
  public ArchivedRange writeSegment(ArchiveId id, MemorySegment bytes) throws IOException {
    storage.putObject(getKey("segments/" + id), new byte[1]);
    List<Integer> checksums = new ArrayList<>();
    for (int index = 0; index < id.objectCount(); index++) {
      long offset = (long) index * ArchivedRange.OBJECT_BYTES;
      int rowBytes = (int) Math.min(ArchivedRange.OBJECT_BYTES, bytes.byteSize() - offset);
      byte[] part = encodePart(id, index, bytes.asSlice(offset, rowBytes));
      for (int start = 0; start < rowBytes; start += ArchivedRange.PAGE_BYTES) {
        checksums.add(
            Checksums.computeChecksum(
                part, start, Math.min(ArchivedRange.PAGE_BYTES, rowBytes - start)));
      }
      storage.putObject(getPartKey(id, index), part);
      if (!Arrays.equals(storage.getObject(getPartKey(id, index)), part)) {
        throw new CorruptFileException(getPartKey(id, index), "it differs from what was uploaded");
      }
    }
    return new ArchivedRange(id, bytes.byteSize(), checksums);
  }

  byte[] readPage(ArchivedRange range, int pageIndex) throws IOException {
    String key = getPartKey(range.id(), pageIndex / ArchivedRange.PAGES_PER_OBJECT);
    long offset = (long) (pageIndex % ArchivedRange.PAGES_PER_OBJECT) * ArchivedRange.PAGE_BYTES;
    byte[] page = storage.getRange(key, offset, range.getPageLength(pageIndex));
    DataFile.checkChecksum(
        key, Checksums.computeChecksum(page, 0, page.length), range.pageChecksums().get(pageIndex));
    return page;
  }

  private static byte[] encodePart(ArchiveId id, int index, MemorySegment rows) {
    ByteBuffer part = ByteBuffer.allocate((int) rows.byteSize() + TRAILER_BYTES);
    part.put(rows.asByteBuffer())
        .putInt(MAGIC)
        .putInt(FORMAT_VERSION)
        .putLong(id.number())
        .putInt(index);
    return part.putInt(Checksums.computeChecksum(part.array(), 0, part.position())).array();
  }

  private String getPartKey(ArchiveId id, int index) {
    return getKey("rows/%.2s/%s.%s".formatted(id, id, index));
  }

  /** Returns the key of suffix within the cluster's part of the storage. */
  public String getKey(String suffix) {
    return "archive-v1/" + clusterId + "/" + suffix;
  }
}
