package com.caravel.adrollup.store.rollup;

import com.caravel.adrollup.store.segment.TableScan;
import java.util.List;

/** One section's rows in one partition, and the existing rollups of exactly those rows. */
public record RollupInput(List<TableScan> rawScans, List<Rollup> rollups) {}
