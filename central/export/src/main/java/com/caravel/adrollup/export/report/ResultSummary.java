package com.caravel.adrollup.export.report;

import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.ReportStats;

/** Describes the rows of a run that has succeeded. */
public record ResultSummary(
    long rowCount, boolean truncated, Completeness completeness, ReportStats stats) {}
