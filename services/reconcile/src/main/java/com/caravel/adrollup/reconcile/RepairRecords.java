package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The UTC days that reconciliation has repaired on each replica, for the change feed: a client may
 * have fetched wrong figures from that replica while the others were right. Each node writes one
 * replicated document. Thread-safe; methods block.
 */
public final class RepairRecords {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairRecords.class);
  private static final String DOCUMENT_KIND = "repairs";
  private static final int FORMAT_VERSION = 1;

  /** The token is random. A repair is open from the detection of a fault until it is undone. */
  private record DayRepair(long token, boolean open) {}

  private record Document(int formatVersion, Map<Long, DayRepair> repairsByDay) {}

  private final NodeEnvironment environment;
  private final DocumentStore documents;

  public RepairRecords(NodeEnvironment environment, DocumentStore documents) {
    this.environment = environment;
    this.documents = documents;
  }

  /**
   * Returns, by the start of each repaired day, a value that changes with every repair, and with
   * every call during one. It reads this node's copies, so a repair can appear late.
   */
  public Map<Long, Long> readTokensByDay() throws IOException, InterruptedException {
    Map<Long, Long> tokensByDay = new TreeMap<>();
    for (DocumentId id : documents.listLocally(DOCUMENT_KIND, null)) {
      boolean isCurrentNode = environment.topology().findNode(id.name()) != null;
      readRepairs(id.name())
          .forEach(
              (day, repair) ->
                  tokensByDay.merge(
                      day,
                      repair.open() && isCurrentNode
                          ? environment.random().nextLong()
                          : repair.token(),
                      Long::sum));
    }
    return tokensByDay;
  }

  /** Records that this replica's figures of a day are wrong. */
  void openRepair(long dayStartMs) throws IOException, InterruptedException {
    writeRepairs(List.of(dayStartMs), true);
  }

  /** Records that this replica's figures of some days have been corrected. */
  void addClosedRepairs(List<Long> dayStartsMs) throws IOException, InterruptedException {
    writeRepairs(dayStartsMs, false);
  }

  /** Closes this replica's open repairs of the days that meet condition. */
  void closeRepairs(LongPredicate condition) throws IOException, InterruptedException {
    addClosedRepairs(
        readRepairs(environment.nodeName()).entrySet().stream()
            .filter(entry -> entry.getValue().open() && condition.test(entry.getKey()))
            .map(Map.Entry::getKey)
            .toList());
  }

  private synchronized void writeRepairs(List<Long> dayStartsMs, boolean open)
      throws IOException, InterruptedException {
    if (dayStartsMs.isEmpty()) {
      return;
    }
    String nodeName = environment.nodeName();
    long version =
        documents.listLocally(DOCUMENT_KIND, nodeName).stream()
            .mapToLong(DocumentId::version)
            .max()
            .orElse(0);
    Map<Long, DayRepair> repairs = new TreeMap<>(readRepairs(nodeName));
    dayStartsMs.forEach(
        day -> repairs.put(day, new DayRepair(environment.random().nextLong(), open)));
    try {
      documents.broadcastDocument(
          DOCUMENT_KIND,
          nodeName,
          version + 1,
          Json.toBytes(new Document(FORMAT_VERSION, repairs)));
    } catch (ServiceException e) {
      LOGGER.warn("The repair record is on this node's disk only, until a peer copies it", e);
    }
  }

  /** Reads again if a newer revision replaces the listed one meanwhile. */
  private Map<Long, DayRepair> readRepairs(String nodeName) throws IOException {
    while (true) {
      Optional<DocumentId> id = documents.findStoredRevision(DOCUMENT_KIND, nodeName);
      if (id.isEmpty()) {
        return Map.of();
      }
      byte[] content = documents.readLocalContent(id.get());
      if (content != null) {
        return VersionedDocuments.parseDocument(content, FORMAT_VERSION, Document.class)
            .repairsByDay();
      }
    }
  }
}
