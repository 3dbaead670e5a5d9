package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.serving.placement.ServingSettings;
import com.caravel.adrollup.serving.shard.DigestMap;
import com.caravel.adrollup.serving.shard.SealProtocol;
import com.caravel.adrollup.serving.shard.SealProtocol.Cursor;
import com.caravel.adrollup.serving.shard.SealProtocol.ExportRequest;
import com.caravel.adrollup.serving.shard.SealProtocol.ExportResponse;
import com.caravel.adrollup.serving.shard.SealProtocol.Selection;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads several shards at a time, and passes their pages to a sink one after another. */
final class PageReader {
  /** A page may wait for a slow replica's other exports. */
  static final long PAGE_TIMEOUT_MS = 30_000;

  /** The shards whose pages are requested at a time. */
  private static final int STREAM_COUNT = 4;

  /** Consumes the payload of a page, and returns when it is done. */
  interface PageSink {
    CompletableFuture<?> addPage(ByteBuffer payload);
  }

  record Source(String nodeName, Selection selection) {}

  private final NodeEnvironment environment;

  private final Iterator<Source> sources;
  private final boolean fingerprintsOnly;
  private final PageSink sink;
  private final List<DigestMap> digestsBySource = new ArrayList<>();

  /** Completes when the sink has consumed all pages so far, or has failed. */
  private CompletableFuture<?> consumption = CompletableFuture.completedFuture(true);

  private @Nullable Throwable firstFailure;

  PageReader(
      NodeEnvironment environment, List<Source> sources, boolean fingerprintsOnly, PageSink sink) {
    // Nodes start with different shards, so that partitions wait less for each other's reads.
    List<Source> rotated = new ArrayList<>(sources);
    Collections.rotate(rotated, environment.random().nextInt());
    this.environment = environment;
    this.sources = rotated.iterator();
    this.fingerprintsOnly = fingerprintsOnly;
    this.sink = sink;
  }

  /** Returns the digests of the rows by advertiser. It ends only when the sink is idle. */
  CompletableFuture<DigestMap> readPages() {
    return Futures.collectAll(Stream.generate(this::readSources).limit(STREAM_COUNT).toList())
        .thenCompose(
            _ ->
                firstFailure == null
                    ? CompletableFuture.completedFuture(DigestMap.sumMaps(digestsBySource))
                    : CompletableFuture.failedFuture(firstFailure));
  }

  private CompletableFuture<Boolean> readSources() {
    return Futures.repeatWhile(
            environment.loop(),
            () ->
                sources.hasNext() && firstFailure == null
                    ? readSource(sources.next()).thenApply(_ -> true)
                    : CompletableFuture.completedFuture(false))
        .handle(
            (_, failure) -> {
              firstFailure = firstFailure == null ? failure : firstFailure;
              return true;
            });
  }

  private CompletableFuture<?> readSource(Source source) {
    AtomicReference<@Nullable Cursor> cursor = new AtomicReference<>(Cursor.START);
    AtomicLong missingRowCount = new AtomicLong();
    return Futures.repeatWhile(
        environment.loop(),
        () ->
            requestPage(source, Objects.requireNonNull(cursor.get()))
                .thenCompose(
                    page -> {
                      ExportResponse response = page.body();
                      digestsBySource.add(response.digests());
                      cursor.set(response.nextCursor());
                      missingRowCount.addAndGet(
                          response.digests().countRows() - response.scannedRowCount());
                      if (cursor.get() == null && missingRowCount.get() != 0) {
                        throw new IllegalStateException(
                            "%s has missingRowCount=%s, expected 0"
                                .formatted(source, missingRowCount));
                      }
                      consumption = consumption.thenCompose(_ -> sink.addPage(page.payload()));
                      return consumption.thenApply(
                          _ -> cursor.get() != null && firstFailure == null);
                    }));
  }

  private CompletableFuture<Message<ExportResponse>> requestPage(Source source, Cursor cursor) {
    if (!environment.settings().get(ServingSettings.ENABLED)) {
      throw new CancellationException("Serving tables were turned off");
    }
    return Steps.callWithRetries(
        environment,
        source.nodeName(),
        SealProtocol.EXPORT,
        new ExportRequest(source.selection(), cursor, fingerprintsOnly),
        PAGE_TIMEOUT_MS);
  }
}
