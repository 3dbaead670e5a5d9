package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.file.ParallelTasks;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.MappedFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A dictionary and the file that a manifest names for it: a {@link MappedDictionary}, or the
 * durable prefix of a {@link DictionaryLog}. Thread-safe.
 *
 * <p>A new instance has no reference. It stays mapped until its last one is released, so call
 * {@link #closeIfUnused} on one that may never get any.
 */
public final class DictionaryFile {
  /** The extension of a log, which grows under one name. */
  public static final String EXTENSION = ".dictionary";

  public static final String IMMUTABLE_EXTENSION = ".values";

  private static final Logger LOG = LoggerFactory.getLogger(DictionaryFile.class);

  /** The current generation and one that awaits its conversion fit in direct memory. */
  private static final int MAX_LOADED_LOG_COUNT = 2;

  private final Dictionary dictionary;
  private final FileEntry entry;

  /** The number of tuples in a log's prefix, by part index. */
  private final List<Integer> tupleCounts;

  private final @Nullable LogMapping logMapping;
  private final AtomicInteger referenceCount = new AtomicInteger();
  private final AtomicBoolean isClosed = new AtomicBoolean();

  private record LogMapping(StoreDirectory directory, MappedFile file) {}

  private DictionaryFile(
      Dictionary dictionary,
      FileEntry entry,
      List<Integer> tupleCounts,
      @Nullable LogMapping logMapping) {
    this.dictionary = dictionary;
    this.entry = entry;
    this.tupleCounts = tupleCounts;
    this.logMapping = logMapping;
  }

  /** Returns the empty log of a new dictionary. The first append creates the file. */
  public static DictionaryFile createEmpty(StoreDirectory directory, Dictionary dictionary) {
    return new DictionaryFile(
        dictionary,
        new FileEntry(directory.createFileName(EXTENSION), 0),
        Collections.nCopies(Dictionary.BUILT_IN_PART_COUNT, 0),
        null);
  }

  /** Returns the file of a dictionary that is immutable. */
  public static DictionaryFile ofImmutable(Dictionary dictionary) {
    return new DictionaryFile(
        dictionary, dictionary.getMapped().file().getEntry(), List.of(), null);
  }

  /** Maps an immutable file, or loads a log into memory. Blocks. */
  public static DictionaryFile open(StoreDirectory directory, FileEntry entry) throws IOException {
    if (!isLog(entry)) {
      return ofImmutable(new Dictionary(MappedDictionary.open(directory, entry)));
    }
    Dictionary dictionary =
        DictionaryLog.loadTuples(directory.getDisk(), entry, createTasks(directory));
    return ofLog(directory, dictionary, entry, countTuples(dictionary));
  }

  /**
   * Opens one of a manifest's entries. Of its logs, all but the newest few are converted at once,
   * as they might not fit in memory together. Only earlier releases wrote that many.
   */
  public static DictionaryFile openGeneration(
      StoreDirectory directory, List<FileEntry> entries, int index) throws IOException {
    DictionaryFile file = open(directory, entries.get(index));
    if (file.isLog()
        && entries.stream().skip(index).filter(DictionaryFile::isLog).count()
            > MAX_LOADED_LOG_COUNT) {
      file.freeDirectMemory(directory);
    }
    return file;
  }

  /** Opens the files of a manifest. */
  public static List<DictionaryFile> openAll(StoreDirectory directory, List<FileEntry> entries)
      throws IOException {
    List<DictionaryFile> files = new ArrayList<>();

    try {
      for (int index = 0; index < entries.size(); index++) {
        files.add(openGeneration(directory, entries, index));
      }
    } catch (IOException | RuntimeException e) {
      files.forEach(DictionaryFile::closeIfUnused);
      throw e;
    }
    return files;
  }

  /** Reads the prefix of a log and throws unless every checksum is right. */
  public static void verifyFile(Disk disk, FileEntry entry) throws IOException {
    DictionaryLog.verifyChunks(disk, entry);
  }

  public Dictionary dictionary() {
    return dictionary;
  }

  public FileEntry entry() {
    return entry;
  }

  /** Returns whether the file is a log. Its dictionary may have become immutable since. */
  public boolean isLog() {
    return isLog(entry);
  }

  /**
   * Returns a durable file with all tuples of the dictionary: its immutable file if it has one, and
   * else this log after an append. Blocks.
   */
  public DictionaryFile saveNewTuples(StoreDirectory directory) throws IOException {
    if (dictionary.isImmutable()) {
      return ofImmutable(dictionary);
    }
    List<Integer> newCounts = countTuples(dictionary);
    return newCounts.equals(tupleCounts)
        ? this
        : ofLog(
            directory,
            dictionary,
            DictionaryLog.appendTuples(
                directory.getDisk(), entry, dictionary, tupleCounts, newCounts),
            newCounts);
  }

  /** Returns the file's bytes, which a reference keeps readable after its deletion. */
  public ByteSource getSource() {
    return logMapping == null
        ? dictionary.getMapped().file().getSource()
        : new ByteSource(
            StoreDirectory.getPath(entry.name()), logMapping.file().segment(), _ -> {});
  }

  public void retain() {
    referenceCount.incrementAndGet();
    dictionary.retain();
  }

  public void release() {
    if (referenceCount.decrementAndGet() == 0 && logMapping != null && !isClosed.getAndSet(true)) {
      logMapping.directory().runLater(logMapping.file()::close);
    }
    dictionary.release();
  }

  /** Unmaps the file unless it has a reference. */
  public void closeIfUnused() {
    retain();
    release();
  }

  private void freeDirectMemory(StoreDirectory directory) throws IOException {
    try {
      dictionary.makeImmutable(directory, createTasks(directory));
    } catch (IOException e) {
      dictionary.compressInMemory(directory, createTasks(directory));
      LOG.warn(
          "A dictionary of {} bytes stays in memory until it can be converted: {}",
          dictionary.getMemoryBytes(),
          e.toString());
    }
  }

  public static boolean isLog(FileEntry entry) {
    return entry.name().endsWith(EXTENSION);
  }

  private static DictionaryFile ofLog(
      StoreDirectory directory, Dictionary dictionary, FileEntry entry, List<Integer> tupleCounts)
      throws IOException {
    return new DictionaryFile(
        dictionary,
        entry,
        tupleCounts,
        new LogMapping(directory, directory.getDisk().map(StoreDirectory.getPath(entry.name()))));
  }

  private static ParallelTasks createTasks(StoreDirectory directory) {
    return ParallelTasks.withAllThreads(directory.environment().loop(), () -> {});
  }

  private static List<Integer> countTuples(Dictionary dictionary) {
    return IntStream.range(0, dictionary.getPartCount())
        .mapToObj(partIndex -> dictionary.getPart(partIndex).getTupleCount())
        .toList();
  }
}
