package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.testing.history.record.Block;
import com.caravel.adrollup.testing.history.record.DeclaredFields;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.Part;
import com.caravel.adrollup.testing.history.record.Variant;
import com.caravel.adrollup.transport.system.Poller;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Sends new blocks at a fixed rate. Retries, repeats, conflicts, revisions and voids travel in the
 * requests of later blocks, and so reach other nodes and sites in other batches. Between them come
 * bursts of small concurrent requests.
 */
final class WriteLoad {
  /** An acknowledged write, and the {@code min_watermark} of its response. */
  record SavedWrite(long id, List<Part> parts, String position) {}

  private static final int RECENT_WRITE_COUNT = 8;
  private static final int MAX_SMALL_REQUESTS_IN_FLIGHT = 1024;

  private static final int MIN_REQUESTS_PER_SECOND = 10;
  private static final int MAX_REQUESTS_PER_SECOND = 250;
  private static final int MAX_REQUESTS_PER_NODE = 8;
  private static final int FINAL_PARTS_PER_REQUEST = 32;
  private static final int CONSTANT_BLOCKS_PER_REQUEST = 4;
  private static final List<Integer> SITE_WEIGHTS = List.of(15, 9, 8, 7, 6, 5);
  private static final long MAX_TIME_STEP_MS = Duration.ofDays(2).toMillis() / Block.SLICE_COUNT;

  private final RecordingClient client;
  private final Random random;
  private final List<ClusterFile.Node> weightedNodes = new ArrayList<>();
  private final Map<ClusterFile.Node, Semaphore> permitsByNode = new HashMap<>();
  private final List<SavedWrite> recentWrites = new ArrayList<>();
  private final List<Block> blocks = new ArrayList<>();
  private final NavigableMap<Long, Block> blocksByTime = new ConcurrentSkipListMap<>();

  // A part that does not fit stays unacknowledged until the end of the run.
  private final Queue<Part> retryQueue = new ArrayBlockingQueue<>(65_536);

  private @Nullable Backfill backfill;
  private double backfillShare;
  private int nextBlockId;
  private volatile DeclaredFields declaredFields = DeclaredFields.NONE;

  WriteLoad(RecordingClient client, List<ClusterFile.Node> siteNodes, int firstBlockId, long seed) {
    this.nextBlockId = firstBlockId;
    this.client = client;
    this.random = new Random(seed);
    var sites = siteNodes.stream().map(ClusterFile.Node::site).distinct().toList();
    for (ClusterFile.Node node : siteNodes) {
      int weight = SITE_WEIGHTS.get(sites.indexOf(node.site()) % SITE_WEIGHTS.size());
      permitsByNode.put(node, new Semaphore(MAX_REQUESTS_PER_NODE));
      weightedNodes.addAll(Collections.nCopies(weight, node));
    }
  }

  /** Gives all later live blocks declared fields. Thread-safe. */
  void useDeclaredFields(DeclaredFields fields) {
    declaredFields = fields;
  }

  /** Returns the fields that are declared so far. Thread-safe. */
  DeclaredFields getDeclaredFields() {
    return declaredFields;
  }

  /** Returns the id of the last block that was created by timeMs, or 0. Thread-safe. */
  int findBlockId(long timeMs) {
    return findBlock(timeMs).map(Block::id).orElse(0);
  }

  /** Returns the last block that was created by timeMs. Thread-safe. */
  Optional<Block> findBlock(long timeMs) {
    return Optional.ofNullable(blocksByTime.floorEntry(timeMs)).map(Map.Entry::getValue);
  }

  /** Returns a random number of the last acknowledged writes. Thread-safe. */
  synchronized List<SavedWrite> sampleRecentWrites() {
    return recentWrites.reversed().stream()
        .limit(random.nextBoolean() ? 1 : random.nextLong(1, RECENT_WRITE_COUNT + 1))
        .toList();
  }

  /**
   * Saves eventCount events of the constant days, and makes backfillShare of the later load
   * backfills.
   */
  void loadClosedDays(ClosedDays days, int eventCount, double backfillShare)
      throws IOException, InterruptedException {
    this.backfillShare = backfillShare;
    backfill = new Backfill(days, random.nextLong());
    List<Part> originals = backfill.createConstantDays(eventCount, () -> nextBlockId++);
    sendUntilAcknowledged(originals, CONSTANT_BLOCKS_PER_REQUEST);
    sendUntilAcknowledged(
        originals.stream()
            .filter(_ -> random.nextInt(6) == 0)
            .map(part -> Part.drawVariant(part.block(), random))
            .toList(),
        CONSTANT_BLOCKS_PER_REQUEST);
  }

  /** Saves a change of each backfilled day. {@link #loadClosedDays} must have been called. */
  void adjustClosedDays() throws IOException, InterruptedException {
    sendUntilAcknowledged(Objects.requireNonNull(backfill).createAdjustments(() -> nextBlockId++));
  }

  /**
   * Sends blocks while isActive. The schedule is open-loop: requests that are overdue start as soon
   * as others end, unless eventRate has changed meanwhile.
   *
   * @param eventRate the current number of new events per second
   */
  void sendBlocks(IntSupplier eventRate, BooleanSupplier isActive)
      throws IOException, InterruptedException {
    try (TaskGroup requests = new TaskGroup(permitsByNode.size() * MAX_REQUESTS_PER_NODE);
        TaskGroup smallRequests = new TaskGroup(MAX_SMALL_REQUESTS_IN_FLIGHT)) {
      long dueNanos = System.nanoTime();
      while (isActive.getAsBoolean()) {
        int eventsPerSecond = eventRate.getAsInt();
        int sliceSize =
            Math.clamp(
                eventsPerSecond / MIN_REQUESTS_PER_SECOND / Block.SLICE_COUNT,
                1,
                Block.MAX_SLICE_SIZE);
        int blockSize = sliceSize * Block.SLICE_COUNT;
        int blockCount = Math.ceilDiv(eventsPerSecond, blockSize * MAX_REQUESTS_PER_SECOND);
        TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
        List<Part> parts = takeRetries(blockCount * blockSize);
        for (int count = 0; count < blockCount; count++) {
          if (backfill != null && random.nextDouble() < backfillShare) {
            parts.addAll(backfill.createParts(nextBlockId++, sliceSize));
          } else {
            addBlockAndVariants(createBlock(sliceSize), parts);
          }
        }
        Collections.shuffle(parts, random);
        requests.startTask(
            () -> {
              if (!writeToAnyNode(parts, drawTimeout(blockCount))) {
                queueRetry(parts);
              }
            });
        if (random.nextInt(8) == 0) {
          sendBurst(createBlock(random.nextInt(1, 8)), smallRequests);
        }
        dueNanos =
            eventRate.getAsInt() == eventsPerSecond
                ? dueNanos + 1_000_000_000L * blockCount * blockSize / eventsPerSecond
                : System.nanoTime();
      }
    }
  }

  void sendUntilAcknowledged(List<Part> parts) throws IOException, InterruptedException {
    sendUntilAcknowledged(parts, FINAL_PARTS_PER_REQUEST);
  }

  private void sendUntilAcknowledged(List<Part> parts, int partsPerRequest)
      throws IOException, InterruptedException {
    try (TaskGroup requests = new TaskGroup(permitsByNode.size())) {
      for (List<Part> batch :
          parts.stream().gather(Gatherers.windowFixed(partsPerRequest)).toList()) {
        Poller.Condition<IOException> isAcknowledged =
            () -> writeToAnyNode(batch, Duration.ofSeconds(30));
        requests.startTask(() -> Polling.waitUntil("a write succeeds", isAcknowledged));
      }
    }
  }

  /** Creates a block that is late, by up to 48 hours, with a probability of 4%. */
  private Block createBlock(int sliceSize) {
    long nowMs = System.currentTimeMillis();
    long timeStepMs = random.nextLong(1, random.nextInt(25) == 0 ? MAX_TIME_STEP_MS : 100);
    Block block =
        new Block(
            nextBlockId++,
            random.nextLong(),
            sliceSize,
            nowMs - timeStepMs,
            timeStepMs,
            declaredFields);
    blocks.add(block);
    blocksByTime.put(nowMs, block);
    return block;
  }

  private void addBlockAndVariants(Block block, List<Part> parts) {
    parts.add(new Part(block, Variant.ORIGINAL, Part.ALL_SLICES));
    // A log-uniform age also selects blocks that are in this request or still in flight.
    Block earlier = blocks.get(blocks.size() - (int) Math.pow(blocks.size(), random.nextDouble()));
    while (random.nextInt(6) == 0) {
      parts.add(Part.drawVariant(earlier, random));
    }
  }

  /** Removes parts from retryQueue until they have eventCount events, or it is empty. */
  private List<Part> takeRetries(int eventCount) {
    List<Part> parts = new ArrayList<>();
    int remainingCount = eventCount;
    while (remainingCount > 0 && !retryQueue.isEmpty()) {
      parts.add(retryQueue.remove());
      remainingCount -= parts.getLast().getEventCount();
    }
    return parts;
  }

  /**
   * Sends each slice of block as its own request, all at once to one node. A quarter of them race
   * with another copy, at that node or any.
   */
  private void sendBurst(Block block, TaskGroup requests) throws InterruptedException {
    ClusterFile.Node node = drawNode();
    for (int slice = 0; slice < Block.SLICE_COUNT; slice++) {
      Part original = new Part(block, Variant.ORIGINAL, 1 << slice);
      requests.startTask(() -> sendPart(node, original));
      if (random.nextInt(4) == 0) {
        Part copy =
            new Part(block, Variant.ALL.get(random.nextInt(Variant.ALL.size())), 1 << slice);
        requests.startTask(() -> sendPart(random.nextBoolean() ? node : drawNode(), copy));
      }
    }
  }

  private void sendPart(ClusterFile.Node node, Part part) throws IOException, InterruptedException {
    if (!writeToNode(node, List.of(part), drawTimeout(1))) {
      queueRetry(List.of(part));
    }
  }

  private ClusterFile.Node drawNode() {
    return weightedNodes.get(random.nextInt(weightedNodes.size()));
  }

  /** One request in 50 is abandoned early. */
  private Duration drawTimeout(int newBlockCount) {
    return Duration.ofMillis(
        random.nextInt(50) == 0 ? random.nextInt(1, 20 * newBlockCount) : 5000);
  }

  /** One failed request in 10 is not retried. */
  private void queueRetry(List<Part> parts) {
    if (random.nextInt(10) == 0) {
      return;
    }
    int splitMask = random.nextInt(Part.ALL_SLICES);
    for (int mask : new int[] {splitMask, ~splitMask}) {
      parts.stream()
          .map(part -> part.selectSlices(mask))
          .filter(part -> part.sliceMask() != 0)
          .forEach(retryQueue::offer);
    }
  }

  private boolean writeToNode(ClusterFile.Node node, List<Part> parts, Duration timeout)
      throws IOException, InterruptedException {
    HistoryEntry.WriteResult result =
        client.writeEvents(node, parts, random.nextBoolean(), timeout);
    if (result.response().isSuccessful()) {
      addRecentWrite(
          new SavedWrite(
              result.writeId(),
              parts,
              result.response().parseBody().path("min_watermark").asText()));
    }
    return result.response().isSuccessful();
  }

  private synchronized void addRecentWrite(SavedWrite write) {
    recentWrites.add(write);
    if (recentWrites.size() > RECENT_WRITE_COUNT) {
      recentWrites.removeFirst();
    }
  }

  /** Returns whether parts were acknowledged. There are never more callers than permits. */
  private boolean writeToAnyNode(List<Part> parts, Duration timeout)
      throws IOException, InterruptedException {
    while (true) {
      ClusterFile.Node node = drawNode();
      Semaphore permits = Objects.requireNonNull(permitsByNode.get(node));
      if (permits.tryAcquire()) {
        try {
          return writeToNode(node, parts, timeout);
        } finally {
          permits.release();
        }
      }
    }
  }
}
