package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.DataFileWriter;
import com.caravel.adrollup.store.file.ParallelTasks;
import com.caravel.adrollup.store.file.StoreDirectory;
import java.io.IOException;
import java.util.List;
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
        IntStream.range(0, metadata.parts().size())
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
    MappedDictionary dictionary =
        open(
            directory,
            metadata.parts().size() > Dictionary.BUILT_IN_PART_COUNT
                ? writer.finishFile(metadata, DataFile.MAX_FORMAT_VERSION)
                : writer.finishFile(metadata));
    try {
      dictionary.verifyIndexes(tasks);
      directory.getDisk().syncDirectory(StoreDirectory.PATH);
    } catch (IOException | RuntimeException e) {
      dictionary.file().discard();
      throw e;
    }
    return dictionary;
  }

  void verifyIndexes(ParallelTasks tasks) throws IOException {
    for (MappedGroup part : parts) {
      part.verifyIndexes(isOrdered, tasks);
    }
  }
}
