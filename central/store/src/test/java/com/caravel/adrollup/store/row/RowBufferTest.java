package com.caravel.adrollup.store.row;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.model.batch.EventBatchBuilder;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventIds;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RowBufferTest {
  private static final long SEED = 1;

  @ParameterizedTest
  @ValueSource(ints = {8, 16, 17, 64})
  void hashesColumnsLikeSingleRows(int maxIdLength) {
    Random random = new Random(SEED);
    RowBuffer rows = createRows(random, maxIdLength, 300);
    long[] advertisers = random.longs(rows.getRowCount()).toArray();
    long[] hashes = advertisers.clone();

    IdentityHasher.hashRows(rows, hashes);

    for (int row = 0; row < hashes.length; row++) {
      assertThat(hashes[row]).isEqualTo(rows.computeIdentityHash(row, advertisers[row]));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 8, 128, 200})
  void keepsRowsWhileItGrowsAndGainsColumns(int rowsPerCopy) {
    Random random = new Random(SEED);
    RowBuffer target = new RowBuffer(Math.ceilDiv(EventIds.MAX_TEXT_BYTES, Long.BYTES), 0);
    List<RowBuffer> sources = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      RowBuffer source = createRows(random, 1 + random.nextInt(64), rowsPerCopy);
      source.addColumns(new DeclaredColumns(random.nextInt(1 + index), random.nextInt(3)));
      for (int row = 0; row < rowsPerCopy; row++) {
        for (DimensionGroup group : source.getDeclaredColumns().listGroups()) {
          source.setTupleCode(row, group.getIndex(), random.nextInt(1000));
        }
        for (Measure amount : source.getDeclaredColumns().listAmounts()) {
          source.setWord(row, source.findAmountWord(amount), random.nextLong());
        }
      }
      sources.add(source);
      target.appendRows(source, 0, rowsPerCopy);
    }

    for (int row = 0; row < target.getRowCount(); row++) {
      RowBuffer source = sources.get(row / rowsPerCopy);
      assertThat(target.hasSameBody(row, source, row % rowsPerCopy)).as("row=%d", row).isTrue();
      assertThat(target.hasSameBody(row, sources.get((row / rowsPerCopy + 1) % 20), 0)).isFalse();
    }
  }

  private static RowBuffer createRows(Random random, int maxIdLength, int rowCount) {
    EventBatchBuilder builder = new EventBatchBuilder();
    for (int row = 0; row < rowCount; row++) {
      byte[] id = new byte[1 + random.nextInt(maxIdLength)];
      for (int index = 0; index < id.length; index++) {
        id[index] = (byte) ('g' + random.nextInt(20));
      }
      builder.setIdText(id, 0, id.length);
      DimensionGroup.ALL.forEach(group -> builder.setTuple(group, new byte[0], 0, 0));
      builder.finishRow(
          random.nextLong(1L << 42),
          random.nextInt(EventType.MAX_COUNT),
          random.nextLong(),
          random.nextLong(),
          random.nextInt(3),
          random.nextBoolean());
    }
    return RowCodec.encodeWithoutTuples(builder.build());
  }
}
