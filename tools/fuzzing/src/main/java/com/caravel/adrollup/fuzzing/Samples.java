package com.caravel.adrollup.fuzzing;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.store.access.ShardStores;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/** Valid values, and byte operations that the targets share. */
final class Samples {
  static final StreamId STREAM = new StreamId("east", "east-1", 1);
  static final Topology TOPOLOGY = Simulation.createTopology(List.of("east"), 1, Settings.DEFAULTS);

  static final int ADVERTISER_COUNT = 3;

  private Samples() {}

  static EventBatch createBatch(int rowCount) {
    return EventBatch.of(
        IntStream.range(0, rowCount)
            .mapToObj(
                row ->
                    Event.builder(
                            row % 2 == 0 ? new UUID(row, -row).toString() : "event " + row,
                            1_800_000_000_000L + 997L * row,
                            row % 9 == 0 ? EventType.CLICK : EventType.IMPRESSION,
                            row % ADVERTISER_COUNT)
                        .setCampaign(row % 7)
                        .setPublisher("publisher-" + row % 5)
                        .setCostMicros(row % 100 == 1 ? Long.MAX_VALUE : row)
                        .build())
            .toList());
  }

  /** Returns a simulated node whose disk holds a flushed store. */
  static NodeEnvironment createStore() {
    Simulation simulation =
        new Simulation(
            1,
            TOPOLOGY.withSettings(
                TOPOLOGY.settings().with(StoreSettings.ROLLUP_MIN_ROWS.key(), "2")));
    NodeEnvironment environment = simulation.getMachine("central-1").start();
    ShardStore store = simulation.await(ShardStores.openStore(environment));
    simulation.await(
        store.fold(List.of(createBatch(600)), Coverage.of(STREAM, 0, 1), Map.of("east", 1L)));
    simulation.await(store.compact());
    simulation.await(store.close());
    return environment;
  }

  static byte[] toArray(ByteBuffer... buffers) {
    ByteBuffer result =
        ByteBuffer.allocate(Arrays.stream(buffers).mapToInt(ByteBuffer::remaining).sum());
    Arrays.stream(buffers).forEach(buffer -> result.put(buffer.duplicate()));
    return result.array();
  }

  /**
   * Corrects a format's CRC-32C at byte 4, of all bytes after it. Without this, nearly every
   * mutation would be rejected before it reached the decoder.
   */
  static byte[] repairChecksum(byte[] input) {
    if (input.length >= 8) {
      ByteBuffer.wrap(input).putInt(4, Checksums.computeChecksum(input, 8, input.length - 8));
    }
    return input;
  }

  static void checkEqual(Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new AssertionError("Expected %s, but found %s".formatted(expected, actual));
    }
  }
}
