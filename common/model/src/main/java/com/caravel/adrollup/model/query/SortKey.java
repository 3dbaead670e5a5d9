package com.caravel.adrollup.model.query;

/** One element of {@code order_by}. Null ratios sort last in either direction. */
public record SortKey(ReportField field, boolean descending) {}
