package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.replica.SealPlanner.PeerDay;
import com.caravel.adrollup.replica.SealPlanner.Task;
import com.caravel.adrollup.store.DaySealer;
import com.caravel.adrollup.store.DaySealer.Build;
import com.caravel.adrollup.store.DaySealer.DayState;
import com.caravel.adrollup.store.SealedDay;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.store.error.InvalidSealException;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.Rpc;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the closed days of the shard's other replicas once per flush interval, and runs the tasks
 * of a {@link SealPlanner}. A large day takes all background threads, so it runs alone. Small days
 * overlap: one build and two adoptions. Event loop only.
 */
final class SealCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(SealCoordinator.class);
  private static final long POLL_TIMEOUT_MS = 1_500;
  private static final long READ_TIMEOUT_MS = 15_000;

  private static final int MAX_ADOPTION_COUNT = 2;

  /**
   * While days are due or unsealed, polls are this frequent, so that a build follows the last row,
   * and an adoption its build.
   */
  private static final long BUSY_POLL_INTERVAL_MS = 1_000;

  private final ReplicaContext context;
  private final BooleanSupplier isReady;
  private final DaySealer sealer;
  private final SealPlanner planner = new SealPlanner(this::computeRank);

  /** The days of each peer that answered the last poll, by their start. */
  private Map<String, Map<Long, PeerDay>> daysByPeer = Map.of();

  private final Map<Long, Task> runningTasksByDay = new TreeMap<>();

  /** The time from which a poll counts as the planner's next one. */
  private long nextCountedPollMs;

  private int dueDayCount;
  private int sealedDayCount;
  private boolean hasUnsealedDay;
  private long buildCount;
  private long adoptionCount;
  private long invalidCount;

  SealCoordinator(ReplicaContext context, BooleanSupplier isReady) {
    this.context = context;
    this.isReady = isReady;
    sealer = context.store().startSealing();
  }

  void start() {
    Rpc rpc = context.environment().rpc();
    rpc.register(
        SealProtocol.LIST_DAYS,
        (_, request) -> CompletableFuture.completedFuture(Message.of(listDays(request.body()))));
    rpc.register(
        SealProtocol.DESCRIBE_DAY,
        (_, request) ->
            CompletableFuture.completedFuture(
                Message.of(sealer.describeDay(request.body().dayStartMs()))));
    rpc.register(SealProtocol.READ_FILE, (_, request) -> readFile(request.body()));
    schedulePoll();
  }

  ReplicaStatus.Sealing createStatus() {
    return new ReplicaStatus.Sealing(
        sealedDayCount, dueDayCount, buildCount, adoptionCount, invalidCount);
  }

  private SealProtocol.ListResponse listDays(SealProtocol.ListRequest request) {
    List<DayState> days = sealer.listDays();
    return new SealProtocol.ListResponse(
        SealProtocol.computeFingerprint(days) == request.fingerprint() ? null : days,
        runningTasksByDay.values().stream()
            .filter(task -> task.adopted() == null)
            .map(Task::rows)
            .findFirst()
            .orElse(null));
  }

  private CompletableFuture<Message<Empty>> readFile(SealProtocol.ReadRequest request) {
    return sealer
        .readFile(
            request.dayStartMs(),
            request.contentHash(),
            request.offset(),
            ReplicaProtocol.FILE_BLOCK_BYTES)
        .thenApply(block -> new Message<>(new Empty(), block));
  }

  private long getPollIntervalMs() {
    return Math.max(1, context.environment().settings().getMillis(StoreSettings.FLUSH_INTERVAL));
  }

  private void schedulePoll() {
    context
        .getLoop()
        .schedule(
            Math.min(
                getPollIntervalMs(),
                dueDayCount > 0 || hasUnsealedDay ? BUSY_POLL_INTERVAL_MS : Long.MAX_VALUE),
            this::pollPeers);
  }

  private void pollPeers() {
    List<DayState> days = sealer.listDays();
    Shard shard = context.environment().topology().findShard(context.shardId());
    List<String> peers =
        shard == null || days.isEmpty()
            ? List.of()
            : shard.getPeers(context.environment().nodeName());
    var request = Message.of(new SealProtocol.ListRequest(SealProtocol.computeFingerprint(days)));
    Map<String, Map<Long, PeerDay>> responses = new TreeMap<>();
    List<CompletableFuture<Boolean>> polls = new ArrayList<>();
    for (String peer : peers) {
      polls.add(
          context
              .environment()
              .rpc()
              .call(peer, Lane.CONTROL, SealProtocol.LIST_DAYS, request, POLL_TIMEOUT_MS)
              .handle(
                  (response, failure) -> {
                    if (failure == null) {
                      responses.put(peer, indexDays(response.body(), days));
                    }
                    return true;
                  }));
    }
    context
        .getLoop()
        .haltOnFailure(
            Futures.collectAll(polls)
                .thenRun(
                    () -> {
                      daysByPeer = responses;
                      if (context.getNowMs() >= nextCountedPollMs) {
                        nextCountedPollMs = context.getNowMs() + getPollIntervalMs();
                        planner.startPoll();
                      }
                      startTasks();
                      schedulePoll();
                    }));
  }

  private static Map<Long, PeerDay> indexDays(
      SealProtocol.ListResponse response, List<DayState> ownDays) {
    return Objects.requireNonNullElse(response.days(), ownDays).stream()
        .collect(
            Collectors.toMap(
                DayState::dayStartMs, day -> new PeerDay(day, response.buildingRows())));
  }

  private void startTasks() {
    List<DayState> days = sealer.listDays();
    sealedDayCount = (int) days.stream().filter(day -> day.build() != null).count();
    hasUnsealedDay = sealedDayCount < days.size();
    dueDayCount = (int) days.stream().filter(day -> day.reservedRows() != null).count();
    List<Task> tasks = new ArrayList<>();
    for (DayState day : days.reversed()) {
      List<PeerDay> peers =
          daysByPeer.values().stream()
              .flatMap(peerDays -> Stream.ofNullable(peerDays.get(day.dayStartMs())))
              .toList();
      if (!day.hasSealed(day.rows())
          && peers.stream()
              .anyMatch(
                  peer ->
                      day.rows().equals(peer.buildingRows())
                          || peer.state().hasSealed(day.rows()))) {
        sealer.reserveDay(day.dayStartMs());
      }
      planner.selectTask(day, peers).ifPresent(tasks::add);
    }
    tasks.sort(
        Comparator.comparingInt(
            task -> task.adopted() == null ? computeRank(task.dayStartMs()) : -1));
    for (Task task : tasks) {
      if (!isReady.getAsBoolean()
          || context.isRetired()
          || !(runningTasksByDay.isEmpty()
              || isSmall(task)
              || runningTasksByDay.containsKey(task.dayStartMs()))) {
        // Later small tasks would starve a large one.
        return;
      } else if (hasCapacity(task)) {
        runTask(task, days);
      }
    }
  }

  private boolean hasCapacity(Task task) {
    boolean isBuild = task.adopted() == null;
    return !runningTasksByDay.containsKey(task.dayStartMs())
        && runningTasksByDay.values().stream().allMatch(this::isSmall)
        && runningTasksByDay.values().stream()
                .filter(running -> (running.adopted() == null) == isBuild)
                .count()
            < (isBuild ? 1 : MAX_ADOPTION_COUNT);
  }

  /** Such a task holds a background thread no longer than a merge does. */
  private boolean isSmall(Task task) {
    return task.rows().rowCount()
        <= context.environment().settings().get(StoreSettings.SEGMENT_ROWS);
  }

  /** The replicas take turns by day, so that a backlog of days is built by all of them. */
  private int computeRank(long dayStartMs) {
    String ownName = context.environment().nodeName();
    long index = daysByPeer.keySet().stream().filter(peer -> peer.compareTo(ownName) < 0).count();
    return Math.floorMod(index + Duration.ofMillis(dayStartMs).toDays(), daysByPeer.size() + 1);
  }

  private void runTask(Task task, List<DayState> days) {
    long startMs = context.getNowMs();
    boolean isBuild = task.adopted() == null;
    // A build takes the day's present rows, which can be more than the reserved ones.
    Task runningTask =
        isBuild
            ? new Task(
                task.dayStartMs(),
                days.stream()
                    .filter(day -> day.dayStartMs() == task.dayStartMs())
                    .findFirst()
                    .orElseThrow()
                    .rows(),
                null)
            : task;
    runningTasksByDay.put(task.dayStartMs(), runningTask);
    CompletableFuture<?> result = isBuild ? sealer.sealDay(task.dayStartMs()) : adoptDay(task);
    context
        .getLoop()
        .haltOnFailure(
            result.handleAsync(
                (_, failure) -> {
                  runningTasksByDay.remove(task.dayStartMs());
                  recordOutcome(task, context.getNowMs() - startMs, failure);
                  startTasks();
                  return true;
                },
                context.getLoop()));
  }

  private void recordOutcome(Task task, long durationMs, @Nullable Throwable failure) {
    boolean isBuild = task.adopted() == null;
    String description =
        "The %s of the sealed day=%s"
            .formatted(isBuild ? "build" : "adoption", Instant.ofEpochMilli(task.dayStartMs()));
    if (failure == null) {
      buildCount += isBuild ? 1 : 0;
      adoptionCount += isBuild ? 0 : 1;
      LOGGER.info("{} took {} ms", description, durationMs);
      return;
    }
    Throwable cause = Futures.unwrap(failure);
    LOGGER.warn("{} failed: {}", description, cause.toString());
    planner.recordFailure(task, durationMs / getPollIntervalMs());
    if (cause instanceof InvalidSealException) {
      invalidCount++;
      if (!isBuild) {
        planner.rejectBuild(task);
      }
    }
  }

  private CompletableFuture<?> adoptDay(Task task) {
    List<String> sources = new ArrayList<>();
    daysByPeer.forEach(
        (peer, peerDays) -> {
          PeerDay day = peerDays.get(task.dayStartMs());
          if (day != null && Objects.equals(day.state().build(), task.adopted())) {
            sources.add(peer);
          }
        });
    String source = sources.get(context.environment().random().nextInt(sources.size()));
    return context
        .environment()
        .rpc()
        .call(
            source,
            Lane.CONTROL,
            SealProtocol.DESCRIBE_DAY,
            Message.of(new SealProtocol.DayRequest(task.dayStartMs())),
            POLL_TIMEOUT_MS)
        .thenApply(Message::body)
        .thenCompose(
            day -> {
              if (!new Build(day.rows(), day.computeBuildId()).equals(task.adopted())) {
                throw new IllegalStateException("node=%s has replaced its build".formatted(source));
              }
              return sealer
                  .adoptDay(
                      day,
                      (files, target) ->
                          new FileCopier(
                                  context.getLoop(),
                                  (name, offset) -> readBlock(source, day, name, offset),
                                  target)
                              .copyFiles(files))
                  .whenComplete(
                      (_, failure) -> {
                        if (failure != null
                            && Futures.unwrap(failure) instanceof CorruptFileException) {
                          context.requestVerification(
                              source, day.listFiles().stream().map(FileEntry::name).toList());
                        }
                      });
            });
  }

  private CompletableFuture<ByteBuffer> readBlock(
      String source, SealedDay day, String name, long offset) {
    FileEntry file =
        day.listFiles().stream()
            .filter(entry -> entry.name().equals(name))
            .findFirst()
            .orElseThrow();
    var request =
        new SealProtocol.ReadRequest(
            day.dayStartMs(), Objects.requireNonNull(file.contentHash()), offset);
    return context
        .environment()
        .rpc()
        .call(source, Lane.FILES, SealProtocol.READ_FILE, Message.of(request), READ_TIMEOUT_MS)
        .thenApply(Message::payload);
  }
}
