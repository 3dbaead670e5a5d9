package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Tuples;
import com.caravel.adrollup.store.file.StoreDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Writes an immutable dictionary of selected tuples of other dictionaries. Its tuples are in the
 * order of their values, and its bytes depend only on the set of tuples.
 */
public final class DictionaryMerger {
  /**
   * The tuples to take from one dictionary.
   *
   * @param usedCodes for each of the {@link Dictionary#PART_COUNT} parts, a set of tuple codes. A
   *     reason's tuple code is its reason code minus 1.
   */
  public record Source(Dictionary dictionary, List<BitSet> usedCodes) {}

  /** The new dictionary, and for each source and part the new code of each old one. */
  public record Result(DictionaryFile file, List<int[][]> translations) {
    /** Returns the new tuple code of each used tuple code. Other elements are -1, or missing. */
    public int[] getTranslation(int sourceIndex, int partIndex) {
      return translations.get(sourceIndex)[partIndex];
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Item(byte[] tuple, int[] translation, int code) {}

  private DictionaryMerger() {}

  /**
   * Writes and syncs the file. Blocks.
   *
   * @param threadCount the most background threads to use
   * @param cancellationCheck runs between steps, and throws to end the merge
   */
  public static Result mergeDictionaries(
      StoreDirectory directory, List<Source> sources, int threadCount, Runnable cancellationCheck)
      throws IOException {
    Dictionary target = new Dictionary();
    List<int[][]> translations =
        sources.stream().map(_ -> new int[Dictionary.PART_COUNT][]).toList();
    for (int partIndex = 0; partIndex < Dictionary.PART_COUNT; partIndex++) {
      cancellationCheck.run();
      List<Item> items = new ArrayList<>();
      for (int sourceIndex = 0; sourceIndex < sources.size(); sourceIndex++) {
        GroupDictionary part = sources.get(sourceIndex).dictionary().getPart(partIndex);
        BitSet usedCodes = sources.get(sourceIndex).usedCodes().get(partIndex);
        int[] translation = new int[usedCodes.length()];
        Arrays.fill(translation, -1);
        translations.get(sourceIndex)[partIndex] = translation;
        usedCodes.stream()
            .forEach(code -> items.add(new Item(part.getTuple(code), translation, code)));
      }
      items.sort(Comparator.comparing(Item::tuple, createComparator(partIndex)));
      for (Item item : items) {
        item.translation()[item.code()] = target.getPart(partIndex).internTuple(item.tuple());
      }
    }
    return new Result(DictionaryFile.writeDictionary(directory, target), translations);
  }

  private static Comparator<byte[]> createComparator(int partIndex) {
    if (partIndex == DimensionGroup.COUNT || DimensionGroup.ALL.get(partIndex).isNumeric()) {
      return Arrays::compareUnsigned;
    }
    return (left, right) -> {
      int comparison = 0;
      for (int start = Short.BYTES; comparison == 0 && start <= left.length; ) {
        int leftEnd = start + Tuples.getStringLength(left, start);
        comparison =
            Arrays.compareUnsigned(
                left, start, leftEnd, right, start, start + Tuples.getStringLength(right, start));
        start = leftEnd + Short.BYTES;
      }
      return comparison;
    };
  }
}
