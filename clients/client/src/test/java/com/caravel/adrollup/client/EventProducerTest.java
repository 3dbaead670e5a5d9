package com.caravel.adrollup.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.client.FakeNode.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
class EventProducerTest {
  private static AdEvent createEvent(int index) {
    return new AdEvent("e" + index, 1000, AdEvent.Type.CLICK, 7);
  }

  @ParameterizedTest
  @EnumSource
  void deliversEachEventOfConcurrentCallersWithinTheBufferLimit(Compression compression)
      throws IOException {
    ProducerOptions options =
        new ProducerOptions()
            .setCompression(compression)
            .setMaxBatchEvents(100)
            .setMaxBufferedBytes(30_000)
            .setHedgeDelay(Duration.ofMinutes(1))
            .setLinger(Duration.ofHours(1));
    try (FakeNode node = new FakeNode(Reply::acceptAll);
        EventProducer producer = new EventProducer(FakeNode.createConfig(node), options)) {
      AtomicLong maxBufferedBytes = new AtomicLong();
      try (ExecutorService callers = Executors.newFixedThreadPool(4)) {
        IntStream.range(0, 3001)
            .forEach(
                index ->
                    callers.execute(
                        () -> {
                          var _ = producer.send(createEvent(index));
                          maxBufferedBytes.accumulateAndGet(
                              producer.getStats().bufferedBytes(), Math::max);
                        }));
      }
      producer.flush();
      assertThat(producer.getStats()).isEqualTo(new ProducerStats(3001, 0, 0, 0));
      assertThat(maxBufferedBytes)
          .hasValueLessThan(30_000L + new ColumnarRow(createEvent(3000)).getByteCount());
      assertThat(
              node.requests.stream().flatMap(request -> request.body().lines()).sorted().toList())
          .isEqualTo(
              IntStream.range(0, 3001)
                  .mapToObj(index -> createEvent(index).toJson())
                  .sorted()
                  .toList());
      assertThat(node.requests)
          .allMatch(
              request ->
                  request.authorization().equals("Bearer secret")
                      && request.body().lines().count() <= 100);
    }
  }

  @Test
  void attributesErrorsToTheirEvents() throws IOException {
    try (FakeNode node =
            new FakeNode(
                _ ->
                    new Reply(
                        422,
                        "{\"accepted\":1,\"errors\":[{\"line\":2,\"code\":\"c\",\"detail\":\"d\"}]}",
                        0));
        EventProducer producer =
            new EventProducer(
                FakeNode.createConfig(node),
                new ProducerOptions()
                    .setLinger(Duration.ofHours(1))
                    .setIgnoredFields(List.of("a&b", "c")))) {
      List<CompletableFuture<SendResult>> results =
          Stream.of("{\n}", " ", "{}")
              .map(json -> producer.sendJson(json.getBytes(UTF_8)))
              .toList();
      producer.flush();
      assertThat(results)
          .extracting(result -> result.join().code())
          .containsExactly("", "malformed_json", "c");
      assertThat(node.requests).extracting(FakeNode.Request::body).containsExactly("{\t}\n{}\n");
      assertThat(node.requests.getFirst().uri()).hasToString("/v1/events?ignore_fields=a%26b%2Cc");
    }
  }

  @Test
  void retriesWhenAResponseStallsAfterItsHeaders() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    try (FakeNode node =
            new FakeNode(
                request ->
                    requestCount.getAndIncrement() == 0
                        ? Reply.STALLED_BODY
                        : Reply.acceptAll(request));
        EventProducer producer =
            new EventProducer(
                FakeNode.createConfig(node),
                new ProducerOptions()
                    .setRequestTimeout(Duration.ofSeconds(1))
                    .setDeliveryTimeout(Duration.ofSeconds(20)))) {
      assertThat(producer.send(createEvent(0)).join().code()).isEmpty();
    }
  }

  @Test
  void waitsForRetryAfter() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    try (FakeNode node =
            new FakeNode(
                request ->
                    requestCount.getAndIncrement() == 0
                        ? Reply.refuse(429, "overloaded", 1)
                        : Reply.acceptAll(request));
        EventProducer producer = new EventProducer(FakeNode.createConfig(node))) {
      assertThat(producer.send(createEvent(0)).join().isSaved()).isTrue();
      assertThat(node.requests).hasSize(2);
      assertThat(node.requests.get(1).timeNanos() - node.requests.get(0).timeNanos())
          .isGreaterThan(1_000_000_000);
    }
  }

  @Test
  void hedgesAroundAPausedNodeAndThenAvoidsIt() throws IOException {
    try (FakeNode paused = new FakeNode(Reply::neverRespond);
        FakeNode healthy = new FakeNode(Reply::acceptAll);
        EventProducer producer =
            new EventProducer(
                FakeNode.createConfig(paused, healthy),
                new ProducerOptions().setRequestTimeout(Duration.ofHours(1)))) {
      long startNanos = System.nanoTime();
      for (int index = 0; index < 10; index++) {
        assertThat(producer.send(createEvent(index)))
            .succeedsWithin(Duration.ofSeconds(20))
            .isEqualTo(SendResult.SAVED);
      }
      int probeCount = (int) Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() / 2;
      assertThat(paused.requests).hasSizeLessThanOrEqualTo(1 + probeCount);
    }
  }

  @Test
  void failsOverOnlyWhenTheOwnSiteIsUnavailable() throws IOException {
    try (FakeNode own = new FakeNode(Reply::acceptAll);
        FakeNode remote = new FakeNode(Reply::acceptAll);
        EventProducer producer =
            new EventProducer(
                FakeNode.createConfig(own),
                new ProducerOptions()
                    .setFailoverUrls(List.of(remote.getUrl()))
                    .setHedgeDelay(Duration.ofMinutes(1)))) {
      assertThat(producer.send(createEvent(0)).join().isSaved()).isTrue();
      assertThat(producer.send(createEvent(1)).join().isSaved()).isTrue();
      own.handler = _ -> Reply.refuse(503, "site_full", 600);
      assertThat(producer.send(createEvent(2)).join().isSaved()).isTrue();
      assertThat(remote.requests)
          .extracting(FakeNode.Request::body)
          .containsExactly(createEvent(2).toJson() + "\n");
    }
  }

  @Test
  void neverReportsSavedWithoutAMatchingCount() throws IOException {
    try (FakeNode node = new FakeNode(_ -> new Reply(200, "{}", 0));
        EventProducer producer =
            new EventProducer(
                FakeNode.createConfig(node),
                new ProducerOptions().setDeliveryTimeout(Duration.ofSeconds(1)))) {
      assertThat(producer.send(createEvent(0)).join().code()).isEqualTo("delivery_timeout");
    }
  }

  @Test
  void failsOnAnInvalidTokenAndOnAbort() throws IOException {
    try (FakeNode node = new FakeNode(_ -> Reply.refuse(401, "invalid_token", 0));
        EventProducer producer = new EventProducer(FakeNode.createConfig(node))) {
      assertThat(producer.send(createEvent(0)).join().code()).isEqualTo("invalid_token");
      assertThat(node.requests).hasSize(1);
      node.handler = Reply::neverRespond;
      CompletableFuture<SendResult> result = producer.send(createEvent(1));
      producer.close(Duration.ZERO);
      assertThat(result.resultNow().code()).isEqualTo("producer_closed");
      assertThatThrownBy(() -> producer.send(createEvent(2)))
          .isInstanceOf(IllegalStateException.class);
    }
  }
}
