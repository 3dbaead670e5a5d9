package com.caravel.adrollup.testing.history.record;

import java.util.List;

/**
 * A {@code min_watermark} that the cluster returned, and the writes that it must cover.
 *
 * @param writeIds the writes whose responses were joined into value
 * @param acknowledgedBeforeMs when the client requested value from {@code GET /v1/watermark}, or 0
 */
public record LogPosition(String value, List<Long> writeIds, long acknowledgedBeforeMs) {}
