package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.store.FoldResult;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The UTC days that have been repaired on each replica, for the change feed: a client may have
 * fetched wrong figures from that replica while the others were right. Each node writes one
 * replicated document. Thread-safe; methods block.
 */
public final class RepairRecords {

  private static final String DOCUMENT_KIND = "repairs";
  private static final int FORMAT_VERSION = 1;

  /** The token is random. A repair is open from the detection of a fault until it is undone. */
  private record DayRepair(long token, boolean open) {}

  /** foldingDays may be receiving rows. They count as open, also after a crash. */
  private record Document(
      int formatVersion, Map<Long, DayRepair> repairsByDay, List<Long> foldingDays) {}

  private final NodeEnvironment environment;
  private final DocumentStore documents;
  private final Lock writeLock = new ReentrantLock(/* fair= */ true);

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
      Document document = readDocument(id.name());
      for (long day : document.foldingDays()) {
        tokensByDay.merge(
            day, isCurrentNode ? environment.random().nextLong() : id.version(), Long::sum);
      }
      document
          .repairsByDay()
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
    writeRepairs(List.of(dayStartMs), _ -> true, List.of());
  }

  /** Records that this replica's figures of some days may have been wrong. */
  void addRepairs(List<Long> dayStartsMs) throws IOException, InterruptedException {
    writeRepairs(dayStartsMs, wasOpen -> wasOpen, List.of());
  }

  /**
   * Runs fold, which may add rows to the given days. The days are recorded first, so no crash can
   * leave such rows without a record.
   */
  public FoldResult recordFold(List<Long> dayStartsMs, Supplier<CompletableFuture<FoldResult>> fold)
      throws IOException, InterruptedException {
    writeLock.lockInterruptibly();
    try {
      Document started = writeRepairs(List.of(), wasOpen -> wasOpen, dayStartsMs);
      FoldResult result = Futures.await(fold.get());
      if (hasAddedRows(result)) {
        addRepairs(dayStartsMs);
      } else {
        writeDocument(new Document(FORMAT_VERSION, started.repairsByDay(), List.of()));
      }
      return result;
    } finally {
      writeLock.unlock();
    }
  }

  static boolean hasAddedRows(FoldResult result) {
    return result.addedCount() + result.replacedCount() + result.historyCount() > 0;
  }

  /**
   * Closes this replica's open repairs of the days that meet condition, and an interrupted fold.
   */
  void closeRepairs(LongPredicate condition) throws IOException, InterruptedException {
    writeLock.lockInterruptibly();
    try {
      Document document = readDocument(environment.nodeName());
      List<Long> days =
          document.repairsByDay().entrySet().stream()
              .filter(entry -> entry.getValue().open() && condition.test(entry.getKey()))
              .map(Map.Entry::getKey)
              .toList();
      if (!days.isEmpty() || !document.foldingDays().isEmpty()) {
        writeRepairs(days, _ -> false, List.of());
      }
    } finally {
      writeLock.unlock();
    }
  }

  /** Gives new tokens to dayStartsMs, and to the days of the previous document's fold. */
  private Document writeRepairs(
      List<Long> dayStartsMs, Predicate<Boolean> isOpen, List<Long> foldingDays)
      throws IOException, InterruptedException {
    writeLock.lockInterruptibly();
    try {
      // A node with a new disk must copy its own document first.
      var _ = documents.listLocally(DOCUMENT_KIND, environment.nodeName());
      Document previous = readDocument(environment.nodeName());
      Map<Long, DayRepair> repairs = new TreeMap<>(previous.repairsByDay());
      for (long day :
          Stream.concat(previous.foldingDays().stream(), dayStartsMs.stream()).toList()) {
        DayRepair repair = repairs.get(day);
        boolean wasOpen = repair != null && repair.open();
        repairs.put(
            day,
            new DayRepair(
                environment.random().nextLong(),
                dayStartsMs.contains(day) ? isOpen.test(wasOpen) : wasOpen));
      }
      Document document = new Document(FORMAT_VERSION, repairs, foldingDays);
      writeDocument(document);
      return document;
    } finally {
      writeLock.unlock();
    }
  }

  private void writeDocument(Document document) throws IOException, InterruptedException {
    documents.publishOwnDocument(DOCUMENT_KIND, Json.toBytes(document));
  }

  /** Reads again if a newer revision replaces the listed one meanwhile. */
  private Document readDocument(String nodeName) throws IOException {
    while (true) {
      Optional<DocumentId> id = documents.findStoredRevision(DOCUMENT_KIND, nodeName);
      if (id.isEmpty()) {
        return new Document(FORMAT_VERSION, Map.of(), List.of());
      }
      byte[] content = documents.readLocalContent(id.get());
      if (content != null) {
        return VersionedDocuments.parseDocument(content, FORMAT_VERSION, Document.class);
      }
    }
  }
}
