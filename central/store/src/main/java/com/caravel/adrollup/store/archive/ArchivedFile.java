package com.caravel.adrollup.store.archive;

import com.caravel.adrollup.store.ArchiveId;
import java.util.function.IntUnaryOperator;

/**
 * The bytes of a file that are in the archive, which are read in pages.
 *
 * @param pageChecksums returns the CRC-32C of the page with an index. They keep corruption in the
 *     archive from being taken for corruption of the replica's disk
 */
public record ArchivedFile(ArchiveId id, long sizeBytes, IntUnaryOperator pageChecksums) {
  /** About half of a row group, so that two or three requests fetch all columns of a row. */
  public static final int PAGE_BYTES = 1 << 20;

  int getPageLength(int pageIndex) {
    return (int) Math.min(PAGE_BYTES, sizeBytes - (long) pageIndex * PAGE_BYTES);
  }
}
