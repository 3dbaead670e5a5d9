package com.caravel.adrollup.export.report;

import org.jspecify.annotations.Nullable;

/**
 * What a report's nodes store durably, from which any of them can run it.
 *
 * @param query the JSON of the query, or null once the report is cancelled
 */
record ReportDefinition(ReportDescriptor descriptor, @Nullable String query) {}
