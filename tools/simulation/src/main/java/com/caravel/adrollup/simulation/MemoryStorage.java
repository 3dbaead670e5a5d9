package com.caravel.adrollup.simulation;

import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.ObjectStorage;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/** Objects in memory, which can become unreachable. Its requests are thread-safe. */
public final class MemoryStorage implements ObjectStorage {
  private final Map<String, byte[]> objects = new TreeMap<>();
  private final AtomicLong uploadedBytes = new AtomicLong();
  private final AtomicLong downloadedBytes = new AtomicLong();
  private boolean reachable = true;
  private volatile Runnable uploadListener = () -> {};
  private boolean versionsFixed;

  /** Returns the mutable contents by key. */
  public Map<String, byte[]> getObjects() {
    return objects;
  }

  public long getUploadedBytes() {
    return uploadedBytes.get();
  }

  public long getDownloadedBytes() {
    return downloadedBytes.get();
  }

  /** Makes listed versions independent of the contents, like a bucket's ETags after bit rot. */
  public void setVersionsFixed(boolean versionsFixed) {
    this.versionsFixed = versionsFixed;
  }

  public void setReachable(boolean reachable) {
    this.reachable = reachable;
  }

  /** Makes each later putObject call listener first. */
  public void setUploadListener(Runnable listener) {
    uploadListener = listener;
  }

  @Override
  public synchronized void putObject(String key, byte[] contents) throws IOException {
    uploadListener.run();
    checkReachable();
    objects.put(key, contents);
    uploadedBytes.addAndGet(contents.length);
  }

  @Override
  public synchronized byte[] getObject(String key) throws IOException {
    checkReachable();
    if (!objects.containsKey(key)) {
      throw new NoSuchFileException(key);
    }
    downloadedBytes.addAndGet(objects.get(key).length);
    return objects.get(key);
  }

  @Override
  public synchronized byte[] getRange(String key, long offset, int length) throws IOException {
    return Arrays.copyOfRange(getObject(key), (int) offset, (int) offset + length);
  }

  @Override
  public synchronized List<ListedObject> listObjects(String directory) throws IOException {
    checkReachable();
    return objects.keySet().stream()
        .filter(key -> Disk.getParent(key).equals(directory))
        .map(
            key ->
                describeObject(
                    key.substring(directory.length() + 1),
                    Objects.requireNonNull(objects.get(key))))
        .toList();
  }

  @Override
  public synchronized void deleteObject(String key) throws IOException {
    checkReachable();
    objects.remove(key);
  }

  private ListedObject describeObject(String name, byte[] contents) {
    return new ListedObject(
        name, contents.length, versionsFixed ? "1" : Integer.toString(Arrays.hashCode(contents)));
  }

  private void checkReachable() throws IOException {
    if (!reachable) {
      throw new IOException("Connection refused");
    }
  }
}
