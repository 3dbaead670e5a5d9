package com.caravel.adrollup.model.event;

import java.util.List;

/**
 * A signed 64-bit field of an event that reports add up.
 *
 * @param isMoney whether values are in the advertiser's currency
 */
public record Amount(String name, Measure measure, boolean isMoney) {
  public static final Amount COST = new Amount("cost_micros", Measure.COST_MICROS, true);
  public static final Amount REVENUE = new Amount("revenue_micros", Measure.REVENUE_MICROS, true);
  public static final List<Amount> BUILT_IN = List.of(COST, REVENUE);
}
