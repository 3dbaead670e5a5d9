package com.caravel.adrollup.log;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.CorruptBatchException;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a segment without the events of some advertisers. Every batch keeps its offset. Blocks.
 */
final class SegmentFilter {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentFilter.class);

  private final Disk disk;
  private final SegmentFiles files;
  private final Set<Long> advertisers;

  SegmentFilter(Disk disk, Set<Long> advertisers) {
    this.disk = disk;
    this.advertisers = advertisers;
    files = new SegmentFiles(disk);
  }

  /**
   * Durably writes the copy to copyPath, and returns its size. Returns 0, and writes nothing, if
   * segment has no event of the advertisers.
   */
  long writeFilteredCopy(Segment segment, String copyPath) throws IOException {
    SegmentIndex index = files.scanFile(segment);
    if (!hasAdvertiser(segment, index)) {
      return 0;
    }
    try (DiskFile copy = disk.create(copyPath)) {
      for (int recordIndex = 0; recordIndex < index.getRecordCount(); ) {
        List<LogRecord> records = readChunk(segment, index, recordIndex);
        copy.append(
            LogRecord.encodeAll(
                records.stream()
                    .map(
                        record -> Objects.requireNonNullElse(filterRecord(segment, record), record))
                    .toList()));
        recordIndex += records.size();
      }
      copy.sync();
      return copy.size();
    }
  }

  private boolean hasAdvertiser(Segment segment, SegmentIndex index) throws IOException {
    for (int recordIndex = 0; recordIndex < index.getRecordCount(); ) {
      List<LogRecord> records = readChunk(segment, index, recordIndex);
      if (records.stream().anyMatch(record -> filterRecord(segment, record) != null)) {
        return true;
      }
      recordIndex += records.size();
    }
    return false;
  }

  private List<LogRecord> readChunk(Segment segment, SegmentIndex index, int startIndex)
      throws IOException {
    int endIndex =
        index.findEndIndex(startIndex, index.getRecordCount(), SegmentFiles.READ_CHUNK_BYTES);
    int position = index.getPosition(startIndex);
    return LogRecord.decodeAll(
        segment.stream(),
        files.readRecords(
            segment,
            segment.start() + startIndex,
            position,
            index.getPosition(endIndex) - position));
  }

  /** Returns null if record stays as it is. */
  private @Nullable LogRecord filterRecord(Segment segment, LogRecord record) {
    EventBatch batch;
    try {
      batch = BatchCodec.decode(record.getBatch());
    } catch (CorruptBatchException | UnsupportedFormatException e) {
      LOGGER.warn(
          "Cannot purge the batch at offset={} of stream={}: {}",
          record.getOffset(),
          segment.stream(),
          e.getMessage());
      return null;
    }
    long[] rowAdvertisers = batch.getAdvertisers();
    int[] keptRows =
        IntStream.range(0, batch.getRowCount())
            .filter(row -> !advertisers.contains(rowAdvertisers[row]))
            .toArray();
    return keptRows.length == batch.getRowCount()
        ? null
        : LogRecord.create(
            segment.stream(),
            record.getOffset(),
            record.getAppendTimeMs(),
            keptRows.length,
            BatchCodec.encode(
                batch.selectRows(keptRows, keptRows.length),
                BatchCodec.readCompression(record.getBatch())));
  }
}
