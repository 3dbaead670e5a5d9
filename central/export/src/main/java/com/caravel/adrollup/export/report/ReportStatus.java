package com.caravel.adrollup.export.report;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import org.jspecify.annotations.Nullable;

/**
 * What one node knows about a report.
 *
 * @param runId identifies the node's run and its rows; null if the node has only the definition
 * @param progress from 0 to 1
 * @param result set in the state SUCCEEDED
 * @param error set in the state FAILED
 */
public record ReportStatus(
    ReportDescriptor descriptor,
    ReportState state,
    String nodeName,
    @Nullable String runId,
    double progress,
    @Nullable ResultSummary result,
    @Nullable Failure error) {
  /** The error code and message of a failed run. */
  public record Failure(String code, String detail) {}

  /**
   * Returns {@code result}, or throws unless this is a succeeded run with any non-null {@code
   * expectedRunId}.
   */
  public ResultSummary requireResult(@Nullable String expectedRunId) {
    if (expectedRunId != null && !expectedRunId.equals(runId) && state != ReportState.CANCELLED) {
      throw ReportProtocol.createRestartedError(descriptor.id());
    }
    if (result == null) {
      throw new ServiceException(
          ErrorCategory.CONFLICT,
          "report_not_ready",
          "Report id=%s is %s, and has rows only once it has succeeded"
              .formatted(descriptor.id(), state));
    }
    return result;
  }
}
