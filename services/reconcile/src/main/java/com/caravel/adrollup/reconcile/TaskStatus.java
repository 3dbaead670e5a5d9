package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress or outcome of one node's part of a run.
 *
 * @param rowCount the stored rows or log events that were checked
 * @param batches the log batches that an audit checked, or from which the hours that a pass
 *     verified were folded
 * @param omissions the checks that the task skipped because a node was unavailable
 */
record TaskStatus(
    boolean finished,
    double progress,
    long rowCount,
    Coverage batches,
    List<Difference> differences,
    List<Omission> omissions,
    @Nullable String error) {
  TaskStatus withFailure(String message) {
    return new TaskStatus(true, progress, rowCount, batches, differences, omissions, message);
  }
}
