package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.table.CorruptTableException;
import com.caravel.adrollup.serving.table.ServingTable;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.UnreadableFileException;
import com.caravel.adrollup.transport.WorkerPool;
import com.fasterxml.jackson.annotation.JsonIgnore;
import java.io.EOFException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a slot's holders list, copy and reject each other's tables. Confined to the event loop. */
final class TableTransfer {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableTransfer.class);
  private static final int BLOCK_BYTES = 1 << 20;
  private static final long LIST_TIMEOUT_MS = 5_000;
  private static final long READ_TIMEOUT_MS = 15_000;

  private static final Endpoint<ListRequest, ListResponse> LIST =
      new Endpoint<>("serving.list_tables", ListRequest.class, ListResponse.class, Access.CENTRAL);
  private static final Endpoint<ReadRequest, Empty> READ =
      new Endpoint<>("serving.read_table", ReadRequest.class, Empty.class, Access.CENTRAL);
  private static final Endpoint<TableId, Empty> REJECT =
      new Endpoint<>("serving.reject_table", TableId.class, Empty.class, Access.CENTRAL);

  private static final Endpoint<ListResponse, Empty> ANNOUNCE =
      new Endpoint<>("serving.announce_tables", ListResponse.class, Empty.class, Access.CENTRAL);

  /** A table on {@code nodeName}. Its size is 0 while it is being built. */
  record Copy(String nodeName, TableId id, long sizeBytes, boolean verified) {
    @JsonIgnore
    boolean isComplete() {
      return sizeBytes > 0;
    }
  }

  record ListRequest(List<TableKey> keys) {}

  record ListResponse(List<Copy> copies) {}

  record ReadRequest(TableId id, long offset, int length) {}

  private final NodeEnvironment environment;
  private final TableStore store;
  private final Map<TableKey, TableId> runningBuilds = new HashMap<>();

  /**
   * Passes each local table that a peer has found corrupt or wrong to {@code rejectionListener},
   * and each new table of a peer to {@code announcementListener}.
   */
  TableTransfer(
      NodeEnvironment environment,
      TableStore store,
      Consumer<StoredTable> rejectionListener,
      Consumer<Copy> announcementListener) {
    this.environment = environment;
    this.store = store;
    environment
        .rpc()
        .register(
            LIST,
            (_, request) ->
                CompletableFuture.completedFuture(Message.of(listLocalCopies(request.body()))));
    environment.rpc().register(READ, (_, request) -> readBlock(request.body()));
    environment
        .rpc()
        .register(
            REJECT,
            (_, request) -> {
              rejectionListener.accept(getTable(request.body()));
              return CompletableFuture.completedFuture(Empty.MESSAGE);
            });
    environment
        .rpc()
        .register(
            ANNOUNCE,
            (_, request) -> {
              request.body().copies().forEach(announcementListener);
              return CompletableFuture.completedFuture(Empty.MESSAGE);
            });
  }

  /** Lists a build among the copies, so that the other holders wait for it. */
  void addRunningBuild(TableId id) {
    runningBuilds.put(id.key(), id);
  }

  void removeRunningBuild(TableId id) {
    runningBuilds.remove(id.key());
  }

  /**
   * Tells the other {@code holders} of the local tables of key, so that they need not wait for a
   * round.
   */
  void announceTables(TableKey key, List<String> holders) {
    Message<ListResponse> copies = Message.of(listLocalCopies(new ListRequest(List.of(key))));
    for (String holder : holders) {
      if (!holder.equals(environment.nodeName())) {
        var _ = environment.rpc().call(holder, Lane.BACKLOG, ANNOUNCE, copies, LIST_TIMEOUT_MS);
      }
    }
  }

  /** Asks each node for its keys' tables, with one request. A node that fails has none. */
  CompletableFuture<Map<TableKey, List<Copy>>> listCopies(
      SortedMap<String, List<TableKey>> keysByNode) {
    return Futures.collectAll(
            keysByNode.entrySet().stream()
                .map(
                    entry ->
                        environment
                            .rpc()
                            .call(
                                entry.getKey(),
                                Lane.BACKLOG,
                                LIST,
                                Message.of(new ListRequest(entry.getValue())),
                                LIST_TIMEOUT_MS)
                            .handle(
                                (response, failure) ->
                                    failure == null ? response.body().copies() : List.<Copy>of()))
                .toList())
        .thenApply(
            lists ->
                lists.stream()
                    .flatMap(List::stream)
                    .collect(Collectors.groupingBy(copy -> copy.id().key())));
  }

  /**
   * Copies a table to {@code path}, which the caller deletes after a failure, and verifies its
   * checksums.
   */
  CompletableFuture<StoredTable> fetchTable(Copy source, String path, BuildSlots.Lane lane) {
    EventLoop loop = environment.loop();
    return loop.offload(WorkerPool.DISK, () -> environment.disk().create(path))
        .thenCompose(file -> Steps.closeAfter(loop, file, fetchBlocks(source, file)))
        .thenCompose(
            _ ->
                lane.runTask(
                    () -> {
                      StoredTable table = StoredTable.readManifest(environment.disk(), path);
                      if (!table.getId().equals(source.id())) {
                        throw new CorruptTableException(
                            path, "It holds %s, expected %s".formatted(table.getId(), source.id()));
                      }
                      try (ServingTable opened = table.openTable()) {
                        opened.verifyChecksums();
                      }
                      return table;
                    }));
  }

  void rejectCopy(Copy copy, Throwable cause) {
    LOGGER.warn(
        "Rejecting the serving table {} of node={}: {}",
        copy.id().toFileName(),
        copy.nodeName(),
        cause.getMessage());
    // If this request is lost, the next copy of the table fails in the same way.
    var _ =
        environment
            .rpc()
            .call(copy.nodeName(), Lane.BACKLOG, REJECT, Message.of(copy.id()), LIST_TIMEOUT_MS);
  }

  private CompletableFuture<?> fetchBlocks(Copy source, DiskFile target) {
    AtomicLong offset = new AtomicLong();
    return Futures.repeatWhile(
        environment.loop(),
        () -> {
          int length = (int) Math.min(BLOCK_BYTES, source.sizeBytes() - offset.get());
          ReadRequest request = new ReadRequest(source.id(), offset.getAndAdd(length), length);
          return Steps.callWithRetries(
                  environment, source.nodeName(), READ, request, READ_TIMEOUT_MS)
              .thenCompose(
                  block ->
                      environment
                          .loop()
                          .offload(
                              WorkerPool.DISK,
                              () -> {
                                target.append(block.payload());
                                boolean isLast = offset.get() == source.sizeBytes();
                                if (isLast) {
                                  target.sync();
                                }
                                return !isLast;
                              }));
        });
  }

  private ListResponse listLocalCopies(ListRequest request) {
    List<Copy> copies = new ArrayList<>();
    for (TableKey key : request.keys()) {
      for (StoredTable table : store.listTables(key)) {
        boolean isVerified = table.equals(store.findVerified(key));
        copies.add(
            new Copy(environment.nodeName(), table.getId(), table.getSizeBytes(), isVerified));
      }
      if (runningBuilds.containsKey(key)) {
        copies.add(new Copy(environment.nodeName(), runningBuilds.get(key), 0, false));
      }
    }
    return new ListResponse(copies);
  }

  private CompletableFuture<Message<Empty>> readBlock(ReadRequest request) {
    String path = getTable(request.id()).getPath();
    return environment
        .loop()
        .offload(
            WorkerPool.DISK,
            () -> {
              ByteBuffer block = ByteBuffer.allocate(Math.min(BLOCK_BYTES, request.length()));
              try (DiskFile file = environment.disk().open(path)) {
                file.read(request.offset(), block);
              } catch (NoSuchFileException | EOFException | UnreadableFileException e) {
                throw new CorruptTableException(path, e.toString());
              }
              return new Message<>(new Empty(), block.flip());
            })
        .whenComplete(
            (_, failure) -> {
              if (failure != null
                  && Futures.unwrap(failure) instanceof CorruptTableException corruption) {
                store.deleteCorruptTable(corruption);
              }
            });
  }

  private StoredTable getTable(TableId id) {
    return store.listTables(id.key()).stream()
        .filter(table -> table.getId().equals(id))
        .findFirst()
        .orElseThrow(
            () ->
                ServiceException.unavailable(
                    "table_unavailable", "The node lacks " + id, LIST_TIMEOUT_MS));
  }
}
