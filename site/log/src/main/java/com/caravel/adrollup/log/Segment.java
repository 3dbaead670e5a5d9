package com.caravel.adrollup.log;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.coverage.StreamId;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A file whose first sizeBytes bytes are the records [start, end) of stream, all of them durable.
 *
 * <p>A file that may still grow is named {@code STREAM.START.open}. A sealed one is named {@code
 * STREAM.START-END.log}, so recovery learns its range without reading it.
 *
 * @param location null, unless the records are part of a corrupt file and the disk has had no space
 *     for their copy. Several segments can share such a file.
 */
record Segment(
    StreamId stream,
    long start,
    long end,
    long sizeBytes,
    boolean sealed,
    @Nullable Location location) {
  static final String DIRECTORY = "log";

  private static final Pattern FILE_NAME =
      Pattern.compile("([^.]+\\.[^.]+\\.[0-9a-f]{16})\\.(\\d{1,18})(?:\\.open|-(\\d{1,18})\\.log)");

  /** The position of a segment's first byte in a file named {@code STREAM.NUMBER.corrupt}. */
  record Location(String path, int position) {}

  Segment(StreamId stream, long start, long end, long sizeBytes, boolean sealed) {
    this(stream, start, end, sizeBytes, sealed, null);
  }

  /** Returns the segment of fileName, with a size of 0, or null if the name is not a segment's. */
  static @Nullable Segment parseFileName(String fileName) {
    Matcher matcher = FILE_NAME.matcher(fileName);
    if (!matcher.matches()) {
      return null;
    }
    long start = Long.parseLong(matcher.group(2));
    String end = matcher.group(3);
    return new Segment(
        StreamId.parse(matcher.group(1)),
        start,
        end == null ? start : Long.parseLong(end),
        0,
        end != null);
  }

  static Coverage unionCoverages(List<Segment> segments) {
    return segments.stream().map(Segment::getCoverage).reduce(Coverage.EMPTY, Coverage::union);
  }

  /** Returns the position of the first record in the file. */
  int getPosition() {
    return location == null ? 0 : location.position();
  }

  String getPath() {
    if (location != null) {
      return location.path();
    }
    return DIRECTORY + '/' + stream + '.' + start + (sealed ? "-" + end + ".log" : ".open");
  }

  Coverage getCoverage() {
    return Coverage.of(stream, start, end);
  }

  /** Returns the share of sizeBytes that corresponds to the share of the offsets in ranges. */
  long estimateBytes(List<OffsetRange> ranges) {
    long recordCount = 0;
    for (OffsetRange range : ranges) {
      recordCount += Math.max(0, Math.min(end, range.end()) - Math.max(start, range.start()));
    }
    return recordCount == 0 ? 0 : sizeBytes * recordCount / (end - start);
  }

  Segment withRecords(List<LogRecord> appended) {
    return new Segment(
        stream, start, end + appended.size(), sizeBytes + LogRecord.sumSizes(appended), sealed);
  }

  Segment withSize(long newSizeBytes) {
    return new Segment(stream, start, end, newSizeBytes, sealed);
  }

  Segment withLocation(Location newLocation) {
    return new Segment(stream, start, end, sizeBytes, sealed, newLocation);
  }

  Segment toSealed() {
    return new Segment(stream, start, end, sizeBytes, true);
  }
}
