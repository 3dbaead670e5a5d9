package com.caravel.adrollup.store.file;

import com.caravel.adrollup.store.archive.Archive;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskReserve;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.ObjectStorage;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.Collection;
import java.util.HexFormat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of a store's files. Thread-safe.
 *
 * @param hashesFiles whether the files written through this instance get a content hash
 * @param usesReserve whether they may take space from the reserve
 */
public record StoreDirectory(
    NodeEnvironment environment,
    Archive archive,
    CorruptionListener corruptionListener,
    FileMappings mappings,
    StoreReserve reserve,
    boolean hashesFiles,
    boolean usesReserve) {
  public static final String PATH = "store";

  private static final Logger LOG = LoggerFactory.getLogger(StoreDirectory.class);

  /** Creates a directory without access to an archive. */
  public StoreDirectory(NodeEnvironment environment, CorruptionListener corruptionListener) {
    this(environment, new Archive(environment, ObjectStorage.Factory.NONE), corruptionListener);
  }

  public StoreDirectory(
      NodeEnvironment environment, Archive archive, CorruptionListener corruptionListener) {
    this(
        environment,
        archive,
        corruptionListener,
        new FileMappings(environment, corruptionListener),
        new StoreReserve(environment.disk()),
        /* hashesFiles= */ false,
        /* usesReserve= */ false);
  }

  /** Returns the directory through which to write the files of a sealed day. */
  public StoreDirectory withContentHashes() {
    return new StoreDirectory(
        environment,
        archive,
        corruptionListener,
        mappings,
        reserve,
        /* hashesFiles= */ true,
        usesReserve);
  }

  /** Returns the directory through which to write the files that an expiry or purge needs. */
  public StoreDirectory withReserve() {
    return new StoreDirectory(
        environment,
        archive,
        corruptionListener,
        mappings,
        reserve,
        hashesFiles,
        /* usesReserve= */ true);
  }

  /**
   * Runs a write of about byteCount bytes. Unless it may use the reserve, it gets only the space
   * that the reserve does not need. Blocks.
   */
  public void runWrite(int byteCount, DiskReserve.Write write) throws IOException {
    if (usesReserve) {
      reserve.runBorrowingWrite(byteCount, write);
    } else {
      reserve.repaySpace();
      write.run();
    }
  }

  public static String getPath(String fileName) {
    return PATH + "/" + fileName;
  }

  public Disk getDisk() {
    return environment.disk();
  }

  /** Returns a random name, so that a store restored from an old copy never reuses one. */
  public String createFileName(String extension) {
    return HexFormat.of().toHexDigits(environment.random().nextLong()) + extension;
  }

  /** Deletes files in the background. The next start deletes any that remain. */
  public void deleteLater(Collection<String> fileNames) {
    if (!fileNames.isEmpty()) {
      runLater(
          () -> {
            fileNames.forEach(this::deleteFile);
            DiskReserve.refillReserve(getDisk());
          });
    }
  }

  /** Runs a blocking cleanup task in the background. */
  public void runLater(Runnable task) {
    EventLoop loop = environment.loop();
    loop.haltOnFailure(
        loop.offload(
            WorkerPool.DISK,
            () -> {
              task.run();
              return true;
            }));
  }

  private void deleteFile(String fileName) {
    mappings.pinFile(fileName);
    try {
      getDisk().delete(getPath(fileName));
    } catch (IOException e) {
      LOG.warn("Cannot delete the unused file {}", getPath(fileName), e);
    }
  }
}
