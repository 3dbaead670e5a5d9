package com.caravel.adrollup.serving.dictionary;

import com.caravel.adrollup.serving.table.Axis;
import com.caravel.adrollup.serving.table.TupleFormat;
import com.caravel.adrollup.serving.table.TupleList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * One growing dictionary for many tables, with a translation of each table's codes. A stored
 * dictionary that is deeper than the union's axis contributes its tuples' prefixes. Translations
 * never descend, so they map a range of codes to a range.
 *
 * <p>New tuples renumber the others, and start a <i>generation</i>. A translation is brought up to
 * date only when a report needs it. Any thread may read, but only one at a time may add members.
 */
final class DictionaryUnion {
  /** The tuples of one generation, each with the number of the generation that added it. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Generation(int number, TupleDictionary dictionary, int[] births) {
    /** Returns the present code of each code of an earlier generation. */
    int[] listCodes(int earlierNumber) {
      int[] codes = new int[births.length + 1];
      int count = 0;
      for (int code = 0; code < births.length; code++) {
        codes[count] = code;
        count += (births[code] - earlierNumber - 1) >>> (Integer.SIZE - 1);
      }
      return codes;
    }

    long estimateByteSize() {
      return dictionary.estimateByteSize() + (long) Integer.BYTES * births.length;
    }
  }

  private record Member(int generationNumber, Translation translation) {}

  private final Axis axis;
  private final Map<StoredDictionary, Member> members = new ConcurrentHashMap<>();
  private volatile Generation generation;

  /** Whether some tuples may be in no open table. */
  private boolean hasLostMembers;

  DictionaryUnion(Axis axis) {
    this.axis = axis;
    generation =
        new Generation(0, new TupleDictionary(axis.getFormat(), new TupleList()), new int[0]);
  }

  /** Returns the dictionary with the translations of {@code stored}, unless one is no member. */
  Optional<MergedDictionary> selectMembers(Collection<StoredDictionary> stored) {
    Map<StoredDictionary, Member> selected = new HashMap<>();
    for (StoredDictionary key : stored) {
      Member member = members.get(key);
      if (member == null) {
        return Optional.empty();
      }
      selected.put(key, member);
    }
    // A member is published after its generation, so this one is at least as new.
    Generation current = generation;
    Map<StoredDictionary, Translation> translations = new HashMap<>();
    int[] codes = {};
    int codesNumber = -1;
    for (Map.Entry<StoredDictionary, Member> entry :
        selected.entrySet().stream()
            .sorted(Comparator.comparingInt(entry -> entry.getValue().generationNumber()))
            .toList()) {
      Member member = entry.getValue();
      if (member.generationNumber() < current.number()) {
        codes =
            codesNumber == member.generationNumber()
                ? codes
                : current.listCodes(member.generationNumber());
        codesNumber = member.generationNumber();
        member = new Member(current.number(), member.translation().appendMap(codes));
        members.replace(entry.getKey(), entry.getValue(), member);
      }
      translations.put(entry.getKey(), member.translation());
    }
    return Optional.of(new MergedDictionary(current.dictionary(), translations));
  }

  /** Returns whether most members are of deleted tables. */
  boolean isObsolete() {
    return StoredDictionary.areMostlyClosed(List.copyOf(members.keySet()));
  }

  boolean hasLostMembers() {
    return hasLostMembers;
  }

  long estimateByteSize() {
    return generation.estimateByteSize()
        + members.values().stream()
            .mapToLong(member -> member.translation().estimateByteSize())
            .sum();
  }

  /**
   * Adds {@code stored}, and drops other members if it then exceeds {@code maxBytes}. Returns false
   * if those alone exceed it.
   */
  boolean addMembers(Collection<StoredDictionary> stored, long maxBytes) {
    hasLostMembers |= members.keySet().removeIf(key -> key.table().isClosed());
    Generation previous = generation;
    Generation current = previous;
    Map<StoredDictionary, Member> added = new HashMap<>();
    for (StoredDictionary key : stored) {
      if (!members.containsKey(key) && !added.containsKey(key)) {
        int[] codes = new int[key.countTuples()];
        current = mergeDictionary(current, key, codes);
        added.put(key, new Member(current.number(), new Translation(codes)));
        if (current.estimateByteSize() > maxBytes
            || current.dictionary().tuples.getByteCount() > TupleList.MAX_BYTES) {
          return false;
        }
      }
    }
    // Reports go on with the previous generation meanwhile.
    current.dictionary().buildIndexesOf(previous.dictionary());
    generation = current;
    members.putAll(added);
    if (estimateByteSize() > maxBytes) {
      members.keySet().retainAll(new HashSet<>(stored));
    }
    return estimateByteSize() <= maxBytes;
  }

  /** Returns the generation that also has the tuples of {@code stored}, and writes their codes. */
  private Generation mergeDictionary(Generation previous, StoredDictionary stored, int[] codes) {
    TupleFormat format = axis.getFormat();
    TupleList known = previous.dictionary().tuples;
    TupleList added = new TupleList();
    IntStream.Builder insertionCodes = IntStream.builder();
    int[] cursor = {0};
    stored
        .table()
        .visitDictionary(
            stored.axis(),
            stored.depth(),
            (code, tuple) -> {
              int length = format.findColumn(tuple, 0, axis.getDepth());
              int index = known.searchFrom(cursor[0], tuple, length);
              cursor[0] = index < 0 ? -1 - index : index;
              int addedCount = added.size();
              codes[code] =
                  cursor[0] + (index < 0 ? added.addSortedTuple(tuple, 0, length) : addedCount);
              if (added.size() > addedCount) {
                insertionCodes.add(cursor[0]);
              }
            });
    return added.size() == 0
        ? previous
        : insertTuples(previous, added, insertionCodes.build().toArray());
  }

  private Generation insertTuples(Generation previous, TupleList added, int[] insertionCodes) {
    TupleList known = previous.dictionary().tuples;
    TupleList merged =
        new TupleList(known.size() + added.size(), known.getByteCount() + added.getByteCount());
    int[] births = new int[known.size() + added.size()];
    for (int index = 0, start = 0; index <= added.size(); index++) {
      int end = index < added.size() ? insertionCodes[index] : known.size();
      System.arraycopy(previous.births(), start, births, merged.size(), end - start);
      merged.addTuples(known, start, end);
      start = end;
      if (index < added.size()) {
        births[merged.size()] = previous.number() + 1;
        merged.addTuples(added, index, index + 1);
      }
    }
    return new Generation(
        previous.number() + 1, new TupleDictionary(axis.getFormat(), merged), births);
  }
}
