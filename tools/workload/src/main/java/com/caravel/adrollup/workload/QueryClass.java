package com.caravel.adrollup.workload;

/** The kinds of report, which have separate latency targets. */
public enum QueryClass {
  /** A day, week or month in the advertiser's zone, by time and up to two dimensions. */
  DASHBOARD,
  /** Any dimensions, filters, range, zone and order. */
  AD_HOC,
  /** All advertisers for a day or month. */
  BILLING
}
