package com.caravel.adrollup.store.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.store.column.ByteOutput;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.SortedRows;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class IdentityFilterTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final long HOUR_MS = 3_600_000;

  private final Random random = new Random(1);
  private long[] timesMs = {};
  private long[] hashes = {};
  private byte[] fileBytes = {};
  private long readByteCount;

  @ParameterizedTest
  @CsvSource({"1, 1", "300, 1", "5000, 1", "5000, 3600000", "100000, 2000", "100000, 3600000"})
  void findsEveryRowInDenseAndSparseProbes(int rowCount, long spanMs) throws IOException {
    IdentityFilter filter = createFilter(rowCount, spanMs);
    FilterProbes probes = new FilterProbes();

    for (int step : new int[] {1, 7, 997}) {
      int[] rows = IntStream.iterate(0, row -> row < rowCount, row -> row + step).toArray();
      probes.setProbes(
          Arrays.stream(rows).mapToLong(row -> timesMs[row]).toArray(),
          Arrays.stream(rows).mapToLong(row -> hashes[row]).toArray(),
          rows.length);

      assertThat(probes.areAllCandidates(filter)).as("step=%d", step).isTrue();
      assertThat(probes.findCandidates(filter, 0, Long.MAX_VALUE, probe -> probe % 2 == 0))
          .hasSize(Math.ceilDiv(rows.length, 2));
    }
  }

  @Test
  void rejectsOtherHashesAfterReadingOnlyTheirTimes() throws IOException {
    int rowCount = 200_000;
    int probeCount = 10_000;
    IdentityFilter filter = createFilter(rowCount, HOUR_MS);
    FilterProbes probes = new FilterProbes();
    probes.setProbes(
        Arrays.copyOfRange(timesMs, rowCount / 2, rowCount / 2 + probeCount),
        random.longs(probeCount).toArray(),
        probeCount);

    int[] candidates = probes.findCandidates(filter, 0, Long.MAX_VALUE, _ -> true);

    assertThat(candidates).hasSizeLessThan(probeCount / 400);
    assertThat(readByteCount).isLessThan(fileBytes.length / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60, 97, 100})
  void detectsAFlippedBitInWordsChecksumsAndBounds(int positionPercent) throws IOException {
    IdentityFilter filter = createFilter(20_000, HOUR_MS);
    // The last bytes are the index entry of the bounds' block.
    fileBytes[(fileBytes.length - 20) * positionPercent / 100] ^= 1;
    FilterProbes probes = new FilterProbes();
    probes.setProbes(timesMs, hashes, timesMs.length);

    assertThatThrownBy(() -> probes.areAllCandidates(filter))
        .isInstanceOf(CorruptStoreException.class);
  }

  /** The bits of hash 0x0123456789ABCDEF in a filter of format version 5. */
  @ParameterizedTest
  @CsvSource({"0x0004801040802080, true", "0x0004801040802000, false", "0x0000801040802080, false"})
  void readsBlocksOfOneWord(long word, boolean expectedMatch) {
    ByteOutput output = new ByteOutput();
    output.writeLong(word);
    output.writeInt(Checksums.computeChecksum(output.getBytes(), 0, Long.BYTES));
    output.writeLong(0);
    ByteSource source = new ByteSource("filter", MemorySegment.ofArray(output.getBytes()), _ -> {});
    FilterProbes probes = new FilterProbes();
    probes.setProbes(new long[] {START_MS}, new long[] {0x0123456789ABCDEFL}, 1);

    assertThat(
            probes.areAllCandidates(
                new IdentityFilter(source, 0, 1, Long.BYTES, /* hasWideBlocks= */ false, null)))
        .isEqualTo(expectedMatch);
  }

  /** Creates the filter of rows within spanMs, of which 1% are late by up to an hour. */
  private IdentityFilter createFilter(int rowCount, long spanMs) throws IOException {
    timesMs =
        IntStream.range(0, rowCount)
            .mapToLong(
                row ->
                    START_MS
                        + (spanMs > 1 && row % 100 == 99
                            ? -random.nextLong(HOUR_MS)
                            : random.nextLong(spanMs)))
            .sorted()
            .toArray();
    hashes = random.longs(rowCount).toArray();
    RowBuffer rows = new RowBuffer(1, rowCount);
    rows.setRowCount(rowCount);
    rows.writeColumn(RowBuffer.TIME_WORD, timesMs);
    FilterBuilder builder =
        new FilterBuilder(List.of(new RowRun(new TimedRows(rows), 0, 0, rowCount)), 1);
    builder.addHashes(rows, hashes);
    ByteOutput output = new ByteOutput();
    long checksumOffset = builder.writeWords(output);
    FilterBuckets buckets = builder.writeBuckets(output);
    output.writeLong(0);
    fileBytes = Arrays.copyOf(output.getBytes(), output.getLength());
    ByteSource source =
        new ByteSource("filter", MemorySegment.ofArray(fileBytes), _ -> {})
            .withReader(
                (offset, target, length) -> {
                  readByteCount += length;
                  System.arraycopy(fileBytes, (int) offset, target, 0, length);
                });
    return new IdentityFilter(
        source, 0, builder.getWordCount(), checksumOffset, /* hasWideBlocks= */ true, buckets);
  }

  private record TimedRows(RowBuffer rows) implements SortedRows {
    @Override
    public long readTimeMs(int row) {
      return rows.getTimeMs(row);
    }

    @Override
    public Dictionary getDictionary() {
      throw new UnsupportedOperationException();
    }

    @Override
    public int getIdWordCount() {
      return rows.getIdWordCount();
    }

    @Override
    public DeclaredColumns getDeclaredColumns() {
      return rows.getDeclaredColumns();
    }

    @Override
    public int findRow(int startRow, int endRow, long timeMs) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void readRows(int startRow, int count, RowBuffer target) {
      throw new UnsupportedOperationException();
    }
  }
}
