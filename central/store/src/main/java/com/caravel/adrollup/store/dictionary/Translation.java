package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.StoreDictionary;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Supplier;

/** Maps the tuple codes of one dictionary to those of a {@link UnionDictionary}. Thread-safe. */
public final class Translation {
  private final StoreDictionary target;
  private final List<? extends CodeMapping> mappingsByGroup;
  private final boolean isOrdered;
  private final Map<Object, Object> viewsByFile = new WeakHashMap<>();

  Translation(
      StoreDictionary target, List<? extends CodeMapping> mappingsByGroup, boolean isOrdered) {
    this.target = target;
    this.mappingsByGroup = mappingsByGroup;
    this.isOrdered = isOrdered;
  }

  public StoreDictionary getTarget() {
    return target;
  }

  public CodeMapping getMapping(DimensionGroup group) {
    return mappingsByGroup.get(group.getIndex());
  }

  /** Returns whether the resulting codes follow the order of their tuples' values. */
  public boolean isOrdered() {
    return isOrdered;
  }

  /**
   * Returns the translated view of file, which viewFactory creates once so that queries share its
   * caches. The view must not refer to file.
   */
  @SuppressWarnings("unchecked")
  public synchronized <T> T getView(T file, Supplier<T> viewFactory) {
    return (T) viewsByFile.computeIfAbsent(file, _ -> viewFactory.get());
  }
}
