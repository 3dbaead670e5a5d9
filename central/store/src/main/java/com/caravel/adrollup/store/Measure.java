package com.caravel.adrollup.store;

/** An additive column of a {@link Scan}. */
public enum Measure {
  IMPRESSIONS,
  CLICKS,
  CONVERSIONS,
  COST_MICROS,
  REVENUE_MICROS
}
