package com.caravel.adrollup.serving.exchange;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.serving.table.TablePartition;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Divides groups into {@code count} partitions.
 *
 * @param keyIndex the key by whose value tables are partitioned in the same way, or {@link
 *     #ALL_KEYS}
 * @param directory has the partition of each value of that key, unless its hash decides
 */
public record Partitioner(int keyIndex, int count, @Nullable ValueDirectory directory) {
  public static final int ALL_KEYS = -1;

  public Partitioner(int keyIndex, int count) {
    this(keyIndex, count, null);
  }

  public Partitioner withDirectory(ValueDirectory newDirectory) {
    return new Partitioner(keyIndex, count, newDirectory);
  }

  /** Returns the rows of {@code groups} in each partition, ascending. */
  public int[][] divideRows(PartialResult groups) {
    int[] partitions = new int[groups.getRowCount()];
    int[] rowCounts = new int[count];
    if (directory != null) {
      long[] hashes = ValueDirectory.hashValues(groups, keyIndex);
      Arrays.setAll(partitions, row -> directory.findPartition(hashes[row]));
    } else if (count > 1) {
      Arrays.setAll(partitions, row -> findPartition(groups, row));
    }
    for (int partition : partitions) {
      rowCounts[partition]++;
    }
    int[][] rowsByPartition = new int[count][];
    Arrays.setAll(rowsByPartition, partition -> new int[rowCounts[partition]]);
    for (int row = partitions.length - 1; row >= 0; row--) {
      rowsByPartition[partitions[row]][--rowCounts[partitions[row]]] = row;
    }
    return rowsByPartition;
  }

  /** A pass of an exchange is a range of group hashes, so their lowest bits divide it. */
  private int findPartition(PartialResult groups, int row) {
    return keyIndex == ALL_KEYS
        ? GroupHash.hashRow(groups, row) % count
        : TablePartition.findIndex(groups.getKeyColumn(keyIndex).hashValue(row), count);
  }
}
