package com.caravel.adrollup.query.result;

import com.caravel.adrollup.model.query.ReportQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The immutable answer to a query.
 *
 * @param truncated whether the query's limit removed rows
 * @param totals a row without keys, if the query asked for totals
 */
public record Report(
    ReportQuery query,
    List<ReportRow> rows,
    boolean truncated,
    @Nullable ReportRow totals,
    Completeness completeness,
    ReportStats stats) {}
