package com.caravel.adrollup.model;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.zip.CRC32C;

/** The CRC-32C checksum of all disk and wire formats, and the hash that identifies contents. */
public final class Checksums {
  private static final int DIGEST_SLICE_BYTES = 64 << 10;

  private Checksums() {}

  /**
   * Adds bytes to digest in slices. The JVM hashes an array without a safepoint, so a large one
   * would hold up every thread that a garbage collection has stopped.
   */
  public static void updateDigest(MessageDigest digest, byte[] bytes) {
    for (int offset = 0; offset < bytes.length; offset += DIGEST_SLICE_BYTES) {
      digest.update(bytes, offset, Math.min(DIGEST_SLICE_BYTES, bytes.length - offset));
    }
  }

  public static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK provides SHA-256", e);
    }
  }

  public static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  /** Returns the checksum of the remaining bytes, which it consumes. */
  public static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
