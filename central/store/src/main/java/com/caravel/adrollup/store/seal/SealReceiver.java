package com.caravel.adrollup.store.seal;

import com.caravel.adrollup.store.FileReceiver;
import com.caravel.adrollup.store.SealedDay;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.transport.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Writes those files of a peer's sealed day that the store lacks, under new names. */
public final class SealReceiver implements FileReceiver {
  private final StoreDirectory directory;
  private final List<FileEntry> requiredFiles = new ArrayList<>();
  private final Map<String, FileEntry> targetsByName = new LinkedHashMap<>();
  private final SealedDay localDay;

  public SealReceiver(StoreDirectory directory, SealedDay day, List<FileEntry> presentFiles) {
    this.directory = directory;
    localDay =
        day.renameFiles(
            source ->
                presentFiles.stream()
                    .filter(file -> file.equals(source.withName(file.name())))
                    .findFirst()
                    .orElseGet(() -> addTarget(source)));
  }

  /** Returns the day with the names that its files have in this store. */
  public SealedDay getLocalDay() {
    return localDay;
  }

  /** Returns the peer's entries of the files to copy. */
  public List<FileEntry> getRequiredFiles() {
    return requiredFiles;
  }

  /** Returns the local entries of those files. */
  public List<FileEntry> listTargets() {
    return List.copyOf(targetsByName.values());
  }

  @Override
  public long getReceivedBytes(String name) {
    return 0;
  }

  @Override
  public void writeFile(String name, long offset, ByteBuffer contents) throws IOException {
    String path = StoreDirectory.getPath(getTarget(name).name());
    try (DiskFile file =
        offset == 0 ? directory.getDisk().create(path) : directory.getDisk().open(path)) {
      file.append(contents);
      if (file.size() >= getTarget(name).sizeBytes()) {
        file.sync();
      }
    }
  }

  @Override
  public void syncFile(String name) throws IOException {
    try (DiskFile file = directory.getDisk().open(StoreDirectory.getPath(getTarget(name).name()))) {
      file.sync();
    }
  }

  private FileEntry getTarget(String name) {
    return Objects.requireNonNull(targetsByName.get(name));
  }

  private FileEntry addTarget(FileEntry source) {
    // Only letters remain, so that no received name becomes a path.
    String extension = "." + source.name().replaceAll(".*\\.|[^a-z]", "");
    FileEntry target = source.withName(directory.createFileName(extension));
    requiredFiles.add(source);
    targetsByName.put(source.name(), target);
    return target;
  }
}
