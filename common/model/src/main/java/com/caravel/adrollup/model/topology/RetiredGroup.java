package com.caravel.adrollup.model.topology;

import com.caravel.adrollup.model.coverage.Coverage;

/**
 * A site group that was removed. Its name is never reused.
 *
 * @param coverage its batches. No watermark accounts for them any more, so a replica answers only
 *     if it holds them.
 */
public record RetiredGroup(String name, String site, Coverage coverage) {}
