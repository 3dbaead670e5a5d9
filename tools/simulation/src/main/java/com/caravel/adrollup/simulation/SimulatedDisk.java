package com.caravel.adrollup.simulation;

import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.MappedFile;
import com.caravel.adrollup.transport.UnreadableFileException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An in-memory disk that keeps no more than {@link Disk} promises. Thread-safe. */
public final class SimulatedDisk implements Disk {
  public static final long DEFAULT_TOTAL_BYTES = 1L << 40;

  /** A change of directory entries that a power cut may undo. */
  private record EntryChange(String directory, Consumer<Map<String, SimulatedFile>> action) {}

  private record Mapping(MemorySegment segment) implements MappedFile {
    @Override
    public void close() {}
  }

  private record TemporaryMapping(MemorySegment segment, Arena arena) implements MappedFile {
    @Override
    public void close() {
      arena.close();
    }
  }

  private final SplittableRandom random;
  private final NavigableMap<String, SimulatedFile> files = new TreeMap<>();
  private final Map<String, SimulatedFile> durableFiles = new TreeMap<>();
  private final Set<String> directories = new TreeSet<>(List.of(""));
  private final List<EntryChange> unsyncedChanges = new ArrayList<>();
  private volatile LongSupplier writeDelaySupplier = () -> 0;
  private final List<SimulatedFile> filesWithDamagedInode = new ArrayList<>();
  private long totalBytes = DEFAULT_TOTAL_BYTES;
  private long foreignBytes;
  private long readBytes;
  private long remainingOpenCount = Long.MAX_VALUE;
  private boolean failNextSync;
  private @Nullable Runnable crashAction;
  private int operationsBeforeCrash;
  private boolean crashed;

  public SimulatedDisk(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Loses a random subset of the unsynced directory changes, and tears unsynced writes. */
  public synchronized void cutPower() {
    for (EntryChange change : unsyncedChanges) {
      if (random.nextBoolean()) {
        change.action().accept(durableFiles);
      }
    }
    unsyncedChanges.clear();
    files.clear();
    files.putAll(durableFiles);
    files.values().forEach(file -> file.cutPower(random));
  }

  /** Returns a durable copy of the present contents. */
  public synchronized SimulatedDisk copy() {
    SimulatedDisk copy = new SimulatedDisk(random.nextLong());
    files.forEach((path, file) -> copy.files.put(path, file.copy()));
    copy.durableFiles.putAll(copy.files);
    copy.directories.addAll(directories);
    return copy;
  }

  /** Sets the capacity. An append beyond it writes what fits and fails. */
  public synchronized void setTotalBytes(long totalBytes) {
    this.totalBytes = totalBytes;
  }

  /** Sets whether the next file sync fails and drops that file's unsynced bytes. */
  public synchronized void setFailNextSync(boolean failNextSync) {
    this.failNextSync = failNextSync;
  }

  /**
   * Lets operationCount more writes, syncs or directory changes succeed, and runs action, which
   * must end the process, in place of the next one. This interrupts a worker task in the middle.
   */
  public synchronized void scheduleCrash(int operationCount, Runnable action) {
    operationsBeforeCrash = operationCount;
    crashAction = action;
  }

  public synchronized void cancelCrash() {
    crashAction = null;
  }

  /** Returns, for each file that is certain to survive a power cut, its synced bytes. */
  public synchronized Map<String, ByteBuffer> getDurableContents() {
    Map<String, ByteBuffer> contents = new TreeMap<>();
    durableFiles.forEach((path, file) -> contents.put(path, file.getSyncedBytes()));
    return contents;
  }

  public synchronized void flipBit(String path, long bitIndex) throws IOException {
    getFile(path).flipBit(bitIndex);
  }

  /** Sets whether reads of the present file at path fail. Its mappings are not affected. */
  public synchronized void setUnreadable(String path, boolean unreadable) throws IOException {
    getFile(path).setUnreadable(unreadable);
  }

  /** Makes every later open of the present file at path fail with EIO. */
  public synchronized void damageInode(String path) throws IOException {
    filesWithDamagedInode.add(getFile(path));
  }

  /** Sets how many more operations that need a new file descriptor succeed. */
  public synchronized void setRemainingOpenCount(long openCount) {
    remainingOpenCount = openCount;
  }

  /** Removes a file permanently, as an operator's mistake or a file system repair would. */
  public synchronized void loseFile(String path) throws IOException {
    durableFiles.values().remove(getFile(path));
    files.remove(path);
    unsyncedChanges.add(new EntryChange(Disk.getParent(path), entries -> entries.remove(path)));
  }

  /** Returns the paths of the files that still contain a bit that {@link #flipBit} changed. */
  public synchronized List<String> listCorruptFiles() {
    return files.entrySet().stream()
        .filter(entry -> entry.getValue().hasFlippedBit())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the bytes that have been read, other than through mappings. */
  public synchronized long getReadBytes() {
    return readBytes;
  }

  /** Returns the size of every file, by path in ascending order. */
  public synchronized Map<String, Integer> getFileSizes() {
    Map<String, Integer> sizes = new TreeMap<>();
    files.forEach((path, file) -> sizes.put(path, file.getSize()));
    return sizes;
  }

  @Override
  public synchronized DiskFile create(String path) throws IOException {
    countOpen(path);
    if (!directories.contains(Disk.getParent(path))) {
      throw new NoSuchFileException(path);
    }
    SimulatedFile file = new SimulatedFile();
    changeEntries(path, entries -> entries.put(path, file));
    return new Handle(path, file);
  }

  @Override
  public synchronized DiskFile open(String path) throws IOException {
    countOpen(path);
    if (filesWithDamagedInode.contains(getFile(path))) {
      throw new FileSystemException(path, null, "Input/output error");
    }
    return new Handle(path, getFile(path));
  }

  @Override
  public synchronized MappedFile map(String path) throws IOException {
    countOpen(path);
    return new Mapping(getFile(path).asSegment());
  }

  @Override
  public synchronized MappedFile mapTemporary(String path, long byteCount) throws IOException {
    countOpen(path);
    if (byteCount > getUsableBytes()) {
      throw new FileSystemException(path, null, "No space left on device");
    }
    Arena arena = Arena.ofShared();
    return new TemporaryMapping(arena.allocate(byteCount, Long.BYTES), arena);
  }

  @Override
  public synchronized List<String> list(String directory) {
    return Stream.concat(files.keySet().stream(), directories.stream())
        .filter(path -> !path.isEmpty() && Disk.getParent(path).equals(directory))
        .map(path -> path.substring(path.lastIndexOf('/') + 1))
        .sorted()
        .toList();
  }

  @Override
  public synchronized boolean exists(String path) {
    return files.containsKey(path) || directories.contains(path);
  }

  @Override
  public synchronized void delete(String path) throws IOException {
    if (files.containsKey(path)) {
      changeEntries(path, entries -> entries.remove(path));
    } else if (directories.contains(path)) {
      if (!list(path).isEmpty()) {
        throw new DirectoryNotEmptyException(path);
      }
      syncDirectory(path);
      directories.remove(path);
    }
  }

  @Override
  public synchronized void rename(String sourcePath, String targetPath) throws IOException {
    SimulatedFile file = getFile(sourcePath);
    changeEntries(
        targetPath,
        entries -> {
          entries.values().remove(file);
          entries.put(targetPath, file);
        });
  }

  @Override
  public synchronized void createDirectory(String directory) {
    if (directories.add(directory)) {
      createDirectory(Disk.getParent(directory));
    }
  }

  @Override
  public synchronized void syncDirectory(String directory) throws IOException {
    countOpen(directory);
    checkForCrash();
    Predicate<EntryChange> inDirectory = change -> change.directory().equals(directory);
    unsyncedChanges.stream()
        .filter(inDirectory)
        .forEach(change -> change.action().accept(durableFiles));
    unsyncedChanges.removeIf(inDirectory);
  }

  @Override
  public synchronized long getUsableBytes() {
    return Math.max(
        0,
        totalBytes
            - foreignBytes
            - files.values().stream().mapToLong(SimulatedFile::getSize).sum());
  }

  @Override
  public long getWriteDelayMs() {
    return writeDelaySupplier.getAsLong();
  }

  /** Sets the space that files of other programs take. */
  public synchronized void setForeignBytes(long byteCount) {
    foreignBytes = byteCount;
  }

  void setWriteDelaySupplier(LongSupplier writeDelaySupplier) {
    this.writeDelaySupplier = writeDelaySupplier;
  }

  @Override
  public synchronized long getTotalBytes() {
    return totalBytes;
  }

  synchronized void resetAfterCrash() {
    crashed = false;
    crashAction = null;
  }

  /** Precedes every modification, so that the rest of an interrupted task changes nothing. */
  private void checkForCrash() throws IOException {
    Runnable action = crashAction;
    if (action != null && operationsBeforeCrash-- == 0) {
      crashAction = null;
      crashed = true;
      action.run();
    }
    if (crashed) {
      throw new InjectedDiskException("The process has crashed");
    }
  }

  private void countOpen(String path) throws FileSystemException {
    if (remainingOpenCount == 0) {
      throw new FileSystemException(path, null, "Too many open files");
    }
    remainingOpenCount--;
  }

  private void changeEntries(String path, Consumer<Map<String, SimulatedFile>> action)
      throws IOException {
    checkForCrash();
    action.accept(files);
    unsyncedChanges.add(new EntryChange(Disk.getParent(path), action));
  }

  private SimulatedFile getFile(String path) throws NoSuchFileException {
    SimulatedFile file = files.get(path);
    if (file == null) {
      throw new NoSuchFileException(path);
    }
    return file;
  }

  private final class Handle implements DiskFile {
    private final String path;
    private final SimulatedFile file;

    Handle(String path, SimulatedFile file) {
      this.path = path;
      this.file = file;
    }

    @Override
    public void append(ByteBuffer source) throws IOException {
      synchronized (SimulatedDisk.this) {
        checkForCrash();
        file.append(source, (int) Math.min(source.remaining(), getUsableBytes()));
      }
      if (source.hasRemaining()) {
        throw new InjectedDiskException("No space left on device");
      }
    }

    @Override
    public void read(long position, ByteBuffer target) throws IOException {
      synchronized (SimulatedDisk.this) {
        if (file.isUnreadable()) {
          throw new UnreadableFileException(path, new InjectedDiskException("Input/output error"));
        }
        readBytes += target.remaining();
        file.read(position, target);
      }
    }

    @Override
    public long size() {
      synchronized (SimulatedDisk.this) {
        return file.getSize();
      }
    }

    @Override
    public void sync() throws IOException {
      synchronized (SimulatedDisk.this) {
        checkForCrash();
        if (failNextSync) {
          failNextSync = false;
          file.dropUnsyncedBytes();
          throw new InjectedDiskException("Input/output error");
        }
        file.sync();
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      synchronized (SimulatedDisk.this) {
        checkForCrash();
        file.truncate(size);
      }
    }

    @Override
    public void close() {}
  }
}
