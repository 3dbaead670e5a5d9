package com.caravel.adrollup.model.query;

import org.jspecify.annotations.Nullable;

/**
 * Conditions on an answer's completeness. An answer that misses one is refused.
 *
 * @param requireComplete the status must be {@code complete}
 * @param requireClosed the range must end at or before {@code closed_before}
 * @param minWatermarkMs every site's watermark must be at or after this time
 */
public record CompletenessRequirement(
    boolean requireComplete, boolean requireClosed, @Nullable Long minWatermarkMs) {
  public static final CompletenessRequirement NONE =
      new CompletenessRequirement(false, false, null);
}
