package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.file.ParallelTasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Writes one part of a {@link DictionaryMerger}'s result, a column at a time. A tuple's
 * <i>prefix</i> is its values in the columns written so far. Each step numbers the distinct
 * prefixes in order, so the last one numbers the tuples.
 */
final class GroupMerger {
  private final ParallelTasks tasks;
  private final long maxTupleCount;
  private final List<Input> inputs = new ArrayList<>();

  /** For each column so far, the new value code of each prefix. */
  private final List<int[]> projections = new ArrayList<>();

  private int prefixCount = 1;

  @FunctionalInterface
  private interface TupleVisitor {
    void visitTuple(int tupleCode, int valueCode);
  }

  private static final class Input {
    final GroupDictionary group;

    /** The prefix of each used tuple, and -1 for the others. */
    final int[] prefixes;

    /** The new code of each used value of the current column. */
    int[] valueTranslation = new int[0];

    Input(GroupDictionary group, BitSet usedCodes) {
      this.group = group;
      prefixes = new int[usedCodes.length()];
      Arrays.setAll(prefixes, code -> usedCodes.get(code) ? 0 : -1);
    }

    /** Passes the used tuples in range to visitor, with their old value codes in a column. */
    void visitTuples(int columnIndex, CodeRange range, TupleVisitor visitor) {
      int[] valueCodes = new int[range.getCount()];
      group.getColumn(columnIndex).projectRange(range.start(), valueCodes.length, valueCodes);
      for (int code = range.start(); code < range.end(); code++) {
        if (prefixes[code] >= 0) {
          visitor.visitTuple(code, valueCodes[code - range.start()]);
        }
      }
    }

    void visitTuples(int columnIndex, TupleVisitor visitor) {
      CodeRange.listRanges(prefixes.length)
          .forEach(range -> visitTuples(columnIndex, range, visitor));
    }
  }

  /** Creates a merger that fails if the result has more than maxTupleCount tuples. */
  GroupMerger(ParallelTasks tasks, long maxTupleCount) {
    this.tasks = tasks;
    this.maxTupleCount = maxTupleCount;
  }

  static void checkCount(long tupleCount, long maxTupleCount) throws IOException {
    if (tupleCount > maxTupleCount) {
      throw new IOException(
          "Merging dictionaries needs a larger heap: tupleCount=%d exceeds %d"
              .formatted(tupleCount, maxTupleCount));
    }
  }

  /**
   * Adds the tuples of group whose codes are in usedCodes, and returns the array in which {@link
   * #writeGroup} will set their new codes.
   */
  int[] addTuples(GroupDictionary group, BitSet usedCodes) {
    Input input = new Input(group, usedCodes);
    if (!usedCodes.isEmpty()) {
      inputs.add(input);
    }
    return input.prefixes;
  }

  /** Appends the distinct tuples to file, with their hashes if storesHashes. Call it once. */
  MappedGroup.Location writeGroup(ByteSink file, int columnCount, boolean storesHashes)
      throws IOException {
    List<SortedValues.Location> values = new ArrayList<>();
    for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
      values.add(writeValues(file, columnIndex));
      extendPrefixes(columnIndex);
    }
    List<MappedColumn.Location> columns = new ArrayList<>();
    for (SortedValues.Location columnValues : values) {
      columns.add(
          MappedColumn.writeColumn(
              file,
              columnValues,
              IntStream.range(0, columnValues.count()).toArray(),
              projections.removeFirst()));
    }
    int[] hashes = collectHashes();
    return new MappedGroup.Location(
        storesHashes ? PackedInts.writeArray(file, hashes) : PackedInts.Location.createIdentity(0),
        columns);
  }

  private SortedValues.Location writeValues(ByteSink file, int columnIndex) throws IOException {
    ValueMerger merger = new ValueMerger(tasks);
    for (Input input : inputs) {
      BitSet usedValues = new BitSet();
      input.visitTuples(columnIndex, (_, valueCode) -> usedValues.set(valueCode));
      input.valueTranslation = merger.addValues(input.group.getColumn(columnIndex), usedValues);
    }
    return merger.writeValues(file);
  }

  /** A new prefix is an index in the sorted, distinct pairs of an old prefix and a value. */
  private void extendPrefixes(int columnIndex) throws IOException {
    int[] starts = new int[prefixCount + 1];
    int[] values = removeDuplicates(groupValuesByPrefix(columnIndex, starts), starts);
    for (Input input : inputs) {
      TupleVisitor update =
          (tuple, valueCode) -> {
            int prefix = input.prefixes[tuple];
            input.prefixes[tuple] =
                Arrays.binarySearch(
                    values, starts[prefix], starts[prefix + 1], input.valueTranslation[valueCode]);
          };
      CodeRange.processAll(
          tasks, input.prefixes.length, range -> input.visitTuples(columnIndex, range, update));
      input.valueTranslation = new int[0];
    }
    projections.replaceAll(
        projection -> {
          int[] extended = new int[values.length];
          for (int prefix = 0; prefix < prefixCount; prefix++) {
            Arrays.fill(extended, starts[prefix], starts[prefix + 1], projection[prefix]);
          }
          return extended;
        });
    projections.add(values);
    prefixCount = values.length;
  }

  /** Returns the tuples' new value codes, of which those of prefix p start at starts[p]. */
  private int[] groupValuesByPrefix(int columnIndex, int[] starts) {
    for (Input input : inputs) {
      for (int prefix : input.prefixes) {
        if (prefix >= 0) {
          starts[prefix]++;
        }
      }
    }
    for (int prefix = 0; prefix < prefixCount; prefix++) {
      starts[prefix + 1] = Math.addExact(starts[prefix], starts[prefix + 1]);
    }
    int[] values = new int[starts[prefixCount]];
    for (Input input : inputs) {
      tasks.cancellationCheck().run();
      input.visitTuples(
          columnIndex,
          (tuple, valueCode) ->
              values[--starts[input.prefixes[tuple]]] = input.valueTranslation[valueCode]);
    }
    return values;
  }

  /** Returns each prefix's distinct values in order, and updates starts. */
  private int[] removeDuplicates(int[] values, int[] starts) throws IOException {
    CodeRange.processAll(
        tasks,
        prefixCount,
        range -> {
          for (int prefix = range.start(); prefix < range.end(); prefix++) {
            Arrays.sort(values, starts[prefix], starts[prefix + 1]);
          }
        });
    int count = 0;
    for (int prefix = 0; prefix < prefixCount; prefix++) {
      int start = starts[prefix];
      starts[prefix] = count;
      for (int index = start; index < starts[prefix + 1]; index++) {
        if (index == start || values[index] != values[count - 1]) {
          values[count++] = values[index];
        }
      }
    }
    starts[prefixCount] = count;
    checkCount(count, maxTupleCount);
    return Arrays.copyOf(values, count);
  }

  /** Copies the inputs' hashes, and throws if merged tuples have different ones. */
  private int[] collectHashes() throws IOException {
    int[] halves = new int[2 * prefixCount];
    for (Input input : inputs) {
      if (input.group instanceof MappedGroup mapped && !mapped.hasHashes()) {
        continue;
      }
      IntToLongFunction hashes = input.group.getTupleHashes();
      CodeRange.processAll(
          tasks,
          input.prefixes.length,
          range -> {
            for (int code = range.start(); code < range.end(); code++) {
              if (input.prefixes[code] >= 0) {
                MappedGroup.setHash(halves, input.prefixes[code], hashes.applyAsLong(code));
              }
            }
          });
    }
    return halves;
  }
}
