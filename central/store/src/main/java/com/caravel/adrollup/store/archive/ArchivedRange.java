package com.caravel.adrollup.store.archive;

import java.util.List;

/**
 * Bytes in the archive, which are read in pages.
 *
 * @param pageChecksums the CRC-32C of each page. They keep corruption in the archive from being
 *     taken for corruption of the replica's disk
 */
public record ArchivedRange(ArchiveId id, long sizeBytes, List<Integer> pageChecksums) {
  /** About half of a stripe, so that two or three requests fetch all columns of a row. */
  static final int PAGE_BYTES = 1 << 20;

  static final int PAGES_PER_OBJECT = 8;
  static final int OBJECT_BYTES = PAGES_PER_OBJECT * PAGE_BYTES;

  int getPageLength(int pageIndex) {
    return (int) Math.min(PAGE_BYTES, sizeBytes - (long) pageIndex * PAGE_BYTES);
  }
}
