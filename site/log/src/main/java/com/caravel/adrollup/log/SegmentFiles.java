package com.caravel.adrollup.log;

import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Blocking operations on segment files. Any worker thread may call them. */
final class SegmentFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentFiles.class);
  static final int READ_CHUNK_BYTES = 256 << 10;

  /** Below this size, reading through records is faster than a disk read for each header. */
  private static final int MIN_SKIPPED_RECORD_BYTES = 32 << 10;

  /** An append failed, for instance on a full disk, and the file is as it was before. */
  static final class WriteRejectedException extends IOException {
    private static final long serialVersionUID = 1L;

    WriteRejectedException(String path, IOException cause) {
      super("Cannot write to file %s: %s".formatted(path, cause.getMessage()), cause);
    }
  }

  private final Disk disk;

  SegmentFiles(Disk disk) {
    this.disk = disk;
  }

  /**
   * Returns whether failure is that of opening a file that may exist, as without a free descriptor.
   * Unlike a failed read or fsync, it says nothing about the contents.
   */
  static boolean isAccessFailure(Throwable failure) {
    return failure instanceof FileSystemException
        && !(failure instanceof NoSuchFileException)
        && !isMediaFailure(failure);
  }

  /** Returns whether failure shows that the device or the file system has damaged a file. */
  static boolean isMediaFailure(Throwable failure) {
    return failure instanceof FileSystemException exception
        && exception.getReason() != null
        && MediaFailureMessages.containsMessage(exception.getReason());
  }

  /** Durably creates the file of an empty segment with contents, and returns it open. */
  DiskFile createFile(Segment segment, ByteBuffer contents) throws IOException {
    DiskFile file = createEmptyFile(segment.getPath());
    try {
      appendDurably(segment, file, contents);
      disk.syncDirectory(Segment.DIRECTORY);
      return file;
    } catch (IOException e) {
      file.close();
      disk.delete(segment.getPath());
      throw isAccessFailure(e) ? new WriteRejectedException(segment.getPath(), e) : e;
    }
  }

  /** Durably creates or replaces the file of a sealed segment. A crash leaves no part of it. */
  void writeSealedFile(Segment segment, ByteBuffer contents) throws IOException {
    String temporaryPath = segment.getPath() + ".tmp";
    try (DiskFile file = createEmptyFile(temporaryPath)) {
      appendDurably(segment.withSize(0), file, contents);
    } catch (WriteRejectedException e) {
      disk.delete(temporaryPath);
      throw e;
    }
    disk.rename(temporaryPath, segment.getPath());
    disk.syncDirectory(Segment.DIRECTORY);
  }

  /** Appends and syncs. After any failure but WriteRejectedException the node must halt. */
  void appendDurably(Segment segment, DiskFile file, ByteBuffer contents) throws IOException {
    boolean appended = false;
    try {
      file.append(contents);
      appended = true;
      file.sync();
    } catch (IOException e) {
      // After a failed fsync the page cache may keep bytes that never reach the disk. The next
      // process would read them and report them as stored.
      file.truncate(segment.sizeBytes());
      throw appended ? e : new WriteRejectedException(segment.getPath(), e);
    }
  }

  /** Closes file and renames it. Recovery accepts either name, so the rename needs no sync. */
  Segment sealFile(Segment segment, DiskFile file) throws IOException {
    file.close();
    try {
      disk.rename(segment.getPath(), segment.toSealed().getPath());
    } catch (NoSuchFileException e) {
      LOGGER.warn("File {} is missing; the next read or scrub repairs it", segment.getPath());
    }
    return segment.toSealed();
  }

  void deleteFiles(List<Segment> segments) throws IOException {
    for (Segment segment : segments) {
      disk.delete(segment.getPath());
    }
    syncDeletions();
  }

  /** Atomically replaces the file of segment with the durable file at sourcePath. */
  void replaceFile(Segment segment, String sourcePath) throws IOException {
    disk.rename(sourcePath, segment.getPath());
    syncDeletions();
  }

  private void syncDeletions() throws IOException {
    try {
      disk.syncDirectory(Segment.DIRECTORY);
    } catch (IOException e) {
      if (!isAccessFailure(e)) {
        throw e;
      }
      // A file that a power loss brings back is deleted again.
      LOGGER.warn(
          "Cannot open directory {} to sync deletions: {}", Segment.DIRECTORY, e.toString());
    }
  }

  /** Returns the verified records from startOffset on that occupy sizeBytes bytes at position. */
  ByteBuffer readRecords(Segment segment, long startOffset, int position, int sizeBytes)
      throws IOException {
    try (DiskFile file = disk.open(segment.getPath())) {
      ByteBuffer contents = readBytes(file, segment.getPosition() + position, sizeBytes);
      List<LogRecord> records = decodeRecords(segment, startOffset, contents);
      if (LogRecord.sumSizes(records) != sizeBytes) {
        throw createCorruptionError(segment, startOffset + records.size());
      }
      return contents;
    }
  }

  /**
   * Returns the positions of the records of segment, from their headers. A replay spreads its
   * fetches over a group's nodes, so with {@link #scanFile} each node would read the whole log.
   */
  SegmentIndex readIndex(Segment segment) throws IOException {
    SegmentIndex index = new SegmentIndex();
    ByteBuffer chunk = ByteBuffer.allocate(0);
    int chunkPosition = 0;
    int recordBytes = MIN_SKIPPED_RECORD_BYTES;
    try (DiskFile file = disk.open(segment.getPath())) {
      for (long offset = segment.start(); offset < segment.end(); offset++) {
        int position = index.getSizeBytes();
        long remainingBytes = segment.sizeBytes() - position;
        if (position + LogRecord.HEADER_BYTES > chunkPosition + chunk.limit()) {
          int chunkBytes =
              recordBytes < MIN_SKIPPED_RECORD_BYTES ? READ_CHUNK_BYTES : LogRecord.HEADER_BYTES;
          chunkPosition = position;
          chunk =
              readBytes(
                  file,
                  segment.getPosition() + position,
                  (int) Math.min(chunkBytes, remainingBytes));
        }
        ByteBuffer header = chunk.position(position - chunkPosition).slice();
        recordBytes = LogRecord.isHeaderOf(header, offset) ? LogRecord.peekSize(header) : 0;
        if (recordBytes < LogRecord.HEADER_BYTES || recordBytes > remainingBytes) {
          throw createCorruptionError(segment, offset);
        }
        index.addRecord(recordBytes);
      }
    }
    return index;
  }

  /** Verifies every record of segment, in chunks, and returns their positions. */
  SegmentIndex scanFile(Segment segment) throws IOException {
    SegmentIndex index = new SegmentIndex();
    try (DiskFile file = disk.open(segment.getPath())) {
      while (segment.start() + index.getRecordCount() < segment.end()) {
        int position = index.getSizeBytes();
        int firstRecordBytes =
            LogRecord.peekSize(
                readBytes(file, segment.getPosition() + position, LogRecord.HEADER_BYTES));
        int chunkBytes =
            (int)
                Math.min(
                    Math.max(firstRecordBytes, READ_CHUNK_BYTES), segment.sizeBytes() - position);
        index.addRecords(
            decodeRecords(
                segment,
                segment.start() + index.getRecordCount(),
                readBytes(file, segment.getPosition() + position, chunkBytes)));
      }
    }
    return index;
  }

  private DiskFile createEmptyFile(String path) throws WriteRejectedException {
    try {
      return disk.create(path);
    } catch (IOException e) {
      throw new WriteRejectedException(path, e);
    }
  }

  private static ByteBuffer readBytes(DiskFile file, long position, int sizeBytes)
      throws IOException {
    ByteBuffer contents = ByteBuffer.allocate(sizeBytes);
    file.read(position, contents);
    return contents.flip();
  }

  private static List<LogRecord> decodeRecords(
      Segment segment, long startOffset, ByteBuffer contents) throws CorruptFileException {
    List<LogRecord> records = LogRecord.decodePrefix(segment.stream(), contents);
    if (records.isEmpty() || records.getFirst().getOffset() != startOffset) {
      throw createCorruptionError(segment, startOffset);
    }
    return records;
  }

  private static CorruptFileException createCorruptionError(Segment segment, long offset) {
    return new CorruptFileException(
        segment.getPath(),
        "the record with offset=%d is missing or fails its checksum".formatted(offset));
  }
}
