package com.caravel.adrollup.export.report;

import com.caravel.adrollup.export.spill.BlockFile;
import com.caravel.adrollup.model.query.ReportQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Stores the catalog's names with a run, so that no later upload changes its pages. */
@FunctionalInterface
public interface NameCopier {
  /** Appends the names for rows to names, and completes with {@link ResultSummary#nameIndex}. */
  CompletableFuture<List<Long>> copyNames(ReportQuery query, BlockFile rows, BlockFile names);
}
