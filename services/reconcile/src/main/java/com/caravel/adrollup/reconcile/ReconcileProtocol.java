package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** The requests through which a run's coordinator and replicas work together. */
final class ReconcileProtocol {
  /**
   * Starts a replica's pass, or polls it if the replica already has passId.
   *
   * @param scheduled whether to postpone the recount of days that are open or still changing
   * @param full whether to repeat the checks that earlier passes completed
   * @param logsAudited whether the run's log audit succeeded, without which no hour counts as
   *     reconciled
   * @param peersAreVerified whether the peers passed their raw row checks, so that their files may
   *     replace this replica's
   */
  record PassRequest(
      long passId,
      TimeRange range,
      boolean scheduled,
      boolean full,
      boolean logsAudited,
      boolean peersAreVerified) {}

  /** Starts or polls the audit of batches. */
  record AuditRequest(long taskId, Coverage batches) {}

  /** Hour digests, and the coverage of the snapshot that has them. */
  record Digests(Coverage coverage, List<HourDigest> hours) {}

  /** Refused until the replica contains requiredCoverage. */
  record DigestRequest(TimeRange range, Coverage requiredCoverage) {}

  /** Refused until the replica contains requiredCoverage. */
  record CoveredRequest(Coverage requiredCoverage) {}

  static final Endpoint<PassRequest, TaskStatus> PASS =
      new Endpoint<>("reconcile.pass", PassRequest.class, TaskStatus.class, Access.CENTRAL);

  static final Endpoint<AuditRequest, TaskStatus> AUDIT =
      new Endpoint<>("reconcile.audit", AuditRequest.class, TaskStatus.class, Access.CENTRAL);

  static final Endpoint<DigestRequest, Digests> DIGESTS =
      new Endpoint<>("reconcile.digests", DigestRequest.class, Digests.class, Access.CENTRAL);

  /** Returns the hashes, among the probes in the payload, of the bodies that the replica lacks. */
  static final Endpoint<CoveredRequest, long[]> FIND_ABSENT =
      new Endpoint<>("reconcile.find_absent", CoveredRequest.class, long[].class, Access.CENTRAL);

  /**
   * Unites the batch in the payload with the store, and returns the number of rows that it lacked.
   */
  static final Endpoint<CoveredRequest, Long> UNION =
      new Endpoint<>("reconcile.union", CoveredRequest.class, Long.class, Access.CENTRAL);

  static final Endpoint<TimeRange, Boolean> IS_RECONCILED =
      new Endpoint<>("reconcile.check", TimeRange.class, Boolean.class, Access.CENTRAL);

  static final long TIMEOUT_MS = 20_000;
  static final long POLL_INTERVAL_MS = 200;

  private static final String REPLICA_BEHIND = "replica_behind";

  interface Attempt<R> {
    R call() throws InterruptedException;
  }

  private ReconcileProtocol() {}

  static void checkCoverage(Coverage actual, Coverage required) {
    if (!actual.containsAll(required)) {
      throw ServiceException.unavailable(
          REPLICA_BEHIND,
          "The replica lacks %d batches".formatted(required.difference(actual).getBatchCount()),
          POLL_INTERVAL_MS);
    }
  }

  /**
   * Calls a replica and blocks, repeating the call for up to {@link #TIMEOUT_MS} while it is
   * behind.
   */
  static <Q, R> R callReplica(
      NodeEnvironment environment, String nodeName, Endpoint<Q, R> endpoint, Message<Q> request)
      throws InterruptedException {
    return retryWhileBehind(
        () ->
            Futures.await(
                    environment.rpc().call(nodeName, Lane.BACKLOG, endpoint, request, TIMEOUT_MS))
                .body());
  }

  /** Starts a task on nodeName, and passes its status to listener until it has finished. Blocks. */
  static <Q> TaskStatus runTask(
      NodeEnvironment environment,
      String nodeName,
      Endpoint<Q, TaskStatus> endpoint,
      Q request,
      Consumer<TaskStatus> listener)
      throws InterruptedException {
    TaskStatus status = new TaskState().getStatus();
    try {
      while (true) {
        status = callReplica(environment, nodeName, endpoint, Message.of(request));
        listener.accept(status);
        if (status.finished()) {
          return status;
        }
        Thread.sleep(POLL_INTERVAL_MS);
      }
    } catch (ServiceException | CompletionException e) {
      return status.withFailure(e.toString());
    }
  }

  /** Repeats attempt for up to {@link #TIMEOUT_MS} while it fails {@link #checkCoverage}. */
  static <R> R retryWhileBehind(Attempt<R> attempt) throws InterruptedException {
    for (long waitedMs = 0; ; waitedMs += POLL_INTERVAL_MS) {
      try {
        return attempt.call();
      } catch (ServiceException e) {
        if (!e.getCode().equals(REPLICA_BEHIND) || waitedMs >= TIMEOUT_MS) {
          throw e;
        }
        Thread.sleep(POLL_INTERVAL_MS);
      }
    }
  }
}
