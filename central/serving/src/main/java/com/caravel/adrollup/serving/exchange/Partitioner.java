package com.caravel.adrollup.serving.exchange;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.serving.table.TablePartition;
import java.util.Arrays;

/**
 * Divides groups into {@code count} partitions.
 *
 * @param keyIndex the key by whose value tables are partitioned in the same way, or {@link
 *     #ALL_KEYS}
 */
public record Partitioner(int keyIndex, int count) {
  public static final int ALL_KEYS = -1;

  /** Returns the rows of {@code groups} in each partition, ascending. */
  public int[][] divideRows(PartialResult groups) {
    int[] partitions = new int[groups.getRowCount()];
    int[] rowCounts = new int[count];
    for (int row = 0; row < partitions.length; row++) {
      partitions[row] = count == 1 ? 0 : findPartition(groups, row);
      rowCounts[partitions[row]]++;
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
