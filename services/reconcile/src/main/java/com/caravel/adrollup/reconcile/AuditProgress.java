package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.metadata.DocumentSnapshot;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.metadata.Revision;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.result.Timestamp;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The results of all log audits, stored as one replicated JSON document.
 *
 * @param deleted the batches that left their sites before an audit read them
 * @param migrating whether audited comes from release 0.1.0, which removed deleted batches from it.
 *     Until an audit has reached every site, deleted batches are added to it again.
 */
record AuditProgress(
    int formatVersion,
    long version,
    Coverage audited,
    List<UnauditedRange> deleted,
    boolean migrating) {
  private static final int FORMAT_VERSION = 1;
  private static final String DOCUMENT_KIND = "log-audit";
  private static final String DOCUMENT_NAME = "progress";
  private static final String RELEASE_0_1_DOCUMENT_NAME = "cursor";

  private record Release01Cursor(long version, Coverage audited) {}

  static AuditProgress read(DocumentStore documents) throws IOException, InterruptedException {
    var _ = documents.listDocuments(DOCUMENT_KIND);
    return readLocalCopy(documents);
  }

  /** Asks no other node, so the result can be old. */
  static AuditProgress readLocalCopy(DocumentStore documents) throws IOException {
    byte[] content = documents.getLocalDocument(DOCUMENT_KIND, DOCUMENT_NAME);
    if (content != null) {
      return VersionedDocuments.parseDocument(content, FORMAT_VERSION, AuditProgress.class);
    }
    byte[] cursor = documents.getLocalDocument(DOCUMENT_KIND, RELEASE_0_1_DOCUMENT_NAME);
    Coverage audited =
        cursor == null
            ? Coverage.EMPTY
            : Json.fromBytes(ByteBuffer.wrap(cursor), Release01Cursor.class).audited();
    return new AuditProgress(FORMAT_VERSION, 0, audited, List.of(), cursor != null);
  }

  /** Applies change atomically, and returns the version that it has replaced. */
  static AuditProgress update(DocumentStore documents, UnaryOperator<AuditProgress> change)
      throws IOException, InterruptedException {
    while (true) {
      DocumentSnapshot snapshot = documents.readSnapshot();
      AuditProgress previous = readLocalCopy(documents);
      AuditProgress next = change.apply(previous);
      boolean isUnchanged =
          next.audited.equals(previous.audited)
              && next.deleted.equals(previous.deleted)
              && next.migrating == previous.migrating;
      if (isUnchanged
          || documents.commitRevisions(
              snapshot,
              List.of(DOCUMENT_KIND),
              List.of(
                  Revision.create(
                      DOCUMENT_KIND, DOCUMENT_NAME, next.version, Json.toBytes(next))))) {
        return previous;
      }
    }
  }

  /** Returns the part of batches that is not audited, recorded as deleted, or declared lost. */
  Coverage selectPending(Coverage batches, Topology topology) {
    return batches.difference(computeCoverage()).difference(topology.getLostCoverage());
  }

  /** Returns the deleted ranges without the batches in excluded. */
  List<UnauditedRange> listDeleted(Coverage excluded) {
    return deleted.stream()
        .flatMap(
            range ->
                UnauditedRange.splitByGroup(
                    range.ranges().difference(excluded), range.reason(), range.detectedAt())
                    .stream())
        .toList();
  }

  /** Returns the batches that are audited or recorded as deleted. */
  Coverage computeCoverage() {
    return audited.union(computeDeletedCoverage());
  }

  Coverage computeDeletedCoverage() {
    return deleted.stream().map(UnauditedRange::ranges).reduce(Coverage.EMPTY, Coverage::union);
  }

  /**
   * Returns the next version.
   *
   * @param newlyDeleted pending batches that their sites no longer have
   * @param complete whether no other batch remains pending
   */
  AuditProgress addResults(
      Coverage newlyAudited, Coverage newlyDeleted, boolean complete, Timestamp now) {
    Coverage allAudited = audited.union(newlyAudited);
    if (migrating) {
      return new AuditProgress(
          FORMAT_VERSION, version + 1, allAudited.union(newlyDeleted), deleted, !complete);
    }
    // A returning site node can still have batches that its peers have deleted.
    List<UnauditedRange> allDeleted = new ArrayList<>(listDeleted(newlyAudited));
    allDeleted.addAll(
        UnauditedRange.splitByGroup(newlyDeleted, UnauditedRange.Reason.DELETED, now));
    return new AuditProgress(FORMAT_VERSION, version + 1, allAudited, allDeleted, false);
  }
}
