package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.file.DataFileWriter;
import com.caravel.adrollup.store.file.IntArray;
import com.caravel.adrollup.store.file.ParallelTasks;
import com.caravel.adrollup.store.file.SpillArena;
import com.caravel.adrollup.store.file.StoreDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Writes an immutable dictionary of selected tuples of other dictionaries. Its tuples are in the
 * order of their values, and its bytes depend only on the set of tuples.
 */
public final class DictionaryMerger {
  /**
   * The tuples to take from one dictionary.
   *
   * @param usedCodes a result of {@link Dictionary#createCodeSets}. A reason's tuple code is its
   *     reason code minus 1.
   */
  public record Source(Dictionary dictionary, List<BitSet> usedCodes) {}

  /** The new dictionary, and for each source and part the new code of each old one. */
  public record Result(DictionaryFile file, List<IntArray[]> translations) {
    /**
     * Returns the new tuple code of each used tuple code. Other elements are -1, or missing, as may
     * be that of a declared default, which stays 0.
     */
    public IntArray getTranslation(int sourceIndex, int partIndex) {
      return translations.get(sourceIndex)[partIndex];
    }
  }

  private DictionaryMerger() {}

  /**
   * Writes, syncs and verifies the file. Blocks.
   *
   * @param threadCount the most background threads to use
   * @param cancellationCheck runs between steps, and throws to end the merge
   * @param arena holds the arrays of the merge, and then the translations of its result
   */
  public static Result mergeDictionaries(
      StoreDirectory directory,
      List<Source> sources,
      int threadCount,
      Runnable cancellationCheck,
      SpillArena arena)
      throws IOException {
    ParallelTasks tasks =
        new ParallelTasks(directory.environment().loop(), threadCount, cancellationCheck);
    try (DataFileWriter writer =
        new DataFileWriter(directory, DictionaryFile.IMMUTABLE_EXTENSION)) {
      List<IntArray[]> translations = new ArrayList<>();
      MappedDictionary.Metadata metadata =
          writeBody(writer, sources, /* storesHashes= */ true, tasks, arena, translations);
      return new Result(
          DictionaryFile.ofImmutable(
              new Dictionary(MappedDictionary.finishFile(directory, writer, metadata, tasks))),
          translations);
    }
  }

  /**
   * Appends the merged parts to file, and the {@link Result#translations} to translations. Merges
   * run one at a time, because each may take their whole budget.
   */
  static synchronized MappedDictionary.Metadata writeBody(
      ByteSink file,
      List<Source> sources,
      boolean storesHashes,
      ParallelTasks tasks,
      SpillArena arena,
      List<IntArray[]> translations)
      throws IOException {
    for (Source _ : sources) {
      translations.add(new IntArray[Dictionary.MAX_PART_COUNT]);
      Arrays.fill(translations.getLast(), IntArray.EMPTY);
    }
    int partCount =
        sources.stream()
            .mapToInt(DictionaryMerger::countUsedParts)
            .reduce(Dictionary.BUILT_IN_PART_COUNT, Math::max);
    List<MappedGroup.Location> parts = new ArrayList<>();
    for (int partIndex = 0; partIndex < partCount; partIndex++) {
      GroupMerger merger = new GroupMerger(tasks, arena);
      for (int index = 0; index < sources.size(); index++) {
        Source source = sources.get(index);
        translations.get(index)[partIndex] =
            merger.addTuples(
                source.dictionary().getPart(partIndex),
                Dictionary.includeDefault(source.usedCodes(), partIndex));
      }
      parts.add(merger.writeGroup(file, TupleLayout.ofPart(partIndex).columnCount(), storesHashes));
    }
    return new MappedDictionary.Metadata(/* ordered= */ true, parts);
  }

  /** Returns the number of parts up to the last of which source uses more than a default. */
  private static int countUsedParts(Source source) {
    int count = source.usedCodes().size();
    while (count > Dictionary.BUILT_IN_PART_COUNT
        && source.usedCodes().get(count - 1).length() <= 1) {
      count--;
    }
    return count;
  }
}
