package com.caravel.adrollup.transport.system;

import com.caravel.adrollup.transport.Clock;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.MappedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** A directory of the local file system. */
public final class LocalDisk implements Disk {
  private static final OpenOption DIRECT_OPTION = findDirectOption();
  private static final int ZERO_BLOCK_BYTES = 1 << 16;

  private record Mapping(MemorySegment segment, Arena arena) implements MappedFile {
    @Override
    public void close() {
      arena.close();
    }
  }

  private final Path root;
  private final int blockBytes;
  private final PendingWrites writes = new PendingWrites(Clock.SYSTEM::getMonotonicMs);

  /** Opens root, creating it durably if it does not exist. */
  public LocalDisk(Path root) throws IOException {
    this.root = root.toAbsolutePath().normalize();
    createDurably(this.root);
    blockBytes = readBlockBytes(this.root);
  }

  @Override
  public DiskFile create(String path) throws IOException {
    return new LocalFile(writes, path, createChannel(path));
  }

  private FileChannel createChannel(String path) throws IOException {
    // Unlinking leaves mappings and open handles of the previous file intact; truncating would not.
    delete(path);
    return writes.callWrite(
        0,
        () ->
            FileChannel.open(
                resolvePath(path),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE));
  }

  @Override
  public DiskFile open(String path) throws IOException {
    return new LocalFile(
        writes,
        path,
        writes.callWrite(
            0,
            () ->
                FileChannel.open(
                    resolvePath(path), StandardOpenOption.READ, StandardOpenOption.WRITE)));
  }

  @Override
  public DiskFile openUncached(String path) throws IOException {
    try {
      return blockBytes == 0
          ? openReadOnly(path)
          : new LocalFile(writes, path, openChannel(path, DIRECT_OPTION), blockBytes);
    } catch (IOException | UnsupportedOperationException e) {
      // Not every file system has direct I/O. Any other failure recurs here.
      return openReadOnly(path);
    }
  }

  /** Ignores interrupts, as reads of the mapping do, and keeps the thread's interrupt status. */
  @Override
  public MappedFile map(String path) throws IOException {
    boolean wasInterrupted = false;
    try {
      while (true) {
        try {
          return mapInterruptibly(path);
        } catch (ClosedByInterruptException _) {
          wasInterrupted |= Thread.interrupted();
        }
      }
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private MappedFile mapInterruptibly(String path) throws IOException {
    try (FileChannel channel = openChannel(path)) {
      Arena arena = Arena.ofShared();
      return new Mapping(
          channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena), arena);
    }
  }

  @Override
  public MappedFile mapTemporary(String path, long byteCount) throws IOException {
    try (FileChannel channel = createChannel(path)) {
      delete(path);
      // A write to a hole of a mapped file would fault on a full disk, instead of throwing.
      ByteBuffer zeros = ByteBuffer.allocate(ZERO_BLOCK_BYTES);
      for (long position = 0; position < byteCount; ) {
        zeros.clear().limit((int) Math.min(ZERO_BLOCK_BYTES, byteCount - position));
        position += writes.callWrite(0, () -> channel.write(zeros));
      }
      Arena arena = Arena.ofShared();
      return new Mapping(channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, arena), arena);
    }
  }

  @Override
  public List<String> list(String directory) throws IOException {
    try (Stream<Path> entries = Files.list(resolvePath(directory))) {
      return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
    } catch (NoSuchFileException e) {
      return List.of();
    }
  }

  @Override
  public boolean exists(String path) {
    // Files.exists also returns false after an I/O error, and callers would start with empty state.
    try {
      root.getFileSystem().provider().checkAccess(resolvePath(path));
      return true;
    } catch (NoSuchFileException e) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Needs no write access, so that backups and the archive can be on a read-only file system. */
  public DiskFile openReadOnly(String path) throws IOException {
    return new LocalFile(writes, path, openChannel(path));
  }

  private FileChannel openChannel(String path, OpenOption... options) throws IOException {
    return writes.callRead(() -> FileChannel.open(resolvePath(path), options));
  }

  @Override
  public byte[] readAll(String path) throws IOException {
    try (DiskFile file = openReadOnly(path)) {
      return file.readAll();
    }
  }

  @Override
  public void delete(String path) throws IOException {
    writes.runWrite(0, () -> Files.deleteIfExists(resolvePath(path)));
  }

  @Override
  public void rename(String sourcePath, String targetPath) throws IOException {
    writes.runWrite(
        0,
        () ->
            Files.move(
                resolvePath(sourcePath), resolvePath(targetPath), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void createDirectory(String directory) throws IOException {
    if (!directory.isEmpty()) {
      // An existing directory is synced too: its creator may have crashed before it synced.
      createDirectory(Disk.getParent(directory));
      writes.runWrite(0, () -> Files.createDirectories(resolvePath(directory)));
      syncDirectory(Disk.getParent(directory));
    }
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    writes.runWrite(0, () -> syncPath(resolvePath(directory)));
  }

  @Override
  public long getUsableBytes() {
    return root.toFile().getUsableSpace();
  }

  @Override
  public long getTotalBytes() {
    return root.toFile().getTotalSpace();
  }

  @Override
  public long getWriteDelayMs() {
    return writes.getMaxDelayMs();
  }

  private Path resolvePath(String path) {
    Path resolved = root.resolve(path).normalize();
    if (!resolved.startsWith(root)) {
      throw new IllegalArgumentException("path=%s is outside data_dir=%s".formatted(path, root));
    }
    return resolved;
  }

  /**
   * The JDK exports this option, but naming its class causes a warning that cannot be suppressed.
   */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The JVM lacks the module jdk.unsupported", e);
    }
  }

  /**
   * Returns the alignment of direct I/O, or 0 if it is unknown, as for a directory without a mount
   * entry.
   */
  private static int readBlockBytes(Path directory) {
    try {
      return Math.toIntExact(Files.getFileStore(directory).getBlockSize());
    } catch (IOException e) {
      return 0;
    }
  }

  private static void createDurably(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDurably(parent);
      Files.createDirectories(directory);
      syncPath(parent);
    }
  }

  private static void syncPath(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
