package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.file.DataFileWriter;
import com.caravel.adrollup.store.file.ParallelTasks;
import com.caravel.adrollup.store.file.StoreDirectory;
import java.io.IOException;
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
    MappedGroup.Location writePart(ByteSink file, int partIndex) throws IOException;
  }

  /**
   * Returns a dictionary with all ad tuples of ads, and the other parts of source, in which one
   * placeholder replaces the tuples that are not in usedCodes of their part.
   */
  public DictionaryFile copyUsedTexts(Dictionary ads, Dictionary source, List<BitSet> usedCodes)
      throws IOException {
    MappedDictionary copy =
        writeFile(
            (file, index) ->
                index == DimensionGroup.AD.getIndex()
                    ? copyAllTuples(file, ads, index)
                    : copyUsedTuples(file, source, index, usedCodes.get(index)));
    return DictionaryFile.ofImmutable(new Dictionary(copy));
  }

  /** Returns a copy of source that also keeps its value codes. */
  MappedDictionary copyDictionary(Dictionary source) throws IOException {
    return writeFile((file, index) -> copyAllTuples(file, source, index));
  }

  private MappedDictionary writeFile(PartWriter partWriter) throws IOException {
    try (DataFileWriter writer =
        new DataFileWriter(directory, DictionaryFile.IMMUTABLE_EXTENSION)) {
      List<MappedGroup.Location> parts = new ArrayList<>();
      for (int index = 0; index < Dictionary.PART_COUNT; index++) {
        parts.add(partWriter.writePart(writer, index));
      }
      return MappedDictionary.finishFile(
          directory, writer, new MappedDictionary.Metadata(/* ordered= */ false, parts), tasks);
    }
  }

  private MappedGroup.Location copyAllTuples(ByteSink file, Dictionary source, int partIndex)
      throws IOException {
    GroupDictionary group = source.getPart(partIndex);
    List<MappedColumn.Location> columns = new ArrayList<>();
    for (int index = 0; index < TupleLayout.ofPart(partIndex).columnCount(); index++) {
      BitSet allCodes = new BitSet();
      allCodes.set(0, group.getColumn(index).getValueCount());
      ValueMerger merger = new ValueMerger(tasks);
      int[] ranksByCode = merger.addValues(group.getColumn(index), allCodes);
      SortedValues.Location values = merger.writeValues(file);
      columns.add(
          MappedColumn.writeColumn(file, values, ranksByCode, readProjection(group, index)));
    }
    return new MappedGroup.Location(
        writeHashes(file, group.getTupleCount(), group.getTupleHashes()), columns);
  }

  private MappedGroup.Location copyUsedTuples(
      ByteSink file, Dictionary source, int partIndex, BitSet usedCodes) throws IOException {
    GroupDictionary group = source.getPart(partIndex);
    TupleLayout layout = TupleLayout.ofPart(partIndex);
    byte[][] placeholderValues = new byte[layout.columnCount()][];
    Arrays.fill(placeholderValues, new byte[] {PLACEHOLDER_BYTE});
    GroupDictionary placeholder = new AppendableGroup(partIndex);
    BitSet placeholderCodes = new BitSet();
    placeholderCodes.set(placeholder.internTuple(layout.encodeTuple(placeholderValues)));
    List<MappedColumn.Location> columns = new ArrayList<>();
    for (int index = 0; index < layout.columnCount(); index++) {
      int[] projection = readProjection(group, index);
      BitSet usedValues = new BitSet();
      usedCodes.stream().forEach(code -> usedValues.set(projection[code]));
      ValueMerger merger = new ValueMerger(tasks);
      int[] ranks = merger.addValues(group.getColumn(index), usedValues);
      int[] placeholderRanks = merger.addValues(placeholder.getColumn(index), placeholderCodes);
      SortedValues.Location values = merger.writeValues(file);
      Arrays.setAll(
          projection, code -> usedCodes.get(code) ? ranks[projection[code]] : placeholderRanks[0]);
      columns.add(
          MappedColumn.writeColumn(
              file, values, IntStream.range(0, values.count()).toArray(), projection));
    }
    IntToLongFunction hashes = group.getTupleHashes();
    long placeholderHash = placeholder.getTupleHashes().applyAsLong(0);
    return new MappedGroup.Location(
        writeHashes(
            file,
            group.getTupleCount(),
            code -> usedCodes.get(code) ? hashes.applyAsLong(code) : placeholderHash),
        columns);
  }

  private static int[] readProjection(GroupDictionary group, int columnIndex) {
    int[] projection = new int[group.getTupleCount()];
    group.getColumn(columnIndex).projectRange(0, projection.length, projection);
    return projection;
  }

  private static PackedInts.Location writeHashes(
      ByteSink file, int tupleCount, IntToLongFunction hashes) throws IOException {
    int[] halves = new int[2 * tupleCount];
    for (int code = 0; code < tupleCount; code++) {
      MappedGroup.setHash(halves, code, hashes.applyAsLong(code));
    }
    return PackedInts.writeArray(file, halves);
  }
}
