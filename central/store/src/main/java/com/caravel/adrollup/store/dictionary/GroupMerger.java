package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.BinarySearch;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.file.IntArray;
import com.caravel.adrollup.store.file.IntArraySorter;
import com.caravel.adrollup.store.file.ParallelTasks;
import com.caravel.adrollup.store.file.SpillArena;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * Writes one part of a {@link DictionaryMerger}'s result, a column at a time. A tuple's
 * <i>prefix</i> is its values in the columns written so far. Each step numbers the distinct
 * prefixes in order, so the last one numbers the tuples.
 */
final class GroupMerger {
  /** The format indexes both halves of each tuple's hash with an int. */
  private static final int MAX_TUPLE_COUNT = Integer.MAX_VALUE / 2;

  private final ParallelTasks tasks;
  private final SpillArena arena;
  private final List<Input> inputs = new ArrayList<>();

  /** For each column so far, the new value code of each prefix. */
  private final List<IntArray> projections = new ArrayList<>();

  private int prefixCount = 1;

  @FunctionalInterface
  private interface TupleVisitor {
    void visitTuple(int tupleCode, int valueCode);
  }

  private static final class Input {
    final GroupDictionary group;

    /** The prefix of each used tuple, and -1 for the others. */
    final IntArray prefixes;

    /** The new code of each used value of the current column. */
    IntArray valueTranslation = IntArray.EMPTY;

    Input(GroupDictionary group, IntArray prefixes) {
      this.group = group;
      this.prefixes = prefixes;
    }

    /** Passes the used tuples in range to visitor, with their old value codes in a column. */
    void visitTuples(int columnIndex, CodeRange range, TupleVisitor visitor) {
      int[] valueCodes = new int[range.getCount()];
      group.getColumn(columnIndex).projectRange(range.start(), valueCodes.length, valueCodes);
      for (int code = range.start(); code < range.end(); code++) {
        if (prefixes.get(code) >= 0) {
          visitor.visitTuple(code, valueCodes[code - range.start()]);
        }
      }
    }

    void visitTuples(int columnIndex, TupleVisitor visitor) {
      CodeRange.listRanges(prefixes.getLength())
          .forEach(range -> visitTuples(columnIndex, range, visitor));
    }
  }

  GroupMerger(ParallelTasks tasks, SpillArena arena) {
    this.tasks = tasks;
    this.arena = arena;
  }

  /**
   * Adds the tuples of group whose codes are in usedCodes, and returns the array in which {@link
   * #writeGroup} will set their new codes.
   */
  IntArray addTuples(GroupDictionary group, BitSet usedCodes) throws IOException {
    Input input = new Input(group, arena.allocateArray(usedCodes.length()));
    input.prefixes.setAll(code -> usedCodes.get(code) ? 0 : -1);
    if (!usedCodes.isEmpty()) {
      inputs.add(input);
    }
    return input.prefixes;
  }

  /** Appends the distinct tuples to file, with their hashes if storesHashes. Call it once. */
  MappedGroup.Location writeGroup(ByteSink file, int columnCount, boolean storesHashes)
      throws IOException {
    long tupleCount = inputs.stream().mapToLong(input -> input.prefixes.getLength()).sum();
    if (tupleCount > MAX_TUPLE_COUNT) {
      throw new IOException(
          "Cannot merge dictionaries: tupleCount=%d exceeds %d"
              .formatted(tupleCount, MAX_TUPLE_COUNT));
    }
    List<SortedValues.Location> values = new ArrayList<>();
    for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
      values.add(writeValues(file, columnIndex));
      extendPrefixes(columnIndex);
    }
    List<MappedColumn.Location> columns = new ArrayList<>();
    for (SortedValues.Location columnValues : values) {
      IntArray projection = projections.removeFirst();
      columns.add(MappedColumn.writeOrderedColumn(file, columnValues, projection, arena));
      arena.freeArray(projection);
    }
    IntArray hashes = collectHashes();
    PackedInts.Location hashesLocation =
        storesHashes ? PackedInts.writeArray(file, hashes) : PackedInts.Location.createIdentity(0);
    arena.freeArray(hashes);
    return new MappedGroup.Location(hashesLocation, columns);
  }

  private SortedValues.Location writeValues(ByteSink file, int columnIndex) throws IOException {
    ValueMerger merger = new ValueMerger(tasks, arena);
    for (Input input : inputs) {
      BitSet usedValues = new BitSet();
      input.visitTuples(columnIndex, (_, valueCode) -> usedValues.set(valueCode));
      input.valueTranslation = merger.addValues(input.group.getColumn(columnIndex), usedValues);
    }
    return merger.writeValues(file);
  }

  /** A new prefix is an index in the sorted, distinct pairs of an old prefix and a value. */
  private void extendPrefixes(int columnIndex) throws IOException {
    IntArray starts = arena.allocateArray(prefixCount + 1);
    IntArray values = removeDuplicates(groupValuesByPrefix(columnIndex, starts), starts);
    for (Input input : inputs) {
      TupleVisitor update =
          (tuple, valueCode) -> {
            int prefix = input.prefixes.get(tuple);
            int start = starts.get(prefix);
            int value = input.valueTranslation.get(valueCode);
            input.prefixes.set(
                tuple,
                start
                    + BinarySearch.findFirst(
                        starts.get(prefix + 1) - start,
                        index -> values.get(start + index) >= value));
          };
      CodeRange.processAll(
          tasks,
          input.prefixes.getLength(),
          range -> input.visitTuples(columnIndex, range, update));
      arena.freeArray(input.valueTranslation);
    }
    for (int index = 0; index < projections.size(); index++) {
      projections.set(index, extendProjection(projections.get(index), starts));
    }
    arena.freeArray(starts);
    projections.add(values);
    prefixCount = values.getLength();
  }

  /** Replaces projection by one with each old prefix's element for all of its new prefixes. */
  private IntArray extendProjection(IntArray projection, IntArray starts) throws IOException {
    IntArray extended = arena.allocateArray(starts.get(prefixCount));
    for (int prefix = 0; prefix < prefixCount; prefix++) {
      for (int index = starts.get(prefix); index < starts.get(prefix + 1); index++) {
        extended.set(index, projection.get(prefix));
      }
    }
    arena.freeArray(projection);
    return extended;
  }

  /** Returns the tuples' new value codes, of which those of prefix p start at starts[p]. */
  private IntArray groupValuesByPrefix(int columnIndex, IntArray starts) throws IOException {
    for (Input input : inputs) {
      for (int tuple = 0; tuple < input.prefixes.getLength(); tuple++) {
        if (input.prefixes.get(tuple) >= 0) {
          starts.addAndGet(input.prefixes.get(tuple), 1);
        }
      }
    }
    starts.computePrefixSums();
    IntArray values = arena.allocateArray(starts.get(prefixCount));
    for (Input input : inputs) {
      tasks.cancellationCheck().run();
      input.visitTuples(
          columnIndex,
          (tuple, valueCode) ->
              values.set(
                  starts.addAndGet(input.prefixes.get(tuple), -1),
                  input.valueTranslation.get(valueCode)));
    }
    return values;
  }

  /** Replaces values by each prefix's distinct values in order, and updates starts. */
  private IntArray removeDuplicates(IntArray values, IntArray starts) throws IOException {
    CodeRange.processAll(
        tasks,
        prefixCount,
        range -> {
          for (int prefix = range.start(); prefix < range.end(); prefix++) {
            IntArraySorter.sortRange(values, starts.get(prefix), starts.get(prefix + 1));
          }
        });
    int count = 0;
    for (int prefix = 0; prefix < prefixCount; prefix++) {
      int start = starts.get(prefix);
      starts.set(prefix, count);
      for (int index = start; index < starts.get(prefix + 1); index++) {
        if (index == start || values.get(index) != values.get(count - 1)) {
          values.set(count++, values.get(index));
        }
      }
    }
    starts.set(prefixCount, count);
    return arena.truncateArray(values, count);
  }

  /** Copies the inputs' hashes, and throws if merged tuples have different ones. */
  private IntArray collectHashes() throws IOException {
    IntArray halves = arena.allocateArray(2 * prefixCount);
    for (Input input : inputs) {
      if (input.group instanceof MappedGroup mapped && !mapped.hasHashes()) {
        continue;
      }
      IntToLongFunction hashes = input.group.getTupleHashes();
      CodeRange.processAll(
          tasks,
          input.prefixes.getLength(),
          range -> {
            for (int code = range.start(); code < range.end(); code++) {
              if (input.prefixes.get(code) >= 0) {
                MappedGroup.setHash(halves, input.prefixes.get(code), hashes.applyAsLong(code));
              }
            }
          });
    }
    return halves;
  }
}
