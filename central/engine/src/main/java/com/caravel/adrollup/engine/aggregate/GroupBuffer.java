package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.result.KeyColumn;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.scan.KeyEncoder;
import com.caravel.adrollup.engine.scan.KeyField;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** A list of complete groups, as packed keys and sums. Not thread-safe. */
final class GroupBuffer {
  private final SumLayout layout;
  private final KeyEncoder encoder;
  long[] keys = new long[0];
  long[] sums = new long[0];
  int size;

  GroupBuffer(SumLayout layout, KeyEncoder encoder) {
    this.layout = layout;
    this.encoder = encoder;
  }

  void ensureCapacity(int groupCount) {
    if (groupCount > keys.length) {
      keys = Arrays.copyOf(keys, Math.max(groupCount, 2 * size));
      sums = Arrays.copyOf(sums, keys.length * layout.stride);
    }
  }

  void addGroup(long key, long[] sourceSums, int offset) {
    ensureCapacity(size + 1);
    System.arraycopy(sourceSums, offset, sums, size * layout.stride, layout.stride);
    keys[size++] = key;
  }

  void addGroups(GroupBuffer source, IntStream rows) {
    rows.forEach(row -> addGroup(source.keys[row], source.sums, row * layout.stride));
  }

  /** Appends the rows [startRow, endRow) of {@code source}. */
  void addRange(GroupBuffer source, int startRow, int endRow) {
    int count = endRow - startRow;
    ensureCapacity(size + count);
    System.arraycopy(source.keys, startRow, keys, size, count);
    System.arraycopy(
        source.sums, startRow * layout.stride, sums, size * layout.stride, count * layout.stride);
    size += count;
  }

  GroupBuffer selectRows(IntStream rows) {
    GroupBuffer selected = new GroupBuffer(layout, encoder);
    int[] selectedRows = rows.toArray();
    selected.ensureCapacity(selectedRows.length);
    selected.addGroups(this, Arrays.stream(selectedRows));
    return selected;
  }

  /** Returns the sums without the keys. */
  PartialResult materializeSums() {
    return new PartialResult(size, List.of(), layout.materializeSums(sums, size));
  }

  PartialResult materializeGroups() {
    return materializeGroups(_ -> {});
  }

  /** Passes the size of the keys' values to {@code memoryReserver}, while it reads them. */
  PartialResult materializeGroups(LongConsumer memoryReserver) {
    List<KeyColumn> columns = new ArrayList<>();
    for (KeyField field : encoder.getFields()) {
      columns.add(field.materializeCodes(decodeCodes(columns.size()), memoryReserver));
    }
    return new PartialResult(size, columns, layout.materializeSums(sums, size));
  }

  private int[] decodeCodes(int keyIndex) {
    return encoder.decodeFields(keys, size, keyIndex);
  }
}
