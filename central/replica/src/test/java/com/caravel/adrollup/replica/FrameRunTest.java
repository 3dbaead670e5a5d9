package com.caravel.adrollup.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.mirror.BatchFrame;
import com.caravel.adrollup.mirror.BatchRun;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.batch.BatchCompression;
import com.caravel.adrollup.model.batch.BatchSplitter;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FrameRunTest {
  private static final StreamId STREAM = new StreamId("east", "east-1", 1);
  private static final long FLOOR_MS = Duration.ofDays(1).toMillis();

  /** Offsets 13 and 14 have no rows. Each other one has a row before the floor, and one at it. */
  private final FrameRun content =
      new FrameRun(
          new BatchRun(STREAM, 10, 18),
          List.of(createFrame(10, 13), createFrame(13, 15), createFrame(15, 18)));

  @Test
  void selectsExactlyTheRowsOfEveryRange() {
    for (int start = 10; start < 18; start++) {
      for (int end = start + 1; end <= 18; end++) {
        FrameRun selected = content.selectRange(new OffsetRange(start, end));
        assertThat(selected.frames().stream().mapToInt(BatchFrame::getBatchCount).sum())
            .isEqualTo(end - start);
        assertThat(listIds(selected, Settings.DEFAULTS))
            .isEqualTo(
                IntStream.range(start, end)
                    .mapToObj(FrameRunTest::createEvents)
                    .flatMap(List::stream)
                    .map(Event::eventId)
                    .toList());
      }
    }
  }

  @Test
  void appliesTheRetentionBarrierToEachBatchOfAFrame() {
    Coverage barrier = Coverage.of(STREAM, new OffsetRange(11, 16));
    Settings settings =
        Settings.DEFAULTS
            .with(RetentionSettings.RAW_FLOOR.key(), "1970-01-02")
            .with(RetentionSettings.BARRIER.key(), Json.MAPPER.valueToTree(barrier).toString());

    assertThat(listIds(content, settings))
        .containsExactly(
            "new10", "old11", "new11", "old12", "new12", "old15", "new15", "new16", "new17");
  }

  private static List<String> listIds(FrameRun run, Settings settings) {
    return run.decodeRows(Simulation.createTopology(List.of("east"), 1, settings)).stream()
        .flatMap(batch -> batch.toEvents().stream())
        .map(Event::eventId)
        .toList();
  }

  private static BatchFrame createFrame(int startOffset, int endOffset) {
    List<EventBatch> batches =
        IntStream.range(startOffset, endOffset)
            .mapToObj(offset -> EventBatch.of(createEvents(offset)))
            .toList();
    return BatchFrame.encodePart(
        BatchSplitter.joinAndSplit(batches, List.of(HashRange.FULL)).getFirst(),
        BatchCompression.LZ4);
  }

  private static List<Event> createEvents(int offset) {
    return offset == 13 || offset == 14
        ? List.of()
        : List.of(
            Event.builder("old" + offset, FLOOR_MS - 1, EventType.CLICK, 7).build(),
            Event.builder("new" + offset, FLOOR_MS, EventType.CLICK, 7).build());
  }
}
