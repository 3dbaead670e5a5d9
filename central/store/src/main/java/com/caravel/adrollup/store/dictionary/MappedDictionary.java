package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.DataFileWriter;
import com.caravel.adrollup.store.file.ParallelTasks;
import com.caravel.adrollup.store.file.StoreDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * The immutable form of a {@link Dictionary}: a {@link DataFile} whose body has a {@link
 * MappedGroup} for each part. Opening it reads only the footer.
 */
record MappedDictionary(DataFile file, boolean isOrdered, List<MappedGroup> parts) {
  /**
   * The footer.
   *
   * @param ordered whether tuple codes and value codes follow the order of values
   */
  record Metadata(boolean ordered, List<MappedGroup.Location> parts) {}

  static MappedDictionary open(StoreDirectory directory, FileEntry entry) throws IOException {
    return DataFile.open(directory, entry, Metadata.class, MappedDictionary::of);
  }

  static MappedDictionary of(DataFile file, Metadata metadata) {
    return new MappedDictionary(
        file,
        metadata.ordered(),
        IntStream.range(0, Dictionary.PART_COUNT)
            .mapToObj(
                index ->
                    new MappedGroup(
                        file.getSource(), metadata.parts().get(index), TupleLayout.ofPart(index)))
            .toList());
  }

  /** Finishes and opens a new file, or deletes it unless its indexes are right. Blocks. */
  static MappedDictionary finishFile(
      StoreDirectory directory, DataFileWriter writer, Metadata metadata, ParallelTasks tasks)
      throws IOException {
    MappedDictionary dictionary = open(directory, writer.finishFile(metadata));
    try {
      dictionary.verifyIndexes(tasks);
      directory.getDisk().syncDirectory(StoreDirectory.PATH);
    } catch (IOException | RuntimeException e) {
      dictionary.file().discard();
      throw e;
    }
    return dictionary;
  }

  /** Writes a copy of source, which no longer grows, with the same codes. Blocks. */
  static MappedDictionary writeCopy(
      StoreDirectory directory, Dictionary source, ParallelTasks tasks) throws IOException {
    try (DataFileWriter writer =
        new DataFileWriter(directory, DictionaryFile.IMMUTABLE_EXTENSION)) {
      List<MappedGroup.Location> parts = new ArrayList<>();
      for (int index = 0; index < Dictionary.PART_COUNT; index++) {
        parts.add(
            copyGroup(
                writer, source.getPart(index), TupleLayout.ofPart(index).columnCount(), tasks));
      }
      return finishFile(directory, writer, new Metadata(/* ordered= */ false, parts), tasks);
    }
  }

  void verifyIndexes(ParallelTasks tasks) throws IOException {
    for (MappedGroup part : parts) {
      part.verifyIndexes(isOrdered, tasks);
    }
  }

  private static MappedGroup.Location copyGroup(
      ByteSink file, GroupDictionary group, int columnCount, ParallelTasks tasks)
      throws IOException {
    List<MappedColumn.Location> columns = new ArrayList<>();
    int[] projection = new int[group.getTupleCount()];
    for (int index = 0; index < columnCount; index++) {
      Column column = group.getColumn(index);
      BitSet allCodes = new BitSet();
      allCodes.set(0, column.getValueCount());
      ValueMerger merger = new ValueMerger(tasks);
      int[] ranksByCode = merger.addValues(column, allCodes);
      SortedValues.Location values = merger.writeValues(file);
      column.projectRange(0, projection.length, projection);
      columns.add(MappedColumn.writeColumn(file, values, ranksByCode, projection));
    }
    int[] halves = new int[2 * projection.length];
    IntToLongFunction hashes = group.getTupleHashes();
    for (int code = 0; code < projection.length; code++) {
      MappedGroup.setHash(halves, code, hashes.applyAsLong(code));
    }
    return new MappedGroup.Location(PackedInts.writeArray(file, halves), columns);
  }
}
