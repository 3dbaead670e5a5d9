package com.caravel.adrollup.server.query;

import com.caravel.adrollup.model.query.QueryLimits;
import com.caravel.adrollup.query.admission.AdmissionErrors;
import com.caravel.adrollup.server.auth.Principal;
import com.caravel.adrollup.server.http.Exchange;
import com.caravel.adrollup.transport.MemoryBudget;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;

/** Bounds the memory of large query bodies and of what is parsed from them. Thread-safe. */
public final class RequestBodies {
  /** The body, its JSON tree, the filters, and their copies in messages. */
  private static final long HEAP_BYTES_PER_BODY_BYTE = 12;

  private static final int CHUNK_BYTES = 8 << 10;
  private static final long TIMEOUT_MS = 2_000;

  /** Separate from the responses' memory, so that no request excludes its own response. */
  private static final ResponseMemory MEMORY =
      new ResponseMemory(MemoryBudget.getRemainderBytes() / 5);

  private RequestBodies() {}

  /**
   * Reads the body and reserves its memory until the handler ends, or throws an OVERLOADED error.
   */
  static ByteBuffer readBody(Exchange exchange) throws IOException {
    InputStream input = exchange.openBody(QueryLimits.MAX_REQUEST_BYTES);
    ResponseMemory.Reservation reservation = createReservation(exchange.getPrincipal());
    exchange.setReleaseAction(reservation::close);
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    byte[] chunk;
    do {
      chunk = input.readNBytes(CHUNK_BYTES);
      body.writeBytes(chunk);
      reserveMemory(reservation, Math.max(body.size(), exchange.getContentLength()));
    } while (chunk.length == CHUNK_BYTES);
    return ByteBuffer.wrap(body.toByteArray());
  }

  public static ResponseMemory.Reservation createReservation(Principal principal) {
    return MEMORY.createReservation(principal);
  }

  /**
   * Reserves the memory for requests of {@code bodyBytes} in all, or throws an OVERLOADED error.
   */
  public static void reserveMemory(ResponseMemory.Reservation reservation, long bodyBytes)
      throws InterruptedIOException {
    try {
      if (!reservation.awaitGrowth(HEAP_BYTES_PER_BODY_BYTE * bodyBytes, TIMEOUT_MS)) {
        throw AdmissionErrors.createOverloadError("too many large requests are running", 0);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The wait for request memory was interrupted");
    }
  }
}
