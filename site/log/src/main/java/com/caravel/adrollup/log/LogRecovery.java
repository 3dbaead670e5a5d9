package com.caravel.adrollup.log;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Rebuilds the list of segments from the log directory when a node starts. Blocks. */
final class LogRecovery {
  private static final Comparator<Segment> WIDEST_FIRST =
      Comparator.comparing(Segment::stream)
          .thenComparingLong(Segment::start)
          .thenComparingLong(segment -> -segment.end());

  private LogRecovery() {}

  /** Returns sealed, disjoint and durable segments. Reads only the files that were not sealed. */
  static List<Segment> recoverSegments(Disk disk) throws IOException {
    SegmentSalvager salvager = new SegmentSalvager(disk);
    disk.createDirectory(Segment.DIRECTORY);
    for (String fileName : disk.list(Segment.DIRECTORY)) {
      Segment segment = Segment.parseFileName(fileName);
      if (fileName.endsWith(".tmp")) {
        disk.delete(Segment.DIRECTORY + '/' + fileName);
      } else if (segment != null && !segment.sealed()) {
        salvager.salvageFile(segment, offset -> offset >= segment.start());
      }
    }
    // The previous process may have stopped between a rename and its directory sync.
    disk.syncDirectory(Segment.DIRECTORY);

    List<Segment> segments = new ArrayList<>();
    for (Segment segment : listSealedSegments(disk)) {
      // A crash during a salvage leaves the original file beside copies of its parts.
      if (!segments.isEmpty()
          && segments.getLast().stream().equals(segment.stream())
          && segment.start() < segments.getLast().end()) {
        long minOffset = segments.getLast().end();
        salvager
            .salvageFile(segment, offset -> offset >= minOffset && offset < segment.end())
            .stream()
            .filter(part -> part.location() == null)
            .forEach(segments::add);
      } else {
        segments.add(segment);
      }
    }
    // This includes the files that the steps above could not copy.
    for (String fileName : disk.list(Segment.DIRECTORY)) {
      Segment corrupt = SegmentSalvager.parseCorruptFileName(fileName);
      if (corrupt != null) {
        Coverage stored = Segment.unionCoverages(segments);
        segments.addAll(
            salvager.salvageFile(corrupt, offset -> !stored.contains(corrupt.stream(), offset)));
      }
    }
    return segments;
  }

  private static List<Segment> listSealedSegments(Disk disk) throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (String fileName : disk.list(Segment.DIRECTORY)) {
      Segment segment = Segment.parseFileName(fileName);
      if (segment != null) {
        try (DiskFile file = disk.open(segment.getPath())) {
          segments.add(segment.withSize(file.size()));
        } catch (IOException e) {
          if (!SegmentFiles.isMediaFailure(e)) {
            throw e;
          }
          // The catch-up copies the lost batches. Those in a retained file are listed later.
          new SegmentSalvager(disk)
                  .salvageFile(
                      segment, offset -> offset >= segment.start() && offset < segment.end())
                  .stream()
                  .filter(part -> part.location() == null)
                  .forEach(segments::add);
        }
      }
    }
    segments.sort(WIDEST_FIRST);
    return segments;
  }
}
