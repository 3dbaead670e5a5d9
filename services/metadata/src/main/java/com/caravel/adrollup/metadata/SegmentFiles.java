package com.caravel.adrollup.metadata;

import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.DiskReserve;
import com.caravel.adrollup.transport.UnreadableFileException;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of the segments in {@code metadata/segments/}. Methods block. Thread-safe, but calls
 * that change one segment must not overlap.
 */
record SegmentFiles(Disk disk) {
  /** The unit of transfers. A segment of at most this size can use the disk's reserve. */
  static final int BLOCK_BYTES = 1 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentFiles.class);
  private static final String DIRECTORY = "metadata/segments";

  /** Returns the segments whose headers are intact, and deletes the files of unfinished writes. */
  List<Segment> loadSegments() throws IOException {
    disk.createDirectory(DIRECTORY);
    // A previous process may have ended between a rename and the directory's fsync.
    disk.syncDirectory(DIRECTORY);
    List<Segment> segments = new ArrayList<>();
    for (String name : disk.list(DIRECTORY)) {
      String path = DIRECTORY + '/' + name;
      if (!SegmentId.DIGEST_PATTERN.matcher(name).matches()) {
        disk.delete(path);
        continue;
      }
      try {
        segments.add(readFile(path, name, /* verifyContents= */ false));
      } catch (CorruptFileException | UnreadableFileException e) {
        LOGGER.error("File {} will be copied from a peer: {}", path, e.getMessage());
      }
    }
    return segments;
  }

  /** Durably stores the segment in input. */
  Segment writeSegment(SegmentId id, InputStream input) throws IOException {
    if (id.sizeBytes() > BLOCK_BYTES) {
      for (long offset = 0; offset < id.sizeBytes(); offset += BLOCK_BYTES) {
        appendBlock(id, offset, ByteBuffer.wrap(input.readNBytes(BLOCK_BYTES)));
      }
      return finishSegment(id);
    }
    byte[] bytes = input.readAllBytes();
    Segment segment = Segment.readSegment(id.digest(), new ByteArrayInputStream(bytes), true);
    // An expiry cures a full disk, and queries continue on one. Both write documents first.
    if (segment.locationsByKind().containsKey(DocumentId.EXPIRY_KIND)) {
      DiskReserve.writeExpiryFile(disk, getPath(id), bytes);
    } else {
      DiskReserve.runAppend(disk, bytes.length, () -> disk.writeAtomically(getPath(id), bytes));
    }
    return segment;
  }

  /** Adds a block to an unfinished segment. The block at offset 0 starts it anew. */
  void appendBlock(SegmentId id, long offset, ByteBuffer block) throws IOException {
    String path = getTemporaryPath(id);
    try (DiskFile file = offset == 0 ? disk.create(path) : disk.open(path)) {
      file.append(block);
    }
  }

  /** Verifies the appended blocks, and makes them the durable file of id. */
  Segment finishSegment(SegmentId id) throws IOException {
    try (DiskFile file = disk.open(getTemporaryPath(id))) {
      file.sync();
    }
    Segment segment = readFile(getTemporaryPath(id), id.digest(), /* verifyContents= */ true);
    disk.rename(getTemporaryPath(id), getPath(id));
    disk.syncDirectory(DIRECTORY);
    return segment;
  }

  ByteBuffer readBlock(SegmentId id, long offset) throws IOException {
    try (InputStream input = openRange(getPath(id), offset, BLOCK_BYTES)) {
      return ByteBuffer.wrap(input.readAllBytes());
    }
  }

  /** Throws an IOException for which {@link #isCorruption} holds unless the file is intact. */
  void verifySegment(SegmentId id) throws IOException {
    var _ = readFile(getPath(id), id.digest(), /* verifyContents= */ true);
  }

  /** Returns a verified content. */
  byte[] readContent(Segment.Location location) throws IOException {
    byte[] content = new byte[location.length()];
    try (DiskFile file = disk.open(getPath(location.segment()))) {
      file.read(location.offset(), ByteBuffer.wrap(content));
    }
    Segment.verifyContent(location, new ByteArrayInputStream(content));
    return content;
  }

  /** Opens a verified content. The stream stays readable if the segment is deleted. */
  InputStream openContent(Segment.Location location) throws IOException {
    if (location.length() <= BLOCK_BYTES) {
      return new ByteArrayInputStream(readContent(location));
    }
    String path = getPath(location.segment());
    try (InputStream input = openRange(path, location.offset(), location.length())) {
      Segment.verifyContent(location, input);
    }
    return openRange(path, location.offset(), location.length());
  }

  void deleteSegment(SegmentId id) throws IOException {
    disk.delete(getPath(id));
    DiskReserve.refillReserve(disk);
  }

  void deleteUnfinishedSegment(SegmentId id) throws IOException {
    disk.delete(getTemporaryPath(id));
  }

  /** Returns whether a read's failure shows that the file must be copied again. */
  static boolean isCorruption(Throwable failure) {
    return failure instanceof CorruptFileException
        || failure instanceof UnreadableFileException
        || failure instanceof NoSuchFileException
        || failure instanceof EOFException;
  }

  private Segment readFile(String path, String digest, boolean verifyContents) throws IOException {
    try (InputStream input = openRange(path, 0, Long.MAX_VALUE)) {
      return Segment.readSegment(digest, input, verifyContents);
    }
  }

  private InputStream openRange(String path, long offset, long length) throws IOException {
    return new ContentStream(disk.open(path), offset, length);
  }

  private static String getPath(SegmentId id) {
    return DIRECTORY + '/' + id.digest();
  }

  private static String getTemporaryPath(SegmentId id) {
    return getPath(id) + ".tmp";
  }
}
