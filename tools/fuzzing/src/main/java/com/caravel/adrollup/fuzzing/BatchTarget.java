package com.caravel.adrollup.fuzzing;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchCompression;
import com.caravel.adrollup.model.batch.CorruptBatchException;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** A batch is rejected as corrupt, or survives a round trip. */
final class BatchTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() {
    return Arrays.stream(BatchCompression.values())
        .map(compression -> Samples.toArray(BatchCodec.encode(Samples.createBatch(6), compression)))
        .toList();
  }

  @Override
  public boolean checkInput(byte[] input) {
    EventBatch batch;
    try {
      batch = BatchCodec.decode(ByteBuffer.wrap(Samples.repairChecksum(input)));
    } catch (CorruptBatchException | UnsupportedFormatException e) {
      return false;
    }
    ByteBuffer encoded = BatchCodec.encode(batch);
    Samples.checkEqual(encoded, BatchCodec.encode(BatchCodec.decode(encoded)));
    return true;
  }
}
