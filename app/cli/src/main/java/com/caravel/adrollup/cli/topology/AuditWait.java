package com.caravel.adrollup.cli.topology;

import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.change.RecoverGroup;
import com.caravel.adrollup.control.change.Step;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.topology.RetiredGroup;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.reconcile.ReconciliationStatus;
import java.io.IOException;
import java.util.Map;

/**
 * Keeps a change from removing a site's log before its audit, without which statements are refused.
 */
final class AuditWait {
  private static final String PATH = "/v1/reconciliation";

  /**
   * A run audits the logs whatever its range is. This one gives the replicas nothing to recount.
   */
  private static final Map<String, String> AUDIT_ONLY_RANGE =
      Map.of("from", "2000-01-01", "to", "2000-01-02");

  private AuditWait() {}

  /**
   * Returns step, unless it would retire batches that an audit has yet to read. It then starts a
   * reconciliation, if none is running, and returns a step that waits. A finished audit is backed
   * up first.
   */
  static Step deferUntilAudited(ControlClient client, Topology current, Step step)
      throws IOException, InterruptedException {
    return deferStep(client, current, step, Coverage.EMPTY);
  }

  /**
   * Works like {@link #deferUntilAudited} for a step of the recovery of groupName. It also has the
   * retired batches audited that the group still stores, because a restore or an undone takeover
   * can lose the result of their audit.
   */
  static Step amendRecoveryStep(
      ControlClient client, ClusterObservation observation, String groupName, Step step)
      throws IOException, InterruptedException {
    Topology current = observation.topology();
    RetiredGroup retired = current.findRetiredGroup(groupName);
    if (retired == null) {
      return step;
    }
    Coverage stored =
        observation
            .getRetiredLog(groupName)
            .stored()
            .intersection(retired.coverage())
            .difference(current.getLostCoverage());
    if (step instanceof Step.Done && !selectUnaudited(fetchStatus(client), stored).isEmpty()) {
      return new Step.Publish(
          RecoverGroup.addRecoveringGroup(current, retired),
          "Recovering group %s for the audit of its log".formatted(groupName));
    }
    boolean removesGroup =
        step instanceof Step.Publish publish && publish.successor().findGroup(groupName) == null;
    return removesGroup ? deferStep(client, current, step, stored) : step;
  }

  private static ReconciliationStatus fetchStatus(ControlClient client)
      throws IOException, InterruptedException {
    return Json.MAPPER.readValue(
        client.sendRequest(ApiRequest.of("GET", PATH)), ReconciliationStatus.class);
  }

  private static Coverage selectUnaudited(ReconciliationStatus status, Coverage batches) {
    return batches.difference(status.auditCoverage().difference(status.deletedCoverage()));
  }

  private static Step deferStep(
      ControlClient client, Topology current, Step step, Coverage storedRetired)
      throws IOException, InterruptedException {
    if (!(step instanceof Step.Publish(Topology successor, String _))) {
      return step;
    }
    Coverage retiring =
        successor
            .getRetiredCoverage()
            .difference(current.getRetiredCoverage())
            .difference(successor.getLostCoverage());
    if (retiring.isEmpty() && storedRetired.isEmpty()) {
      return step;
    }
    ReconciliationStatus status = fetchStatus(client);
    long pendingCount =
        retiring
            .difference(status.auditCoverage())
            .union(selectUnaudited(status, storedRetired))
            .getBatchCount();
    if (pendingCount == 0) {
      if (!current.settings().get(CommonSettings.BACKUP_URL).isEmpty()) {
        // A restored cluster cannot repeat the audit. The backup of any shard has its result.
        Shard shard = current.getActiveShards().getFirst();
        BackupRequests.createBackup(client.directory(), shard);
        // After a split, a restore reads only the children's backups.
        for (Shard child : current.getChildren(shard)) {
          BackupRequests.createBackup(client.directory(), child);
        }
      }
      return step;
    }
    if (status.runs().stream().allMatch(run -> run.finishedAt() != null)) {
      client.sendRequest(
          ApiRequest.of("POST", PATH)
              .withBody("application/json", Json.toBytes(AUDIT_ONLY_RANGE))
              .asIdempotent());
    }
    return new Step.Wait(
        "Waiting for the audit of %d log batches. If this persists, 'adrollup reconcile' shows the cause"
            .formatted(pendingCount));
  }
}
