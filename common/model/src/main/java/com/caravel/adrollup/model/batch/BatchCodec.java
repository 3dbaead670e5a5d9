package com.caravel.adrollup.model.batch;

import static com.caravel.adrollup.model.batch.CorruptBatchException.checkRange;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.model.ObjectPool;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * The disk and wire format of an {@link EventBatch}. Thread-safe. Integers are big-endian.
 *
 * <pre>
 * header   int32 magic "AREB"; int32 CRC-32C of everything after it; int8 version;
 *          int8 compression; int32 row count; int32 length of the uncompressed body
 * body     integers: event time, cost, revenue, revision, 2 * type code + void flag
 *          per dimension group: int32 tuple count; slices: tuples; integers: codes
 *          slices: encoded ids
 *          from version 2, optional columns by ascending int8 tag:
 *            1 integers: time of saving; 2 slices: reason in UTF-8
 *          from version 3, type codes up to 15, and the optional columns:
 *            3 int8 count; per declared dimension: int8 group index, then as for a group
 *            4 int8 count; per declared amount: int8 number; integers
 * trailer  from version 2, uncompressed: int64 time of saving, for a body without that column
 * integers int64 minimum; int8 plane count; then for each plane p, from the least significant,
 *          byte p of (value - minimum) for every value
 * slices   integers: lengths; then the concatenated bytes
 * </pre>
 *
 * Byte planes turn the nearly constant high bytes of a column into runs for the compressor. A batch
 * has the lowest version that can hold it. Version 3 is for declared fields, which need feature
 * level 3; their numbers ascend, and those with only defaults are left out.
 */
public final class BatchCodec {
  /** The limit of {@link EventBatch#estimateHeapBytes} for a batch that is encoded. */
  public static final int MAX_BATCH_BYTES = 256 << 20;

  /** The Content-Type of a request whose body is one {@link NamedBatch}. */
  public static final String MEDIA_TYPE = "application/vnd.adrollup.batch";

  private static final int MAGIC = 0x41524542;
  private static final byte BASE_VERSION = 1;
  private static final byte SAVED_TIME_VERSION = 2;
  private static final byte DECLARED_VERSION = 3;

  /** A code takes four bytes once decoded, but usually one or two in the body. */
  private static final int DECLARED_EXPANSION = 3;

  /** Added to the version of a {@link NamedBatch}. */
  private static final int NAMED_FLAG = 64;

  private static final int TRAILER_BYTES = Long.BYTES;
  private static final int CHECKSUM_OFFSET = 4;
  private static final int VERSION_OFFSET = 8;
  private static final int COMPRESSION_OFFSET = 9;
  private static final int ROW_COUNT_OFFSET = 10;
  private static final int BODY_LENGTH_OFFSET = 14;
  private static final int HEADER_BYTES = 18;
  private static final int MIN_ROW_BYTES = 2;
  private static final int MAX_POOLED_BODY_BYTES = 4 << 20;

  private static final ObjectPool<Buffers> BUFFER_POOL = new ObjectPool<>(Buffers::new);

  private BatchCodec() {}

  /** Returns batch, compressed with LZ4, as a heap buffer that spans its whole array. */
  public static ByteBuffer encode(EventBatch batch) {
    return encode(batch, BatchCompression.LZ4);
  }

  /** Encodes the finished rows of builder, without the copy that {@code build} makes. */
  public static ByteBuffer encode(EventBatchBuilder builder, BatchCompression compression) {
    return encode(builder.createView(), compression);
  }

  /** Returns batch as a heap buffer that spans its whole array. */
  public static ByteBuffer encode(EventBatch batch, BatchCompression compression) {
    long maxBodyLength = batch.estimateHeapBytes();
    if (maxBodyLength > MAX_BATCH_BYTES) {
      throw new IllegalArgumentException(
          "A batch with rowCount=%d has %d bytes; the limit is %d"
              .formatted(batch.getRowCount(), maxBodyLength, MAX_BATCH_BYTES));
    }
    Buffers buffers = BUFFER_POOL.acquire();
    buffers.ensureCapacity((int) maxBodyLength);
    ByteBuffer body = ByteBuffer.wrap(buffers.body);
    BatchBodyCodec.writeBody(batch, body);
    byte version =
        BatchBodyCodec.writeOptionalColumns(batch, body) ? SAVED_TIME_VERSION : BASE_VERSION;
    if (BatchBodyCodec.writeDeclaredColumns(batch, body)
        || (batch.computeTypeMask() & ~EventType.BUILT_IN_MASK) != 0) {
      version = DECLARED_VERSION;
    }
    int compressedLength =
        compression.compress(buffers.body, body.position(), buffers.output, HEADER_BYTES);
    ByteBuffer encoded =
        ByteBuffer.allocate(HEADER_BYTES + compressedLength + getTrailerLength(version))
            .put(0, buffers.output, 0, HEADER_BYTES + compressedLength);
    releaseBuffers(buffers);
    encoded
        .putInt(0, MAGIC)
        .put(VERSION_OFFSET, version)
        .put(COMPRESSION_OFFSET, compression.getCode());
    encoded
        .putInt(ROW_COUNT_OFFSET, batch.getRowCount())
        .putInt(BODY_LENGTH_OFFSET, body.position());
    return encoded.putInt(CHECKSUM_OFFSET, computeChecksum(encoded));
  }

  /**
   * Returns a copy of a valid batch whose rows have the time of saving savedAtMs. They must have
   * none yet.
   */
  public static ByteBuffer addSavedTime(ByteBuffer encoded, long savedAtMs) {
    ByteBuffer input = encoded.slice();
    int length = input.limit() - getTrailerLength(input.get(VERSION_OFFSET));
    ByteBuffer output =
        ByteBuffer.allocate(length + TRAILER_BYTES)
            .put(0, input, 0, length)
            .put(VERSION_OFFSET, (byte) Math.max(input.get(VERSION_OFFSET), SAVED_TIME_VERSION))
            .putLong(length, savedAtMs);
    return output.putInt(CHECKSUM_OFFSET, computeChecksum(output));
  }

  /**
   * Decodes the remaining bytes of encoded, without changing its position. The result shares no
   * memory with it.
   *
   * @throws CorruptBatchException if the bytes are not exactly one valid batch
   * @throws UnsupportedFormatException if they are an intact batch of a later version
   */
  public static EventBatch decode(ByteBuffer encoded) {
    ByteBuffer input =
        encoded.hasArray()
            ? encoded.slice()
            : ByteBuffer.allocate(encoded.remaining()).put(encoded.slice()).flip();
    int rowCount = readRowCount(input);
    verifyChecksum(input);
    if (input.get(VERSION_OFFSET) > DECLARED_VERSION) {
      throw new UnsupportedFormatException(
          "An event batch", input.get(VERSION_OFFSET), DECLARED_VERSION);
    }
    int bodyEnd =
        checkRange(
            "bodyEnd",
            input.limit() - getTrailerLength(input.get(VERSION_OFFSET)),
            HEADER_BYTES,
            input.limit());
    int bodyLength = checkRange("bodyLength", input.getInt(BODY_LENGTH_OFFSET), 0, MAX_BATCH_BYTES);
    checkRange(
        "rowCount",
        rowCount,
        0,
        Math.min(bodyLength / MIN_ROW_BYTES, MAX_BATCH_BYTES / BatchColumns.FIXED_ROW_BYTES));
    BatchCompression compression = BatchCompression.fromCode(input.get(COMPRESSION_OFFSET));
    Buffers buffers = BUFFER_POOL.acquire();
    ByteBuffer body =
        compression.decompress(
            input.array(),
            input.arrayOffset() + HEADER_BYTES,
            bodyEnd - HEADER_BYTES,
            buffers.reserveBody(compression == BatchCompression.NONE ? 0 : bodyLength),
            bodyLength);
    EventBatch batch =
        BatchBodyCodec.readBody(
            body,
            rowCount,
            bodyEnd < input.limit() ? input.getLong(bodyEnd) : Event.UNKNOWN_SAVE_TIME,
            input.get(VERSION_OFFSET) >= DECLARED_VERSION);
    releaseBuffers(buffers);
    return batch;
  }

  /**
   * Like {@link #decode}, for a client's batch. It must be uncompressed and have at most
   * maxRowCount rows, so that its header cannot cause a large allocation.
   */
  public static EventBatch decodeUntrusted(ByteBuffer encoded, int maxRowCount) {
    checkRange("rowCount", readRowCount(encoded), 0, maxRowCount);
    byte expectedCode = BatchCompression.NONE.getCode();
    checkRange("compression", encoded.slice().get(COMPRESSION_OFFSET), expectedCode, expectedCode);
    return decode(encoded);
  }

  /** The parts of a {@link NamedBatch}. */
  record NamedParts(ByteBuffer batch, String names) {}

  static ByteBuffer appendNames(ByteBuffer encoded, byte[] names) {
    ByteBuffer output = ByteBuffer.allocate(encoded.remaining() + names.length + Integer.BYTES);
    output.put(encoded.slice()).put(names).putInt(names.length).flip();
    output.put(VERSION_OFFSET, (byte) (output.get(VERSION_OFFSET) | NAMED_FLAG));
    return output.putInt(CHECKSUM_OFFSET, computeChecksum(output));
  }

  static NamedParts splitNames(ByteBuffer encoded) {
    var _ = readRowCount(encoded);
    ByteBuffer input = encoded.slice();
    int version = input.get(VERSION_OFFSET) - NAMED_FLAG;
    if (version < BASE_VERSION || version > DECLARED_VERSION) {
      return new NamedParts(encoded, "");
    }
    verifyChecksum(input);
    int namesEnd = input.limit() - Integer.BYTES;
    byte[] names =
        new byte[checkRange("namesLength", input.getInt(namesEnd), 0, namesEnd - HEADER_BYTES)];
    input.get(namesEnd - names.length, names);
    ByteBuffer batch = ByteBuffer.allocate(namesEnd - names.length);
    batch.put(0, input, 0, batch.limit()).put(VERSION_OFFSET, (byte) version);
    return new NamedParts(
        batch.putInt(CHECKSUM_OFFSET, computeChecksum(batch)),
        new String(names, StandardCharsets.US_ASCII));
  }

  /** Returns the compression of a valid batch. */
  public static BatchCompression readCompression(ByteBuffer encoded) {
    return BatchCompression.fromCode(encoded.slice().get(COMPRESSION_OFFSET));
  }

  /** Returns the row count in the header of encoded, without verifying the checksum. */
  public static int readRowCount(ByteBuffer encoded) {
    ByteBuffer input = encoded.slice();
    checkRange("length", input.limit(), HEADER_BYTES, Integer.MAX_VALUE);
    if (input.getInt(0) != MAGIC) {
      throw new CorruptBatchException(
          "magic=%08x; expected %08x".formatted(input.getInt(0), MAGIC));
    }
    checkRange("version", input.get(VERSION_OFFSET), BASE_VERSION, Byte.MAX_VALUE);
    return input.getInt(ROW_COUNT_OFFSET);
  }

  /**
   * Returns about {@link EventBatch#estimateHeapBytes} of the decoded batch, from a header whose
   * checksum is not verified.
   */
  public static long estimateDecodedBytes(ByteBuffer encoded) {
    long rowBytes = (long) readRowCount(encoded) * (BatchColumns.FIXED_ROW_BYTES + 2 * Long.BYTES);
    ByteBuffer input = encoded.slice();
    long factor = input.get(VERSION_OFFSET) >= DECLARED_VERSION ? DECLARED_EXPANSION : 1;
    return Math.clamp(rowBytes + factor * input.getInt(BODY_LENGTH_OFFSET), 0, MAX_BATCH_BYTES);
  }

  private static int getTrailerLength(byte version) {
    return version == BASE_VERSION ? 0 : TRAILER_BYTES;
  }

  private static void verifyChecksum(ByteBuffer input) {
    int actualChecksum = computeChecksum(input);
    if (actualChecksum != input.getInt(CHECKSUM_OFFSET)) {
      throw new CorruptBatchException(
          "checksum=%08x; expected %08x".formatted(actualChecksum, input.getInt(CHECKSUM_OFFSET)));
    }
  }

  private static int computeChecksum(ByteBuffer encoded) {
    return Checksums.computeChecksum(encoded.duplicate().position(VERSION_OFFSET));
  }

  private static void releaseBuffers(Buffers buffers) {
    if (buffers.body.length <= MAX_POOLED_BODY_BYTES) {
      BUFFER_POOL.release(buffers);
    }
  }

  private static final class Buffers {
    byte[] body = {};
    byte[] output = {};

    byte[] reserveBody(int bodyLength) {
      if (body.length < bodyLength) {
        body = new byte[bodyLength + Math.min(bodyLength, MAX_POOLED_BODY_BYTES) / 4];
      }
      return body;
    }

    void ensureCapacity(int bodyLength) {
      int outputLength =
          HEADER_BYTES + BatchCompression.getMaxCompressedLength(reserveBody(bodyLength).length);
      if (output.length < outputLength) {
        output = new byte[outputLength];
      }
    }
  }
}
