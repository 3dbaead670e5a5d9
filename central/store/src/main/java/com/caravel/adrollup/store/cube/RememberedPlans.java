package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.column.PackedColumn;
import java.util.LinkedHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * The plans of recent builds. An advertiser's next partition of about the same size gets the same
 * tables, which saves their choice, and lets a later build sum each from its like. Thread-safe.
 */
public final class RememberedPlans {
  private static final int MAX_PLAN_COUNT = 4096;
  private static final double MAX_SIZE_RATIO = 1.5;

  /** After this many builds, a plan is made again from the present traffic. */
  private static final int MAX_USE_COUNT = 64;

  /**
   * What a plan depends on, besides its number of events.
   *
   * @param spanClass the binary logarithm of the partition's span in quarter hours
   */
  record Key(long advertiser, boolean isRetraction, int typeCode, boolean hasBase, int spanClass) {}

  private record SizedKey(Key key, int sizeClass) {}

  private record RememberedPlan(BuildPlan plan, long eventCount, AtomicInteger useCount) {}

  private final LinkedHashMap<SizedKey, RememberedPlan> plans = new LinkedHashMap<>();

  /** Returns a remembered plan for about eventCount events, or else remembers that of planner. */
  BuildPlan getPlan(Key key, long eventCount, Supplier<BuildPlan> planner) {
    int sizeClass = PackedColumn.getWidth(eventCount);
    synchronized (this) {
      for (int otherClass = sizeClass - 1; otherClass <= sizeClass + 1; otherClass++) {
        RememberedPlan known = plans.get(new SizedKey(key, otherClass));
        if (known != null
            && eventCount <= MAX_SIZE_RATIO * known.eventCount
            && known.eventCount <= MAX_SIZE_RATIO * eventCount
            && known.useCount.incrementAndGet() < MAX_USE_COUNT) {
          return known.plan.scaleRowCounts(Math.max(1, (double) eventCount / known.eventCount));
        }
      }
    }
    BuildPlan plan = planner.get();
    synchronized (this) {
      plans.putLast(
          new SizedKey(key, sizeClass), new RememberedPlan(plan, eventCount, new AtomicInteger()));
      if (plans.size() > MAX_PLAN_COUNT) {
        plans.pollFirstEntry();
      }
    }
    return plan;
  }
}
