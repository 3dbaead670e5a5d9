package com.caravel.adrollup.replica;

import com.caravel.adrollup.mirror.BatchFrame;
import com.caravel.adrollup.mirror.BatchRun;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.topology.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The frames that hold exactly the batches of run. */
record FrameRun(BatchRun run, List<BatchFrame> frames) {
  long getSizeBytes() {
    return frames.stream().mapToLong(BatchFrame::getSizeBytes).sum();
  }

  boolean hasRows() {
    return frames.stream().anyMatch(BatchFrame::hasRows);
  }

  /** Returns the batches in range. Only the frames that cross its bounds are split. */
  FrameRun selectRange(OffsetRange range) {
    List<BatchFrame> selected = new ArrayList<>();
    long offset = run.range().start();
    for (BatchFrame frame : frames) {
      int startIndex = Math.clamp(range.start() - offset, 0, frame.getBatchCount());
      int endIndex = Math.clamp(range.end() - offset, 0, frame.getBatchCount());
      if (endIndex - startIndex == frame.getBatchCount()) {
        selected.add(frame);
      } else if (startIndex < endIndex) {
        selected.addAll(frame.splitFrame().subList(startIndex, endIndex));
      }
      offset += frame.getBatchCount();
    }
    return new FrameRun(new BatchRun(run.stream(), range), selected);
  }

  /** Returns the same batches, in frames that are each inside or outside selected. */
  FrameRun alignFrames(Coverage selected) {
    List<BatchFrame> aligned = new ArrayList<>();
    long offset = run.range().start();
    for (BatchFrame frame : frames) {
      Coverage batches =
          new BatchRun(run.stream(), offset, offset + frame.getBatchCount()).toCoverage();
      boolean isPartial = selected.intersects(batches) && !selected.containsAll(batches);
      aligned.addAll(isPartial ? frame.splitFrame() : List.of(frame));
      offset += frame.getBatchCount();
    }
    return new FrameRun(run, aligned);
  }

  /** Returns the same batches, each in a frame of its own. */
  FrameRun splitFrames() {
    return new FrameRun(
        run, frames.stream().flatMap(frame -> frame.splitFrame().stream()).toList());
  }

  /**
   * Decodes the rows, and keeps those before the raw floor only in the batches of the retention
   * barrier. A peer that already holds the barrier drops the others.
   */
  List<EventBatch> decodeRows(Topology topology) {
    long floorMs = topology.settings().get(RetentionSettings.RAW_FLOOR);
    List<EventBatch> batches = new ArrayList<>();
    long startOffset = run.range().start();
    for (BatchFrame frame : frames) {
      if (frame.hasRows()) {
        EventBatch joined = BatchCodec.decode(frame.getRows());
        if (floorMs == RetentionSettings.NO_FLOOR
            || Arrays.stream(joined.getEventTimesMs()).allMatch(timeMs -> timeMs >= floorMs)) {
          batches.add(joined);
        } else {
          Coverage barrier = ReplicaContext.getRetentionBarrier(topology);
          long offset = startOffset;
          for (EventBatch batch : frame.separateBatches(joined)) {
            batches.add(
                barrier.contains(run.stream(), offset++) ? batch : dropRowsBefore(batch, floorMs));
          }
        }
      }
      startOffset += frame.getBatchCount();
    }
    return batches;
  }

  private static EventBatch dropRowsBefore(EventBatch batch, long floorMs) {
    long[] timesMs = batch.getEventTimesMs();
    int[] rows =
        IntStream.range(0, batch.getRowCount()).filter(row -> timesMs[row] >= floorMs).toArray();
    return batch.selectRows(rows, rows.length);
  }
}
