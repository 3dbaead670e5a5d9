package com.caravel.adrollup.store.column;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.store.error.CorruptStoreException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TableTest {
  private final SplittableRandom random = new SplittableRandom(5);
  private final ByteOutput output = new ByteOutput();
  private final List<String> corruptions = new ArrayList<>();

  @Test
  void restoresValuesOfEveryWidthWithAndWithoutOutliers() throws IOException {
    for (int width = 0; width <= Long.SIZE; width++) {
      long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - width);
      long base = random.nextLong();
      List<long[]> rows =
          Stream.generate(
                  () ->
                      new long[] {
                        base + (random.nextLong() & mask),
                        random.nextLong() & (random.nextInt(40) == 0 ? mask : mask >>> 20),
                        random.nextLong() & mask & Integer.MAX_VALUE
                      })
              .limit(1 + random.nextInt(1500))
              .toList();
      Table table = writeTable(rows);
      BlockCache cache = new BlockCache();
      int start = random.nextInt(rows.size());
      long[] values = new long[rows.size() - start];
      for (int column = 0; column < 3; column++) {
        table.readLongs(cache, column, start, values.length, values);
        assertThat(values).isEqualTo(getColumn(rows.subList(start, rows.size()), column));
        assertThat(table.getValue(cache, column, start)).isEqualTo(values[0]);
      }
      int[] intValues = new int[values.length];
      table.readInts(cache, 2, start, values.length, intValues);
      assertThat(Arrays.stream(intValues).asLongStream().toArray()).isEqualTo(values);
    }
  }

  @Test
  void storesFewDistantValuesInPalette() throws IOException {
    for (int size : new int[] {2, 3, 17, 64, 128}) {
      output.setLength(0);
      long[] palette = random.longs(size, 0, Integer.MAX_VALUE).toArray();
      List<long[]> rows =
          random.ints(1500, 0, size).mapToObj(index -> new long[] {0, palette[index]}).toList();
      Table table = writeTable(rows);
      BlockCache cache = new BlockCache();
      long[] expected = getColumn(rows.subList(7, rows.size()), Table.PALETTE_COLUMN);
      long[] values = new long[expected.length];
      int[] intValues = new int[expected.length];
      table.readLongs(cache, Table.PALETTE_COLUMN, 7, values.length, values);
      table.readInts(cache, Table.PALETTE_COLUMN, 7, values.length, intValues);

      assertThat(values).isEqualTo(expected);
      assertThat(Arrays.stream(intValues).asLongStream().toArray()).isEqualTo(expected);
      assertThat(table.getValue(cache, Table.PALETTE_COLUMN, 7)).isEqualTo(expected[0]);
      assertThat(output.getLength()).isLessThan(3 * rows.size());
    }
  }

  @Test
  void findsKeysOfSkewedDistributionAcrossRowGroups() throws IOException {
    long[] keys =
        random
            .doubles(70_000)
            .mapToLong(value -> (long) (Math.pow(value, 8) * 1e8))
            .sorted()
            .toArray();
    Table table = writeTable(Arrays.stream(keys).mapToObj(key -> new long[] {key, -key}).toList());
    BlockCache cache = new BlockCache();
    for (int attempt = 0; attempt < 500; attempt++) {
      long key = keys[random.nextInt(keys.length - 1)] + random.nextInt(2);
      int row = table.findRowInBounds(cache, 0, keys.length, key, 0, 100_000_000);
      assertThat(keys[row]).isGreaterThanOrEqualTo(key).isEqualTo(-table.getValue(cache, 1, row));
      assertThat(row == 0 || keys[row - 1] < key).isTrue();
    }
  }

  @Test
  void reportsEveryFlippedBitOnRead() throws IOException {
    Table table =
        writeTable(random.longs(600, 0, 8).mapToObj(value -> new long[] {value}).toList());
    long[] values = new long[600];
    for (int bit = 0; bit < output.getLength() * Byte.SIZE; bit++) {
      output.getBytes()[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThatThrownBy(() -> table.readLongs(new BlockCache(), 0, 0, values.length, values))
          .isInstanceOf(CorruptStoreException.class);
      output.getBytes()[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
    }
    assertThat(corruptions).hasSize(output.getLength() * Byte.SIZE);
  }

  /** Each copied entry names an intact block, whose own checksum cannot show the mistake. */
  @Test
  void reportsIndexEntriesThatNameOtherBlocks() throws IOException {
    Table table =
        writeTable(
            random.longs(4 * 512, 0, 8).mapToObj(value -> new long[] {value, -value}).toList());
    byte[] original = output.getBytes().clone();
    int indexOffset = (int) table.getIndexOffset();
    for (int[] copy : new int[][] {{1, 2, 1}, {4, 0, 1}, {4, 0, 3}, {0, 4, 3}}) {
      System.arraycopy(original, 0, output.getBytes(), 0, original.length);
      System.arraycopy(
          original,
          indexOffset + copy[0] * Long.BYTES,
          output.getBytes(),
          indexOffset + copy[1] * Long.BYTES,
          copy[2] * Long.BYTES);
      int lastEntry = copy[1] + copy[2] - 1;

      assertThatThrownBy(() -> table.getValue(new BlockCache(), lastEntry / 4, lastEntry % 4 * 512))
          .isInstanceOf(CorruptStoreException.class);
    }
  }

  private static long[] getColumn(List<long[]> rows, int column) {
    return rows.stream().mapToLong(row -> row[column]).toArray();
  }

  private Table writeTable(List<long[]> rows) throws IOException {
    TableLocation location = TableWriter.writeRows(output, rows.getFirst().length, rows);
    return Table.open(
        new ByteSource("table", MemorySegment.ofArray(output.getBytes()), corruptions::add),
        location);
  }
}
