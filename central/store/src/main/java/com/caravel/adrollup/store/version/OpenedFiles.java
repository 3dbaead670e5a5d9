package com.caravel.adrollup.store.version;

import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.version.Manifest.PartitionEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The result of opening a manifest whose files may be corrupt.
 *
 * @param contents the partitions that could be opened. {@link #releaseFiles} must follow
 * @param unopened the others
 * @param problemsByFile what opening has found, by file name
 */
public record OpenedFiles(
    Contents contents, Manifest unopened, Map<String, String> problemsByFile) {
  /**
   * Opens each partition of manifest that has no corrupt file. Blocks.
   *
   * @param corruptNames the files that are known to be corrupt
   * @param openDictionaries dictionaries to use instead of opening their files again
   */
  public static OpenedFiles openIntact(
      StoreDirectory directory,
      Manifest manifest,
      Set<String> corruptNames,
      List<DictionaryFile> openDictionaries)
      throws IOException {
    Map<String, String> problemsByFile = new TreeMap<>();
    Map<String, DictionaryFile> openByName = new HashMap<>();
    openDictionaries.forEach(file -> openByName.put(file.entry().name(), file));
    Map<Integer, DictionaryFile> dictionariesByIndex = new TreeMap<>();
    List<Partition> partitions = new ArrayList<>();
    Set<PartitionEntry> unopened = new HashSet<>(manifest.partitions());
    try {
      for (int index = 0; index < manifest.dictionaries().size(); index++) {
        FileEntry entry = manifest.dictionaries().get(index);
        DictionaryFile file = openByName.get(entry.name());
        try {
          if (file == null && !corruptNames.contains(entry.name())) {
            file = DictionaryFile.openGeneration(directory, manifest.dictionaries(), index);
          }
        } catch (IOException e) {
          problemsByFile.put(entry.name(), Recovery.describeCorruption(e));
        }
        if (file != null) {
          file.retain();
          dictionariesByIndex.put(index, file);
        }
      }
      for (PartitionEntry entry : manifest.partitions()) {
        DictionaryFile dictionary = dictionariesByIndex.get(entry.dictionaryIndex());
        if (dictionary != null
            && entry.listFiles().stream().map(FileEntry::name).noneMatch(corruptNames::contains)) {
          List<FileEntry> attempted = new ArrayList<>();
          try {
            partitions.add(entry.openFiles(directory, dictionary.dictionary(), attempted::add));
            unopened.remove(entry);
          } catch (IOException e) {
            problemsByFile.put(attempted.getLast().name(), Recovery.describeCorruption(e));
          }
        }
      }
    } catch (IOException | RuntimeException e) {
      Partition.listFiles(partitions).forEach(DataFile::release);
      dictionariesByIndex.values().forEach(DictionaryFile::release);
      throw e;
    }
    return new OpenedFiles(
        new Contents(manifest.progress(), List.copyOf(dictionariesByIndex.values()), partitions),
        manifest.selectPartitions(unopened::contains),
        problemsByFile);
  }

  /** Drops the reference that opening has taken to each file. */
  public void releaseFiles() {
    Partition.listFiles(contents.partitions()).forEach(DataFile::release);
    contents.dictionaries().forEach(DictionaryFile::release);
  }
}
