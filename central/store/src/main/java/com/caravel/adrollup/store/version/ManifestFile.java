package com.caravel.adrollup.store.version;

import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.version.Manifest.PartitionEntry;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.UnreadableFileException;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a {@link Manifest} in two parts, so that a commit does not write years of days again. The
 * <i>history</i> has the partitions that rarely change. It alternates between two files, and the
 * file {@code manifest} has the other partitions and the history's number. Each has a duplicate.
 * Calls block, and must not overlap.
 */
public final class ManifestFile {
  /** Starts the names of the two history files. */
  static final String HISTORY_PREFIX = "history-";

  /**
   * An empty file that is created after the first manifest. It distinguishes a lost manifest from
   * an interrupted first flush, whose files are deleted.
   */
  static final String MARKER_NAME = "committed";

  private static final String MARKER_PATH = StoreDirectory.getPath(MARKER_NAME);

  private static final Logger LOG = LoggerFactory.getLogger(ManifestFile.class);

  private final Disk disk;
  private long historyNumber;
  private boolean hasMarker;

  /** What the history describes; null if it has not been written since the start. */
  private @Nullable Contents history;

  private Set<String> historyNames = Set.of();
  private Set<String> mainNames = Set.of();

  /** The JSON of either file. That of a whole manifest reads as a part with historyNumber 0. */
  record Part(
      Progress progress,
      List<FileEntry> dictionaries,
      List<PartitionEntry> partitions,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long historyNumber) {
    static Part of(Manifest manifest, long historyNumber) {
      return new Part(
          manifest.progress(), manifest.dictionaries(), manifest.partitions(), historyNumber);
    }

    Manifest toManifest() {
      return new Manifest(progress, dictionaries, partitions);
    }
  }

  public ManifestFile(Disk disk) {
    this.disk = disk;
  }

  /**
   * Returns the stored manifest, or {@link #salvageSealedDays} if none is known to have existed.
   */
  public Manifest readManifest() throws IOException {
    Part main = getFile(Manifest.FILE_NAME).readValue();
    hasMarker = disk.exists(MARKER_PATH);
    if (main == null) {
      if (hasMarker) {
        throw new NoSuchFileException(Manifest.FILE.path());
      }
      return salvageSealedDays();
    }
    Manifest older = main.historyNumber() == 0 ? Manifest.EMPTY : readHistory(main.historyNumber());
    createMarker();
    historyNumber = main.historyNumber();
    historyNames = older.listFileNames();
    mainNames = main.toManifest().listFileNames();
    return main.toManifest().prependFiles(older);
  }

  /**
   * Durably replaces the manifest, and returns the names of the files that only the previous one
   * has. After a failure, either may be on the disk, so the next call must have the same arguments.
   *
   * @param unopened further partitions, whose files cannot be opened
   */
  public Set<String> writeManifest(Contents contents, Manifest unopened) throws IOException {
    Contents newHistory = contents.selectHistory();
    Set<String> newHistoryNames = historyNames;
    Set<String> unusedNames = new LinkedHashSet<>(mainNames);
    long newNumber = historyNumber;
    if (!newHistory.equals(history)) {
      Manifest older = Manifest.describeContents(newHistory);
      newHistoryNames = older.listFileNames();
      unusedNames.addAll(historyNames);
      newNumber = older.partitions().isEmpty() ? 0 : historyNumber + 1;
      if (newNumber > 0) {
        getHistoryFile(newNumber).writeValue(Part.of(older, newNumber));
      }
    }
    Manifest main = Manifest.describeContents(contents.removeHistory()).prependFiles(unopened);
    getFile(Manifest.FILE_NAME).writeValue(Part.of(main, newNumber));
    createMarker();
    history = newHistory;
    historyNumber = newNumber;
    historyNames = newHistoryNames;
    mainNames = main.listFileNames();
    unusedNames.removeIf(name -> mainNames.contains(name) || historyNames.contains(name));
    return unusedNames;
  }

  /**
   * Returns, without any coverage, the sealed partitions of the newest readable history whose files
   * exist. Each is a set of saved events by itself, so the repair of a lost manifest need not copy
   * it.
   */
  Manifest salvageSealedDays() throws IOException {
    Part newest = Part.of(Manifest.EMPTY, 0);
    for (int number = 0; number < 2; number++) {
      try {
        Part part = getHistoryFile(number).readValue();
        newest = part != null && part.historyNumber() > newest.historyNumber() ? part : newest;
      } catch (CorruptFileException | UnreadableFileException e) {
        LOG.warn("Ignoring a history of the manifest: {}", e.getMessage());
      }
    }
    Set<String> names = Set.copyOf(disk.list(StoreDirectory.PATH));
    Manifest older = new Manifest(Progress.EMPTY, newest.dictionaries(), newest.partitions());
    Manifest sealed =
        older.selectPartitions(
            partition ->
                partition.sealed()
                    && !partition.segments().isEmpty()
                    && names.contains(older.dictionaries().get(partition.dictionaryIndex()).name())
                    && partition.listFiles().stream()
                        .allMatch(file -> names.contains(file.name())));
    historyNumber = newest.historyNumber();
    historyNames = sealed.listFileNames();
    return sealed;
  }

  /** Makes each file equal to its duplicate. It must precede the deletion of unused files. */
  void repairFiles() throws IOException {
    getFile(Manifest.FILE_NAME).repairFiles();
    if (historyNumber > 0) {
      getHistoryFile(historyNumber).repairFiles();
    }
  }

  /** The manifest must be durable. After a failure, as on a full disk, the next commit retries. */
  private void createMarker() {
    if (!hasMarker) {
      try {
        disk.create(MARKER_PATH).close();
        disk.syncDirectory(StoreDirectory.PATH);
        hasMarker = true;
      } catch (IOException e) {
        LOG.warn("Cannot create path={}: {}", MARKER_PATH, e.toString());
      }
    }
  }

  private Manifest readHistory(long number) throws IOException {
    DuplicatedStateFile<Part> file = getHistoryFile(number);
    Part part = file.readValue();
    if (part == null) {
      throw new NoSuchFileException(file.getPath());
    }
    if (part.historyNumber() != number) {
      throw new CorruptFileException(
          file.getPath(), "historyNumber=%d, expected %d".formatted(part.historyNumber(), number));
    }
    return part.toManifest();
  }

  private DuplicatedStateFile<Part> getHistoryFile(long number) {
    return getFile(HISTORY_PREFIX + number % 2);
  }

  private DuplicatedStateFile<Part> getFile(String name) {
    return new DuplicatedStateFile<>(disk, name, Manifest.FILE.formatVersion(), Part.class);
  }
}
