package com.caravel.adrollup.serving.exchange;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PartialResultCodec;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.JobControl;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.query.report.GroupOperation;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Timer;
import com.caravel.adrollup.transport.WorkerPool;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Keeps the groups that this node's sources have computed for other nodes, and fetches those of
 * other nodes. An output stays until the report's coordinator releases it, so that a second
 * consumer can replace a failed one. Confined to the event loop.
 */
public final class ChunkStore {
  /** The code of a failure to fetch a chunk. It is no fault of the consumer. */
  public static final String CHUNK_UNAVAILABLE = "chunk_unavailable";

  private static final Endpoint<Chunk, Empty> READ =
      new Endpoint<>("serving.read_chunk", Chunk.class, Empty.class, Access.CENTRAL);
  private static final Endpoint<OutputId, Empty> RELEASE =
      new Endpoint<>("serving.release_output", OutputId.class, Empty.class, Access.CENTRAL);

  /** With the longest keys, a chunk of this many rows still fits in a message. */
  private static final int MAX_CHUNK_ROW_COUNT = 1 << 13;

  private static final long READ_TIMEOUT_MS = 10_000;

  /** An output that nobody has read or released for this long has lost its coordinator. */
  private static final long IDLE_TIMEOUT_MS = 60_000;

  /** The size of decoded groups, per encoded byte. */
  private static final int HEAP_BYTES_PER_BYTE = 2;

  record OutputId(long value) {}

  private record Output(List<ByteBuffer> chunks, MemoryQuota.Account memory, Timer expiry) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Slice(int partitionIndex, int[] rows) {}

  private final NodeEnvironment environment;
  private final ShardEngine engine;
  private final Map<Long, Output> outputsById = new HashMap<>();
  private long sentChunkCount;

  public ChunkStore(NodeEnvironment environment, ShardEngine engine) {
    this.environment = environment;
    this.engine = engine;
  }

  public void registerEndpoints() {
    environment
        .rpc()
        .register(
            READ,
            (_, request) ->
                CompletableFuture.completedFuture(
                    new Message<>(new Empty(), readChunk(request.body()))));
    environment
        .rpc()
        .register(
            RELEASE,
            (_, request) -> {
              removeOutput(request.body().value());
              return CompletableFuture.completedFuture(Empty.MESSAGE);
            });
  }

  /** Returns the number of outputs that have been neither released nor expired. */
  public int getOutputCount() {
    return outputsById.size();
  }

  public long getSentChunkCount() {
    return sentChunkCount;
  }

  /**
   * Divides and keeps {@code groups} under a random {@code outputId}, at most until cancellation.
   */
  public CompletableFuture<SourceOutput> storeGroups(
      long outputId,
      PartialResult groups,
      Partitioner partitioner,
      Cancellation cancellation,
      JobControl control) {
    PartialResult summary = groups.selectRows(new int[0]);
    if (groups.getRowCount() == 0) {
      return CompletableFuture.completedFuture(new SourceOutput(summary));
    }
    int parallelism = environment.loop().getParallelism(WorkerPool.QUERY);
    MemoryQuota.Account memory = engine.getResources().openAccount();
    List<Slice> slices = new ArrayList<>();
    Map<Integer, ByteBuffer> chunksByIndex = new ConcurrentSkipListMap<>();
    return engine
        .runJob(
            cancellation,
            control,
            job ->
                job.composeTask(
                    () -> {
                      addSlices(partitioner.divideRows(groups), slices);
                      return job.runStage(
                          slices.size(),
                          Math.clamp(groups.getRowCount() / MAX_CHUNK_ROW_COUNT, 1, parallelism),
                          (_, index) -> {
                            ByteBuffer chunk =
                                PartialResultCodec.encodeResult(
                                    groups.selectRows(slices.get(index).rows()));
                            memory.reserve(chunk.capacity());
                            chunksByIndex.put(index, chunk);
                          });
                    }))
        .handle(
            (_, failure) -> {
              if (failure != null) {
                memory.close();
                throw new CompletionException(Futures.unwrap(failure));
              }
              memory.markFixed();
              List<ByteBuffer> encoded = List.copyOf(chunksByIndex.values());
              outputsById.put(outputId, new Output(encoded, memory, scheduleExpiry(outputId)));
              cancellation.addListener(() -> removeOutput(outputId));
              return new SourceOutput(
                  summary,
                  IntStream.range(0, slices.size())
                      .mapToObj(
                          index ->
                              new Chunk(
                                  environment.nodeName(),
                                  outputId,
                                  index,
                                  slices.get(index).partitionIndex(),
                                  slices.get(index).rows().length,
                                  encoded.get(index).remaining()))
                      .toList());
            });
  }

  /** Passes the groups of {@code chunks} to {@code consumer}, and reserves memory until it ends. */
  public <T> CompletableFuture<T> consumeChunks(
      List<Chunk> chunks, Function<List<PartialResult>, CompletableFuture<T>> consumer) {
    return chunks.isEmpty()
        ? consumer.apply(List.of())
        : engine.runWithMemory(
            HEAP_BYTES_PER_BYTE * chunks.stream().mapToLong(Chunk::byteCount).sum(),
            () ->
                Futures.collectAll(chunks.stream().map(this::fetchChunk).toList())
                    .thenCompose(consumer));
  }

  /** Frees the outputs of {@code chunks} on their nodes. If a request is lost, they expire. */
  public void releaseChunks(List<Chunk> chunks) {
    for (Chunk chunk : chunks) {
      if (chunk.index() == 0) {
        var _ =
            environment
                .rpc()
                .call(
                    chunk.nodeName(),
                    Lane.QUERY,
                    RELEASE,
                    Message.of(new OutputId(chunk.outputId())),
                    READ_TIMEOUT_MS);
      }
    }
  }

  /** Chunks have a lane of their own connections, so that small reports' messages pass them. */
  private CompletableFuture<PartialResult> fetchChunk(Chunk chunk) {
    return environment
        .rpc()
        .call(chunk.nodeName(), Lane.FILES, READ, Message.of(chunk), READ_TIMEOUT_MS)
        .handle(
            (response, failure) -> {
              if (failure != null) {
                throw createUnavailableError(chunk, Futures.unwrap(failure).toString());
              }
              return response.payload();
            })
        .thenCompose(
            bytes ->
                GroupOperation.RESULT_CODEC.decodeValue(
                    environment.loop(), WorkerPool.QUERY, bytes));
  }

  private ByteBuffer readChunk(Chunk chunk) {
    Output output = outputsById.get(chunk.outputId());
    if (output == null) {
      throw createUnavailableError(chunk, "it has been released");
    }
    output.expiry().cancel();
    outputsById.put(
        chunk.outputId(),
        new Output(output.chunks(), output.memory(), scheduleExpiry(chunk.outputId())));
    sentChunkCount++;
    return output.chunks().get(chunk.index()).duplicate();
  }

  private Timer scheduleExpiry(long outputId) {
    return environment.loop().schedule(IDLE_TIMEOUT_MS, () -> removeOutput(outputId));
  }

  /** Frees an output of this node, if it has one with {@code outputId}. */
  public void removeOutput(long outputId) {
    Output output = outputsById.remove(outputId);
    if (output != null) {
      output.expiry().cancel();
      output.memory().close();
    }
  }

  private static void addSlices(int[][] rowsByPartition, List<Slice> slices) {
    for (int partition = 0; partition < rowsByPartition.length; partition++) {
      int[] rows = rowsByPartition[partition];
      for (int start = 0; start < rows.length; start += MAX_CHUNK_ROW_COUNT) {
        int end = Math.min(rows.length, start + MAX_CHUNK_ROW_COUNT);
        slices.add(new Slice(partition, Arrays.copyOfRange(rows, start, end)));
      }
    }
  }

  private static ServiceException createUnavailableError(Chunk chunk, String reason) {
    return ServiceException.unavailable(
        CHUNK_UNAVAILABLE,
        "A chunk of groups on node=%s is unavailable: %s".formatted(chunk.nodeName(), reason),
        1_000);
  }
}
