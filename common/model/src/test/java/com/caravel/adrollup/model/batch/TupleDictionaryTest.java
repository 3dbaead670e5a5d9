package com.caravel.adrollup.model.batch;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Tuples;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TupleDictionaryTest {
  private final TupleDictionary dictionary = new TupleDictionary();

  /** Tuples are on both sides of the short length, and at any distance from their array's end. */
  @Test
  void givesEqualTuplesOneCodeAndKeepsTheirBytes() {
    Random random = new Random(1);
    Map<ByteBuffer, Integer> expectedCodes = new HashMap<>();
    for (int index = 0; index < 20_000; index++) {
      int start = random.nextInt(3);
      int end = start + random.nextInt(20);
      byte[] source = new byte[end + random.nextInt(20)];
      random.nextBytes(source);
      Arrays.fill(source, start, end, (byte) 0);
      if (start < end) {
        source[random.nextInt(start, end)] = (byte) (random.nextInt(20) - 2);
      }
      ByteBuffer tuple = ByteBuffer.wrap(source, start, end - start);
      expectedCodes.putIfAbsent(tuple, expectedCodes.size());

      assertThat(dictionary.internTuple(source, start, end)).isEqualTo(expectedCodes.get(tuple));
    }

    TupleTable table = dictionary.copyTable();
    expectedCodes.forEach(
        (tuple, code) ->
            assertThat(
                    ByteBuffer.wrap(table.getBytes(), 0, table.getEnd(code))
                        .position(table.getStart(code)))
                .isEqualTo(tuple));
  }

  @Test
  void integerHasTheCodeOfItsBytes() {
    var _ = dictionary.internInteger(1);
    int code = dictionary.internTuple(Tuples.encodeDeclaredLong(1L << 56), 0, Long.BYTES);

    assertThat(dictionary.internInteger(1L << 56)).isEqualTo(code).isEqualTo(1);
  }
}
