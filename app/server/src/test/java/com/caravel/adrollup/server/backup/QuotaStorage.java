package com.caravel.adrollup.server.backup;

import com.caravel.adrollup.transport.ObjectStorage;
import com.caravel.adrollup.transport.ObjectStorage.ListedObject;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A storage that rejects chunks once the chunks of central-1 reach a limit, and can delay
 * manifests.
 */
final class QuotaStorage implements ObjectStorage {
  static final String CHUNK_DIRECTORY = "chunks/0.central-1";

  private final ObjectStorage delegate;
  private volatile int maxChunkCount = Integer.MAX_VALUE;
  private final Map<String, byte[]> delayedManifests = new HashMap<>();
  private boolean delaysManifests;
  private Runnable chunkCallback = () -> {};

  QuotaStorage(ObjectStorage delegate) {
    this.delegate = delegate;
  }

  void limitToCurrentUsage() throws IOException {
    maxChunkCount = listObjects(CHUNK_DIRECTORY).size();
  }

  /** Makes each manifest's write fail as if its request were delayed and its retry rejected. */
  synchronized void delayManifests() {
    delaysManifests = true;
  }

  /** Lets later writes succeed. Delayed ones stay pending until {@link #deliverManifests}. */
  synchronized void stopDelayingManifests() {
    delaysManifests = false;
  }

  synchronized void runBeforeNextChunk(Runnable callback) {
    chunkCallback = callback;
  }

  synchronized void deliverManifests() throws IOException {
    for (Map.Entry<String, byte[]> manifest : delayedManifests.entrySet()) {
      delegate.putObject(manifest.getKey(), manifest.getValue());
    }
    delayedManifests.clear();
    delaysManifests = false;
  }

  @Override
  public synchronized void putObject(String key, byte[] contents) throws IOException {
    if (key.startsWith("chunks/")) {
      chunkCallback.run();
      chunkCallback = () -> {};
    }
    if (delaysManifests && key.startsWith("manifests/")) {
      delayedManifests.put(key, contents);
      throw new IOException("QuotaExceeded");
    }
    if (key.startsWith(CHUNK_DIRECTORY) && listObjects(CHUNK_DIRECTORY).size() >= maxChunkCount) {
      throw new IOException("No space left on device");
    }
    delegate.putObject(key, contents);
  }

  @Override
  public byte[] getObject(String key) throws IOException {
    return delegate.getObject(key);
  }

  @Override
  public byte[] getRange(String key, long offset, int length) throws IOException {
    return delegate.getRange(key, offset, length);
  }

  @Override
  public List<ListedObject> listObjects(String directory) throws IOException {
    return delegate.listObjects(directory);
  }

  @Override
  public void deleteObject(String key) throws IOException {
    delegate.deleteObject(key);
  }
}
