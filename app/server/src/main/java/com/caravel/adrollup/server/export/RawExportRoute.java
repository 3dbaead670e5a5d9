package com.caravel.adrollup.server.export;

import com.caravel.adrollup.export.format.ExportFormat;
import com.caravel.adrollup.export.format.ParquetEventWriter;
import com.caravel.adrollup.export.raw.RawEventService;
import com.caravel.adrollup.export.raw.RawExport;
import com.caravel.adrollup.export.raw.RawRequest;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.query.output.ReportHeaders;
import com.caravel.adrollup.server.http.Exchange;
import com.caravel.adrollup.server.query.QueryRoutes;
import com.caravel.adrollup.server.query.ReportRequests;
import com.caravel.adrollup.server.query.ResponseMemory;
import com.caravel.adrollup.transport.MemoryBudget;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;

/** {@code POST /v1/raw/export}. All exports of a node share a quarter of its cores for encoding. */
final class RawExportRoute implements AutoCloseable {
  /** One export takes at most a quarter of the responses' memory, or one row group. */
  private static final int THREAD_COUNT =
      Math.clamp(
          MemoryBudget.RESPONSES.getBytes() / 4 / ParquetEventWriter.ROW_GROUP_HEAP_BYTES,
          1,
          Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4));

  /** Well below the read timeouts of clients and proxies. */
  private static final long PADDING_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  private final ExecutorService encoder =
      Executors.newFixedThreadPool(
          THREAD_COUNT, Thread.ofPlatform().daemon().name("parquet-", 0).factory());
  private final LongAdder exportedEventCount = new LongAdder();
  private final RawEventService service;
  private final ReportRequests requests;
  private final ResponseMemory responseMemory;

  RawExportRoute(RawEventService service, ReportRequests requests, ResponseMemory responseMemory) {
    this.service = service;
    this.requests = requests;
    this.responseMemory = responseMemory;
  }

  void sendFile(Exchange exchange) throws IOException, InterruptedException {
    RawRequest request =
        RawRequest.parseExport(
            QueryRoutes.readRequest(exchange), requests.createContext(exchange.getPrincipal()));
    ReportRequests.checkAccess(exchange.getPrincipal(), request.query());
    try (RawExport export = exchange.awaitResult(service.openExport(request))) {
      ReportHeaders.createCompletenessHeaders(export.getCompleteness())
          .forEach(exchange::setHeader);
      exchange.setHeader("Content-Disposition", "attachment; filename=\"events.parquet\"");
      responseMemory.sendResponse(
          exchange,
          THREAD_COUNT * ParquetEventWriter.ROW_GROUP_HEAP_BYTES,
          ExportFormat.PARQUET.getContentType(),
          output -> writeEvents(exchange, request.query().schema(), export, output));
    }
  }

  long getExportedEventCount() {
    return exportedEventCount.sum();
  }

  @Override
  public void close() {
    encoder.shutdown();
  }

  private void writeEvents(Exchange exchange, Schema schema, RawExport export, OutputStream output)
      throws IOException, InterruptedException {
    ParquetEventWriter writer = new ParquetEventWriter(schema, output, encoder, THREAD_COUNT);
    long paddingTimeNanos = System.nanoTime();
    for (List<ByteBuffer> chunk = exchange.awaitResult(export.readChunk());
        !chunk.isEmpty();
        chunk = exchange.awaitResult(export.readChunk())) {
      for (ByteBuffer batch : chunk) {
        writer.writeBatch(batch);
      }
      if (System.nanoTime() - paddingTimeNanos > PADDING_INTERVAL_NANOS) {
        writer.writePadding();
        exchange.flushStream();
        paddingTimeNanos = System.nanoTime();
      }
    }
    exportedEventCount.add(writer.finishOutput(export.getCompleteness()));
  }
}
