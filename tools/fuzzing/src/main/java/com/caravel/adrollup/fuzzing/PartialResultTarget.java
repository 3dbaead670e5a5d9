package com.caravel.adrollup.fuzzing;

import com.caravel.adrollup.engine.result.LongColumn;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PartialResultCodec;
import com.caravel.adrollup.engine.result.SumColumn;
import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.model.query.Metric;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;

/** A shard's result is rejected with an IllegalArgumentException, or survives a round trip. */
final class PartialResultTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() {
    PartialResult result =
        new PartialResult(
            2,
            List.of(new LongColumn(new long[] {0, 1})),
            Map.of(Metric.COST_MICROS, new SumColumn(new long[] {3, Long.MAX_VALUE})));
    return List.of(Samples.toArray(PartialResultCodec.encodeResult(result)));
  }

  @Override
  public boolean checkInput(byte[] input) {
    int checksumOffset = input.length - Integer.BYTES;
    if (checksumOffset >= 0) {
      ByteBuffer.wrap(input)
          .order(ByteOrder.LITTLE_ENDIAN)
          .putInt(checksumOffset, Checksums.computeChecksum(input, 0, checksumOffset));
    }
    PartialResult result;
    try {
      result = PartialResultCodec.decodeResult(ByteBuffer.wrap(input));
    } catch (IllegalArgumentException | UnsupportedFormatException e) {
      return false;
    }
    ByteBuffer encoded = PartialResultCodec.encodeResult(result);
    Samples.checkEqual(
        encoded, PartialResultCodec.encodeResult(PartialResultCodec.decodeResult(encoded)));
    return true;
  }
}
