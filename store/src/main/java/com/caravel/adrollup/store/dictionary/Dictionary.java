package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Tuples;
import com.caravel.adrollup.store.StoreDictionary;
import com.caravel.adrollup.store.column.LittleEndian;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The off-heap implementation of {@link StoreDictionary}. Thread-safe. */
public final class Dictionary implements StoreDictionary {
  private final GroupDictionary[] groups =
      DimensionGroup.ALL.stream().map(GroupDictionary::new).toArray(GroupDictionary[]::new);

  public GroupDictionary getGroup(DimensionGroup group) {
    return groups[group.getIndex()];
  }

  public long getMemoryBytes() {
    return Arrays.stream(groups).mapToLong(GroupDictionary::getMemoryBytes).sum();
  }

  @Override
  public int getTupleCount(DimensionGroup group) {
    return getGroup(group).getTupleCount();
  }

  @Override
  public int getValueCount(Dimension dimension) {
    return getValues(dimension).getEntryCount();
  }

  @Override
  public int getValueCode(Dimension dimension, int tupleCode) {
    return getGroup(dimension.getGroup())
        .getProjection(dimension)
        .getAtIndex(LittleEndian.INT_LAYOUT, tupleCode);
  }

  @Override
  public void projectCodes(Dimension dimension, int[] tupleCodes, int count, int[] valueCodes) {
    MemorySegment projection = getGroup(dimension.getGroup()).getProjection(dimension);
    for (int index = 0; index < count; index++) {
      valueCodes[index] = projection.getAtIndex(LittleEndian.INT_LAYOUT, tupleCodes[index]);
    }
  }

  @Override
  public int findValueCode(Dimension dimension, long value) {
    byte[] bytes = new byte[Long.BYTES];
    Tuples.writeLong(value, bytes, 0);
    return findEncodedValue(dimension, bytes);
  }

  @Override
  public int findValueCode(Dimension dimension, String value) {
    return findEncodedValue(dimension, value.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public long getLong(Dimension dimension, int valueCode) {
    return Tuples.readLong(getValues(dimension).getBytes(valueCode), 0, 0);
  }

  @Override
  public byte[] getUtf8(Dimension dimension, int valueCode) {
    return getValues(dimension).getBytes(valueCode);
  }

  private int findEncodedValue(Dimension dimension, byte[] bytes) {
    return getValues(dimension)
        .findCode(ByteDictionary.computeHash(bytes, 0, bytes.length), bytes, 0, bytes.length);
  }

  private ByteDictionary getValues(Dimension dimension) {
    return getGroup(dimension.getGroup()).getValues(dimension);
  }
}
