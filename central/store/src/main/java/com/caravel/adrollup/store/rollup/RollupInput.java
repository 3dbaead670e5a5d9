package com.caravel.adrollup.store.rollup;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.segment.TableScan;
import java.util.List;
import java.util.function.Function;

/**
 * One partition's raw rows and rollups of one section.
 *
 * @param declaredRollups gives the rollups that have a declared group
 */
public record RollupInput(
    List<TableScan> rawScans,
    List<Rollup> rollups,
    Function<DimensionGroup, List<Rollup>> declaredRollups) {}
