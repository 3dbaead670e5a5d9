package com.caravel.adrollup.engine.schedule;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the memory that queries allocate outside their passes: plans, tables indexed by dictionary
 * code, and result rows. Its size is unknown in advance, so unlike in a {@link MemoryPool} nothing
 * waits: a query does without optional memory, and fails if it cannot get required memory. Its
 * coordinator then tries again. Thread-safe.
 */
public final class MemoryQuota {
  /** The code of a failure to get memory that other queries hold. */
  public static final String EXHAUSTED = "query_memory_exhausted";

  /** Admission bounds the number of queries, so each may always have this much. */
  private static final long GUARANTEED_BYTES = 1 << 20;

  /** A query of at most this share of the capacity may use all free memory, like the oldest. */
  private static final int SMALL_QUERY_DIVISOR = 32;

  /** Optional results leave this share of the capacity to required memory. */
  private static final int REQUIRED_SHARE_DIVISOR = 4;

  private final long capacityBytes;
  private final long maxAccountBytes;

  /** The queries above the guaranteed size that may grow, in the order of their passing it. */
  private final SequencedSet<QueryTotal> largeQueries = new LinkedHashSet<>();

  private long reservedBytes;

  /**
   * Creates a quota of {@code maxAccountBytes}. So that the oldest large query finishes, the other
   * large ones share {@code capacityBytes} of it.
   */
  public MemoryQuota(long capacityBytes, long maxAccountBytes) {
    this.capacityBytes = capacityBytes;
    this.maxAccountBytes = maxAccountBytes;
  }

  /** Opens the first account of a query. */
  public Account openAccount() {
    return new Account(new QueryTotal());
  }

  /** Returns the error of a query that needs more than maxBytes even on an idle node. */
  public static ServiceException createExceededError(long maxBytes) {
    return new ServiceException(
        ErrorCategory.TOO_LARGE,
        "query_memory_exceeded",
        ("The query's plan or result needs more than %d bytes. Lower its limit, shorten its"
                + " range, or request an asynchronous report.")
            .formatted(maxBytes));
  }

  public synchronized long getReservedBytes() {
    return reservedBytes;
  }

  /** The sum of one query's accounts, which must not be refused in favor of each other. */
  private static final class QueryTotal {
    long byteCount;
    boolean isFixed;
  }

  /** The reservations of one plan or execution, which are released together. */
  public final class Account implements AutoCloseable {
    private final QueryTotal query;
    private long accountBytes;
    private boolean closed;

    private Account(QueryTotal query) {
      this.query = query;
    }

    /** Opens another account of the same query, which is closed separately. */
    public Account openSibling() {
      return new Account(query);
    }

    /** Reserves memory that only saves time, unless less than half of the quota would be left. */
    public boolean tryReserve(long byteCount) {
      synchronized (MemoryQuota.this) {
        boolean fits =
            query.byteCount + byteCount <= GUARANTEED_BYTES / 2
                || reservedBytes + byteCount <= capacityBytes / 2;
        if (fits) {
          addBytes(byteCount);
        }
        return fits;
      }
    }

    /** Reserves memory for a result that saves a later scan, unless too little would be left. */
    public boolean tryReserveResult(long byteCount) {
      synchronized (MemoryQuota.this) {
        boolean fits = isAvailable(byteCount + capacityBytes / REQUIRED_SHARE_DIVISOR);
        if (fits) {
          addBytes(byteCount);
        }
        return fits;
      }
    }

    /** Declares that the query reserves no more, so that a running one can be the oldest. */
    public void markFixed() {
      synchronized (MemoryQuota.this) {
        query.isFixed = true;
        largeQueries.remove(query);
      }
    }

    /**
     * Reserves memory that the query needs.
     *
     * @throws ServiceException {@code query_memory_exhausted} if other queries hold it, or {@code
     *     query_memory_exceeded} if no query may have that much
     */
    public void reserve(long byteCount) {
      synchronized (MemoryQuota.this) {
        if (query.byteCount + byteCount > GUARANTEED_BYTES) {
          checkAvailable(byteCount);
        }
        addBytes(byteCount);
      }
    }

    /** Releases all reservations. Idempotent. */
    @Override
    public void close() {
      synchronized (MemoryQuota.this) {
        addBytes(-accountBytes);
        closed = true;
      }
    }

    private void checkAvailable(long byteCount) {
      if (query.byteCount + byteCount > maxAccountBytes) {
        throw createExceededError(maxAccountBytes);
      }
      if (!isAvailable(byteCount)) {
        throw ServiceException.overloaded(
            EXHAUSTED,
            "Other queries hold the memory for plans and results (capacityBytes=%d)."
                .formatted(capacityBytes),
            1000);
      }
    }

    private boolean isAvailable(long byteCount) {
      QueryTotal oldest = largeQueries.isEmpty() ? query : largeQueries.getFirst();
      return reservedBytes + byteCount <= maxAccountBytes
          && (oldest.equals(query)
              || query.byteCount + byteCount <= capacityBytes / SMALL_QUERY_DIVISOR
              || reservedBytes - oldest.byteCount + byteCount <= capacityBytes);
    }

    private void addBytes(long byteCount) {
      // A cancelled query's last task may run after its plan was closed.
      if (!closed) {
        accountBytes += byteCount;
        reservedBytes += byteCount;
        query.byteCount += byteCount;
        if (query.byteCount > GUARANTEED_BYTES && !query.isFixed) {
          largeQueries.add(query);
        } else {
          largeQueries.remove(query);
        }
      }
    }
  }
}
