package com.caravel.adrollup.server.query;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.admission.AdmissionErrors;
import com.caravel.adrollup.query.admission.FlowKeys;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.server.auth.Principal;
import com.caravel.adrollup.server.http.Exchange;
import com.caravel.adrollup.transport.Clock;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory and CPU of large responses that clients are still receiving. One caller may
 * fill the capacity, but takes at most half of it from the others, so its stalled downloads cannot
 * exclude them. A caller's only reservation needs at most the other half, whatever its size. The
 * total therefore stays below twice the capacity. Thread-safe.
 */
public final class ResponseMemory {
  /** The connection limit bounds smaller responses, so slow downloads never cause their refusal. */
  private static final long MIN_COUNTED_BYTES = 256 << 10;

  private final long capacityBytes;
  private final Semaphore encodingPermits =
      new Semaphore(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4), true);
  private final Map<Long, Long> reportBytesByFlow = new ConcurrentHashMap<>();
  private final Map<Caller, Long> reservedBytesByCaller = new HashMap<>();
  private final Set<Reservation> waitingReservations = new HashSet<>();

  /** The tokens of the same advertisers are one caller, and each other token is one. */
  public record Caller(Set<Long> advertisers, String subject, String tokenId) {
    public static Caller of(Principal principal) {
      return principal.advertisers().isEmpty()
          ? new Caller(Set.of(), principal.subject(), principal.tokenId())
          : new Caller(principal.advertisers(), "", "");
    }
  }

  /** The memory of one response, which grows until it is closed. Not thread-safe. */
  public final class Reservation implements AutoCloseable {
    private final Caller caller;
    private long flowKey;
    private long reportBytes;
    private long countedBytes;

    private Reservation(Caller caller) {
      this.caller = caller;
    }

    /** Lets the response hold {@code byteCount} bytes in all, or throws an OVERLOADED error. */
    public void grow(long byteCount) {
      if (!tryGrow(byteCount)) {
        throw createOverloadError();
      }
    }

    /** Counts the response's one report against the share of {@code advertiser}, if it is large. */
    public void addReport(@Nullable Long advertiser, long byteCount) {
      if (byteCount >= MIN_COUNTED_BYTES) {
        flowKey = FlowKeys.getAdvertiserKey(advertiser);
        reportBytes = byteCount;
        reportBytesByFlow.merge(flowKey, byteCount, Long::sum);
      }
    }

    /** Returns whether the response may hold {@code byteCount} bytes in all. */
    boolean tryGrow(long byteCount) {
      if (byteCount > getUsableBytes()) {
        // The largest response leaves memory for its own names, which have another reservation.
        long targetBytes = Math.min(byteCount, getMaxReservationBytes());
        if (targetBytes > countedBytes && !tryAddReservation(caller, countedBytes, targetBytes)) {
          return false;
        }
        countedBytes = targetBytes;
      }
      return true;
    }

    /**
     * Works like {@link #tryGrow(long)}, but waits up to timeoutMs for other reservations to close.
     * Of the reservations that already hold memory only the largest waits, to prevent a deadlock.
     */
    boolean awaitGrowth(long byteCount, long timeoutMs) throws InterruptedException {
      long deadlineMs = Clock.SYSTEM.getMonotonicMs() + timeoutMs;
      synchronized (ResponseMemory.this) {
        try {
          while (!tryGrow(byteCount)) {
            long remainingMs = deadlineMs - Clock.SYSTEM.getMonotonicMs();
            if (remainingMs <= 0 || blocksLargerReservation()) {
              return false;
            }
            if (waitingReservations.add(this) && countedBytes > 0) {
              ResponseMemory.this.notifyAll();
            }
            ResponseMemory.this.wait(remainingMs);
          }
          return true;
        } finally {
          waitingReservations.remove(this);
        }
      }
    }

    private boolean blocksLargerReservation() {
      return countedBytes > 0
          && waitingReservations.stream()
              .anyMatch(other -> !other.equals(this) && other.countedBytes >= countedBytes);
    }

    long getUsableBytes() {
      return Math.max(countedBytes, MIN_COUNTED_BYTES);
    }

    @Override
    public void close() {
      releaseBytes(caller, countedBytes);
      countedBytes = 0;
      reportBytesByFlow.computeIfPresent(
          flowKey, (_, bytes) -> bytes == reportBytes ? null : bytes - reportBytes);
      reportBytes = 0;
    }
  }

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
    try (Reservation reservation = createReservation(exchange.getPrincipal())) {
      reservation.grow(byteCount);
      exchange.sendStream(200, contentType, writer);
    }
  }

  public Reservation createReservation(Principal principal) {
    return new Reservation(Caller.of(principal));
  }

  /** Returns the most that one reservation is counted with. */
  public long getMaxReservationBytes() {
    return capacityBytes - getFairShareBytes();
  }

  /** Starts {@code query}. A large one is refused if its response could not be held. */
  public CompletableFuture<Report> executeReport(
      QueryService service, Principal principal, ReportQuery query) {
    return service.execute(query, !hasCapacity(principal, query.advertiser()));
  }

  /** Returns what the reports of one advertiser, or the names of one response, may hold. */
  long getFairShareBytes() {
    return capacityBytes / 8;
  }

  static ServiceException createOverloadError() {
    return AdmissionErrors.createOverloadError("too many large responses are being sent", 0);
  }

  /**
   * Returns whether {@code advertiser} may start a query whose result may be large. The margin is
   * for the running queries, so that none is refused after its work.
   */
  synchronized boolean hasCapacity(Principal principal, @Nullable Long advertiser) {
    return countUnavailableBytes(Caller.of(principal)) <= capacityBytes / 2
        && reportBytesByFlow.getOrDefault(FlowKeys.getAdvertiserKey(advertiser), 0L)
            < getFairShareBytes();
  }

  /**
   * Works like {@link #sendResponse}, for a report of {@code advertiser} whose rows are all in
   * memory.
   */
  void sendReport(
      Exchange exchange,
      @Nullable Long advertiser,
      long byteCount,
      String contentType,
      Exchange.BodyWriter writer)
      throws IOException, InterruptedException {
    if (byteCount < MIN_COUNTED_BYTES) {
      exchange.sendStream(200, contentType, writer);
      return;
    }
    try (Reservation reservation = createReservation(exchange.getPrincipal())) {
      reservation.addReport(advertiser, byteCount);
      reservation.grow(byteCount);
      exchange.sendStream(
          200, contentType, output -> ThrottledOutput.writeBody(writer, output, encodingPermits));
    }
  }

  private synchronized boolean tryAddReservation(
      Caller caller, long countedBytes, long targetBytes) {
    boolean isOnlyReservation = reservedBytesByCaller.getOrDefault(caller, 0L) == countedBytes;
    long requiredBytes = isOnlyReservation ? Math.min(targetBytes, capacityBytes / 2) : targetBytes;
    if (countUnavailableBytes(caller) - countedBytes + requiredBytes > capacityBytes) {
      return false;
    }
    reservedBytesByCaller.merge(caller, targetBytes - countedBytes, Long::sum);
    return true;
  }

  private synchronized void releaseBytes(Caller caller, long byteCount) {
    reservedBytesByCaller.computeIfPresent(
        caller, (_, bytes) -> bytes == byteCount ? null : bytes - byteCount);
    if (byteCount > 0) {
      notifyAll();
    }
  }

  private synchronized long countUnavailableBytes(Caller caller) {
    return reservedBytesByCaller.entrySet().stream()
        .mapToLong(
            entry ->
                entry.getKey().equals(caller)
                    ? entry.getValue()
                    : Math.min(entry.getValue(), capacityBytes / 2))
        .sum();
  }
}
