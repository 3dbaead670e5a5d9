package com.caravel.adrollup.benchmarks.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.ingest.ContentEncoding;
import com.caravel.adrollup.ingest.EventRules;
import com.caravel.adrollup.ingest.IngestParser;
import com.caravel.adrollup.ingest.IngestRequest;
import com.caravel.adrollup.ingest.IngestResult;
import com.caravel.adrollup.ingest.InputFormat;
import com.caravel.adrollup.ingest.ReadOptions;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchCompression;
import com.caravel.adrollup.model.batch.BatchSplitter;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.topology.HashRange;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Prints the thread CPU time per event of parsing, encoding, decoding and splitting.
 *
 * <p>Arguments: an NDJSON file of valid events, the events per request, and optionally a regular
 * expression that selects stages.
 */
public final class IngestPathBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int WARMUP_PASSES = 6;
  private static final int TIMED_PASSES = 5;

  private final Pattern stageFilter;
  private final int eventCount;

  /** Keeps results reachable, so that the compiler cannot remove the timed work. */
  private final AtomicReference<Object> lastOutput = new AtomicReference<>();

  private interface Stage<I, O> {
    O process(I input) throws IOException;
  }

  private IngestPathBenchmark(Pattern stageFilter, int eventCount) {
    this.stageFilter = stageFilter;
    this.eventCount = eventCount;
  }

  public static void main(String[] arguments) throws IOException {
    List<String> lines = Files.readAllLines(Path.of(arguments[0]));
    List<byte[]> bodies =
        lines.stream()
            .gather(Gatherers.windowFixed(Integer.parseInt(arguments[1])))
            .map(window -> String.join("\n", window).getBytes(UTF_8))
            .toList();
    new IngestPathBenchmark(Pattern.compile(arguments.length > 2 ? arguments[2] : ""), lines.size())
        .runStages(bodies);
  }

  private void runStages(List<byte[]> bodies) throws IOException {
    List<EventBatch> batches = new ArrayList<>();
    for (byte[] body : bodies) {
      parseBody(body, InputFormat.NDJSON)
          .batches()
          .forEach(batch -> batches.add(BatchCodec.decode(batch.bytes())));
    }
    timeParser(InputFormat.NDJSON, bodies);
    timeParser(
        InputFormat.JSON,
        bodies.stream()
            .map(body -> ("[" + new String(body, UTF_8).replace('\n', ',') + "]").getBytes(UTF_8))
            .toList());
    timeParser(InputFormat.CSV, batches.stream().map(IngestPathBenchmark::formatCsv).toList());
    timeParser(
        InputFormat.COLUMNAR, batches.stream().map(IngestPathBenchmark::formatColumnar).toList());
    for (BatchCompression compression : BatchCompression.values()) {
      List<ByteBuffer> encoded =
          batches.stream().map(batch -> BatchCodec.encode(batch, compression)).toList();
      String name =
          compression + formatSize(encoded.stream().mapToLong(ByteBuffer::remaining).sum());
      timeStage("encode " + name, batches, batch -> BatchCodec.encode(batch, compression));
      timeStage("decode " + name, encoded, BatchCodec::decode);
      timeStage(
          "decode and hash " + name,
          encoded,
          bytes -> BatchCodec.decode(bytes).getIdentityHashes());
    }
    for (int shardCount : new int[] {2, 16}) {
      List<HashRange> ranges = HashRange.FULL.split(shardCount);
      timeStage("split into " + shardCount, batches, batch -> BatchSplitter.split(batch, ranges));
    }
  }

  private void timeParser(InputFormat format, List<byte[]> bodies) throws IOException {
    timeStage(
        "parse and encode "
            + format
            + formatSize(bodies.stream().mapToLong(body -> body.length).sum()),
        bodies,
        body -> parseBody(body, format));
  }

  private <I, O> void timeStage(String name, List<I> inputs, Stage<I, O> stage) throws IOException {
    if (!stageFilter.matcher(name).find()) {
      return;
    }

    long[] nanosPerEvent = new long[TIMED_PASSES];
    for (int pass = -WARMUP_PASSES; pass < TIMED_PASSES; pass++) {
      long startNanos = THREADS.getCurrentThreadCpuTime();
      for (I input : inputs) {
        lastOutput.set(stage.process(input));
      }
      nanosPerEvent[Math.max(pass, 0)] =
          (THREADS.getCurrentThreadCpuTime() - startNanos) / eventCount;
    }
    Arrays.sort(nanosPerEvent);
    System.out.printf(
        "%-45s %5d ns/event (%d to %d)%n",
        name, nanosPerEvent[TIMED_PASSES / 2], nanosPerEvent[0], nanosPerEvent[TIMED_PASSES - 1]);
  }

  private String formatSize(long byteCount) {
    return ", " + byteCount / eventCount + " bytes/event";
  }

  private static IngestResult parseBody(byte[] body, InputFormat format) throws IOException {
    IngestResult result =
        IngestParser.parse(
            new ByteArrayInputStream(body),
            new IngestRequest(
                format,
                UTF_8,
                ContentEncoding.IDENTITY,
                ReadOptions.DEFAULTS,
                EventRules.UNRESTRICTED,
                body.length));
    if (result.rejectedCount() > 0) {
      throw new IOException("The input has an invalid event: " + result.errors().getFirst());
    }
    return result;
  }

  @SuppressWarnings("ByteBufferBackingArray") // The encoded batch spans its whole array.
  private static byte[] formatColumnar(EventBatch batch) {
    return BatchCodec.encode(batch, BatchCompression.NONE).array();
  }

  /** Formats batch without quoting. A value that needs quotes makes parseBody fail. */
  private static byte[] formatCsv(EventBatch batch) {
    StringBuilder text = new StringBuilder("event_id,event_time,type,cost_micros,revenue_micros");
    Dimension.BUILT_IN.stream()
        .forEach(dimension -> text.append(',').append(dimension.getFieldName()));
    for (Event event : batch.toEvents()) {
      text.append('\n').append(event.eventId());
      Stream.concat(
              Stream.of(
                  Instant.ofEpochMilli(event.eventTimeMs()),
                  event.type().getApiName(),
                  event.costMicros(),
                  event.revenueMicros()),
              Dimension.BUILT_IN.stream().map(event::getValue))
          .forEach(value -> text.append(',').append(value));
    }
    return text.toString().getBytes(UTF_8);
  }
}
