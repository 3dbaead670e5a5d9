package com.caravel.adrollup.server.query;

import com.caravel.adrollup.query.admission.AdmissionQueue;
import com.caravel.adrollup.server.http.Exchange;
import java.io.IOException;

/** Bounds the memory of large responses that clients are still receiving. Thread-safe. */
public final class ResponseMemory {
  /** The connection limit bounds smaller responses, so slow downloads never cause their refusal. */
  private static final long MIN_COUNTED_BYTES = 256 << 10;

  private final long capacityBytes;
  private long reservedBytes;

  ResponseMemory(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /**
   * Sends a 200 response whose {@code writer} retains {@code byteCount} bytes, or throws an
   * OVERLOADED error.
   */
  public void sendResponse(
      Exchange exchange, long byteCount, String contentType, Exchange.BodyWriter writer)
      throws IOException, InterruptedException {
    long countedBytes = byteCount < MIN_COUNTED_BYTES ? 0 : Math.min(byteCount, capacityBytes);
    addReservation(countedBytes);
    try {
      exchange.sendStream(200, contentType, writer);
    } finally {
      addReservation(-countedBytes);
    }
  }

  private synchronized void addReservation(long byteCount) {
    if (reservedBytes + byteCount > capacityBytes) {
      throw AdmissionQueue.createOverloadError("too many large responses are being sent", 0);
    }
    reservedBytes += byteCount;
  }
}
