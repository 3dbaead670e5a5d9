package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.SerialExecutor;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks this node's intact segments, copies missing ones and deletes unused ones. Loop only. */
final class SegmentStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentStore.class);

  /** How long an unreferenced segment stays for a request or a peer that still uses it. */
  private static final long RETENTION_MS = 30_000;

  /** The copy of such a segment does not queue behind replays and repairs. */
  private static final long MAX_SMALL_SEGMENT_BYTES = 64 << 10;

  private final NodeEnvironment environment;
  private final SegmentFiles files;
  private final Map<SegmentId, Segment> segmentsById = new LinkedHashMap<>();
  private final Map<SegmentId, Long> lastUseTimesMs = new HashMap<>();

  /** The running write, verification or deletion of each segment. */
  private final Map<SegmentId, CompletableFuture<?>> operationsById = new HashMap<>();

  /** Blocks. */
  SegmentStore(NodeEnvironment environment) throws IOException {
    this.environment = environment;
    files = new SegmentFiles(environment.disk());
    files.loadSegments().forEach(this::addSegment);
    environment
        .rpc()
        .register(MetadataProtocol.READ_BLOCK, (_, request) -> readBlock(request.body()));
    environment
        .rpc()
        .register(
            MetadataProtocol.VERIFY_SEGMENT,
            (_, request) -> verifySegment(request.body()).thenApply(_ -> Empty.MESSAGE));
  }

  /** Thread-safe. */
  SegmentFiles getFiles() {
    return files;
  }

  boolean hasSegments(List<SegmentId> ids) {
    return segmentsById.keySet().containsAll(ids);
  }

  /** Returns those of ids that this node has. */
  List<Segment> findSegments(List<SegmentId> ids) {
    return ids.stream().map(segmentsById::get).filter(Objects::nonNull).toList();
  }

  /** Durably stores revisions, which must not be empty, as one segment. */
  CompletableFuture<SegmentId> writeSegment(List<Revision> revisions) {
    return environment
        .loop()
        .offload(WorkerPool.DISK, () -> Segment.encodeRevisions(revisions))
        .thenCompose(
            encoded ->
                ensureSegment(
                        encoded.id(),
                        () ->
                            offloadTask(
                                () -> files.writeSegment(encoded.id(), encoded.openStream())))
                    .thenApply(_ -> encoded.id()));
  }

  /** Copies those of ids that this node lacks, each from the first of sources that has it. */
  CompletableFuture<Void> fetchSegments(List<SegmentId> ids, List<String> sources) {
    Deque<String> peers =
        sources.stream()
            .filter(name -> !name.equals(environment.nodeName()))
            .distinct()
            .collect(Collectors.toCollection(ArrayDeque::new));
    return SerialExecutor.applyInOrder(
        ids, id -> ensureSegment(id, () -> copySegment(id, peers, peers.size())));
  }

  /** Reads a whole segment, and treats it as missing from then on if it is corrupt. */
  CompletableFuture<?> verifySegment(SegmentId id) {
    CompletableFuture<?> running = operationsById.get(id);
    if (running != null || !segmentsById.containsKey(id)) {
      return running == null ? CompletableFuture.allOf() : running;
    }
    return startOperation(
        id,
        offloadTask(
                () -> {
                  files.verifySegment(id);
                  return true;
                })
            .exceptionally(
                failure -> {
                  if (SegmentFiles.isCorruption(Futures.unwrap(failure))) {
                    LOGGER.error(
                        "Metadata segment={} will be copied from a peer: {}",
                        id.digest(),
                        Futures.unwrap(failure).toString());
                    segmentsById.remove(id);
                    lastUseTimesMs.remove(id);
                  }
                  return false;
                }));
  }

  /** Deletes the segments that have been outside referencedIds, and unused, for some time. */
  void deleteUnusedSegments(Set<SegmentId> referencedIds) {
    for (SegmentId id : List.copyOf(segmentsById.keySet())) {
      if (referencedIds.contains(id) || operationsById.containsKey(id)) {
        recordUse(id);
      } else if (getNowMs() - lastUseTimesMs.getOrDefault(id, 0L) > RETENTION_MS) {
        segmentsById.remove(id);
        lastUseTimesMs.remove(id);
        var _ =
            startOperation(
                id,
                offloadTask(
                    () -> {
                      files.deleteSegment(id);
                      return true;
                    }));
      }
    }
  }

  /** Runs writer unless this node has the segment, or a running operation supplies it. */
  private CompletableFuture<Void> ensureSegment(
      SegmentId id, Supplier<CompletableFuture<Segment>> writer) {
    CompletableFuture<?> running = operationsById.get(id);
    if (running == null || segmentsById.containsKey(id)) {
      return writeIfMissing(id, writer);
    }
    // A caller waits for at most two operations, so that callers do not queue behind failures.
    return running.handle((_, _) -> true).thenCompose(_ -> writeIfMissing(id, writer));
  }

  private CompletableFuture<Void> writeIfMissing(
      SegmentId id, Supplier<CompletableFuture<Segment>> writer) {
    if (segmentsById.containsKey(id)) {
      recordUse(id);
      return CompletableFuture.allOf();
    }
    CompletableFuture<?> operation = operationsById.get(id);
    if (operation == null) {
      operation =
          startOperation(
              id,
              writer
                  .get()
                  .exceptionallyCompose(failure -> abortWrite(id, failure))
                  .thenAccept(this::addSegment));
    }
    return operation.thenRun(
        () -> {
          if (!segmentsById.containsKey(id)) {
            throw createMissingError(id);
          }
        });
  }

  private CompletableFuture<Segment> abortWrite(SegmentId id, Throwable failure) {
    return offloadTask(
            () -> {
              files.deleteUnfinishedSegment(id);
              return true;
            })
        .thenCompose(_ -> CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<?> startOperation(SegmentId id, CompletableFuture<?> operation) {
    CompletableFuture<?> result =
        operation.whenCompleteAsync((_, _) -> operationsById.remove(id), environment.loop());
    operationsById.put(id, result);
    return result;
  }

  /** Moves each peer that fails to the end of peers, so that it delays only one segment. */
  private CompletableFuture<Segment> copySegment(
      SegmentId id, Deque<String> peers, int remainingAttemptCount) {
    if (remainingAttemptCount == 0) {
      return CompletableFuture.failedFuture(
          MetadataProtocol.createUnavailableError(
              "No node has supplied metadata segment=" + id.digest()));
    }
    String peer = peers.getFirst();
    return copyBlocks(id, peer, 0)
        .exceptionallyCompose(
            failure -> {
              if (Futures.unwrap(failure) instanceof CorruptFileException) {
                var _ =
                    MetadataProtocol.callNode(
                        environment,
                        peer,
                        MetadataProtocol.VERIFY_SEGMENT,
                        id,
                        MetadataProtocol.BLOCK_TIMEOUT_MS);
              }
              LOGGER.debug("Cannot copy segment={} from node={}", id.digest(), peer, failure);
              peers.addLast(peers.removeFirst());
              return copySegment(id, peers, remainingAttemptCount - 1);
            });
  }

  private CompletableFuture<Segment> copyBlocks(SegmentId id, String peer, long offset) {
    if (offset >= id.sizeBytes()) {
      return offloadTask(() -> files.finishSegment(id));
    }
    boolean isSmall = id.sizeBytes() <= MAX_SMALL_SEGMENT_BYTES;
    return environment
        .rpc()
        .call(
            peer,
            isSmall ? Lane.CONTROL : Lane.BACKLOG,
            MetadataProtocol.READ_BLOCK,
            Message.of(new MetadataProtocol.BlockRequest(id, offset)),
            isSmall ? MetadataProtocol.REQUEST_TIMEOUT_MS : MetadataProtocol.BLOCK_TIMEOUT_MS)
        .thenCompose(
            response -> {
              ByteBuffer block = response.payload();
              if (id.sizeBytes() <= SegmentFiles.BLOCK_BYTES) {
                InputStream input =
                    new ByteArrayInputStream(block.array(), block.arrayOffset(), block.remaining());
                return offloadTask(() -> files.writeSegment(id, input));
              }
              return offloadTask(
                      () -> {
                        files.appendBlock(id, offset, block);
                        return offset + SegmentFiles.BLOCK_BYTES;
                      })
                  .thenCompose(nextOffset -> copyBlocks(id, peer, nextOffset));
            });
  }

  /** The reader verifies what it receives, and tells this node if that was corrupt. */
  private CompletableFuture<Message<Empty>> readBlock(MetadataProtocol.BlockRequest request) {
    SegmentId id = request.segment();
    if (!segmentsById.containsKey(id)) {
      throw createMissingError(id);
    }
    recordUse(id);
    return offloadTask(() -> new Message<>(new Empty(), files.readBlock(id, request.offset())))
        .exceptionallyCompose(
            failure -> verifySegment(id).thenCompose(_ -> CompletableFuture.failedFuture(failure)));
  }

  private void addSegment(Segment segment) {
    segmentsById.put(segment.id(), segment);
    recordUse(segment.id());
  }

  private void recordUse(SegmentId id) {
    lastUseTimesMs.put(id, getNowMs());
  }

  private long getNowMs() {
    return environment.clock().getMonotonicMs();
  }

  private <T> CompletableFuture<T> offloadTask(Callable<T> task) {
    return environment.loop().offload(WorkerPool.DISK, task);
  }

  private ServiceException createMissingError(SegmentId id) {
    return MetadataProtocol.createUnavailableError(
        "node=%s lacks metadata segment=%s".formatted(environment.nodeName(), id.digest()));
  }
}
