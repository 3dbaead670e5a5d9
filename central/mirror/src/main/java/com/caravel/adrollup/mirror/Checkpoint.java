package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.coverage.Coverage;

/**
 * The statement that coverage contains every batch that a site group acknowledged before timeMs. It
 * is true forever, whoever passes it on.
 */
public record Checkpoint(long timeMs, Coverage coverage) {}
