package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.LogPosition;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.query.admission.ShardTask;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.Codec;
import com.caravel.adrollup.query.session.SessionErrors;
import com.caravel.adrollup.query.session.ShardOperation;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs the scan of one page of a listing. A replica that lacks batches of the first page refuses
 * later ones, so that the coordinator tries another.
 */
final class ListingOperation<S extends EventScan<R>, R>
    extends ShardOperation<ListingOperation.Request, ListingOperation.Result<R>> {
  /** The position is null for the first page. */
  record Request(JsonNode scan, @Nullable LogPosition position) {}

  /** The position is that of the snapshots which were read. */
  record Result<R>(R value, LogPosition position) {}

  private final Class<S> scanType;
  private final EventScanOperation<S, R> scanOperation;
  private final NodeEnvironment environment;
  private final ShardEngine engine;
  private final long startTimeMs;

  ListingOperation(
      String name,
      Class<S> scanType,
      Codec<R> resultCodec,
      ToLongFunction<R> sizeEstimator,
      NodeEnvironment environment,
      ShardEngine engine) {
    super(name, Request.class, createCodec(resultCodec));
    this.scanType = scanType;
    this.environment = environment;
    this.engine = engine;
    startTimeMs = environment.clock().getWallTimeMs();
    scanOperation =
        new EventScanOperation<>(
            name, scanType, resultCodec, sizeEstimator, environment.loop(), engine);
  }

  /** Scans one page. The position of the result is the one for the next page's cursor. */
  CompletableFuture<Result<R>> gatherPage(
      ReportQuery query, S scan, @Nullable LogPosition position, ClusterSession session) {
    return gatherResult(
            new ShardRequest<>(query, new Request(Json.MAPPER.valueToTree(scan), position)),
            session)
        .thenApply(
            result ->
                new Result<>(
                    result.value(), Objects.requireNonNullElse(position, result.position())));
  }

  @Override
  public CompletableFuture<ShardTask<Result<R>>> planTask(
      ShardRequest<Request> request, StoreSnapshot snapshot) {
    HashRange range = environment.topology().getShardOfNode(environment.nodeName()).range();
    LogPosition required = request.parameters().position();
    Coverage missing =
        required == null
            ? Coverage.EMPTY
            : required
                .getRequiredCoverage(range)
                .difference(snapshot.getCoverage())
                .difference(environment.topology().getLostCoverage());
    if (!missing.isEmpty()) {
      return CompletableFuture.failedFuture(
          hasCaughtUp(snapshot, missing)
              ? SessionErrors.createMissingBatchError(environment.nodeName())
              : SessionErrors.createLagError(environment.nodeName()));
    }
    LogPosition position =
        LogPosition.ofShard(range, required == null ? snapshot.getCoverage() : Coverage.EMPTY);
    return scanOperation
        .planTask(new ShardRequest<>(request.query(), readScan(request)), snapshot)
        .thenApply(
            task ->
                new ShardTask<>(
                    task.costMicros(),
                    task.maySkipRows(),
                    task.action()
                        .andThen(value -> value.thenApply(rows -> new Result<>(rows, position))),
                    task.release()));
  }

  @Override
  public CompletableFuture<Result<R>> gatherResult(
      ShardRequest<Request> request, ClusterSession session) {
    return session
        .callAllTargets(this, request)
        .thenCompose(results -> engine.runTask(() -> mergeResults(readScan(request), results)));
  }

  @Override
  public long estimateResultBytes(Result<R> result) {
    return scanOperation.estimateResultBytes(result.value());
  }

  /**
   * Returns whether the sites of batches have supplied all that they had when this node started.
   */
  private boolean hasCaughtUp(StoreSnapshot snapshot, Coverage batches) {
    return batches.getStreams().stream()
        .allMatch(
            stream ->
                snapshot.getWatermarksMs().getOrDefault(stream.group(), Long.MIN_VALUE)
                    > startTimeMs);
  }

  private Result<R> mergeResults(S scan, List<Result<R>> results) {
    return new Result<>(
        scan.mergeResults(results.stream().map(Result::value).toList()),
        LogPosition.mergePositions(results.stream().map(Result::position).toList()));
  }

  private S readScan(ShardRequest<Request> request) {
    return Json.MAPPER.convertValue(request.parameters().scan(), scanType);
  }

  /** Returns a codec of: int32 length of the position's JSON, that JSON, and the value. */
  private static <R> Codec<Result<R>> createCodec(Codec<R> valueCodec) {
    Codec<LogPosition> positionCodec = Codec.ofJson(LogPosition.class);
    return new Codec<>(
        result -> {
          ByteBuffer position = positionCodec.encoder().apply(result.position());
          ByteBuffer value = valueCodec.encoder().apply(result.value());
          return ByteBuffer.allocate(Integer.BYTES + position.remaining() + value.remaining())
              .putInt(position.remaining())
              .put(position)
              .put(value)
              .flip();
        },
        encoded -> {
          ByteBuffer bytes = encoded.slice();
          int positionBytes = bytes.getInt();
          LogPosition position =
              positionCodec.decoder().apply(bytes.slice(Integer.BYTES, positionBytes));
          return new Result<>(
              valueCodec.decoder().apply(bytes.position(Integer.BYTES + positionBytes).slice()),
              position);
        });
  }
}
