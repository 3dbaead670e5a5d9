package com.caravel.adrollup.engine.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Grants query memory from a fixed budget. A query reserves once, before it starts, so waiting
 * cannot deadlock. Reservations above an eighth of the budget are granted in arrival order and
 * never take its last eighth, so smaller ones do not wait for them. Those leave a thirty-second for
 * the smallest. Reservations of low priority take at most half of the budget, or five eighths with
 * the smallest, and never precede a normal one. Admission bounds the number of waiting queries.
 * Thread-safe.
 */
public final class MemoryPool {
  private static final int SMALL_SHARE_DIVISOR = 8;
  private static final int TINY_RESERVATION_DIVISOR = 32;

  private final long budgetBytes;
  private final List<Request> waitingRequests = new ArrayList<>();
  private long reservedBytes;
  private long lowPriorityBytes;

  private record Request(long bytes, Priority priority, CompletableFuture<@Nullable Void> grant) {}

  public MemoryPool(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** Runs {@code action} once {@code bytes} are available, and holds them until it completes. */
  public <T> CompletableFuture<T> runWithReservation(
      long bytes, Priority priority, Supplier<CompletableFuture<T>> action) {
    Request request = new Request(bytes, priority, new CompletableFuture<>());
    synchronized (this) {
      waitingRequests.add(request);
      waitingRequests.sort(Comparator.comparing(Request::priority));
    }
    releaseAndGrant(0, priority);
    return request
        .grant()
        .thenCompose(_ -> action.get())
        .whenComplete((_, _) -> releaseAndGrant(bytes, priority));
  }

  /**
   * Reserves memory that only saves time, unless a pass is waiting or less than half of the budget
   * would be left. The caller returns it with {@link #releaseBytes}.
   */
  public synchronized boolean tryReserve(long bytes) {
    boolean fits = waitingRequests.isEmpty() && reservedBytes + bytes <= budgetBytes / 2;
    reservedBytes += fits ? bytes : 0;
    return fits;
  }

  public void releaseBytes(long bytes) {
    releaseAndGrant(bytes, Priority.NORMAL);
  }

  public synchronized long getReservedBytes() {
    return reservedBytes;
  }

  private void releaseAndGrant(long releasedBytes, Priority priority) {
    List<Request> grantedRequests = new ArrayList<>();
    synchronized (this) {
      addReservation(-releasedBytes, priority);
      boolean hasBlockedRequest = false;
      for (Request request : waitingRequests) {
        if (isWithinShare(request) && canGrant(request.bytes(), hasBlockedRequest)) {
          addReservation(request.bytes(), request.priority());
          grantedRequests.add(request);
        } else {
          hasBlockedRequest = true;
        }
      }
      waitingRequests.removeAll(grantedRequests);
    }
    grantedRequests.forEach(request -> request.grant().complete(null));
  }

  private void addReservation(long bytes, Priority priority) {
    reservedBytes += bytes;
    lowPriorityBytes += priority == Priority.LOW ? bytes : 0;
  }

  private boolean isWithinShare(Request request) {
    return request.priority() == Priority.NORMAL
        || lowPriorityBytes == 0
        || lowPriorityBytes + request.bytes()
            <= budgetBytes / 2
                + (request.bytes() > budgetBytes / TINY_RESERVATION_DIVISOR
                    ? 0
                    : budgetBytes / SMALL_SHARE_DIVISOR);
  }

  private boolean isLarge(long bytes) {
    return bytes > budgetBytes / SMALL_SHARE_DIVISOR;
  }

  private boolean canGrant(long bytes, boolean hasBlockedPredecessor) {
    long remainingBytes = budgetBytes - reservedBytes - bytes;
    if (!isLarge(bytes)) {
      long tinyBytes = budgetBytes / TINY_RESERVATION_DIVISOR;
      return remainingBytes >= (bytes <= tinyBytes ? 0 : tinyBytes);
    }
    return !hasBlockedPredecessor
        && (reservedBytes == 0 || remainingBytes >= budgetBytes / SMALL_SHARE_DIVISOR);
  }
}
