package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.access.ShardStores;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.transport.Clock;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.system.LocalDisk;
import com.caravel.adrollup.transport.system.ThreadEventLoop;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs a store on real threads and mapped files. */
class ThreadedStoreTest {
  private final CompletableFuture<Throwable> haltCause = new CompletableFuture<>();
  private ThreadEventLoop loop = new ThreadEventLoop(haltCause::complete);
  private final SplittableRandom random = new SplittableRandom(11);
  private final RandomEvents generator = new RandomEvents(random);

  private @Nullable ShardStore lastStore;

  @AfterEach
  void closeStore() throws Exception {
    callOnLoop(Objects.requireNonNull(lastStore)::close).get();
    loop.close();
    assertThat(haltCause).isNotDone();
  }

  @Test
  void snapshotsMatchTheirCoverageDuringFoldsAndCompactions(@TempDir Path directory)
      throws Exception {
    ShardStore store = openStore(directory);
    List<List<Event>> batches =
        Stream.generate(() -> generator.createEvents(500)).limit(40).toList();
    List<EventBatch> encodedBatches = batches.stream().map(EventBatch::of).toList();
    CompletableFuture<StoreStatus> compacted =
        callOnLoop(
            () ->
                Futures.collectAll(
                        IntStream.range(0, batches.size())
                            .mapToObj(
                                offset ->
                                    store.fold(
                                        List.of(encodedBatches.get(offset)),
                                        Coverage.of(StoreFixture.STREAM, offset, offset + 1L),
                                        Map.of()))
                            .toList())
                    .thenCompose(_ -> store.compact()));
    ScanRequest request =
        new ScanRequest(
            null, 0, Long.MAX_VALUE, Set.of(Dimension.COUNTRY), ScanRequest.SINGLE_BUCKET, false);
    for (boolean finished = false; !finished; ) {
      finished = compacted.isDone();
      try (StoreSnapshot snapshot = store.pinSnapshot()) {
        StoreModel model =
            new StoreModel(
                batches.stream()
                    .limit(snapshot.getCoverage().getBatchCount())
                    .flatMap(List::stream)
                    .toList());
        assertThat(StoreModel.aggregateScans(snapshot, request))
            .isEqualTo(model.aggregateEvents(request));
      }
    }
    assertThat(compacted.get().compactionCount()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 60, 94})
  void replayDetectsBytesThatChangedUnderOpenStore(int positionPercent, @TempDir Path directory)
      throws Exception {
    ShardStore store = openStore(directory);
    List<EventBatch> batches =
        List.of(
            EventBatch.of(
                generator.createEvents(6000).stream()
                    .map(
                        event ->
                            event.toBuilder().setEventTimeMs(RandomEvents.FIRST_TIME_MS).build())
                    .toList()));
    callOnLoop(
            () -> store.fold(batches, Coverage.EMPTY, Map.of()).thenCompose(_ -> store.compact()))
        .get();
    try (FileSnapshot files = store.pinFiles()) {
      String name = files.getDescriptor().files().get(1).name();
      try (FileChannel segment =
          FileChannel.open(directory.resolve("store").resolve(name), StandardOpenOption.WRITE)) {
        segment.write(ByteBuffer.allocate(200), segment.size() * positionPercent / 100);
      }
    }

    assertThatThrownBy(callOnLoop(() -> store.fold(batches, Coverage.EMPTY, Map.of()))::get)
        .hasCauseInstanceOf(CorruptStoreException.class);
    assertThat(store.getCorruption())
        .contains(positionPercent > 90 ? "filter word" : "block checksum");
  }

  /** Every word of the pattern has valid parity, and says that no identity is stored. */
  @Test
  void replayDetectsFilterWordsWithValidParity(@TempDir Path directory) throws Exception {
    ShardStore store = openStore(directory);
    List<EventBatch> batches =
        List.of(
            EventBatch.of(
                IntStream.range(0, 1000)
                    .mapToObj(
                        index ->
                            Event.builder(
                                    "e" + index, RandomEvents.FIRST_TIME_MS, EventType.CLICK, 1)
                                .build())
                    .toList()));
    callOnLoop(
            () -> store.fold(batches, Coverage.EMPTY, Map.of()).thenCompose(_ -> store.compact()))
        .get();
    Path path;
    try (FileSnapshot files = store.pinFiles()) {
      path = directory.resolve("store").resolve(files.getDescriptor().files().get(1).name());
    }
    Matcher filterOffset =
        Pattern.compile("\"filter_offset\":(\\d+)")
            .matcher(Files.readString(path, StandardCharsets.ISO_8859_1));
    assertThat(filterOffset.find()).isTrue();
    ByteBuffer words = ByteBuffer.allocate(20 * Long.BYTES);
    while (words.hasRemaining()) {
      words.putLong(0xA5);
    }
    try (FileChannel segment = FileChannel.open(path, StandardOpenOption.WRITE)) {
      segment.write(words.flip(), Long.parseLong(filterOffset.group(1)));
    }

    assertThatThrownBy(callOnLoop(() -> store.fold(batches, Coverage.EMPTY, Map.of()))::get)
        .hasCauseInstanceOf(CorruptStoreException.class);
  }

  /** A page beyond the end of a truncated file raises SIGBUS, as a bad sector does. */
  @Test
  void unreadableMappedPageHaltsAndLeavesMarkerForNextStart(@TempDir Path directory)
      throws Exception {
    CompletableFuture<Throwable> mappingError = new CompletableFuture<>();
    loop.close();
    loop = new ThreadEventLoop(mappingError::complete);
    ShardStore store = openStore(directory);
    List<EventBatch> batches = List.of(EventBatch.of(generator.createEvents(100)));
    callOnLoop(
            () -> store.fold(batches, Coverage.EMPTY, Map.of()).thenCompose(_ -> store.compact()))
        .get();
    String name;
    try (FileSnapshot files = store.pinFiles()) {
      name = files.getDescriptor().files().get(1).name();
    }
    Files.write(directory.resolve("store").resolve(name), new byte[0]);

    var _ = callOnLoop(() -> store.fold(batches, Coverage.EMPTY, Map.of()));

    assertThat(mappingError.get(1, TimeUnit.MINUTES)).isInstanceOf(InternalError.class);
    assertThat(directory.resolve("store/corrupt")).exists();
    loop.close();
    loop = new ThreadEventLoop(haltCause::complete);
    assertThat(openStore(directory).getCorruption()).contains(name);
  }

  @Test
  @ExpectedToFail(
      value = "Java reports the fault asynchronously; see journal/bugs/read-errors-stop-replica.md",
      withExceptions = AssertionError.class)
  void unreadableMappedPageDamagesOnlyItsDay(@TempDir Path directory) throws Exception {
    CompletableFuture<Throwable> mappingError = new CompletableFuture<>();
    loop.close();
    loop = new ThreadEventLoop(mappingError::complete);
    ShardStore store = openStore(directory);
    List<EventBatch> batches = List.of(EventBatch.of(generator.createEvents(100)));
    callOnLoop(
            () -> store.fold(batches, Coverage.EMPTY, Map.of()).thenCompose(_ -> store.compact()))
        .get();
    try (FileSnapshot files = store.pinFiles()) {
      String name = files.getDescriptor().files().get(1).name();
      Files.write(directory.resolve("store").resolve(name), new byte[0]);
    }

    var _ =
        callOnLoop(() -> store.fold(batches, Coverage.EMPTY, Map.of()))
            .exceptionally(
                failure -> {
                  if (Futures.unwrap(failure) instanceof CorruptStoreException cause) {
                    mappingError.complete(cause);
                  }
                  return null;
                });

    Throwable outcome = mappingError.get(1, TimeUnit.MINUTES);
    loop.close();
    loop = new ThreadEventLoop(haltCause::complete);
    var _ = openStore(directory);
    assertThat(outcome).isInstanceOf(CorruptStoreException.class);
  }

  private <T> CompletableFuture<T> callOnLoop(Supplier<CompletableFuture<T>> call) {
    return CompletableFuture.completedFuture(call)
        .thenComposeAsync(Supplier::get, loop)
        .orTimeout(5, TimeUnit.MINUTES);
  }

  private ShardStore openStore(Path directory) throws Exception {
    Settings settings =
        Settings.DEFAULTS
            .with(StoreSettings.MEMTABLE_ROWS.key(), "1500")
            .with(StoreSettings.MAPPED_FILES.key(), "6")
            .with(StoreSettings.ROLLUP_MIN_ROWS.key(), "1");
    NodeEnvironment simulated =
        new Simulation(1, Simulation.createTopology(List.of("us-east"), 1, settings))
            .getMachine("central-1")
            .start();
    ShardStore store =
        ShardStores.openStore(
                new NodeEnvironment(
                    "central-1",
                    loop,
                    Clock.SYSTEM,
                    new LocalDisk(directory),
                    simulated.rpc(),
                    simulated.topologyStore(),
                    new Random(1)))
            .get();
    lastStore = store;
    return store;
  }
}
