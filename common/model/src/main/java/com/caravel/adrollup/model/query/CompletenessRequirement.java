package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.coverage.LogPosition;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Conditions on an answer's completeness. An answer that misses one is refused.
 *
 * @param requireComplete the status must be {@code complete}
 * @param requireClosed the range must end at or before {@code closed_before}
 * @param minWatermarkMs every site's watermark must be at or after this time
 * @param minPosition the log batches that the answer must include
 */
public record CompletenessRequirement(
    boolean requireComplete,
    boolean requireClosed,
    @Nullable Long minWatermarkMs,
    LogPosition minPosition) {
  public static final CompletenessRequirement NONE =
      new CompletenessRequirement(false, false, null);

  /**
   * The minWatermarkMs that distinguishes an empty log position from none. Every answer meets it.
   */
  public static final Long EMPTY_POSITION_MS = Long.MIN_VALUE;

  public CompletenessRequirement(
      boolean requireComplete, boolean requireClosed, @Nullable Long minWatermarkMs) {
    this(requireComplete, requireClosed, minWatermarkMs, LogPosition.EMPTY);
  }

  /** Returns a copy with a request's {@code min_watermark}: a log position, a time, or absent. */
  public CompletenessRequirement withMinWatermark(
      RequestValue value, ToLongFunction<RequestValue> timeParser) {
    if (!value.isPresent()) {
      return this;
    }
    LogPosition position = value.findPosition();
    return position == null
        ? new CompletenessRequirement(requireComplete, requireClosed, timeParser.applyAsLong(value))
        : new CompletenessRequirement(
            requireComplete,
            requireClosed,
            position.equals(LogPosition.EMPTY) ? EMPTY_POSITION_MS : null,
            position);
  }

  /** Returns whether the request's {@code min_watermark} is a log position, even an empty one. */
  public boolean hasPosition() {
    return EMPTY_POSITION_MS.equals(minWatermarkMs) || !minPosition.equals(LogPosition.EMPTY);
  }

  /** Returns whether replicas may wait for events before they answer. */
  public boolean hasMinWatermark() {
    return minWatermarkMs != null || !minPosition.equals(LogPosition.EMPTY);
  }
}
