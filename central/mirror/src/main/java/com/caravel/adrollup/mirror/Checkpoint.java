package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.coverage.Coverage;

/**
 * The statement that coverage contains every batch that a site group acknowledged before timeMs. It
 * is true forever, whoever passes it on, unless all clocks that gave timeMs were ahead.
 */
public record Checkpoint(long timeMs, Coverage coverage) {}
