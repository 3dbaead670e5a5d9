package com.caravel.adrollup.store.version;

import com.caravel.adrollup.store.SealedDay;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.cube.CubeFile;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.rollup.RollupFile;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.SummaryFile;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.StateFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The stored form of {@link Contents}. Replacing its file commits a flush or compaction. */
public record Manifest(
    Progress progress, List<FileEntry> dictionaries, List<PartitionEntry> partitions) {
  public static final Manifest EMPTY = new Manifest(Progress.EMPTY, List.of(), List.of());

  static final String FILE_NAME = "manifest";

  /**
   * Version 2 has the JSON of version 1, but can name files that 0.1.0 would discard as corrupt.
   * Version 3 adds sealed days.
   */
  private static final int FORMAT_VERSION = 3;

  public static final StateFile<Manifest> FILE =
      new StateFile<>(StoreDirectory.getPath(FILE_NAME), FORMAT_VERSION, Manifest.class);

  /** The files of a {@link Partition}; dictionaryIndex is a position in the manifest's list. */
  public record PartitionEntry(
      long dayStartMs,
      int dictionaryIndex,
      List<FileEntry> segments,
      @Nullable FileEntry rollups,
      int purgedCount,
      boolean sealed) {
    /** Returns the files without the dictionary. */
    public List<FileEntry> listFiles() {
      return Stream.concat(segments.stream(), Stream.ofNullable(rollups)).toList();
    }

    /** Returns a partition of newSegments that has no cube, and so is not sealed. */
    public PartitionEntry withSegmentsOnly(List<FileEntry> newSegments) {
      return new PartitionEntry(
          dayStartMs, dictionaryIndex, newSegments, null, purgedCount, /* sealed= */ false);
    }

    /**
     * Opens the files, each with one reference for the caller, and first passes each to listener.
     */
    Partition openFiles(
        StoreDirectory directory, Dictionary dictionary, Consumer<FileEntry> listener)
        throws IOException {
      List<Segment> opened = new ArrayList<>();
      try {
        for (FileEntry entry : segments) {
          listener.accept(entry);
          opened.add(Segment.open(directory, entry, dictionary));
        }
        SummaryFile summary = null;
        if (rollups != null) {
          listener.accept(rollups);
          summary =
              rollups.name().endsWith(CubeFile.EXTENSION)
                  ? CubeFile.open(directory, rollups, dictionary)
                  : RollupFile.open(directory, rollups, dictionary);
        }
        return new Partition(List.copyOf(opened), summary, purgedCount, sealed);
      } catch (IOException e) {
        opened.forEach(segment -> segment.getFile().release());
        throw e;
      }
    }

    PartitionEntry withDictionaryIndex(int newIndex) {
      return new PartitionEntry(dayStartMs, newIndex, segments, rollups, purgedCount, sealed);
    }
  }

  public static Manifest describeContents(Contents contents) {
    List<Dictionary> generations =
        contents.dictionaries().stream().map(DictionaryFile::dictionary).toList();
    List<PartitionEntry> entries = new ArrayList<>();
    for (Partition partition : contents.partitions()) {
      SummaryFile rollups = partition.rollups();
      entries.add(
          new PartitionEntry(
              partition.getDayStartMs(),
              generations.indexOf(partition.getDictionary()),
              partition.segments().stream().map(segment -> segment.getFile().getEntry()).toList(),
              rollups == null ? null : rollups.getFile().getEntry(),
              partition.purgedCount(),
              partition.isSealed()));
    }
    return new Manifest(
        contents.progress(),
        contents.dictionaries().stream().map(DictionaryFile::entry).toList(),
        entries);
  }

  /** Returns a manifest of day alone, without progress. */
  public static Manifest describeSealedDay(SealedDay day, int purgedCount) {
    return new Manifest(
        Progress.EMPTY,
        List.of(day.dictionary()),
        List.of(
            new PartitionEntry(
                day.dayStartMs(), 0, day.segments(), day.cube(), purgedCount, /* sealed= */ true)));
  }

  /** Reads one of {@link #listFiles} completely, and throws unless its checksums are right. */
  public static void verifyFile(Disk disk, FileEntry entry) throws IOException {
    if (entry.name().endsWith(DictionaryFile.EXTENSION)) {
      DictionaryFile.verifyFile(disk, entry);
    } else {
      DataFile.verifyFile(disk, entry);
    }
  }

  /** Returns the dictionary files, then the other files from oldest to newest. */
  public List<FileEntry> listFiles() {
    List<FileEntry> files = new ArrayList<>(dictionaries);
    partitions.forEach(partition -> files.addAll(partition.listFiles()));
    return files;
  }

  public Set<String> listFileNames() {
    return listFiles().stream()
        .map(FileEntry::name)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** Returns the starts of the UTC days that have partitions, ascending. */
  public Set<Long> listDays() {
    return partitions.stream()
        .map(PartitionEntry::dayStartMs)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  public Manifest mapPartitions(UnaryOperator<PartitionEntry> mapping) {
    return new Manifest(progress, dictionaries, partitions.stream().map(mapping).toList());
  }

  public Manifest renameFiles(UnaryOperator<FileEntry> renaming) {
    List<PartitionEntry> renamed = new ArrayList<>();
    for (PartitionEntry partition : partitions) {
      renamed.add(
          new PartitionEntry(
              partition.dayStartMs,
              partition.dictionaryIndex,
              partition.segments.stream().map(renaming).toList(),
              partition.rollups == null ? null : renaming.apply(partition.rollups),
              partition.purgedCount,
              partition.sealed));
    }
    return new Manifest(progress, dictionaries.stream().map(renaming).toList(), renamed);
  }

  /**
   * Returns the partitions whose UTC day's start meets condition, and the dictionaries they use.
   */
  public Manifest selectDays(LongPredicate condition) {
    return selectPartitions(partition -> condition.test(partition.dayStartMs));
  }

  /** Returns the partitions that meet condition, and the dictionaries they use. */
  public Manifest selectPartitions(Predicate<PartitionEntry> condition) {
    List<PartitionEntry> selected = partitions.stream().filter(condition).toList();
    List<Integer> usedIndexes =
        selected.stream().map(PartitionEntry::dictionaryIndex).distinct().sorted().toList();
    return new Manifest(
        progress,
        usedIndexes.stream().map(dictionaries::get).toList(),
        selected.stream()
            .map(
                partition ->
                    partition.withDictionaryIndex(usedIndexes.indexOf(partition.dictionaryIndex)))
            .toList());
  }

  /**
   * Returns this manifest with the dictionaries and partitions of other before its own. If both
   * name a dictionary, this one's entry applies.
   */
  public Manifest prependFiles(Manifest other) {
    if (other.partitions.isEmpty()) {
      return this;
    }
    Set<String> ownNames = dictionaries.stream().map(FileEntry::name).collect(Collectors.toSet());
    List<FileEntry> united =
        Stream.concat(
                other.dictionaries.stream().filter(file -> !ownNames.contains(file.name())),
                dictionaries.stream())
            .toList();
    Map<String, Integer> indexesByName = new HashMap<>();
    united.forEach(file -> indexesByName.put(file.name(), indexesByName.size()));
    List<PartitionEntry> renumbered = new ArrayList<>();
    for (Manifest part : List.of(other, this)) {
      for (PartitionEntry partition : part.partitions) {
        renumbered.add(
            partition.withDictionaryIndex(
                Objects.requireNonNull(
                    indexesByName.get(part.dictionaries.get(partition.dictionaryIndex).name()))));
      }
    }
    return new Manifest(progress, united, renumbered);
  }

  /** Opens the files. The caller has one reference to each but the dictionaries. */
  public Contents openFiles(StoreDirectory directory) throws IOException {
    List<DictionaryFile> generations = DictionaryFile.openAll(directory, dictionaries);
    List<Partition> opened = new ArrayList<>();
    try {
      for (PartitionEntry partition : partitions) {
        opened.add(
            partition.openFiles(
                directory, generations.get(partition.dictionaryIndex).dictionary(), _ -> {}));
      }
    } catch (IOException e) {

      Partition.listFiles(opened).forEach(DataFile::release);
      generations.forEach(DictionaryFile::closeIfUnused);
      throw e;
    }
    return new Contents(progress, generations, opened);
  }
}
