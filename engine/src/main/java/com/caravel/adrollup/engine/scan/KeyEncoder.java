package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.result.LongIndex;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.store.StoreDictionary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Packs a group's codes into one long, as a mixed-radix number with one digit per {@link
 * KeyComponent}. If the next digit would not fit, the digits so far are replaced by their index in
 * a table that all threads share, so every kernel handles only 64-bit keys. Thread-safe.
 */
public final class KeyEncoder {
  /** Compact codes are built when a query reads this many rows per tuple of the group. */
  private static final int MIN_ROWS_PER_COMPACTED_TUPLE = 2;

  private final List<GroupKey> groupBy;
  private final List<KeyField> fields;
  private final List<KeyComponent> components = new ArrayList<>();

  /** The index in {@link #components} for each element of {@code group_by}. */
  private final int[] componentIndexes;

  /** For each component, the table that shortens the digits before it, if they need one. */
  private final @Nullable LongIndex[] prefixTables;

  private final int maxPrefixCount;
  private long keySpace = 1;

  /** Creates an encoder whose prefix tables each take at most {@code maxTableBytes}. */
  public KeyEncoder(ReportQuery query, ScanSet scans, long maxTableBytes) {
    groupBy = query.groupBy();
    fields = groupBy.stream().map(key -> KeyField.of(key, scans)).toList();
    componentIndexes = new int[groupBy.size()];
    // Time is the most significant digit, so that a morsel touches a narrow range of keys.
    if (!query.getTimeGrains().isEmpty()) {
      components.add(new KeyComponent.Time(scans.getTimeIndex().getCodeCount()));
    }
    for (DimensionGroup group : DimensionGroup.ALL) {
      addComponents(query, scans, group);
    }
    maxPrefixCount =
        (int)
            Math.min(
                scans.getRowCount(),
                Math.clamp(maxTableBytes / (2 * LongIndex.BYTES_PER_KEY), 1 << 16, 1 << 27));
    prefixTables = new LongIndex[components.size()];
    for (int index = 0; index < components.size(); index++) {
      int codeCount = components.get(index).codeCount();
      if (keySpace > Long.MAX_VALUE / codeCount) {
        prefixTables[index] = new LongIndex();
        keySpace = maxPrefixCount;
      }
      keySpace *= codeCount;
    }
  }

  private void addComponents(ReportQuery query, ScanSet scans, DimensionGroup group) {
    List<Dimension> dimensions =
        query.getGroupDimensions().stream()
            .filter(dimension -> dimension.getGroup() == group)
            .toList();
    if (dimensions.isEmpty()) {
      return;
    }
    StoreDictionary dictionary = scans.getDictionary();
    int tupleCount = dictionary.getTupleCount(group);
    boolean hasFixedAdvertiser = group == DimensionGroup.AD && query.advertiser() != null;
    boolean determinesTuple =
        !(dictionary instanceof CombinedDictionary)
            && group.getDimensions().stream()
                .allMatch(
                    dimension ->
                        dimensions.contains(dimension)
                            || (hasFixedAdvertiser && dimension == Dimension.ADVERTISER));
    boolean shrinksKeySpace = hasFixedAdvertiser || (dimensions.size() > 1 && !determinesTuple);
    if (shrinksKeySpace
        && scans.getRowCount() >= (long) MIN_ROWS_PER_COMPACTED_TUPLE * tupleCount) {
      addComponent(
          new KeyComponent.Compact(dictionary, dimensions, query.advertiser()), dimensions);
    } else if (determinesTuple) {
      addComponent(new KeyComponent.Tuple(dictionary, group, tupleCount), dimensions);
    } else {
      dimensions.forEach(
          dimension ->
              addComponent(
                  new KeyComponent.Value(dimension, dictionary.getValueCount(dimension)),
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

  /** Writes the keys of the selected rows of {@code batch}. */
  public void encodeKeys(RowBatch batch, int[] scratch, long[] keys) {
    int count = batch.getSelectedCount();
    Arrays.fill(keys, 0, count, 0);
    for (int index = 0; index < components.size(); index++) {
      LongIndex prefixTable = prefixTables[index];
      if (prefixTable != null) {
        shortenPrefixes(prefixTable, keys, count);
      }
      KeyComponent component = components.get(index);
      appendDigits(keys, component.codeCount(), component.readCodes(batch, scratch), count);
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

  private static void appendDigits(long[] keys, long radix, int[] digits, int count) {
    for (int row = 0; row < count; row++) {
      keys[row] = keys[row] * radix + digits[row];
    }
  }

  private synchronized void shortenPrefixes(LongIndex prefixTable, long[] keys, int count) {
    for (int row = 0; row < count; row++) {
      keys[row] = prefixTable.internKey(keys[row]);
    }
    if (prefixTable.size() > maxPrefixCount) {
      throw new ServiceException(
          ErrorCategory.TOO_LARGE,
          "query_memory_exceeded",
          "group_by has more than "
              + maxPrefixCount
              + " groups with keys wider than 63 bits. Remove group_by keys, add filters or shorten the range.");
    }
  }
}
