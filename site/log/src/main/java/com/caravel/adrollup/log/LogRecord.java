package com.caravel.adrollup.log;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One batch of a stream, in the form that it has both on disk and on the wire. Immutable.
 *
 * <p>Format, big-endian: int32 magic {@code ADLG}; int32 CRC-32C of all following bytes; int32 size
 * of the whole record; int32 format version; int64 incarnation of the stream; int64 offset; int64
 * appendTimeMs; int32 eventCount; the batch.
 */
public final class LogRecord {
  static final int HEADER_BYTES = 44;

  private static final int MAGIC = 0x41444c47;
  private static final int FORMAT_VERSION = 1;
  private static final int CHECKSUM_POSITION = 4;
  private static final int SIZE_POSITION = 8;
  private static final int VERSION_POSITION = 12;
  private static final int INCARNATION_POSITION = 16;
  private static final int OFFSET_POSITION = 24;
  private static final int APPEND_TIME_POSITION = 32;
  private static final int EVENT_COUNT_POSITION = 40;

  private final ByteBuffer bytes;

  private LogRecord(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  /** Creates a record from a copy of the remaining bytes of batch. */
  public static LogRecord create(
      StreamId stream, long offset, long appendTimeMs, int eventCount, ByteBuffer batch) {
    int sizeBytes = HEADER_BYTES + batch.remaining();
    ByteBuffer bytes = ByteBuffer.allocate(sizeBytes);
    bytes.putInt(MAGIC).putInt(0).putInt(sizeBytes).putInt(FORMAT_VERSION);
    bytes.putLong(stream.incarnation()).putLong(offset).putLong(appendTimeMs).putInt(eventCount);
    bytes.put(batch.duplicate()).flip();
    return new LogRecord(bytes.putInt(CHECKSUM_POSITION, computeChecksum(bytes)));
  }

  /** Verifies and returns the records that make up payload. They share its bytes. */
  public static List<LogRecord> decodeAll(StreamId stream, ByteBuffer payload) {
    List<LogRecord> records = decodePrefix(stream, payload);
    long validBytes = sumSizes(records);
    if (validBytes != payload.remaining()) {
      throw new ServiceException(
          ErrorCategory.INTERNAL,
          "corrupt_log_record",
          "A payload of %d bytes has no valid record of stream=%s at position=%d"
              .formatted(payload.remaining(), stream, validBytes));
    }
    return records;
  }

  /** Returns every valid record of stream in contents, skipping corrupt bytes between them. */
  public static List<LogRecord> salvageAll(StreamId stream, ByteBuffer contents) {
    List<LogRecord> records = new ArrayList<>();
    int position = contents.position();
    while (position < contents.limit()) {
      LogRecord record = decodeAt(stream, contents, position);
      if (record != null) {
        records.add(record);
      }
      position += record == null ? 1 : record.getSizeBytes();
    }
    return records;
  }

  public long getOffset() {
    return bytes.getLong(OFFSET_POSITION);
  }

  /** Returns the writer's wall time when it assigned the offset. */
  public long getAppendTimeMs() {
    return bytes.getLong(APPEND_TIME_POSITION);
  }

  public int getEventCount() {
    return bytes.getInt(EVENT_COUNT_POSITION);
  }

  /**
   * Returns a view of the appended batch: a heap buffer with an array offset, not to be modified.
   */
  public ByteBuffer getBatch() {
    return bytes.slice(HEADER_BYTES, bytes.limit() - HEADER_BYTES);
  }

  /** Returns the size of the header and the batch. */
  public int getSizeBytes() {
    return bytes.limit();
  }

  /** Returns the index of the record's first byte in the array from which it was decoded. */
  int getArrayOffset() {
    return bytes.arrayOffset();
  }

  /** Returns the records before the first one that is invalid, incomplete or not consecutive. */
  static List<LogRecord> decodePrefix(StreamId stream, ByteBuffer source) {
    List<LogRecord> records = new ArrayList<>();
    int position = source.position();
    LogRecord record = decodeAt(stream, source, position);
    while (record != null && (records.isEmpty() || record.isSuccessorOf(records.getLast()))) {
      records.add(record);
      position += record.getSizeBytes();
      record = decodeAt(stream, source, position);
    }
    return records;
  }

  /** Returns whether header starts like the record at offset. It verifies no checksum. */
  static boolean isHeaderOf(ByteBuffer header, long offset) {
    return header.limit() >= HEADER_BYTES
        && header.getInt(0) == MAGIC
        && header.getLong(OFFSET_POSITION) == offset;
  }

  /** Returns the unverified size field of the record that starts at index 0 of header. */
  static int peekSize(ByteBuffer header) {
    return header.getInt(SIZE_POSITION);
  }

  /** Returns the concatenated records, in a buffer that must not be modified. */
  static ByteBuffer encodeAll(List<LogRecord> records) {
    if (records.size() == 1) {
      return records.getFirst().bytes.duplicate();
    }
    ByteBuffer result = ByteBuffer.allocate(Math.toIntExact(sumSizes(records)));
    records.forEach(record -> result.put(record.bytes.duplicate()));
    return result.flip();
  }

  /** Divides records, which are in offset order, into runs of consecutive offsets. */
  static List<List<LogRecord>> splitIntoRuns(List<LogRecord> records) {
    List<List<LogRecord>> runs = new ArrayList<>();
    for (LogRecord record : records) {
      if (runs.isEmpty() || !record.isSuccessorOf(runs.getLast().getLast())) {
        runs.add(new ArrayList<>());
      }
      runs.getLast().add(record);
    }
    return runs;
  }

  static long sumSizes(List<LogRecord> records) {
    long totalBytes = 0;
    for (LogRecord record : records) {
      totalBytes += record.getSizeBytes();
    }
    return totalBytes;
  }

  private boolean isSuccessorOf(LogRecord previous) {
    return getOffset() == previous.getOffset() + 1;
  }

  private static @Nullable LogRecord decodeAt(StreamId stream, ByteBuffer source, int position) {
    int availableBytes = source.limit() - position;
    if (availableBytes < HEADER_BYTES || source.getInt(position) != MAGIC) {
      return null;
    }
    int sizeBytes = source.getInt(position + SIZE_POSITION);
    if (sizeBytes < HEADER_BYTES || sizeBytes > availableBytes) {
      return null;
    }
    ByteBuffer bytes = source.slice(position, sizeBytes);
    if (bytes.getInt(CHECKSUM_POSITION) != computeChecksum(bytes)) {
      return null;
    }
    // An intact record of another release is not corruption: recovery must not discard it.
    if (bytes.getInt(VERSION_POSITION) != FORMAT_VERSION) {
      throw new UnsupportedFormatException(
          "A record of stream=" + stream, bytes.getInt(VERSION_POSITION), FORMAT_VERSION);
    }
    return bytes.getLong(INCARNATION_POSITION) == stream.incarnation()
        ? new LogRecord(bytes)
        : null;
  }

  private static int computeChecksum(ByteBuffer bytes) {
    return Checksums.computeChecksum(bytes.slice(SIZE_POSITION, bytes.limit() - SIZE_POSITION));
  }
}
