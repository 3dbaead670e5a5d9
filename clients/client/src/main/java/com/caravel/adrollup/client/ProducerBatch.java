package com.caravel.adrollup.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The events of one request and their results. One thread uses it at a time. */
final class ProducerBatch {
  private final long creationTimeNanos = System.nanoTime();
  private final List<CompletableFuture<SendResult>> futures = new ArrayList<>();
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private final BatchPayload payload;
  private int byteCount;
  private boolean isSealed;

  ProducerBatch(BatchPayload payload) {
    this.payload = payload;
  }

  /** Records an event that has been appended to the payload, and returns its result. */
  CompletableFuture<SendResult> addEvent(int eventByteCount) {
    byteCount += eventByteCount;
    CompletableFuture<SendResult> future = new CompletableFuture<>();
    futures.add(future);
    return future;
  }

  int getEventCount() {
    return futures.size();
  }

  int getByteCount() {
    return byteCount;
  }

  long getAgeNanos() {
    return System.nanoTime() - creationTimeNanos;
  }

  BatchPayload getPayload() {
    return payload;
  }

  boolean isSealed() {
    return isSealed;
  }

  /** Ends appending. Idempotent. */
  void seal() {
    if (!isSealed) {
      isSealed = true;
      payload.seal();
    }
  }

  /**
   * Returns each event's result according to response, and adds its log position to positions.
   *
   * @throws IOException unless the response accounts for every event of this batch
   */
  List<SendResult> parseResults(ApiResponse response, PositionUnion positions) throws IOException {
    if (response.getStatus() != 200 && response.getStatus() != 422) {
      throw ApiException.fromResponse(response);
    }
    JsonNode body = response.parseJson();
    List<SendResult> results =
        new ArrayList<>(Collections.nCopies(futures.size(), SendResult.SAVED));
    int savedCount = futures.size();
    for (JsonNode error : body.path("errors")) {
      int index = error.path("line").asInt() - 1;
      if (index >= 0 && index < results.size() && results.get(index).isSaved()) {
        results.set(
            index, SendResult.rejected(error.path("code").asText(), error.path("detail").asText()));
        savedCount--;
      }
    }
    if (body.path("accepted").asInt(-1) != savedCount) {
      throw new IOException(
          "the response has accepted=%s; expected %d".formatted(body.get("accepted"), savedCount));
    }
    positions.addPosition(body.path("min_watermark").asText());
    return results;
  }

  void completeEvents(List<SendResult> results) {
    for (int index = 0; index < futures.size(); index++) {
      futures.get(index).complete(results.get(index));
    }
  }

  /** Returns a future that completes after all events' futures and their callbacks. */
  CompletableFuture<Boolean> getCompletion() {
    return completion;
  }
}
