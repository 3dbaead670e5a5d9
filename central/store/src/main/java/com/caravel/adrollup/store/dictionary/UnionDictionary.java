package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Tuples;
import com.caravel.adrollup.store.StoreDictionary;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One set of codes for the members of a {@link UnionFile} and the <i>live</i> dictionary, which
 * receives the folds. The file's codes come first. The live dictionary's other tuples and values
 * follow, once they have been looked up. Thread-safe.
 */
public final class UnionDictionary implements StoreDictionary {
  private final UnionFile file;
  private final Dictionary live;
  private final UnionGroup[] groups;
  private final Translation liveTranslation;
  private final Map<String, Translation> translationsByName = new ConcurrentHashMap<>();

  /** Creates a dictionary that may be read while it is {@linkplain #retain retained}. */
  public UnionDictionary(UnionFile file, Dictionary live) {
    this.file = file;
    this.live = live;
    groups =
        DimensionGroup.ALL.stream()
            .map(group -> new UnionGroup(file.getDictionary(), live, group))
            .toArray(UnionGroup[]::new);
    liveTranslation =
        new Translation(
            this,
            Arrays.stream(groups).map(group -> group.tuples).toList(),
            /* isOrdered= */ false);
  }

  public Dictionary getLive() {
    return live;
  }

  public void retain() {
    file.retain();
    live.retain();
  }

  public void release() {
    file.release();
    live.release();
  }

  /** Looks up the tuples of group that the live dictionary has now. Blocks. */
  public void extendFully(DimensionGroup group, Runnable cancellationCheck) {
    groups[group.getIndex()].extendFully(cancellationCheck);
  }

  /** Works like {@link #extendFully} if few tuples remain, and otherwise returns false. */
  public boolean extendQuickly(DimensionGroup group) {
    return groups[group.getIndex()].extendQuickly();
  }

  /**
   * Returns the translation from a member or the live dictionary, or null for any other source.
   * That of the live dictionary has only the tuples that have been looked up.
   */
  public @Nullable Translation findTranslation(Dictionary source) {
    if (source == live) {
      return liveTranslation;
    }
    String name = source.isImmutable() ? source.getMapped().file().getEntry().name() : "";
    List<PackedInts> mappings = file.getTranslations(name);
    return mappings.isEmpty()
        ? null
        : translationsByName.computeIfAbsent(
            name, _ -> new Translation(this, mappings, /* isOrdered= */ true));
  }

  @Override
  public int getTupleCount(DimensionGroup group) {
    return groups[group.getIndex()].tuples.getCodeCount();
  }

  @Override
  public int getValueCount(Dimension dimension) {
    return getGroup(dimension).getValueCount(dimension.getIndexInGroup());
  }

  @Override
  public int getOrderedValueCount(Dimension dimension) {
    return file.getDictionary().getValueCount(dimension);
  }

  @Override
  public int getValueCode(Dimension dimension, int tupleCode) {
    return getGroup(dimension).getValueCode(dimension.getIndexInGroup(), tupleCode);
  }

  @Override
  public void projectCodes(Dimension dimension, int[] tupleCodes, int count, int[] valueCodes) {
    getGroup(dimension).projectCodes(dimension.getIndexInGroup(), tupleCodes, count, valueCodes);
  }

  @Override
  public IntStream findTuples(Dimension dimension, int valueCode) {
    return getGroup(dimension).findTuples(dimension.getIndexInGroup(), valueCode);
  }

  @Override
  public int findValueCode(Dimension dimension, long value) {
    return getGroup(dimension).findValueCode(dimension.getIndexInGroup(), Column.encodeLong(value));
  }

  @Override
  public int findValueCode(Dimension dimension, String value) {
    return getGroup(dimension)
        .findValueCode(dimension.getIndexInGroup(), value.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public long getLong(Dimension dimension, int valueCode) {
    return Tuples.readLong(getUtf8(dimension, valueCode), 0, 0);
  }

  @Override
  public byte[] getUtf8(Dimension dimension, int valueCode) {
    return getGroup(dimension).getValue(dimension.getIndexInGroup(), valueCode);
  }

  private UnionGroup getGroup(Dimension dimension) {
    return groups[dimension.getGroup().getIndex()];
  }
}
