package com.caravel.adrollup.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.mirror.BatchFrame;
import com.caravel.adrollup.mirror.BatchRun;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchCompression;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FoldQueueTest {
  private static final long BUDGET_BYTES = 8 << 20;
  private static final int BATCH_COUNT = 200;

  private final Simulation simulation =
      new Simulation(1, Simulation.createTopology(List.of("east"), 1, Settings.DEFAULTS));
  private final List<EventBatch> waitingBatches = new ArrayList<>();

  @Test
  void longRowsThatWaitForTheStoreStayWithinTheBudget() {
    NodeEnvironment environment = simulation.getMachine("central-1").start();
    ReplicaContext context =
        new ReplicaContext(
            environment, 0, HashRange.FULL, createStalledStore(), ReplacementRecorder.NONE);
    FoldQueue queue =
        new FoldQueue(
            context,
            new WatermarkTracker(
                context, new ClockCorrections(environment, ClockCorrections.State.EMPTY)),
            new HandoffLog(context, List.of(), BUDGET_BYTES),
            BUDGET_BYTES);

    queue.addBatches(
        Lane.FRESH,
        List.of(new BatchRun(new StreamId("east", "east-1", 1), 0, BATCH_COUNT)),
        createPayload());
    simulation.runFor(1_000);

    assertThat(waitingBatches.stream().mapToLong(EventBatch::estimateHeapBytes).sum())
        .isBetween(1L, BUDGET_BYTES / 2);
  }

  /** Returns the frames of batches that each take 200 KB once they are decoded. */
  private static ByteBuffer createPayload() {
    List<Event> events =
        IntStream.range(0, 200)
            .mapToObj(
                id ->
                    Event.builder("e" + id, id, EventType.CLICK, 7)
                        .setPlacement("p".repeat(1_000) + id)
                        .build())
            .toList();
    ByteBuffer batch = BatchCodec.encode(EventBatch.of(events), BatchCompression.ZSTD);
    return ByteBuffer.wrap(
        BatchFrame.encodeFrames(Collections.nCopies(BATCH_COUNT, BatchFrame.wrapBatch(batch))));
  }

  private ShardStore createStalledStore() {
    return (ShardStore)
        Proxy.newProxyInstance(
            ShardStore.class.getClassLoader(),
            new Class<?>[] {ShardStore.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getCoverage" -> Coverage.EMPTY;
                  case "needsRepair", "needsArchive" -> false;
                  case "fold" -> {
                    ((List<?>) arguments[0])
                        .forEach(batch -> waitingBatches.add((EventBatch) batch));
                    yield new CompletableFuture<>();
                  }
                  case "getWatermarksMs" -> Map.of();
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
