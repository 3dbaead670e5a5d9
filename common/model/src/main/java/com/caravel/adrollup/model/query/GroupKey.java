package com.caravel.adrollup.model.query;

/** One element of {@code group_by}. */
public sealed interface GroupKey extends ReportField permits DimensionKey, DerivedKey, TimeGrain {}
