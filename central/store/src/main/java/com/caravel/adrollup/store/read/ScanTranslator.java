package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.StoreDictionary;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.Translation;
import com.caravel.adrollup.store.dictionary.UnionDictionary;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of one snapshot's scans get the codes of a {@link UnionDictionary}. Thread-safe.
 */
public final class ScanTranslator {
  private final @Nullable UnionDictionary union;
  private final BiConsumer<UnionDictionary, DimensionGroup> lagListener;

  /**
   * Whether the union has the snapshot's live tuples. It is decided before the first use of a
   * group, because a query's predicates know only the codes that exist when they are created.
   */
  private final Map<DimensionGroup, Boolean> hasLiveTuples = new ConcurrentHashMap<>();

  /**
   * Takes over one reference to union. Without a union, scans keep their codes.
   *
   * @param lagListener is told of a group with more new live tuples than a query may look up
   */
  public ScanTranslator(
      @Nullable UnionDictionary union, BiConsumer<UnionDictionary, DimensionGroup> lagListener) {
    this.union = union;
    this.lagListener = lagListener;
  }

  /** Returns the function from a dictionary to the translation of its scans for request, if any. */
  Function<StoreDictionary, Optional<Translation>> prepareRequest(ScanRequest request) {
    UnionDictionary target = union;
    // The union has no declared groups, whose values could crowd out its members.
    if (target == null || request.readsDeclaredDimensions()) {
      return _ -> Optional.empty();
    }
    Set<DimensionGroup> laggingGroups = new TreeSet<>();
    request.dimensions().forEach(dimension -> laggingGroups.add(dimension.getGroup()));
    request
        .condition()
        .getDimensions()
        .forEach(dimension -> laggingGroups.add(dimension.getGroup()));
    laggingGroups.removeIf(
        group -> hasLiveTuples.computeIfAbsent(group, _ -> extendGroup(target, group)));
    return source ->
        source instanceof Dictionary stored
                && (stored != target.getLive() || laggingGroups.isEmpty())
            ? Optional.ofNullable(target.findTranslation(stored))
            : Optional.empty();
  }

  /** Releases the union. Call it once. */
  void close() {
    if (union != null) {
      union.release();
    }
  }

  private boolean extendGroup(UnionDictionary target, DimensionGroup group) {
    boolean isComplete = target.extendQuickly(group);
    if (!isComplete) {
      lagListener.accept(target, group);
    }
    return isComplete;
  }
}
