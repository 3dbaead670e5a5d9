package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchCompression;
import com.caravel.adrollup.model.batch.BatchSplitter;
import com.caravel.adrollup.model.batch.CorruptBatchException;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's rows of consecutive batches of a stream, joined into one encoded batch. The payload
 * of a mirror's response is a sequence of frames. Immutable.
 *
 * <p>Format, big-endian: int32 batch count; int32 length of the rows, or -1 if there is no row; if
 * there are rows of several batches, each batch's int32 row count; the rows in the format of {@link
 * BatchCodec}, which has its own version and checksum.
 */
public final class BatchFrame {
  private static final int NO_ROWS = -1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final int batchCount;

  /** Empty unless there are rows of several batches. */
  private final int[] rowCounts;

  private final @Nullable ByteBuffer rows;

  private BatchFrame(int batchCount, int[] rowCounts, @Nullable ByteBuffer rows) {
    this.batchCount = batchCount;
    this.rowCounts = batchCount > 1 && rows != null ? rowCounts : new int[0];
    this.rows = rows;
  }

  /** Returns the frame of one encoded batch, which is neither copied nor checked. */
  public static BatchFrame wrapBatch(ByteBuffer batch) {
    return new BatchFrame(1, new int[0], batch);
  }

  /** Returns the frame of a batch that no replica can decode. */
  static BatchFrame createUndecodable() {
    return wrapBatch(ByteBuffer.allocate(0));
  }

  public static BatchFrame encodePart(BatchSplitter.Part part, BatchCompression compression) {
    return new BatchFrame(
        part.rowCounts().length,
        part.rowCounts(),
        part.rows().getRowCount() == 0 ? null : BatchCodec.encode(part.rows(), compression));
  }

  /** Returns views of the frames of batchCount batches, and moves payload's position past them. */
  public static List<BatchFrame> readFrames(ByteBuffer payload, long batchCount) {
    List<BatchFrame> frames = new ArrayList<>();
    for (long readCount = 0; readCount < batchCount; readCount += frames.getLast().batchCount) {
      frames.add(readFrame(payload));
    }
    return frames;
  }

  /** Returns the concatenated frames. */
  public static byte[] encodeFrames(List<BatchFrame> frames) {
    ByteBuffer output =
        ByteBuffer.allocate(frames.stream().mapToInt(BatchFrame::getSizeBytes).sum());
    frames.forEach(frame -> frame.writeFrame(output));
    return output.array();
  }

  public int getBatchCount() {
    return batchCount;
  }

  public int getSizeBytes() {
    return HEADER_BYTES + Integer.BYTES * rowCounts.length + (rows == null ? 0 : rows.remaining());
  }

  public boolean hasRows() {
    return rows != null;
  }

  /** Returns a view of the encoded rows of a frame that {@link #hasRows}. */
  public ByteBuffer getRows() {
    return Objects.requireNonNull(rows).duplicate();
  }

  /**
   * Divides joined, the decoded form of {@link #getRows}, by their original batch.
   *
   * @throws CorruptBatchException if this frame's row counts do not match
   */
  public List<EventBatch> separateBatches(EventBatch joined) {
    if (batchCount == 1) {
      return List.of(joined);
    }
    if (Arrays.stream(rowCounts).anyMatch(rowCount -> rowCount < 0)
        || Arrays.stream(rowCounts).asLongStream().sum() != joined.getRowCount()) {
      throw new CorruptBatchException(
          "rowCounts=%s do not add up to rowCount=%d"
              .formatted(Arrays.toString(rowCounts), joined.getRowCount()));
    }
    List<EventBatch> batches = new ArrayList<>();
    int startRow = 0;
    for (int rowCount : rowCounts) {
      batches.add(
          joined.selectRows(IntStream.range(startRow, startRow + rowCount).toArray(), rowCount));
      startRow += rowCount;
    }
    return batches;
  }

  /**
   * Returns one frame for each batch. That decodes and encodes the rows, so it is only for batches
   * whose neighbors are already folded, or cannot be. If decoding fails here, it does for each.
   */
  public List<BatchFrame> splitFrame() {
    if (batchCount == 1) {
      return List.of(this);
    } else if (!hasRows()) {
      return Collections.nCopies(batchCount, new BatchFrame(1, new int[0], null));
    }
    try {
      List<EventBatch> batches = separateBatches(BatchCodec.decode(getRows()));
      BatchCompression compression = BatchCodec.readCompression(getRows());
      return batches.stream()
          .map(batch -> encodePart(new BatchSplitter.Part(batch, new int[1]), compression))
          .toList();
    } catch (UnsupportedFormatException e) {
      return Collections.nCopies(batchCount, wrapBatch(getRows()));
    } catch (CorruptBatchException e) {
      return Collections.nCopies(batchCount, createUndecodable());
    }
  }

  private static BatchFrame readFrame(ByteBuffer payload) {
    int batchCount = payload.getInt();
    int length = payload.getInt();
    if (length == NO_ROWS) {
      return new BatchFrame(batchCount, new int[0], null);
    }
    int[] rowCounts = new int[batchCount > 1 ? batchCount : 0];
    Arrays.setAll(rowCounts, _ -> payload.getInt());
    ByteBuffer rows = payload.slice(payload.position(), length);
    payload.position(payload.position() + length);
    return new BatchFrame(batchCount, rowCounts, rows);
  }

  private void writeFrame(ByteBuffer output) {
    output.putInt(batchCount).putInt(rows == null ? NO_ROWS : rows.remaining());
    for (int rowCount : rowCounts) {
      output.putInt(rowCount);
    }
    if (rows != null) {
      output.put(rows.duplicate());
    }
  }
}
