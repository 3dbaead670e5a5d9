package com.caravel.adrollup.store.file;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.store.ArchiveId;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.archive.Archive;
import com.caravel.adrollup.store.archive.ArchivedFile;
import com.caravel.adrollup.store.column.BlockCache;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.column.TableLocation;
import com.caravel.adrollup.store.column.TableWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What stays on the disk of an archived {@link DataFile}: its metadata, some ranges of its bytes,
 * and the checksums of its pages. It reads the bytes of the original at their original offsets, and
 * depends on nothing else, so all replicas write the same stub. Thread-safe.
 *
 * <p>The body has the bytes of the ranges; a {@link Table} with the end, start and offset in the
 * stub of each range, ascending; and a table with the CRC-32C of each page of the original.
 */
public final class Stub implements ByteSource.RangeReader {
  private static final int START_COLUMN = 1;
  private static final int OFFSET_COLUMN = 2;
  private static final int RANGE_COLUMN_COUNT = 3;

  /** The footer, in which original is that of the archived file. */
  record Metadata(
      String contentHash,
      long sizeBytes,
      TableLocation ranges,
      TableLocation pageChecksums,
      String original) {}

  private final ByteSource source;
  private final Archive archive;
  private final ArchivedFile archivedFile;
  private final Table ranges;

  Stub(ByteSource source, Metadata metadata, Archive archive) {
    this.source = source;
    this.archive = archive;
    ranges = Table.open(source, metadata.ranges());
    Table checksums = Table.open(source, metadata.pageChecksums());
    archivedFile =
        new ArchivedFile(
            new ArchiveId.WholeFile(metadata.contentHash(), metadata.sizeBytes()),
            metadata.sizeBytes(),
            page -> (int) checksums.getValue(new BlockCache(), Table.KEY_COLUMN, page));
  }

  /**
   * Writes the stub of original, whose copy in the archive is id, with the disjoint localRanges.
   */
  public static FileEntry writeStub(
      StoreDirectory directory,
      DataFile original,
      ArchiveId.WholeFile id,
      List<ByteRange> localRanges)
      throws IOException {
    try (DataFileWriter file =
        new DataFileWriter(directory.withContentHashes(), getExtension(original))) {
      List<long[]> rangeRows = new ArrayList<>();
      for (ByteRange range : joinRanges(localRanges)) {
        rangeRows.add(new long[] {range.end(), range.start(), file.getPosition()});
        for (long offset = range.start(); offset < range.end(); offset += ArchivedFile.PAGE_BYTES) {
          byte[] page = readPage(original, offset, range.end());
          file.writeBytes(page, page.length);
        }
      }
      List<long[]> checksumRows = new ArrayList<>();
      for (long offset = 0; offset < id.sizeBytes(); offset += ArchivedFile.PAGE_BYTES) {
        byte[] page = readPage(original, offset, id.sizeBytes());
        checksumRows.add(new long[] {Checksums.computeChecksum(page, 0, page.length)});
      }
      // Otherwise the new checksums would hide any corruption of the original from scrubs.
      original.verifyMapping();
      return file.finishFile(
          new Metadata(
              id.contentHash(),
              id.sizeBytes(),
              TableWriter.writeRows(file, RANGE_COLUMN_COUNT, rangeRows),
              TableWriter.writeRows(file, 1, checksumRows),
              StandardCharsets.UTF_8.decode(original.readMetadata()).toString()));
    }
  }

  ArchivedFile getArchivedFile() {
    return archivedFile;
  }

  @Override
  public void readBytes(long offset, byte[] target, int length) {
    BlockCache cache = new BlockCache();
    int row = ranges.findRow(cache, 0, ranges.getRowCount(), offset + length);
    long start =
        row < ranges.getRowCount() ? ranges.getValue(cache, START_COLUMN, row) : Long.MAX_VALUE;
    if (start <= offset) {
      source.copyBytes(ranges.getValue(cache, OFFSET_COLUMN, row) + offset - start, target, length);
    } else {
      archive.readRange(archivedFile, offset, target, length);
    }
  }

  private static List<ByteRange> joinRanges(List<ByteRange> ranges) {
    List<ByteRange> joined = new ArrayList<>();
    for (ByteRange range :
        ranges.stream().sorted(Comparator.comparingLong(ByteRange::start)).toList()) {
      if (range.end() > range.start()) {
        boolean extendsLast = !joined.isEmpty() && joined.getLast().end() == range.start();
        joined.add(extendsLast ? new ByteRange(joined.removeLast().start(), range.end()) : range);
      }
    }
    return joined;
  }

  private static byte[] readPage(DataFile file, long offset, long endOffset) {
    return file.readBytes(offset, (int) Math.min(ArchivedFile.PAGE_BYTES, endOffset - offset));
  }

  private static String getExtension(DataFile file) {
    String name = file.getEntry().name();
    return name.substring(name.lastIndexOf('.'));
  }
}
