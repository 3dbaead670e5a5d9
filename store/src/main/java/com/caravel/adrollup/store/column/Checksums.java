package com.caravel.adrollup.store.column;

import java.util.zip.CRC32C;

/** The CRC-32C checksum of all store formats. */
public final class Checksums {
  private Checksums() {}

  public static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
