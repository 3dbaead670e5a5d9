package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects a {@link TaskStatus}. Thread-safe. */
final class TaskState {
  private final List<Difference> differences = new ArrayList<>();
  private final List<Omission> omissions = new ArrayList<>();
  private boolean finished;
  private double progress;
  private long rowCount;
  private Coverage batches = Coverage.EMPTY;
  private @Nullable String error;

  synchronized void addDifference(Difference difference) {
    differences.add(difference);
  }

  synchronized void addRows(long count) {
    rowCount += count;
  }

  synchronized void addBatches(Coverage checked) {
    batches = batches.union(checked);
  }

  synchronized void addOmission(Omission omission) {
    omissions.add(omission);
  }

  synchronized void setProgress(double progress) {
    this.progress = progress;
  }

  synchronized void setError(String error) {
    this.error = error;
  }

  synchronized void markFinished() {
    finished = true;
  }

  synchronized TaskStatus getStatus() {
    return new TaskStatus(
        finished,
        progress,
        rowCount,
        batches,
        List.copyOf(differences),
        List.copyOf(omissions),
        error);
  }
}
