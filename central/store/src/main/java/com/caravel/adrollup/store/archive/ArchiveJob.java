package com.caravel.adrollup.store.archive;

import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.cube.CubeFactory;
import com.caravel.adrollup.store.file.DataFileWriter;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.SegmentWriter;
import com.caravel.adrollup.store.version.Partition;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * Replaces one file of a partition: archives a segment, or removes purged advertisers from an
 * archived segment or from the rollups. So a purge needs disk space for one segment only.
 */
public record ArchiveJob(
    StoreDirectory directory, Partition input, Retention retention, CubeFactory cubes) {
  /**
   * Returns the partition's successor, or nothing if no row is left, with one reference to its new
   * file if it has one. Blocks; the input must stay pinned meanwhile.
   */
  public List<Partition> runStep() throws IOException {
    List<Partition> outputs = writeOutputs();
    directory.getDisk().syncDirectory(StoreDirectory.PATH);
    return outputs;
  }

  private List<Partition> writeOutputs() throws IOException {
    List<Segment> segments = new ArrayList<>(input.segments());
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      List<RowRun> runs = new ArrayList<>(segment.createRuns(null));
      boolean hasPurgedRows = runs.removeIf(run -> retention.isPurged(run.getAdvertiser()));
      if (runs.isEmpty()) {
        segments.remove(index);
      } else if (hasPurgedRows) {
        segments.set(index, archiveRuns(runs));
      } else if (!segment.isArchived()) {
        segments.set(index, archiveSegment(segment));
      } else {
        continue;
      }
      return segments.isEmpty()
          ? List.of()
          : List.of(new Partition(List.copyOf(segments), input.rollups(), input.purgedCount()));
    }

    return List.of(
        new Partition(
            input.segments(),
            input.rollups() == null ? null : cubes.buildCube(segments),
            retention.purgedAdvertisers().size()));
  }

  private Segment archiveRuns(List<RowRun> runs) throws IOException {
    Segment local = SegmentWriter.writeSegment(directory, input.getDictionary(), runs, List.of());
    try {
      return archiveSegment(local);
    } finally {
      local.getFile().discard();
    }
  }

  /** Uploads the row blocks, and writes a segment file that has everything after them. */
  private Segment archiveSegment(Segment segment) throws IOException {
    MemorySegment body = segment.getFile().getBody();
    long blockBytes = segment.getRowBlockBytes();
    try (DataFileWriter file = new DataFileWriter(directory, Segment.EXTENSION)) {
      // This comes first, so that a full disk does not cause one useless upload after another.
      file.writeBytes(body.asSlice(blockBytes));
      ArchivedRange range = directory.archive().writeRange(body.asSlice(0, blockBytes));
      try {
        // Otherwise the new checksums would hide any corruption of the original from scrubs.
        segment.getFile().verifyMapping();
        return Segment.open(
            directory,
            file.finishFile(segment.getMetadata().withArchivedRows(range)),
            segment.getDictionary());
      } finally {
        directory.archive().removeReference(range.id());
      }
    }
  }
}
