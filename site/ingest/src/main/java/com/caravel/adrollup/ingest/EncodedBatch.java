package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.CorruptBatchException;
import java.nio.ByteBuffer;

/** Valid events in the format of {@link BatchCodec}, ready to append to a site log. */
public record EncodedBatch(ByteBuffer bytes, int eventCount) {
  /**
   * Decodes bytes once, because an acknowledged batch that no replica can decode would be lost.
   *
   * @throws IllegalStateException if that fails, which is a fault of this node, not of the request
   */
  public EncodedBatch {
    try {
      var _ = BatchCodec.decode(bytes);
    } catch (CorruptBatchException e) {
      throw new IllegalStateException(
          "The encoder wrote an undecodable batch with eventCount=" + eventCount, e);
    }
  }
}
