package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.result.LongIndex;
import com.caravel.adrollup.engine.schedule.MemoryLimitException;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.store.StoreDictionary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Packs a group's codes into one long, as a mixed-radix number with one digit per {@link
 * KeyComponent}. If the next digit would not fit, the digits so far are replaced by their index in
 * a table that all threads share, so every kernel handles only 64-bit keys. Thread-safe.
 */
public final class KeyEncoder {
  private static final int MIN_PREFIX_COUNT = 1 << 8;
  private static final int MAX_PREFIX_COUNT = 1 << 28;
  private static final long HASH_RADIX = 0xD6E8FEB86659FD93L;

  /** A table that has just grown is half empty. */
  private static final int BYTES_PER_PREFIX = 2 * LongIndex.BYTES_PER_KEY;

  private final List<GroupKey> groupBy;
  private final List<KeyField> fields;
  private final List<KeyComponent> components = new ArrayList<>();

  /** The index in {@link #components} for each element of {@code group_by}. */
  private final int[] componentIndexes;

  /** For each component, the table that shortens the digits before it, if they need one. */
  private final @Nullable LongIndex[] prefixTables;

  private final int prefixTableCount;
  private final int maxPrefixCountPerPass;
  private int retainedKeyCount;
  private long keySpace = 1;

  /** The leading components whose digits together fit in an int. */
  private int intComponentCount;

  /** Creates an encoder whose prefix tables grow by at most {@code maxTableBytes} in one pass. */
  public KeyEncoder(ReportQuery query, ScanSet scans, long maxKeySpace, long maxTableBytes) {
    groupBy = query.groupBy();
    fields = groupBy.stream().map(key -> KeyField.of(key, query, scans)).toList();
    componentIndexes = new int[groupBy.size()];
    // Time is the most significant digit, so that a morsel touches a narrow range of keys.
    if (!query.getTimeGrains().isEmpty()) {
      components.add(new KeyComponent.Time(scans.getTimeIndex().getCodeCount()));
    }
    for (int keyIndex = 0; keyIndex < groupBy.size(); keyIndex++) {
      if (fields.get(keyIndex) instanceof KeyField.Derived field) {
        componentIndexes[keyIndex] = components.size();
        components.add(new KeyComponent.Field(field, field.getCodeCount()));
      }
    }
    query.getGroupDimensions().stream()
        .map(Dimension::getGroup)
        .distinct()
        .sorted()
        .forEach(group -> addComponents(query, scans, group));

    prefixTables = new LongIndex[components.size()];
    for (int index = 0; index < components.size(); index++) {
      int codeCount = components.get(index).codeCount();
      if (keySpace > maxKeySpace / codeCount) {
        prefixTables[index] = new LongIndex();
        keySpace = Math.min(scans.getMaxRowCount(), MAX_PREFIX_COUNT);
      }
      keySpace *= codeCount;
      if (intComponentCount == index
          && prefixTables[index] == null
          && keySpace <= Integer.MAX_VALUE) {
        intComponentCount++;
      }
    }
    prefixTableCount = (int) Arrays.stream(prefixTables).filter(Objects::nonNull).count();
    maxPrefixCountPerPass =
        Math.clamp(
            Math.min(
                scans.getMaxRowCount(),
                maxTableBytes / BYTES_PER_PREFIX / Math.max(1, prefixTableCount)),
            MIN_PREFIX_COUNT,
            MAX_PREFIX_COUNT / 2);
  }

  private void addComponents(ReportQuery query, ScanSet scans, DimensionGroup group) {
    List<Dimension> dimensions =
        query.getGroupDimensions().stream()
            .filter(dimension -> dimension.getGroup() == group)
            .toList();

    StoreDictionary dictionary = scans.getDictionary();
    int tupleCount = dictionary.getTupleCount(group);
    boolean hasFixedAdvertiser = group == DimensionGroup.AD && query.advertiser() != null;
    boolean determinesTuple =
        !(dictionary instanceof CombinedDictionary)
            && dimensions.getFirst().getGroupMembers().stream()
                .allMatch(
                    dimension ->
                        dimensions.contains(dimension)
                            || (hasFixedAdvertiser && dimension == Dimension.ADVERTISER));
    boolean shrinksKeySpace = hasFixedAdvertiser || (dimensions.size() > 1 && !determinesTuple);
    KeyComponent compact =
        shrinksKeySpace && scans.getRowCount() > 0
            ? KeyComponent.Compact.tryCreate(
                scans, dimensions, hasFixedAdvertiser ? query.advertiser() : null)
            : null;
    if (compact != null) {
      addComponent(compact, dimensions);
    } else if (determinesTuple) {
      addComponent(new KeyComponent.Tuple(dictionary, group, tupleCount), dimensions);
    } else {
      dimensions.forEach(
          dimension ->
              addComponent(
                  new KeyComponent.Value(
                      dimension,
                      dictionary.getValueCount(dimension),
                      new TupleMapping(
                          group,
                          (tuples, count, target) ->
                              dictionary.projectCodes(dimension, tuples, count, target),
                          scans.getMemory())),
                  List.of(dimension)));
    }
  }

  private void addComponent(KeyComponent component, List<Dimension> dimensions) {
    dimensions.forEach(
        dimension ->
            componentIndexes[groupBy.indexOf(new DimensionKey(dimension))] = components.size());
    components.add(component);
  }

  /** Returns the exclusive upper bound of keys. */
  public long getKeySpace() {
    return keySpace;
  }

  /** Returns one field for each element of {@code group_by}. */
  public List<KeyField> getFields() {
    return fields;
  }

  /** Returns whether keys need a prefix table, which makes encoding them slow. */
  public boolean isWide() {
    return prefixTableCount > 0;
  }

  /** Returns the most memory that one pass adds to the prefix tables. */
  public long getMaxTableBytes() {
    return (long) prefixTableCount * maxPrefixCountPerPass * BYTES_PER_PREFIX;
  }

  /** Writes a hash of each selected row's key, without using the prefix tables. */
  public void hashKeys(RowBatch batch, int[] scratch, long[] hashes) {
    int count = batch.getSelectedCount();
    Arrays.fill(hashes, 0, count, 0);
    for (KeyComponent component : components) {
      appendDigits(hashes, HASH_RADIX, component.readCodes(batch, scratch), count);
    }
  }

  /**
   * Shrinks the prefix tables to the first {@code count} of {@code keys}, which it renumbers. All
   * other keys become invalid. No pass may be running.
   */
  public void retainKeys(long[] keys, int count) {
    retainedKeyCount = count;
    renumberKeys(keys, count, components.size() - 1);
  }

  /** Renumbers {@code keys} whose last digit is that of the component at {@code index}. */
  private void renumberKeys(long[] keys, int count, int index) {
    if (index < 0) {
      return;
    }
    int radix = components.get(index).codeCount();
    LongIndex oldTable = prefixTables[index];
    long[] prefixes =
        Arrays.stream(keys, 0, count)
            .map(key -> oldTable == null ? key / radix : oldTable.getKey((int) (key / radix)))
            .toArray();
    renumberKeys(prefixes, count, index - 1);
    LongIndex newTable = oldTable == null ? null : new LongIndex();
    prefixTables[index] = newTable;
    for (int row = 0; row < count; row++) {
      keys[row] =
          (newTable == null ? prefixes[row] : newTable.internKey(prefixes[row])) * radix
              + keys[row] % radix;
    }
  }

  /** Writes the keys of the selected rows of {@code batch}. */
  public void encodeKeys(RowBatch batch, int[] scratch, long[] keys) {
    int count = batch.getSelectedCount();
    // Leading digits are combined as ints, which take half of the time and of the cache.
    int[] leadingDigits = batch.acquireScratch();
    encodeLeadingDigits(batch, intComponentCount, scratch, leadingDigits);
    widenInts(leadingDigits, count, keys);
    batch.releaseScratch(leadingDigits);
    for (int index = intComponentCount; index < components.size(); index++) {
      LongIndex prefixTable = prefixTables[index];
      if (prefixTable != null) {
        shortenPrefixes(prefixTable, keys, count, scratch);
      }
      KeyComponent component = components.get(index);
      appendDigits(keys, component.codeCount(), component.readCodes(batch, scratch), count);
    }
  }

  /** Returns the number of keys that share one time code, whose digit is the most significant. */
  public long getKeysPerTimeCode() {
    return !isWide()
            && !components.isEmpty()
            && components.getFirst() instanceof KeyComponent.Time time
        ? keySpace / time.codeCount()
        : keySpace;
  }

  /**
   * Like {@link #encodeKeys}, less {@code firstKey}, for keys that are not {@link #isWide} and
   * exceed it by less than 2^31.
   */
  public void encodeSmallKeys(RowBatch batch, long firstKey, int[] scratch, int[] keys) {
    int count = batch.getSelectedCount();
    encodeLeadingDigits(batch, components.size(), scratch, keys);
    if (firstKey != 0) {
      // The digits may have overflowed, but the difference is right modulo 2^32.
      for (int row = 0; row < count; row++) {
        keys[row] -= (int) firstKey;
      }
    }
  }

  /** Returns the code in {@code key} of the field at {@code keyIndex} of {@code group_by}. */
  public int decodeField(long key, int keyIndex) {
    int componentIndex = componentIndexes[keyIndex];
    long digits = key;
    for (int index = components.size() - 1; index > componentIndex; index--) {
      digits /= components.get(index).codeCount();
      LongIndex prefixTable = prefixTables[index];
      if (prefixTable != null) {
        // No lock is needed, because keys are decoded and encoded in separate stages.
        digits = prefixTable.getKey((int) digits);
      }
    }
    KeyComponent component = components.get(componentIndex);
    int code = (int) (digits % component.codeCount());
    return groupBy.get(keyIndex) instanceof DimensionKey(Dimension dimension)
        ? component.getValueCode(dimension, code)
        : code;
  }

  /** Applies {@link #decodeField} to the first {@code count} of {@code keys}. */
  public int[] decodeFields(long[] keys, int count, int keyIndex) {
    int[] codes = new int[count];
    if (isWide()) {
      Arrays.setAll(codes, row -> decodeField(keys[row], keyIndex));
      return codes;
    }
    KeyComponent component = components.get(componentIndexes[keyIndex]);
    int radix = component.codeCount();
    long divisor = 1;
    for (int index = componentIndexes[keyIndex] + 1; index < components.size(); index++) {
      divisor *= components.get(index).codeCount();
    }
    for (int row = 0; row < count; row++) {
      codes[row] = (int) (keys[row] / divisor % radix);
    }
    if (groupBy.get(keyIndex) instanceof DimensionKey(Dimension dimension)) {
      component.projectCodes(dimension, codes);
    }
    return codes;
  }

  private void encodeLeadingDigits(RowBatch batch, int digitCount, int[] scratch, int[] keys) {
    int count = batch.getSelectedCount();
    if (digitCount == 0) {
      Arrays.fill(keys, 0, count, 0);
    } else {
      System.arraycopy(components.getFirst().readCodes(batch, scratch), 0, keys, 0, count);
    }
    for (int index = 1; index < digitCount; index++) {
      KeyComponent component = components.get(index);
      appendSmallDigits(keys, component.codeCount(), component.readCodes(batch, scratch), count);
    }
  }

  private static void widenInts(int[] values, int count, long[] target) {
    for (int row = 0; row < count; row++) {
      target[row] = values[row];
    }
  }

  private static void appendDigits(long[] keys, long radix, int[] digits, int count) {
    for (int row = 0; row < count; row++) {
      keys[row] = keys[row] * radix + digits[row];
    }
  }

  private static void appendSmallDigits(int[] keys, int radix, int[] digits, int count) {
    for (int row = 0; row < count; row++) {
      keys[row] = keys[row] * radix + digits[row];
    }
  }

  private synchronized void shortenPrefixes(
      LongIndex prefixTable, long[] keys, int count, int[] scratch) {
    prefixTable.internKeys(keys, count, scratch);
    if (prefixTable.size() > retainedKeyCount + maxPrefixCountPerPass) {
      throw new MemoryLimitException();
    }
    for (int row = 0; row < count; row++) {
      keys[row] = scratch[row];
    }
  }
}
