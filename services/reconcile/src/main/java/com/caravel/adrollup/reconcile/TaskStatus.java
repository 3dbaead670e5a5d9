package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress or outcome of one node's part of a run.
 *
 * @param rowCount the stored rows or log events that were checked
 * @param audited the log batches that were checked
 */
record TaskStatus(
    boolean finished,
    double progress,
    long rowCount,
    Coverage audited,
    List<Difference> differences,
    @Nullable String error) {
  TaskStatus withFailure(String message) {
    return new TaskStatus(true, progress, rowCount, audited, differences, message);
  }
}
