package com.caravel.adrollup.backup.storage;

import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.ObjectStorage;
import com.caravel.adrollup.transport.system.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Stores each object as a file. */
final class DirectoryStorage implements ObjectStorage {
  private final LocalDisk disk;

  DirectoryStorage(Path root) throws IOException {
    // Creating root would put objects on the local disk whenever a network share is not mounted.
    if (!Files.isDirectory(root)) {
      throw new IOException("url=%s is not an existing directory".formatted(root));
    }
    disk = new LocalDisk(root);
  }

  @Override
  public void putObject(String key, byte[] contents) throws IOException {
    disk.createDirectory(Disk.getParent(key));
    disk.writeAtomically(key, contents);
  }

  @Override
  public byte[] getObject(String key) throws IOException {
    return disk.readAll(key);
  }

  @Override
  public byte[] getRange(String key, long offset, int length) throws IOException {
    try (DiskFile file = disk.openReadOnly(key)) {
      byte[] contents = new byte[length];
      file.read(offset, ByteBuffer.wrap(contents));
      return contents;
    }
  }

  @Override
  public List<String> listNames(String directory) throws IOException {
    return disk.list(directory);
  }

  @Override
  public void deleteObject(String key) throws IOException {
    if (disk.exists(key)) {
      disk.delete(key);
      disk.syncDirectory(Disk.getParent(key));
    }
  }
}
