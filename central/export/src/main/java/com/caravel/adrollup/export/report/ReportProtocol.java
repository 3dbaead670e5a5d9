package com.caravel.adrollup.export.report;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages between the node that serves a client and the nodes that store its report. All are
 * idempotent.
 */
final class ReportProtocol {
  /** Durably stores a definition or its cancellation. */
  static final Endpoint<StoreRequest, Lookup> STORE =
      new Endpoint<>("report.store", StoreRequest.class, Lookup.class, Access.CENTRAL);

  static final Endpoint<ReportReference, Lookup> GET_STATUS =
      new Endpoint<>("report.get_status", ReportReference.class, Lookup.class, Access.CENTRAL);

  /** Starts a run of a stored report, unless the node has one. */
  static final Endpoint<ReportReference, Lookup> START =
      new Endpoint<>("report.start", ReportReference.class, Lookup.class, Access.CENTRAL);

  /** Returns one encoded block of a result as the payload. */
  static final Endpoint<BlockRequest, Empty> READ_BLOCK =
      new Endpoint<>("report.read_block", BlockRequest.class, Empty.class, Access.CENTRAL);

  /** Returns one block of a result's names as the payload. */
  static final Endpoint<BlockRequest, Empty> READ_NAMES =
      new Endpoint<>("report.read_names", BlockRequest.class, Empty.class, Access.CENTRAL);

  /** Lists a node's reports, for the children of its shard. */
  static final Endpoint<Empty, ReportList> LIST =
      new Endpoint<>("report.list", Empty.class, ReportList.class, Access.CENTRAL);

  static final Endpoint<ReportReference, ReportDefinition> READ_DEFINITION =
      new Endpoint<>(
          "report.read_definition", ReportReference.class, ReportDefinition.class, Access.CENTRAL);

  static final long TIMEOUT_MS = 5_000;
  static final long RETRY_AFTER_MS = 1_000;

  private ReportProtocol() {}

  /** A definition, and the token whose quota it uses. A cancellation has no token. */
  record StoreRequest(ReportDefinition definition, @Nullable String submitter) {}

  record ReportReference(String id) {}

  /** A node's status of a report, which is null if the node does not store it. */
  record Lookup(@Nullable ReportStatus status) {}

  record ListedReport(String id, boolean cancelled) {}

  record ReportList(List<ListedReport> reports) {}

  record BlockRequest(String id, String runId, int blockIndex) {}

  static ServiceException createRestartedError(String reportId) {
    return new ServiceException(
        ErrorCategory.CONFLICT,
        "report_restarted",
        "This run of report id=%s no longer exists. Wait until the report has succeeded again, and read it from the start."
            .formatted(reportId));
  }
}
