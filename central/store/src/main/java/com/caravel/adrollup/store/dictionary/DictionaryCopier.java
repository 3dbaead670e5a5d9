package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.file.DataFileWriter;
import com.caravel.adrollup.store.file.IntArray;
import com.caravel.adrollup.store.file.ParallelTasks;
import com.caravel.adrollup.store.file.SpillArena;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.transport.MemoryBudget;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Writes immutable copies of dictionaries that no longer grow, in which every tuple keeps its code.
 * Methods block.
 */
public record DictionaryCopier(StoreDirectory directory, ParallelTasks tasks) {
  /** No UTF-8 text has this byte. */
  private static final byte PLACEHOLDER_BYTE = (byte) 0xFF;

  @FunctionalInterface
  private interface PartWriter {
    MappedGroup.Location writePart(ByteSink file, SpillArena arena, int partIndex)
        throws IOException;
  }

  /**
   * Returns a dictionary with all ad tuples of ads, and the other parts of source, in which one
   * placeholder replaces the tuples that are not in usedCodes of their part.
   */
  public DictionaryFile copyUsedTexts(Dictionary ads, Dictionary source, List<BitSet> usedCodes)
      throws IOException {
    MappedDictionary copy =
        writeFile(
            source,
            (file, arena, index) ->
                index == DimensionGroup.AD.getIndex()
                    ? copyAllTuples(file, arena, ads, index)
                    : copyUsedTuples(
                        file, arena, source, index, Dictionary.includeDefault(usedCodes, index)));
    return DictionaryFile.ofImmutable(new Dictionary(copy));
  }

  static byte[] createPlaceholder() {
    return new byte[] {PLACEHOLDER_BYTE};
  }

  /** Returns a copy of source that also keeps its value codes. */
  MappedDictionary copyDictionary(Dictionary source) throws IOException {
    return writeFile(source, (file, arena, index) -> copyAllTuples(file, arena, source, index));
  }

  /** Works like {@link #copyDictionary} without the disk: the parts are in the memory of target. */
  List<MappedGroup> copyToMemory(Dictionary source, NativeBuffer target) throws IOException {
    PartWriter partWriter = (sink, arena, index) -> copyAllTuples(sink, arena, source, index);
    // A growing buffer would take a multiple of the final size while source is still loaded.
    MemorySink counter = new MemorySink(null);
    var _ = writeParts(source, counter, partWriter, Long.MAX_VALUE);
    MemorySegment memory = target.reserveBytes(counter.getPosition());
    List<MappedGroup.Location> parts =
        writeParts(source, new MemorySink(memory), partWriter, Long.MAX_VALUE);
    ByteSource bytes = new ByteSource("of a dictionary in memory", memory, _ -> {});
    return IntStream.range(0, parts.size())
        .mapToObj(index -> new MappedGroup(bytes, parts.get(index), TupleLayout.ofPart(index)))
        .toList();
  }

  private List<MappedGroup.Location> writeParts(
      Dictionary source, ByteSink sink, PartWriter partWriter, long maxHeapBytes)
      throws IOException {
    List<MappedGroup.Location> parts = new ArrayList<>();
    for (int index = 0; index < source.getPartCount(); index++) {
      try (SpillArena arena = new SpillArena(directory, maxHeapBytes)) {
        parts.add(partWriter.writePart(sink, arena, index));
      }
    }
    return parts;
  }

  private MappedDictionary writeFile(Dictionary source, PartWriter partWriter) throws IOException {
    try (DataFileWriter writer =
        new DataFileWriter(directory, DictionaryFile.IMMUTABLE_EXTENSION)) {
      List<MappedGroup.Location> parts =
          writeParts(source, writer, partWriter, MemoryBudget.DICTIONARY_CONVERSION.getBytes());
      return MappedDictionary.finishFile(
          directory, writer, new MappedDictionary.Metadata(/* ordered= */ false, parts), tasks);
    }
  }

  private MappedGroup.Location copyAllTuples(
      ByteSink file, SpillArena arena, Dictionary source, int partIndex) throws IOException {
    GroupDictionary group = source.getPart(partIndex);
    List<MappedColumn.Location> columns = new ArrayList<>();
    for (int index = 0; index < TupleLayout.ofPart(partIndex).columnCount(); index++) {
      BitSet allCodes = new BitSet();
      allCodes.set(0, group.getColumn(index).getValueCount());
      ValueMerger merger = new ValueMerger(tasks, arena);
      IntArray ranksByCode = merger.addValues(group.getColumn(index), allCodes);
      SortedValues.Location values = merger.writeValues(file);
      IntArray projection = readProjection(group, index, arena);
      columns.add(MappedColumn.writeColumn(file, values, ranksByCode, projection, arena));
      List.of(ranksByCode, projection).forEach(arena::freeArray);
    }
    return new MappedGroup.Location(
        writeHashes(file, arena, group.getTupleCount(), group.getTupleHashes()), columns);
  }

  private MappedGroup.Location copyUsedTuples(
      ByteSink file, SpillArena arena, Dictionary source, int partIndex, BitSet usedCodes)
      throws IOException {
    GroupDictionary group = source.getPart(partIndex);
    TupleLayout layout = TupleLayout.ofPart(partIndex);
    byte[][] placeholderValues = new byte[layout.columnCount()][];
    Arrays.fill(placeholderValues, createPlaceholder());
    GroupDictionary placeholder = new AppendableGroup(partIndex, NativeMemory.createCollected());
    BitSet placeholderCodes = new BitSet();
    placeholderCodes.set(placeholder.internTuple(layout.encodeTuple(placeholderValues)));
    List<MappedColumn.Location> columns = new ArrayList<>();
    for (int index = 0; index < layout.columnCount(); index++) {
      IntArray projection = readProjection(group, index, arena);
      BitSet usedValues = new BitSet();
      usedCodes.stream().forEach(code -> usedValues.set(projection.get(code)));
      ValueMerger merger = new ValueMerger(tasks, arena);
      IntArray ranks = merger.addValues(group.getColumn(index), usedValues);
      IntArray placeholderRanks = merger.addValues(placeholder.getColumn(index), placeholderCodes);
      SortedValues.Location values = merger.writeValues(file);
      projection.setAll(
          code -> usedCodes.get(code) ? ranks.get(projection.get(code)) : placeholderRanks.get(0));
      columns.add(MappedColumn.writeOrderedColumn(file, values, projection, arena));
      List.of(ranks, placeholderRanks, projection).forEach(arena::freeArray);
    }
    IntToLongFunction hashes = group.getTupleHashes();
    long placeholderHash = placeholder.getTupleHashes().applyAsLong(0);
    return new MappedGroup.Location(
        writeHashes(
            file,
            arena,
            group.getTupleCount(),
            code -> usedCodes.get(code) ? hashes.applyAsLong(code) : placeholderHash),
        columns);
  }

  private static IntArray readProjection(GroupDictionary group, int columnIndex, SpillArena arena)
      throws IOException {
    IntArray projection = arena.allocateArray(group.getTupleCount());
    for (CodeRange range : CodeRange.listRanges(projection.getLength())) {
      int[] valueCodes = new int[range.getCount()];
      group.getColumn(columnIndex).projectRange(range.start(), valueCodes.length, valueCodes);
      projection.setRange(range.start(), valueCodes);
    }
    return projection;
  }

  private static PackedInts.Location writeHashes(
      ByteSink file, SpillArena arena, int tupleCount, IntToLongFunction hashes)
      throws IOException {
    IntArray halves = arena.allocateArray(2 * tupleCount);
    for (int code = 0; code < tupleCount; code++) {
      MappedGroup.setHash(halves, code, hashes.applyAsLong(code));
    }
    return PackedInts.writeArray(file, halves);
  }
}
