package com.caravel.adrollup.ingest;

/** The order of day and month in a numeric date that ends with the year. */
public enum DateOrder {
  /** Only dates with one possible reading are accepted. */
  UNSPECIFIED,
  DMY,
  MDY
}
