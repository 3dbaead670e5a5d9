package com.caravel.adrollup.store.file;

import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.DiskReserve;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Extends the node's {@link DiskReserve} by the size of the store's largest segment, so that an
 * expiry or purge can replace any one segment on a full disk. Methods block. Thread-safe.
 */
public final class StoreReserve {
  public static final String FILE_NAME = "reserve";

  private static final String PATH = StoreDirectory.getPath(FILE_NAME);
  private static final Logger LOG = LoggerFactory.getLogger(StoreReserve.class);

  /** The unit of the file's size. The node's reserve covers the remainder. */
  private static final int STEP_BYTES = 1 << 20;

  private final Disk disk;
  private volatile long targetBytes;

  /** Whether either reserve may be below its size. */
  private volatile boolean needsRefill;

  StoreReserve(Disk disk) {
    this.disk = disk;
  }

  /** Takes over the file of an earlier process. */
  public synchronized void recoverFile() {
    try (DiskFile file = disk.exists(PATH) ? disk.open(PATH) : null) {
      targetBytes = file == null ? 0 : file.size();
    } catch (IOException e) {
      LOG.warn("Cannot read the size of path={}: {}", PATH, e.toString());
    }
  }

  /** Returns whether {@link #resizeFile} has nothing to do. Does not block. */
  public boolean isSizedFor(long segmentBytes) {
    return targetBytes == roundSize(segmentBytes);
  }

  /**
   * Reserves segmentBytes, as far as the disk has space. A disk without a node's reserve gets none.
   */
  public synchronized void resizeFile(long segmentBytes) throws IOException {
    long newTargetBytes = roundSize(segmentBytes);
    if (disk.exists(PATH)) {
      try (DiskFile file = disk.open(PATH)) {
        file.truncate(Math.min(file.size(), newTargetBytes));
      }
    }
    targetBytes = newTargetBytes;
    fillFile();
  }

  /** Runs a write of about byteCount bytes, with space from both reserves if the disk is full. */
  public void runBorrowingWrite(int byteCount, DiskReserve.Write write) throws IOException {
    try {
      write.run();
    } catch (IOException e) {
      if (!DiskReserve.isNearlyFull(disk)) {
        throw e;
      }
      borrowSpace(byteCount, write);
    }
  }

  /** Returns borrowed space to the reserves, as far as the disk has any. */
  void repaySpace() throws IOException {
    if (needsRefill) {
      fillFile();
    }
  }

  private synchronized void borrowSpace(int byteCount, DiskReserve.Write write) throws IOException {
    needsRefill = true;
    if (disk.exists(PATH)) {
      try {
        DiskReserve.shrinkUntilWritten(disk, PATH, Math.max(byteCount, STEP_BYTES), 0, write);
        return;
      } catch (IOException e) {
        LOG.debug("path={} has no space for byteCount={}", PATH, byteCount, e);
      }
    }
    DiskReserve.runAppend(disk, byteCount, write);
  }

  private synchronized void fillFile() throws IOException {
    DiskReserve.refillReserve(disk);
    if (targetBytes > 0 && DiskReserve.hasReserve(disk)) {
      DiskReserve.fillFile(disk, PATH, targetBytes);
    }
    needsRefill = DiskReserve.isNearlyFull(disk);
  }

  private static long roundSize(long segmentBytes) {
    return segmentBytes / STEP_BYTES * STEP_BYTES;
  }
}
