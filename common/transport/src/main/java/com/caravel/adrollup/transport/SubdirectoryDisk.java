package com.caravel.adrollup.transport;

import java.io.IOException;
import java.util.List;

/** A directory of parent as a disk of its own. */
public record SubdirectoryDisk(Disk parent, String root) implements Disk {

  @Override
  public DiskFile create(String path) throws IOException {
    return parent.create(resolvePath(path));
  }

  @Override
  public DiskFile open(String path) throws IOException {
    return parent.open(resolvePath(path));
  }

  @Override
  public MappedFile map(String path) throws IOException {
    return parent.map(resolvePath(path));
  }

  @Override
  public MappedFile mapTemporary(String path, long byteCount) throws IOException {
    return parent.mapTemporary(resolvePath(path), byteCount);
  }

  @Override
  public List<String> list(String directory) throws IOException {
    return parent.list(resolvePath(directory));
  }

  @Override
  public boolean exists(String path) {
    return parent.exists(resolvePath(path));
  }

  @Override
  public void delete(String path) throws IOException {
    parent.delete(resolvePath(path));
  }

  @Override
  public void rename(String sourcePath, String targetPath) throws IOException {
    parent.rename(resolvePath(sourcePath), resolvePath(targetPath));
  }

  @Override
  public void createDirectory(String directory) throws IOException {
    parent.createDirectory(resolvePath(directory));
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    parent.syncDirectory(resolvePath(directory));
  }

  @Override
  public long getUsableBytes() throws IOException {
    return parent.getUsableBytes();
  }

  @Override
  public long getTotalBytes() throws IOException {
    return parent.getTotalBytes();
  }

  @Override
  public long getWriteDelayMs() {
    return parent.getWriteDelayMs();
  }

  private String resolvePath(String path) {
    return path.isEmpty() ? root : root + "/" + path;
  }
}
