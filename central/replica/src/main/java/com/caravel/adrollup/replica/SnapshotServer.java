package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.replica.ReplicaProtocol.OpenRowsRequest;
import com.caravel.adrollup.replica.ReplicaProtocol.OpenRowsResponse;
import com.caravel.adrollup.replica.ReplicaProtocol.ReadFileRequest;
import com.caravel.adrollup.replica.ReplicaProtocol.ReadRowsRequest;
import com.caravel.adrollup.store.FileSnapshot;
import com.caravel.adrollup.store.SnapshotDescriptor;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.Rpc;
import com.caravel.adrollup.transport.WorkerPool;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Pins snapshots for repairing peers, and serves their rows and files. Event loop only. */
final class SnapshotServer {
  private static final int MAX_SESSION_COUNT = 32;
  private static final long SESSION_TIMEOUT_MS = 60_000;

  /** A pinned snapshot. */
  interface Source {
    void close();
  }

  /** Holds files, and the flush that began with their session. */
  private record FileSource(FileSnapshot files, CompletableFuture<?> flush) implements Source {
    @Override
    public void close() {
      files.close();
    }
  }

  private static final class Session {
    final CompletableFuture<Source> source;
    CompletableFuture<?> allReads;
    CompletableFuture<ByteBuffer> latestPage =
        CompletableFuture.completedFuture(ByteBuffer.allocate(0));
    long latestPageIndex = -1;
    int round;
    long expiryMs;

    Session(CompletableFuture<Source> source) {
      this.source = source;
      allReads = source;
    }

    CompletableFuture<Message<Empty>> trackRead(CompletableFuture<ByteBuffer> read) {
      allReads = CompletableFuture.allOf(allReads, read);
      return read.thenApply(payload -> new Message<>(new Empty(), payload));
    }

    /** Unpins the snapshot once no worker reads it. */
    void close() {
      var _ = allReads.handle((_, _) -> true).thenCompose(_ -> source).thenAccept(Source::close);
    }
  }

  private final ReplicaContext context;
  private final Map<Long, Session> sessionsById = new TreeMap<>();

  SnapshotServer(ReplicaContext context) {
    this.context = context;
  }

  void start() {
    Rpc rpc = context.environment().rpc();
    rpc.register(ReplicaProtocol.OPEN_ROWS, (_, request) -> openRows(request.body()));
    rpc.register(ReplicaProtocol.READ_ROWS, (_, request) -> readRows(request.body()));
    rpc.register(ReplicaProtocol.OPEN_FILES, (_, request) -> openFiles(request.body()));
    rpc.register(ReplicaProtocol.ADVANCE_FILES, (_, request) -> advanceFiles(request.body()));
    rpc.register(ReplicaProtocol.OPEN_INHERITANCE, (_, request) -> openInheritance(request.body()));
    rpc.register(ReplicaProtocol.READ_FILE, (_, request) -> readFile(request.body()));
    rpc.register(
        ReplicaProtocol.CLOSE_SESSION,
        (_, request) -> {
          closeSession(request.body().sessionId());
          return CompletableFuture.completedFuture(Empty.MESSAGE);
        });
  }

  /** Closes the sessions of peers that have stopped reading. */
  void runMaintenance() {
    sessionsById.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().allReads.isDone()
                    && context.getNowMs() > entry.getValue().expiryMs)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::closeSession);
  }

  private CompletableFuture<Message<OpenRowsResponse>> openRows(OpenRowsRequest request) {
    HashRange range = request.range();
    // The caller adopts this coverage, which says nothing about rows outside this range.
    if (!context.range().equals(range) && !context.range().isProperSupersetOf(range)) {
      throw ServiceException.invalidRequest(
          "wrong_shard", "range=%s is not within %s".formatted(range, context.range()));
    }
    return openSession(
            request.sessionId(),
            () -> context.getLoop().offload(WorkerPool.FOLD, () -> RowPager.open(context, request)))
        .thenApply(source -> Message.of(((RowPager) source).describeSnapshot()));
  }

  private CompletableFuture<Message<Empty>> readRows(ReadRowsRequest request) {
    Session session = getSession(request.sessionId());
    if (request.pageIndex() == session.latestPageIndex + 1) {
      session.latestPageIndex++;
      session.latestPage =
          session
              .latestPage
              .thenCompose(_ -> session.source)
              .thenCompose(
                  source ->
                      context
                          .getLoop()
                          .offload(
                              ((RowPager) source).getWorkerPool(), ((RowPager) source)::readPage));
    } else if (request.pageIndex() != session.latestPageIndex) {
      throw ServiceException.invalidRequest(
          "stale_page",
          "page_index=%d does not follow %d"
              .formatted(request.pageIndex(), session.latestPageIndex));
    }
    return session.trackRead(session.latestPage);
  }

  private CompletableFuture<Message<SnapshotDescriptor>> openInheritance(
      ReplicaProtocol.InheritanceRequest request) {
    long rawFloorMs = context.environment().settings().get(RetentionSettings.RAW_FLOOR);
    boolean firstChild = request.range().start() == context.range().start();
    return pinFiles(request.sessionId(), true)
        .thenApply(files -> Message.of(files.describeInheritance(rawFloorMs, firstChild)));
  }

  private CompletableFuture<Message<SnapshotDescriptor>> openFiles(
      ReplicaProtocol.OpenFilesRequest request) {
    boolean waitsForFlush =
        !context.store().getDurableCoverage().containsAll(request.localCoverage());
    return pinFiles(request.sessionId(), waitsForFlush)
        .thenApply(files -> Message.of(files.getDescriptor()));
  }

  private CompletableFuture<FileSnapshot> pinFiles(long sessionId, boolean waitsForFlush) {
    return openSession(
            sessionId,
            () -> {
              CompletableFuture<?> flush = context.store().flush();
              return (waitsForFlush ? flush : CompletableFuture.allOf())
                  .thenApply(_ -> new FileSource(context.store().pinFiles(), flush));
            })
        .thenApply(source -> ((FileSource) source).files());
  }

  private CompletableFuture<Message<SnapshotDescriptor>> advanceFiles(
      ReplicaProtocol.AdvanceFilesRequest request) {
    Session earlier = getSession(request.sessionId());
    if (request.round() > earlier.round) {
      CompletableFuture<?> flush =
          earlier.source.thenCompose(source -> ((FileSource) source).flush());
      Session later =
          new Session(flush.thenApply(_ -> new FileSource(context.store().pinFiles(), flush)));
      later.round = request.round();
      sessionsById.put(request.sessionId(), later);
      earlier.close();
    }
    return getSession(request.sessionId())
        .source
        .thenApply(source -> Message.of(((FileSource) source).files().getDescriptor()));
  }

  private CompletableFuture<Message<Empty>> readFile(ReadFileRequest request) {
    Session session = getSession(request.sessionId());
    return session.trackRead(
        session.source.thenCompose(
            source ->
                context
                    .getLoop()
                    .offload(
                        WorkerPool.DISK,
                        () ->
                            ((FileSource) source)
                                .files()
                                .readFile(
                                    request.name(),
                                    request.offset(),
                                    ReplicaProtocol.FILE_BLOCK_BYTES))));
  }

  private CompletableFuture<Source> openSession(
      long sessionId, Supplier<CompletableFuture<Source>> opener) {
    context.checkIntact();
    if (!sessionsById.containsKey(sessionId)) {
      if (sessionsById.size() >= MAX_SESSION_COUNT) {
        throw ServiceException.overloaded(
            "too_many_repairs",
            "%d snapshots are pinned for peers".formatted(sessionsById.size()),
            SESSION_TIMEOUT_MS);
      }
      sessionsById.put(sessionId, new Session(opener.get()));
    }
    return getSession(sessionId).source;
  }

  private Session getSession(long sessionId) {
    context.checkIntact();
    Session session = sessionsById.get(sessionId);
    if (session == null) {
      throw new ServiceException(
          ErrorCategory.NOT_FOUND,
          "unknown_session",
          "session_id=%d is closed or has expired".formatted(sessionId));
    }
    session.expiryMs = context.getNowMs() + SESSION_TIMEOUT_MS;
    return session;
  }

  private void closeSession(long sessionId) {
    Session session = sessionsById.remove(sessionId);
    if (session != null) {
      session.close();
    }
  }
}
