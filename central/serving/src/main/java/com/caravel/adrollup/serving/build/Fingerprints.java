package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.serving.table.TupleList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Each advertiser's <i>fingerprint</i> of some rows: the total, modulo 2^64, of each sum times
 * hashes of its key, time and type. It does not depend on the rows' order or grouping, so shards
 * compute their parts, and the total must equal the table's. Not thread-safe.
 */
public final class Fingerprints {
  private final SortedMap<Long, Long> totalsByAdvertiser = new TreeMap<>();

  /** Returns those of each of {@code count} partitions, given each row's index among them. */
  public static List<Fingerprints> divideRows(InputRows rows, int[] partitions, int count) {
    long[] terms = computeTerms(rows);
    long[] advertisers = rows.listAdvertisers();
    long[] totals = new long[count * advertisers.length];
    boolean[] hasRows = new boolean[totals.length];
    int[] advertiserIds = rows.keys()[0];
    for (int row = 0; row < terms.length; row++) {
      int index = advertiserIds[row] * count + partitions[row];
      totals[index] += terms[row];
      hasRows[index] = true;
    }
    List<Fingerprints> result = Stream.generate(Fingerprints::new).limit(count).toList();
    for (int index = 0; index < totals.length; index++) {
      if (hasRows[index]) {
        result.get(index % count).addTotal(advertisers[index / count], totals[index]);
      }
    }
    return result;
  }

  public Fingerprints addRows(InputRows rows) {
    divideRows(rows, new int[rows.rowCount()], 1)
        .getFirst()
        .totalsByAdvertiser
        .forEach(this::addTotal);
    return this;
  }

  /** Returns what each row adds to its advertiser's fingerprint. */
  private static long[] computeTerms(InputRows rows) {
    long[] keyHashes = new long[rows.rowCount()];
    for (int axis = 1; axis < rows.tuples().size(); axis++) {
      TupleList tuples = rows.tuples().get(axis);
      long[] hashes = new long[tuples.size()];
      for (int id = 0; id < hashes.length; id++) {
        hashes[id] = hashTuple(axis - 1, tuples.getBytes(), tuples.getStart(id), tuples.getEnd(id));
      }
      int[] ids = rows.keys()[axis];
      for (int row = 0; row < keyHashes.length; row++) {
        keyHashes[row] += hashes[ids[row]];
      }
    }
    long[] terms = new long[keyHashes.length];
    int[] cells = rows.getCells();
    int[] typeCodes = rows.getTypeCodes();
    for (int sum = 0; sum < rows.sums().length; sum++) {
      long[] values = rows.sums()[sum];
      for (int row = 0; row < terms.length; row++) {
        terms[row] += values[row] * hashSlot(typeCodes[row], cells[row], sum);
      }
    }
    for (int row = 0; row < terms.length; row++) {
      terms[row] *= mixBits(keyHashes[row]);
    }
    return terms;
  }

  /** Adds the result of another object's {@link #encodeTotals}. */
  public void addEncodedTotals(ByteBuffer encoded) {
    encoded.order(ByteOrder.BIG_ENDIAN);
    while (encoded.hasRemaining()) {
      addTotal(encoded.getLong(), encoded.getLong());
    }
  }

  public ByteBuffer encodeTotals() {
    ByteBuffer encoded = ByteBuffer.allocate(2 * Long.BYTES * totalsByAdvertiser.size());
    totalsByAdvertiser.forEach((advertiser, total) -> encoded.putLong(advertiser).putLong(total));
    return encoded.flip();
  }

  void addTotal(long advertiser, long total) {
    totalsByAdvertiser.merge(advertiser, total, Long::sum);
  }

  Map<Long, Long> getTotals() {
    return totalsByAdvertiser;
  }

  /** {@code cell} counts quarter hours since the epoch. */
  static long hashSlot(int typeCode, int cell, int sum) {
    return mixBits(((long) typeCode << 48) + ((long) sum << 40) + cell);
  }

  static long hashTuple(int axis, byte[] bytes, int start, int end) {
    return mixBits(TupleInterner.HASHER.hashBytesToLong(bytes, start, end - start) + axis);
  }

  /** Returns an odd hash, so that no product with it loses a bit. */
  static long mixBits(long value) {
    long hash = (value + 0x632BE59BD9B4E019L) * 0x9E3779B97F4A7C15L;
    hash = (hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L;
    return (hash ^ (hash >>> 32)) | 1;
  }
}
