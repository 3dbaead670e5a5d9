package com.caravel.adrollup.serving.dictionary;

import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.serving.table.Axis;
import com.caravel.adrollup.serving.table.TableFile;
import com.caravel.adrollup.serving.table.TablePartition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Keeps the most recently used {@link DictionaryUnion}s of a node, one for each axis and family of
 * tables. Advertisers mostly have the same publishers, so undivided tables of all families share
 * the unions of those, while they fit. Thread-safe.
 */
public final class UnionCache {
  /** Reports merge smaller dictionaries in a few milliseconds. */
  private static final int MIN_PREPARED_TUPLE_COUNT = 4_096;

  /** A union counts as large from this size, and from the inverse of this share of the cache. */
  private static final long MIN_LARGE_BYTES = 32 << 20;

  private static final int LARGE_UNION_DIVISOR = 8;

  private final long maxSmallBytes;
  private final long maxBytes;
  private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long totalBytes;

  /** A shared union has no {@code families}. */
  private record Key(Set<String> families, Set<TablePartition> partitions, Axis axis) {}

  /** Its monitor lets one thread extend the union, while others that need that wait. */
  private static final class Entry {
    volatile DictionaryUnion union;

    /** The dictionaries that last exceeded the cache. Written under this monitor. */
    volatile List<StoredDictionary> oversizedMembers = List.of();

    /** Guarded by the cache. */
    long byteCount;

    Entry(Axis axis) {
      union = new DictionaryUnion(axis);
    }
  }

  public UnionCache(long maxBytes) {
    this(maxBytes, Math.min(maxBytes, Math.max(MIN_LARGE_BYTES, maxBytes / LARGE_UNION_DIVISOR)));
  }

  /**
   * Creates a cache that never evicts a union above {@code maxSmallBytes}, which takes seconds to
   * merge. Another must fit beside it, or the two would evict each other for every report.
   */
  public UnionCache(long maxBytes, long maxSmallBytes) {
    this.maxSmallBytes = maxSmallBytes;
    this.maxBytes = maxBytes;
  }

  /**
   * Returns a dictionary of {@code axis} for {@code members}. Call it on a worker.
   *
   * @throws ServiceException {@code query_memory_exceeded} if the family's union does not fit in
   *     the cache. That is remembered until most of those tables are closed, because each attempt
   *     can take seconds.
   */
  public MergedDictionary getUnion(Axis axis, Collection<StoredDictionary> members) {
    for (Key key : listKeys(axis, members)) {
      Optional<MergedDictionary> merged = findUnion(key, members);
      if (merged.isPresent()) {
        return merged.get();
      }
    }
    throw MemoryQuota.createExceededError(maxBytes);
  }

  /**
   * Merges the large dictionaries of {@code tables} before a report waits for that, unless the
   * cache is nearly full. Call it on a worker.
   */
  public void prepareUnions(List<TableFile> tables) {
    Map<Key, List<StoredDictionary>> membersByKey = new LinkedHashMap<>();
    for (TableFile table : tables) {
      List<Axis> axes = table.getMetadata().axes();
      for (int axis = 0; axis < axes.size(); axis++) {
        for (int depth = 1; depth <= axes.get(axis).getDepth(); depth++) {
          StoredDictionary member = new StoredDictionary(table, axis, depth);
          for (int prefix = 1;
              prefix <= depth && member.countTuples() >= MIN_PREPARED_TUPLE_COUNT;
              prefix++) {
            Key key =
                listKeys(new Axis(axes.get(axis).dimensions().subList(0, prefix)), List.of(member))
                    .getFirst();
            membersByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(member);
          }
        }
      }
    }
    membersByKey.forEach(
        (key, members) -> {
          if (getByteCount() < maxBytes - maxBytes / 4) {
            var _ = findUnion(key, members);
          }
        });
  }

  public synchronized long getByteCount() {
    return totalBytes;
  }

  /** Returns the keys of the unions that may have {@code members}, the preferred one first. */
  private static List<Key> listKeys(Axis axis, Collection<StoredDictionary> members) {
    Set<String> families = new HashSet<>();
    Set<TablePartition> partitions = new HashSet<>();
    for (StoredDictionary member : members) {
      families.add(member.table().getSpec().family());
      partitions.add(member.table().getSpec().partition());
    }
    Key key = new Key(families, partitions, axis);
    return axis.dimensions().getFirst() == Dimension.PUBLISHER
            && partitions.equals(Set.of(TablePartition.WHOLE))
        ? List.of(new Key(Set.of(), partitions, axis), key)
        : List.of(key);
  }

  private Optional<MergedDictionary> findUnion(Key key, Collection<StoredDictionary> members) {
    Entry entry = findEntry(key);
    return entry.union.selectMembers(members).or(() -> extendUnion(key, entry, members));
  }

  private Optional<MergedDictionary> extendUnion(
      Key key, Entry entry, Collection<StoredDictionary> members) {
    synchronized (entry) {
      if (!entry.oversizedMembers.isEmpty()
          && !StoredDictionary.areMostlyClosed(entry.oversizedMembers)) {
        return Optional.empty();
      }
      long availableBytes = computeAvailableBytes(entry);
      boolean fits = entry.union.addMembers(members, availableBytes);
      if (!fits && entry.union.hasLostMembers()) {
        entry.union = new DictionaryUnion(key.axis());
        fits = entry.union.addMembers(members, availableBytes);
      }
      entry.oversizedMembers = fits ? List.of() : List.copyOf(members);
      entry.union = fits ? entry.union : new DictionaryUnion(key.axis());
      recordSize(key, entry);
      return entry.union.selectMembers(members);
    }
  }

  private synchronized Entry findEntry(Key key) {
    return entries.computeIfAbsent(key, _ -> new Entry(key.axis()));
  }

  private synchronized long computeAvailableBytes(Entry entry) {

    long pinnedBytes =
        entries.values().stream()
            .filter(other -> !other.equals(entry) && isPinned(other))
            .mapToLong(other -> other.byteCount)
            .sum();
    return Math.max(maxSmallBytes, maxBytes - maxSmallBytes - pinnedBytes);
  }

  private boolean isPinned(Entry entry) {
    return entry.byteCount > maxSmallBytes && !entry.union.isObsolete();
  }

  private synchronized void recordSize(Key key, Entry entry) {
    if (entry.equals(entries.get(key))) {
      totalBytes -= entry.byteCount;
      entry.byteCount = entry.union.estimateByteSize();
      totalBytes += entry.byteCount;
    }
    for (Iterator<Entry> oldest = entries.values().iterator();
        totalBytes > maxBytes && oldest.hasNext(); ) {
      Entry other = oldest.next();
      if (!isPinned(other) && other.oversizedMembers.isEmpty()) {
        totalBytes -= other.byteCount;
        oldest.remove();
      }
    }
  }
}
