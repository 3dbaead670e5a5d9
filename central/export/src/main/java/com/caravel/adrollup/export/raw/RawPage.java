package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.model.coverage.LogPosition;
import com.caravel.adrollup.query.result.Completeness;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a drill-down.
 *
 * @param nextCursor continues after this page; null if it is the last
 * @param byteCount the approximate heap size of the items
 */
public record RawPage<T>(
    List<T> items, @Nullable String nextCursor, Completeness completeness, long byteCount) {
  /** Returns this page with a cursor that also carries position. */
  RawPage<T> withPosition(RawRequest request, LogPosition position) {
    return nextCursor == null
        ? this
        : new RawPage<>(
            items, request.appendPosition(nextCursor, position), completeness, byteCount);
  }
}
