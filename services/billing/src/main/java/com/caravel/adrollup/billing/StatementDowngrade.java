package com.caravel.adrollup.billing;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.metadata.Ledger;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.transport.Disk;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Writes statements in format version 1, for a rollback to release 0.1.0. Methods block. */
public final class StatementDowngrade {
  private StatementDowngrade() {}

  /**
   * Adds to a stopped node's disk a version 1 document, under the same id, for each valid statement
   * of the ledger. Later releases prefer the original.
   *
   * @param ids the documents on disk, in the order of their keys
   * @return a warning for each statement that release 0.1.0 hides, or shows although it is replaced
   */
  public static List<String> writeStatements(Disk disk, List<DocumentId> ids) throws IOException {
    Set<String> validIds = new LinkedHashSet<>();
    Set<String> seenIds = new HashSet<>(Set.of(Ledger.NO_OP_ID));
    List<String> warnings = new ArrayList<>();
    Set<String> version1Ids =
        ids.stream()
            .filter(id -> id.kind().equals(StatementStore.VERSION_1_KIND))
            .map(DocumentId::name)
            .collect(Collectors.toSet());
    for (DocumentId id : ids) {
      if (id.kind().equals(Ledger.DOCUMENT_KIND)) {
        var entry =
            Json.MAPPER.readValue(
                disk.readAll(DocumentStore.getPath(id)), StatementStore.LedgerEntry.class);
        if (!seenIds.add(entry.id())) {
          continue;
        }
        validIds.remove(entry.period().replaces());
        validIds.add(entry.id());
        if (version1Ids.contains(entry.period().replaces())) {
          warnings.add(
              "Release 0.1.0 will list id=%s, although id=%s replaces it. Neither invoice nor continue it"
                  .formatted(entry.period().replaces(), entry.id()));
        }
      }
    }
    List<String> skippedIds = new ArrayList<>();
    for (String id : validIds) {
      String path = DocumentStore.getPath(new DocumentId(StatementStore.ORIGINAL_KIND, id, 0, id));
      if (!disk.exists(path)) {
        path = DocumentStore.getPath(new DocumentId(StatementStore.CONTENT_KIND, id, 0, id));
      }
      Statement statement = Statement.decode(id, disk.readAll(path));
      if (hasOneRange(statement) && !skippedIds.contains(statement.period().previous())) {
        byte[] content = encodeVersion1(statement);
        var copyId =
            new DocumentId(StatementStore.VERSION_1_KIND, id, 0, DocumentId.computeDigest(content));
        disk.writeAtomically(DocumentStore.getPath(copyId), content);
      } else {
        skippedIds.add(id);
        warnings.add(
            "Release 0.1.0 cannot express the bounds of id=%s or of its chain. It returns with the next upgrade; do not bill its period again"
                .formatted(id));
      }
    }
    return warnings;
  }

  /**
   * Release 0.1.0 answers a repeated request for a downgraded statement by storing the same content
   * again, with its digest as the id. This marks that duplicate as replaced in summariesById or, if
   * only the duplicate has a successor, the original.
   */
  static void cancelDuplicates(
      List<DocumentId> version1Documents, Map<String, StatementSummary> summariesById) {
    for (DocumentId copy : version1Documents) {
      if (!copy.name().equals(copy.digest()) && summariesById.containsKey(copy.digest())) {
        if (!hasSuccessor(copy.digest(), summariesById)) {
          markReplaced(copy.digest(), copy.name(), summariesById);
        } else if (!hasSuccessor(copy.name(), summariesById)) {
          markReplaced(copy.name(), copy.digest(), summariesById);
        }
      }
    }
  }

  private static boolean hasSuccessor(String id, Map<String, StatementSummary> summariesById) {
    return summariesById.values().stream()
        .anyMatch(summary -> id.equals(summary.period().previous()));
  }

  private static void markReplaced(
      String id, String replacedBy, Map<String, StatementSummary> summariesById) {
    summariesById.computeIfPresent(
        id,
        (_, summary) ->
            summary.replacedBy() == null
                ? new StatementSummary(id, summary.period(), summary.createdAt(), replacedBy)
                : summary);
  }

  /** Release 0.1.0 recounts a chain over one range, and bills every difference as an adjustment. */
  private static boolean hasOneRange(Statement statement) {
    StatementPeriod period = statement.period();
    return statement.notes().expiredBefore() == null
        && statement.bounds().stream()
            .allMatch(
                bounds -> bounds.from().equals(period.from()) && bounds.to().equals(period.to()));
  }

  private static byte[] encodeVersion1(Statement statement) {
    ObjectNode document = Json.MAPPER.createObjectNode().put("format_version", 1);
    document.set(
        "period",
        Json.MAPPER.<ObjectNode>valueToTree(statement.period()).remove(List.of("replaces")));
    return Json.toBytes(
        document
            .putPOJO("rows", convertRows(statement.rows()))
            .putPOJO("adjustments", convertRows(statement.adjustments()))
            .putPOJO("data_loss", statement.dataLoss()));
  }

  private static List<ObjectNode> convertRows(List<StatementRow> rows) {
    return Statement.sumByCampaign(rows).stream()
        .map(row -> Json.MAPPER.<ObjectNode>valueToTree(row).remove(List.of("currency")))
        .toList();
  }
}
