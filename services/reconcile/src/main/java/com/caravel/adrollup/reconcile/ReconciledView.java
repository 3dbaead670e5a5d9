package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.result.Report;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The reconciled data that one statement reads, and the exceptions that it must list. Methods
 * block. Only {@link #executeQuery} may be called concurrently.
 */
public final class ReconciledView {
  /** The log batches behind a statement's rows, and those of them that no audit can read. */
  record Sources(ReadPosition readPosition, List<UnauditedRange> unauditedRanges) {}

  interface QueryExecutor {
    Report executeQuery(ReportQuery query) throws InterruptedException;
  }

  /** Throws if the result of query must be discarded. */
  public interface QueryCheck {
    void checkQuery(ReportQuery query, QuerySnapshots snapshots) throws InterruptedException;
  }

  /** Runs the queries of one view. */
  interface Reader {
    default boolean isChanging() {
      return false;
    }

    /** Runs checks first, on the snapshots of query. */
    Report executeQuery(ReportQuery query, List<QueryCheck> checks) throws InterruptedException;

    /** Completes the verification of all that was read, and returns its sources. */
    Sources confirmReads() throws IOException, InterruptedException;
  }

  private final Reader reader;
  private final List<String> cutOffSites;
  private final CompletenessRequirement requirement;
  private final Map<String, Long> watermarkMsByGroup;
  private final List<QueryCheck> queryChecks = new ArrayList<>();
  private @Nullable Sources sources;

  ReconciledView(
      Reader reader,
      List<String> cutOffSites,
      CompletenessRequirement requirement,
      Map<String, Long> watermarkMsByGroup) {
    this.reader = reader;

    this.requirement = requirement;
    this.watermarkMsByGroup = Map.copyOf(watermarkMsByGroup);
    this.cutOffSites = List.copyOf(cutOffSites);
  }

  /**
   * Answers query from snapshots whose rows in its range are verified. They have every event that
   * was acknowledged before the view was opened, except at the cut-off sites.
   */
  public Report executeQuery(ReportQuery query) throws InterruptedException {
    return reader.executeQuery(query, List.copyOf(queryChecks));
  }

  /** Returns whether the range has changed since its last pass, and so may keep changing. */
  public boolean isChanging() {
    return reader.isChanging();
  }

  /** Makes each later query run check on its own snapshots. */
  public void addQueryCheck(QueryCheck check) {
    queryChecks.add(check);
  }

  /**
   * Must follow the last query of amounts, and precede the use of the read position and the
   * unaudited ranges. If the period keeps changing, it has the changed rows compared with the peers
   * and the logs, and adds their batches to both.
   *
   * @throws ServiceException {@code not_reconciled} if the queries' results must be discarded
   */
  public void confirmReads() throws IOException, InterruptedException {
    sources = reader.confirmReads();
  }

  /** Returns the log position that a snapshot needs to have the reachable sites' events. */
  public CompletenessRequirement getRequirement() {
    return requirement;
  }

  /** Returns the watermarks that a snapshot needs to have the other events of the view. */
  public Map<String, Long> getWatermarkMsByGroup() {
    return watermarkMsByGroup;
  }

  public ReadPosition getReadPosition() {
    return getSources().readPosition();
  }

  public List<UnauditedRange> getUnauditedRanges() {
    return getSources().unauditedRanges();
  }

  /** Returns the unreachable sites. Events that they still hold become adjustments. */
  public List<String> getCutOffSites() {
    return cutOffSites;
  }

  /**
   * Throws {@code unaudited_ranges} if batches can never be audited, unless acceptedRanges lists
   * them as deleted.
   */
  public void checkAudited(Collection<UnauditedRange> acceptedRanges) {
    Coverage unaccepted =
        collectDeleted(getUnauditedRanges()).difference(collectDeleted(acceptedRanges));
    if (!unaccepted.isEmpty()) {
      throw new ServiceException(
          ErrorCategory.CONFLICT,
          "unaudited_ranges",
          "The sites deleted the log batches %s before an audit had compared them with the replicas. Set accept_unaudited to bill the stored events; the statement then lists the batches."
              .formatted(unaccepted));
    }
  }

  private Sources getSources() {
    return Objects.requireNonNull(sources, "confirmReads has not been called");
  }

  private static Coverage collectDeleted(Collection<UnauditedRange> ranges) {
    return ranges.stream()
        .filter(range -> range.reason() == UnauditedRange.Reason.DELETED)
        .map(UnauditedRange::ranges)
        .reduce(Coverage.EMPTY, Coverage::union);
  }
}
