package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.DataFileWriter;
import com.caravel.adrollup.store.file.IntArray;
import com.caravel.adrollup.store.file.ParallelTasks;
import com.caravel.adrollup.store.file.SpillArena;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.MemoryBudget;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * An ordered dictionary of the tuples of several immutable ones, its <i>members</i>, with a
 * translation from the tuple codes of each. It is derived and local, so no manifest names it.
 * Thread-safe.
 *
 * <p>Format: a {@link DataFile} with the body of a {@link MappedDictionary} without reasons,
 * declared groups or hashes, and then {@link PackedInts} for each member and dimension group.
 */
public final class UnionFile {
  public static final String FILE_NAME = "union";

  /** Enough for 37 months of days. Their descriptions must fit in the footer. */
  private static final int MAX_MEMBER_COUNT = 2_000;

  /** The peak of an update. */
  private static final long HEAP_BYTES_PER_MERGED_TUPLE = 40;

  /** The footer. */
  record Metadata(MappedDictionary.Metadata dictionary, List<Member> members) {}

  /** A member's file name, which identifies its contents, and its translations by group index. */
  record Member(String name, List<PackedInts.Location> translations) {}

  /** The members of the next file: some of the present ones, and new ones. */
  public record Update(List<String> keptNames, List<DictionaryFile> added) {}

  private final Dictionary dictionary;
  private final Map<String, List<PackedInts>> translationsByName = new HashMap<>();

  private UnionFile(DataFile file, Metadata metadata) {
    dictionary = new Dictionary(MappedDictionary.of(file, metadata.dictionary()));
    dictionary.retain();
    for (Member member : metadata.members()) {
      translationsByName.put(
          member.name(),
          member.translations().stream()
              .map(location -> new PackedInts(file.getSource(), location))
              .toList());
    }
  }

  /** Maps the store's union, with one reference. Blocks. */
  public static UnionFile open(StoreDirectory directory) throws IOException {
    try (DiskFile file = directory.getDisk().open(StoreDirectory.getPath(FILE_NAME))) {
      return DataFile.open(
          directory, new FileEntry(FILE_NAME, file.size()), Metadata.class, UnionFile::new);
    }
  }

  /** Returns the most tuples that the sources of one update may have in this JVM. */
  public static long getMaxMergedTupleCount() {
    return Math.min(
        MemoryBudget.DICTIONARY_MERGE.getBytes() / HEAP_BYTES_PER_MERGED_TUPLE, 1 << 29);
  }

  /**
   * Returns the next step toward a union of as many of the first candidates as fit, or null if
   * current is that union.
   */
  public static @Nullable Update planUpdate(
      @Nullable UnionFile current, List<DictionaryFile> candidates, long maxMergedTupleCount) {
    Set<String> memberNames = current == null ? Set.of() : current.translationsByName.keySet();
    long tupleCount = current == null ? 0 : countTuples(current.dictionary);
    Update update = new Update(new ArrayList<>(), new ArrayList<>());
    // The number of members that precede the first candidate that does not fit.
    int preferredCount = -1;
    for (DictionaryFile file :
        candidates.stream()
            .filter(candidate -> countTuples(candidate.dictionary()) <= maxMergedTupleCount)
            .limit(MAX_MEMBER_COUNT)
            .toList()) {
      if (memberNames.contains(file.entry().name())) {
        update.keptNames().add(file.entry().name());
      } else if (preferredCount < 0) {
        tupleCount += countTuples(file.dictionary());
        if (tupleCount <= maxMergedTupleCount) {
          update.added().add(file);
        } else {
          preferredCount = update.keptNames().size();
        }
      }
    }
    if (!update.added().isEmpty() || update.keptNames().size() < memberNames.size()) {
      return update;
    }
    return preferredCount < 0 || preferredCount == memberNames.size()
        ? null
        : new Update(
            update.keptNames().subList(0, Math.max(preferredCount, memberNames.size() * 3 / 4)),
            List.of());
  }

  /** Replaces the store's union, which is current, by that of update. Blocks. */
  public static void writeUpdate(
      StoreDirectory directory, @Nullable UnionFile current, Update update, ParallelTasks tasks)
      throws IOException {
    List<DictionaryMerger.Source> sources = new ArrayList<>();
    update.added().forEach(file -> sources.add(selectAllTuples(file.dictionary())));
    if (current != null) {
      sources.add(current.selectTuples(update.keptNames()));
    }
    try (DataFileWriter writer = new DataFileWriter(directory, ".tmp");
        SpillArena arena = new SpillArena(directory, MemoryBudget.DICTIONARY_MERGE.getBytes())) {
      List<IntArray[]> translations = new ArrayList<>();
      MappedDictionary.Metadata merged =
          DictionaryMerger.writeBody(
              writer, sources, /* storesHashes= */ false, tasks, arena, translations);
      List<Member> members = new ArrayList<>();
      for (DictionaryFile file : update.added()) {
        IntArray[] codes = translations.removeFirst();
        members.add(writeMember(writer, file.entry().name(), index -> codes[index]));
      }
      for (String name : update.keptNames()) {
        tasks.cancellationCheck().run();
        List<PackedInts> oldCodes = Objects.requireNonNull(current).getTranslations(name);
        members.add(
            writeMember(
                writer,
                name,
                index -> {
                  int[] codes = oldCodes.get(index).toArray();
                  translations.getLast()[index].translateCodes(codes, codes.length);
                  return IntArray.wrap(codes);
                }));
      }
      String name = writer.finishFile(new Metadata(merged, members)).name();
      directory.getDisk().rename(StoreDirectory.getPath(name), StoreDirectory.getPath(FILE_NAME));
    }
    directory.getDisk().syncDirectory(StoreDirectory.PATH);
  }

  public long getSizeBytes() {
    return dictionary.getMapped().file().getEntry().sizeBytes();
  }

  public void retain() {
    dictionary.retain();
  }

  public void release() {
    dictionary.release();
  }

  Dictionary getDictionary() {
    return dictionary;
  }

  /** Returns the translations of a member by group index, or none for any other name. */
  List<PackedInts> getTranslations(String name) {
    return translationsByName.getOrDefault(name, List.of());
  }

  private DictionaryMerger.Source selectTuples(List<String> memberNames) {
    DictionaryMerger.Source source = selectAllTuples(dictionary);
    if (memberNames.size() < translationsByName.size()) {
      for (int index = 0; index < DimensionGroup.COUNT; index++) {
        BitSet usedCodes = source.usedCodes().get(index);
        usedCodes.clear();
        for (String name : memberNames) {
          for (int code : getTranslations(name).get(index).toArray()) {
            usedCodes.set(code);
          }
        }
      }
    }
    return source;
  }

  private static DictionaryMerger.Source selectAllTuples(Dictionary source) {
    List<BitSet> usedCodes = Dictionary.createCodeSets();
    DimensionGroup.ALL.forEach(
        group -> usedCodes.get(group.getIndex()).set(0, source.getTupleCount(group)));
    return new DictionaryMerger.Source(source, usedCodes);
  }

  private static Member writeMember(ByteSink file, String name, IntFunction<IntArray> codesByGroup)
      throws IOException {
    List<PackedInts.Location> locations = new ArrayList<>();
    for (int index = 0; index < DimensionGroup.COUNT; index++) {
      locations.add(PackedInts.writeArray(file, codesByGroup.apply(index)));
    }
    return new Member(name, locations);
  }

  private static long countTuples(Dictionary source) {
    return DimensionGroup.ALL.stream().mapToLong(source::getTupleCount).sum();
  }
}
