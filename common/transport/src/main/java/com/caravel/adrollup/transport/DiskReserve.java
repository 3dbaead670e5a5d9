package com.caravel.adrollup.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that holds disk space for the topology, votes, audit entries and expiries. A node that
 * cannot store a new topology can exchange no messages, and a full disk is cured by changing the
 * topology. Methods block. Thread-safe.
 */
public final class DiskReserve {
  private static final String PATH = "reserve";
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskReserve.class);
  private static final int RESERVED_BYTES = 16 << 20;

  /** Covers the rounding of a file's size to blocks, and its metadata. */
  private static final int STEP_BYTES = 64 << 10;

  /** A write that has no effect if it throws. */
  public interface Write {
    void run() throws IOException;
  }

  private DiskReserve() {}

  /** Creates the reserve, or grows it, as far as the disk has space. */
  public static synchronized void fillReserve(Disk disk) {
    fillFile(disk, PATH, RESERVED_BYTES);
  }

  /** Creates the file at path, or grows it, up to sizeBytes or as far as the disk has space. */
  public static void fillFile(Disk disk, String path, long sizeBytes) {
    try (DiskFile file = disk.exists(path) ? disk.open(path) : disk.create(path)) {
      // A file system that compresses would reserve nothing for zeros.
      SplittableRandom random = new SplittableRandom(file.size());
      byte[] filler = new byte[STEP_BYTES];
      try {
        while (file.size() < sizeBytes) {
          random.nextBytes(filler);
          file.append(ByteBuffer.wrap(filler));
          // The writeback of many dirty pages would delay the fsync calls of other files.
          if (file.size() < sizeBytes && file.size() % RESERVED_BYTES < STEP_BYTES) {
            file.sync();
          }
        }
      } finally {
        file.sync();
        disk.syncDirectory(Disk.getParent(path));
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot reserve {} bytes of the disk: {}", sizeBytes, e.toString());
    }
  }

  public static boolean hasReserve(Disk disk) throws IOException {
    return disk.exists(PATH);
  }

  /** Returns whether a write may have failed for lack of space. */
  public static boolean isNearlyFull(Disk disk) throws IOException {
    return disk.getUsableBytes() < RESERVED_BYTES;
  }

  /** Grows an existing reserve from which writes have taken space. Call it after a deletion. */
  public static void refillReserve(Disk disk) {
    try {
      if (disk.exists(PATH) && readReservedBytes(disk) < RESERVED_BYTES) {
        fillReserve(disk);
      }
    } catch (IOException | UncheckedIOException e) {
      LOGGER.warn("Cannot read the size of path={}: {}", PATH, e.toString());
    }
  }

  private static long readReservedBytes(Disk disk) throws IOException {
    try (DiskFile file = disk.open(PATH)) {
      return file.size();
    }
  }

  /** Works like {@link StateFile#write}, and takes space from the reserve if there is one. */
  public static <T> void writeFile(Disk disk, StateFile<T> file, T value) throws IOException {
    byte[] contents = file.encode(value);
    runWrite(disk, contents.length, 0, () -> disk.writeAtomically(file.path(), contents));
  }

  /**
   * Runs a write of byteCount bytes to a file that only grows. It may take half of the reserve, so
   * that the topology and the votes keep the rest.
   */
  public static void runAppend(Disk disk, int byteCount, Write write) throws IOException {
    runWrite(disk, byteCount, RESERVED_BYTES / 2, write);
  }

  /**
   * Works like {@link Disk#writeAtomically}, for a file without which an expiry cannot free space.
   * It may take three quarters of the reserve.
   */
  public static void writeExpiryFile(Disk disk, String path, byte[] contents) throws IOException {
    runWrite(disk, contents.length, RESERVED_BYTES / 4, () -> disk.writeAtomically(path, contents));
  }

  private static void runWrite(Disk disk, int byteCount, long minReserveBytes, Write write)
      throws IOException {
    try {
      write.run();
    } catch (IOException e) {
      if (!hasReserve(disk) || !isNearlyFull(disk)) {
        throw e;
      }
      writeFromReserve(disk, byteCount, minReserveBytes, write);
    }
  }

  private static synchronized void writeFromReserve(
      Disk disk, int byteCount, long minReserveBytes, Write write) throws IOException {
    try {
      shrinkUntilWritten(disk, PATH, byteCount, minReserveBytes, write);
    } finally {
      fillReserve(disk);
    }
  }

  /**
   * Repeats write while it truncates the file at path to no less than minReserveBytes. It releases
   * space in steps, because another writer may take what one step has released.
   */
  public static void shrinkUntilWritten(
      Disk disk, String path, int byteCount, long minReserveBytes, Write write) throws IOException {
    try (DiskFile reserve = disk.open(path)) {
      while (true) {
        if (reserve.size() > minReserveBytes) {
          reserve.truncate(Math.max(minReserveBytes, reserve.size() - byteCount - STEP_BYTES));
        }
        try {
          write.run();
          return;
        } catch (IOException e) {
          if (reserve.size() <= minReserveBytes) {
            throw e;
          }
        }
      }
    }
  }
}
