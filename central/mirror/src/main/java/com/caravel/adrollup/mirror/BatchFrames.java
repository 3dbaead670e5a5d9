package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.batch.BatchCodec;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The payload of a mirror's response: for each batch, a big-endian int32 length and that many bytes
 * in the format of {@link BatchCodec}, which has its own version and checksum.
 */
public final class BatchFrames {
  private BatchFrames() {}

  static byte[] encodeFrames(List<ByteBuffer> batches) {
    ByteBuffer frames =
        ByteBuffer.allocate(
            batches.stream().mapToInt(batch -> Integer.BYTES + batch.remaining()).sum());
    batches.forEach(batch -> frames.putInt(batch.remaining()).put(batch.duplicate()));
    return frames.array();
  }

  /** Returns a view of the batch at the position of payload, and moves the position past it. */
  public static ByteBuffer readFrame(ByteBuffer payload) {
    int length = payload.getInt();
    ByteBuffer batch = payload.slice(payload.position(), length);
    payload.position(payload.position() + length);
    return batch;
  }
}
