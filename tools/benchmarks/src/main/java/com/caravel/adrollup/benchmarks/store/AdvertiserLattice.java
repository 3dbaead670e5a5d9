package com.caravel.adrollup.benchmarks.store;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.read.CellCover;
import com.caravel.adrollup.store.rollup.Cuboid;
import com.caravel.adrollup.store.rollup.DimensionMask;
import com.caravel.adrollup.store.rollup.ValueOrder;
import com.caravel.adrollup.store.row.Grain;
import com.caravel.adrollup.store.row.RowBuffer;
import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * The rollups that a shard keeps of one advertiser's day. Their sizes are distinct counts of that
 * day's generated events, within about 1%, so nothing is stored.
 */
final class AdvertiserLattice {
  private static final List<Dimension> DIMENSIONS = List.of(Dimension.values());
  private static final int[] DIMENSION_BITS =
      DIMENSIONS.stream().mapToInt(value -> DimensionMask.createMask(List.of(value))).toArray();
  private static final int SKETCH_PRECISION = 13;
  private static final int SAMPLE_SIZE = 20_000;

  /** The rows that a plan reads. */
  record PlanSize(double rawRowCount, double rollupRowCount) {}

  private record Rollup(Cuboid cuboid, Grain grain, double rowsPerMs) {}

  private final double eventsPerMs;
  private final List<Event> sample;
  private final List<Rollup> candidates = new ArrayList<>();
  private final List<Rollup> rollups = new ArrayList<>();

  AdvertiserLattice(LongFunction<Event> events, long dayEventCount) {
    eventsPerMs = (double) dayEventCount / Grain.DAY.getWidthMs();
    sample = LongStream.range(0, SAMPLE_SIZE).mapToObj(events).toList();
    for (Grain grain : Grain.ALL) {
      List<UltraLogLog> sketches =
          LongStream.range(0, (long) (eventsPerMs * grain.getWidthMs()))
              .parallel()
              .mapToObj(events)
              .collect(
                  () ->
                      Cuboid.LATTICE.stream()
                          .map(_ -> UltraLogLog.create(SKETCH_PRECISION))
                          .toList(),
                  AdvertiserLattice::addEvent,
                  AdvertiserLattice::addSketches);
      for (int index = 0; index < sketches.size(); index++) {
        double rowCount = sketches.get(index).getDistinctCountEstimate();
        candidates.add(new Rollup(Cuboid.LATTICE.get(index), grain, rowCount / grain.getWidthMs()));
      }
    }
    candidates.sort(Comparator.comparingInt(rollup -> Cuboid.LATTICE.indexOf(rollup.cuboid())));
  }

  /** Applies the store's rules to cuboids, and returns the kept rollups' rows per event. */
  double selectRollups(List<Cuboid> cuboids) {
    rollups.clear();
    long dayMs = Grain.DAY.getWidthMs();
    for (Rollup candidate : candidates) {
      Cuboid cuboid = candidate.cuboid();
      Optional<Rollup> parent = findSmallest(cuboid.dimensionMask(), candidate.grain());
      if (cuboids.contains(cuboid)
          && cuboid.isExpectedToReduceRows(candidate.grain(), (long) (eventsPerMs * dayMs), dayMs)
          && candidate.rowsPerMs() * cuboid.getMinReduction(parent.isEmpty())
              <= parent.map(Rollup::rowsPerMs).orElse(eventsPerMs)) {
        rollups.add(candidate);
      }
    }
    return rollups.stream().mapToDouble(Rollup::rowsPerMs).sum() / eventsPerMs;
  }

  /** Plans request on days that have no day cells from openFromMs, because events still arrive. */
  PlanSize planRequest(ScanRequest request, long openFromMs) {
    int mask = DimensionMask.createMask(request.dimensions());
    double[] rowsPerMs = new double[Grain.ALL.size()];
    int grainMask = 0;
    for (Rollup rollup :
        Grain.ALL.stream().flatMap(grain -> findSmallest(mask, grain).stream()).toList()) {
      grainMask |= 1 << rollup.grain().getIndex();
      // The rows that skipping leaves are at most the events that have the filter's values.
      rowsPerMs[rollup.grain().getIndex()] =
          Math.min(
              rollup.rowsPerMs(), eventsPerMs * estimateShare(rollup.cuboid(), request.filter()));
    }
    double rawRowCount = 0;
    double rollupRowCount = 0;
    for (long dayMs = Grain.DAY.getCellStart(request.fromMs());
        dayMs < request.toMs();
        dayMs = Grain.DAY.getCellEnd(dayMs)) {
      int excludedGrains = dayMs >= openFromMs ? 1 << Grain.DAY.getIndex() : 0;
      for (var range : new CellCover(request, dayMs).getRanges(grainMask & ~excludedGrains)) {
        Grain grain = range.grain();
        if (grain == null) {
          rawRowCount += eventsPerMs * (range.toMs() - range.fromMs());
        } else {
          rollupRowCount += rowsPerMs[grain.getIndex()] * (range.toMs() - range.fromMs());
        }
      }
    }
    return new PlanSize(rawRowCount, rollupRowCount);
  }

  private double estimateShare(Cuboid cuboid, Filter filter) {
    for (Filter conjunct : cuboid.isSorted() ? filter.getConjuncts() : List.<Filter>of()) {
      Dimension dimension = ValueOrder.getSortDimension(cuboid.dimensionMask());
      List<?> values =
          switch (conjunct) {
            case Filter.IdIn ids when ids.dimension() == dimension -> ids.values();
            case Filter.TextIn texts when texts.dimension() == dimension -> texts.values();
            default -> List.of();
          };
      if (!values.isEmpty()) {
        return (double)
                sample.stream().filter(event -> values.contains(event.getValue(dimension))).count()
            / SAMPLE_SIZE;
      }
    }
    return 1;
  }

  private Optional<Rollup> findSmallest(int requiredMask, Grain maxGrain) {
    return rollups.stream()
        .filter(rollup -> DimensionMask.containsAll(rollup.cuboid().dimensionMask(), requiredMask))
        .filter(rollup -> rollup.grain().compareTo(maxGrain) <= 0)
        .min(Comparator.comparingDouble(Rollup::rowsPerMs));
  }

  private static void addEvent(List<UltraLogLog> sketches, Event event) {
    long[] terms = new long[DIMENSION_BITS.length];
    for (int index = 0; index < terms.length; index++) {
      int valueHash = event.getValue(DIMENSIONS.get(index)).hashCode();
      terms[index] = RowBuffer.mixHash(RowBuffer.mixHash(1, valueHash), index);
    }
    for (int cuboid = 0; cuboid < sketches.size(); cuboid++) {
      int mask = Cuboid.LATTICE.get(cuboid).dimensionMask();
      long sum = 0;
      for (int index = 0; index < terms.length; index++) {
        sum += (mask & DIMENSION_BITS[index]) == 0 ? 0 : terms[index];
      }
      sketches.get(cuboid).add(RowBuffer.mixHash(RowBuffer.mixHash(sum, 1), 0));
    }
  }

  private static void addSketches(List<UltraLogLog> target, List<UltraLogLog> source) {
    for (int index = 0; index < target.size(); index++) {
      target.get(index).add(source.get(index));
    }
  }
}
