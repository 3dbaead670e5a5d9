package com.caravel.adrollup.backup;

import com.caravel.adrollup.backup.BackupManifest.StoredFile;
import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.store.ArchiveId;
import com.caravel.adrollup.store.access.StoreLayout;
import com.caravel.adrollup.store.archive.FileObjects;
import com.caravel.adrollup.store.archive.PartScheduler;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Writes the files of a backup to disk, and keeps what an interrupted restore has left there. A
 * file gets its name only once it is verified and synced. Thread-safe; methods block.
 */
record FileDownloader(
    BackupRepository repository, BackupManifest manifest, Disk disk, PartScheduler scheduler) {
  static String getTemporaryPath(String path) {
    return path + ".tmp";
  }

  /** Does not sync the file's directory. */
  void restoreFile(StoredFile file) throws IOException {
    if (disk.exists(file.path())) {
      // Dictionaries grow, so another backup can have other contents at the same path.
      if (!StoreLayout.isAppendable(file.path()) && hasExpectedSize(file)) {
        return;
      }
      disk.rename(file.path(), getTemporaryPath(file.path()));
    }
    completeTemporaryFile(file);
    disk.rename(getTemporaryPath(file.path()), file.path());
  }

  void completeTemporaryFile(StoredFile file) throws IOException {
    String path = getTemporaryPath(file.path());
    try (DiskFile target = disk.exists(path) ? disk.open(path) : disk.create(path)) {
      Optional<ArchiveId.WholeFile> sharedId = file.findSharedId();
      if (sharedId.isPresent()) {
        downloadParts(
            repository.getSharedFiles(manifest.clusterId()).getObjects(sharedId.get()), target);
      } else {
        downloadChunks(file, target);
      }
      target.sync();
    }
  }

  private boolean hasExpectedSize(StoredFile file) throws IOException {
    try (DiskFile existing = disk.open(file.path())) {
      return existing.size() == file.sizeBytes();
    }
  }

  private void downloadParts(FileObjects objects, DiskFile target) throws IOException {
    int keptCount = (int) (target.size() / FileObjects.PART_BYTES);
    MessageDigest digest = Checksums.createSha256();
    for (int index = 0; index < keptCount; index++) {
      digest.update(readPart(target, index, FileObjects.PART_BYTES));
    }
    target.truncate((long) keptCount * FileObjects.PART_BYTES);
    try {
      objects.readFile(keptCount, digest, scheduler, part -> target.append(ByteBuffer.wrap(part)));
    } catch (CorruptFileException e) {
      target.truncate(0);
      if (keptCount == 0) {
        throw e;
      }
      // A power loss may have damaged the kept parts.
      downloadParts(objects, target);
    }
  }

  private void downloadChunks(StoredFile file, DiskFile target) throws IOException {
    int keptCount = 0;
    long keptBytes = 0;
    while (keptCount < file.chunks().size() && keptBytes < target.size()) {
      byte[] chunk = readPart(target, keptCount, BackupWriter.CHUNK_BYTES);
      if (!DocumentId.computeDigest(chunk).equals(file.chunks().get(keptCount))) {
        break;
      }
      keptCount++;
      keptBytes += chunk.length;
    }
    target.truncate(keptBytes);
    scheduler.processParts(
        IntStream.range(keptCount, file.chunks().size()).toArray(),
        index -> repository.readChunk(manifest.id().getAuthor(), file.chunks().get(index)),
        chunk -> target.append(ByteBuffer.wrap(chunk)));
  }

  private static byte[] readPart(DiskFile file, int index, int partBytes) throws IOException {
    long offset = (long) index * partBytes;
    byte[] part = new byte[(int) Math.min(partBytes, file.size() - offset)];
    file.read(offset, ByteBuffer.wrap(part));
    return part;
  }
}
