package com.caravel.adrollup.store.transfer;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.store.FileReceiver;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.cube.CubeFile;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.rollup.RollupFile;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.store.version.Recovery;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/**
 * Writes another store's files, and finds again those of an interrupted import.
 *
 * <p>A file's local name is a hash of its identity in the source, so no record of the progress is
 * needed, and no received name becomes a path. The name has a suffix until the file is synced and
 * verified. A dictionary log is resumed only within one import, because two stores can append
 * different tuples to logs of one name.
 */
public final class StagedFiles implements FileReceiver {
  private static final String PARTIAL_SUFFIX = ".partial";
  private static final int NAME_HASH_BYTES = 12;

  /** A child needs room to filter a day, and to seal the earlier ones. */
  private static final int SPLIT_SPACE_FACTOR = 4;

  private static final List<String> EXTENSIONS =
      List.of(
          DictionaryFile.EXTENSION,
          DictionaryFile.IMMUTABLE_EXTENSION,
          Segment.EXTENSION,
          RollupFile.EXTENSION,
          CubeFile.EXTENSION);

  /**
   * The local files of a source's file. A segment of a parent shard is replaced by filteredName.
   */
  private record Target(FileEntry entry, @Nullable String filteredName, long receivedBytes) {}

  private final Disk disk;
  private final long importId;
  private final Map<String, Target> targetsByName = new ConcurrentHashMap<>();
  private final Set<String> rejectedNames = new ConcurrentSkipListSet<>();

  public StagedFiles(StoreDirectory directory) {
    disk = directory.getDisk();
    importId = directory.environment().random().nextLong();
  }

  /**
   * Prepares to receive files, deletes all other staged files, and returns those of files that are
   * incomplete, the largest first. Blocks.
   *
   * @param manifestNames the files that the store's manifest names
   * @param range the hash range to which segments will be filtered, or null
   */
  public List<FileEntry> selectFiles(
      List<FileEntry> files, Set<String> manifestNames, @Nullable HashRange range)
      throws IOException {
    Set<String> usedNames = new HashSet<>(manifestNames);
    Set<String> unclaimedNames = new TreeSet<>(disk.list(StoreDirectory.PATH));
    unclaimedNames.removeIf(
        name -> !name.startsWith(Recovery.STAGED_PREFIX) || usedNames.contains(name));
    targetsByName.clear();
    List<FileEntry> incomplete = new ArrayList<>();
    for (FileEntry file : files) {
      FileEntry local = file.withName(createName(file, "", usedNames));
      String filteredName =
          range != null && file.name().endsWith(Segment.EXTENSION)
              ? createName(file, range.toString(), usedNames)
              : null;
      long receivedBytes = file.sizeBytes();
      if (!(filteredName != null && unclaimedNames.remove(filteredName))
          && !claimComplete(local, unclaimedNames)) {
        receivedBytes = claimPrefix(local, unclaimedNames);
        incomplete.add(file);
      }
      targetsByName.put(file.name(), new Target(local, filteredName, receivedBytes));
    }
    for (String name : unclaimedNames) {
      disk.delete(StoreDirectory.getPath(name));
    }
    long missingBytes =
        incomplete.stream()
            .mapToLong(file -> file.sizeBytes() - getReceivedBytes(file.name()))
            .sum();
    long requiredBytes = range == null ? missingBytes : SPLIT_SPACE_FACTOR * missingBytes;
    if (requiredBytes > Math.max(0, disk.getUsableBytes())) {
      throw new IOException(
          "No space left for the copy: it needs %d bytes, but the disk has %d"
              .formatted(requiredBytes, disk.getUsableBytes()));
    }
    incomplete.sort(Comparator.comparingLong(FileEntry::sizeBytes).reversed());
    return incomplete;
  }

  @Override
  public long getReceivedBytes(String name) {
    return getTarget(name).receivedBytes();
  }

  @Override
  public void writeFile(String name, long offset, ByteBuffer contents) throws IOException {
    FileEntry entry = getTarget(name).entry();
    String path = getPartialPath(entry);
    long endOffset = offset + contents.remaining();
    try (DiskFile file = offset == 0 ? disk.create(path) : disk.open(path)) {
      if (file.size() != offset || endOffset > entry.sizeBytes()) {
        throw new IOException(
            "Received bytes [%d, %d) of name=%s, expected [%d, %d)"
                .formatted(offset, endOffset, name, file.size(), entry.sizeBytes()));
      }
      file.append(contents);
    }
    if (endOffset == entry.sizeBytes()) {
      syncFile(name);
      try {
        Manifest.verifyFile(disk, entry.withName(getPartialName(entry)));
      } catch (IOException e) {
        rejectedNames.add(name);
        disk.delete(path);
        throw e;
      }
      disk.rename(path, StoreDirectory.getPath(entry.name()));
    }
  }

  @Override
  public void syncFile(String name) throws IOException {
    String path = getPartialPath(getTarget(name).entry());
    try (DiskFile file = disk.open(path)) {
      file.sync();
    } catch (IOException e) {
      // A later sync would succeed without writing the lost bytes.
      disk.delete(path);
      throw e;
    }
  }

  /** Returns the source's names of the files whose checksum was wrong. */
  public List<String> listRejectedFiles() {
    return List.copyOf(rejectedNames);
  }

  /**
   * Returns the complete local file for source, which is empty if filtering left no row. Blocks.
   */
  public FileEntry findResult(FileEntry source) throws IOException {
    Target target = getTarget(source.name());
    String name = Objects.requireNonNullElse(target.filteredName(), target.entry().name());
    try (DiskFile file = disk.open(StoreDirectory.getPath(name))) {
      return target.filteredName() == null ? target.entry() : new FileEntry(name, file.size());
    } catch (NoSuchFileException e) {
      throw new IOException("The import has not received all of name=" + source.name(), e);
    }
  }

  /** Returns the local entry of source as it was received. */
  FileEntry getReceivedEntry(FileEntry source) {
    return getTarget(source.name()).entry();
  }

  String getFilteredName(FileEntry segment) {
    return Objects.requireNonNull(getTarget(segment.name()).filteredName());
  }

  private Target getTarget(String name) {
    Target target = targetsByName.get(name);
    if (target == null) {
      throw new IllegalArgumentException("The import has no file with name=" + name);
    }
    return target;
  }

  private boolean claimComplete(FileEntry local, Set<String> unclaimedNames) throws IOException {
    if (!unclaimedNames.remove(local.name())) {
      return false;
    }
    String path = StoreDirectory.getPath(local.name());
    try (DiskFile file = disk.open(path)) {
      if (file.size() == local.sizeBytes()) {
        return true;
      }
    }
    // The source has appended to a dictionary log.
    disk.rename(path, getPartialPath(local));
    unclaimedNames.add(getPartialName(local));
    return false;
  }

  /** Returns the received bytes. At least one is left to write, which triggers the verification. */
  private long claimPrefix(FileEntry local, Set<String> unclaimedNames) throws IOException {
    if (!unclaimedNames.remove(getPartialName(local))) {
      return 0;
    }
    try (DiskFile file = disk.open(getPartialPath(local))) {
      file.truncate(Math.clamp(local.sizeBytes() - 1, 0, file.size()));
      return file.size();
    }
  }

  /** Equal files of different days, such as their dictionaries, get different names. */
  private String createName(FileEntry file, String variant, Set<String> usedNames) {
    String identity =
        DictionaryFile.isLog(file)
            ? importId + file.name()
            : Objects.requireNonNullElse(file.contentHash(), file.name());
    String extension = EXTENSIONS.stream().filter(file.name()::endsWith).findFirst().orElse("");
    for (int attempt = 0; ; attempt++) {
      byte[] hash =
          Checksums.createSha256()
              .digest(
                  "%s/%s/%d"
                      .formatted(identity, variant, attempt)
                      .getBytes(StandardCharsets.UTF_8));
      String name =
          Recovery.STAGED_PREFIX + HexFormat.of().formatHex(hash, 0, NAME_HASH_BYTES) + extension;
      if (usedNames.add(name)) {
        return name;
      }
    }
  }

  /** The extension stays last, because it selects the format. */
  private static String getPartialName(FileEntry local) {
    return local.name().replaceFirst("\\.|$", PARTIAL_SUFFIX + "$0");
  }

  private static String getPartialPath(FileEntry local) {
    return StoreDirectory.getPath(getPartialName(local));
  }
}
