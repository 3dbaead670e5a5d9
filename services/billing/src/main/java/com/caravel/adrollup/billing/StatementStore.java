package com.caravel.adrollup.billing;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentSnapshot;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.metadata.Ledger;
import com.caravel.adrollup.metadata.Revision;
import com.caravel.adrollup.metadata.catalog.CurrencyHistory;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.RetentionState;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.reconcile.ReadPosition;
import com.caravel.adrollup.reconcile.VersionedDocuments;
import com.caravel.adrollup.transport.Clock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores statements. Thread-safe; methods block.
 *
 * <p>A statement exists once the {@link Ledger} has an entry for it. Its content is committed with
 * that entry. Statements of format version 1 have their own document kind and no ledger entries.
 *
 * <p>Release 0.3.0 stored a statement of format version 3 as {@link #ORIGINAL_KIND}, and a reduced
 * copy as {@link #CONTENT_KIND}.
 */
public final class StatementStore implements StatementSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(StatementStore.class);
  private static final String VERSION_1_KIND = "statement";
  private static final String CONTENT_KIND = CurrencyHistory.STATEMENT_KIND;
  private static final String ORIGINAL_KIND = "statement-original";
  private static final String POSITION_KIND = "statement-position";
  private static final String CANCELLATION_KIND = CurrencyHistory.CANCELLATION_KIND;
  private static final int CANCELLATION_FORMAT_VERSION = 1;
  private static final int ENTRY_FORMAT_VERSION = 1;
  private static final int POSITION_FORMAT_VERSION = 1;

  private record PositionDocument(int formatVersion, ReadPosition position) {}

  /** Records that a displaced statement conflicted with the statement whose id is replacedBy. */
  private record Cancellation(int formatVersion, String replacedBy) {}

  private record LedgerEntry(
      int formatVersion, String id, Timestamp createdAt, StatementPeriod period) {}

  private final DocumentStore documents;
  private final Ledger ledger;
  private final Clock clock;
  private final Map<String, StatementPeriod> version1PeriodsById = new ConcurrentHashMap<>();
  private final Map<String, BilledPeriod> billedPeriodsById = new ConcurrentHashMap<>();
  private final Map<String, Boolean> isLegacyById = new ConcurrentHashMap<>();
  private final Map<String, LedgerEntry> entriesByText = new ConcurrentHashMap<>();

  public StatementStore(DocumentStore documents, Ledger ledger, Clock clock) {
    this.documents = documents;
    this.ledger = ledger;
    this.clock = clock;
  }

  /**
   * Returns an index of every statement that has been returned to a client. No statement that was
   * checked against a topology older than this node's can be added afterwards.
   */
  public StatementIndex readIndex() throws IOException, InterruptedException {
    DocumentSnapshot snapshot = documents.readSnapshot();
    List<String> displacedTexts = listDisplacedEntries(snapshot);
    Map<String, StatementSummary> summariesById = readSummaries(snapshot, displacedTexts);
    for (String text : displacedTexts) {
      if (!summariesById.containsKey(parseEntry(text).id())) {
        resolveDisplacedEntry(text, displacedTexts);
        summariesById = readSummaries(documents.readSnapshot(), displacedTexts);
      }
    }
    return createIndex(summariesById, displacedTexts);
  }

  /** Returns a statement. One that this node has copied needs no other node. */
  public Statement getStatement(String id) throws IOException, InterruptedException {
    if (!id.matches("[0-9a-f]{64}")) {
      throw createNotFoundError(id);
    }
    for (String text : ledger.listLocalEntries()) {
      if (parseEntry(text).id().equals(id)) {
        return readContent(CONTENT_KIND, id);
      }
    }
    byte[] version1Content = documents.readLocalContent(new DocumentId(VERSION_1_KIND, id, 0, id));
    if (version1Content != null) {
      return Statement.decode(id, version1Content);
    }
    for (String text : ledger.listDisplacedEntries(documents.readSnapshot())) {
      byte[] content =
          parseEntry(text).id().equals(id) ? documents.getDocument(CONTENT_KIND, id) : null;
      if (content != null) {
        return decodeOriginal(id, content);
      }
    }
    return readStatement(readIndex().getSummary(id));
  }

  public static ServiceException createNotFoundError(String id) {
    return new ServiceException(
        ErrorCategory.NOT_FOUND, "statement_not_found", "No statement has id=%s".formatted(id));
  }

  @Override
  public Statement readStatement(StatementSummary summary)
      throws IOException, InterruptedException {
    return readContent(summary.createdAt() == null ? VERSION_1_KIND : CONTENT_KIND, summary.id());
  }

  @Override
  public BilledPeriod readPeriod(StatementSummary summary)
      throws IOException, InterruptedException {
    BilledPeriod period = billedPeriodsById.get(summary.id());
    if (period == null) {
      period = StatementSource.super.readPeriod(summary);
      billedPeriodsById.put(summary.id(), period);
    }
    return period;
  }

  /** A position is stored before its ledger entry, so the answer never changes. */
  @Override
  public boolean isLegacy(StatementSummary summary) throws IOException, InterruptedException {
    Boolean isLegacy = isLegacyById.get(summary.id());
    if (isLegacy == null) {
      isLegacy =
          summary.createdAt() == null || documents.getDocument(POSITION_KIND, summary.id()) == null;
      isLegacyById.put(summary.id(), isLegacy);
    }
    return isLegacy;
  }

  /** Returns what the statement with id has read. Releases up to 0.2.0 did not record it. */
  ReadPosition readPosition(@Nullable String id) throws IOException, InterruptedException {
    byte[] content = id == null ? null : documents.getDocument(POSITION_KIND, id);
    return content == null
        ? ReadPosition.EMPTY
        : VersionedDocuments.parseDocument(content, POSITION_FORMAT_VERSION, PositionDocument.class)
            .position();
  }

  /**
   * Adds statement as the successor of chain, unless an equal statement exists, and returns the id.
   *
   * @param settings those with which statement was computed
   * @throws ServiceException CONFLICT if a different statement overlaps it, and UNAVAILABLE if a
   *     deletion is pending or has changed settings
   */
  String addStatement(
      Statement statement, StatementChain chain, ReadPosition position, Settings settings)
      throws IOException, InterruptedException {
    byte[] content = Json.toBytes(statement);
    String id = DocumentId.computeDigest(content);
    List<Revision> attachments =
        List.of(
            Revision.create(
                POSITION_KIND,
                id,
                0,
                Json.toBytes(new PositionDocument(POSITION_FORMAT_VERSION, position))),
            Revision.create(CONTENT_KIND, id, 0, content));
    while (true) {
      DocumentSnapshot snapshot = documents.readSnapshot();
      List<String> displacedTexts = listDisplacedEntries(snapshot);
      StatementIndex index = createIndex(readSummaries(snapshot, displacedTexts), displacedTexts);
      for (StatementSummary existing : index.listWithPeriod(statement.period())) {
        if (statement.billsSameAmounts(readStatement(existing))) {
          return existing.id();
        }
      }
      index.checkSuccessor(statement.getTerms(), chain);
      checkNoDeletion(settings, snapshot.getTopology().settings());
      LedgerEntry entry =
          new LedgerEntry(
              ENTRY_FORMAT_VERSION, id, new Timestamp(clock.getWallTimeMs()), statement.period());
      if (ledger.appendEntry(snapshot, Json.MAPPER.writeValueAsString(entry), attachments)) {
        return id;
      }
    }
  }

  /** A deletion's check of unbilled amounts is valid only for the statements that it has read. */
  static void checkNoDeletion(Settings initial, Settings current) {
    if (RetentionState.read(current).isDeletionPending()
        || !RetentionFloors.of(initial).equals(RetentionFloors.of(current))
        || !initial
            .get(RetentionSettings.PURGED_ADVERTISERS)
            .equals(current.get(RetentionSettings.PURGED_ADVERTISERS))) {
      throw createRetentionChangedError();
    }
  }

  static ServiceException createRetentionChangedError() {
    return ServiceException.unavailable(
        "retention_changed",
        "A purge or an expiry ran during this request. Repeat the request.",
        1_000);
  }

  /**
   * Appends a statement that a takeover started without, or cancels it if it would bill an amount
   * twice. Does neither while its content is missing, or its predecessor is and nothing conflicts.
   */
  private void resolveDisplacedEntry(String text, List<String> displacedTexts)
      throws IOException, InterruptedException {
    String id = parseEntry(text).id();
    byte[] content = documents.getDocument(CONTENT_KIND, id);
    if (content == null) {
      return;
    }
    PeriodTerms terms = Statement.decode(id, content).getTerms();
    DocumentSnapshot snapshot;
    do {
      snapshot = documents.readSnapshot();
      StatementIndex index = new StatementIndex(this, readSummaries(snapshot, displacedTexts));
      if (index.hasStatement(id)) {
        return;
      }
      try {
        // A replacement does not depend on the statement that it cancels, which may be lost.
        String replaces = terms.period().replaces();
        index.checkSuccessor(
            replaces == null || index.hasStatement(replaces) ? terms : terms.removeReplaces(),
            index.readChain(terms.period().previous()));
      } catch (ServiceException e) {
        if (e.getCategory() == ErrorCategory.UNAVAILABLE) {
          throw e;
        }
        String conflictingId = index.findConflictingId(terms);
        if (conflictingId != null) {
          documents.putDocument(
              CANCELLATION_KIND,
              id,
              0,
              Json.toBytes(new Cancellation(CANCELLATION_FORMAT_VERSION, conflictingId)));
          LOGGER.warn(
              "The statement with id={} of an earlier lineage is replaced by id={}; cancel its invoice",
              id,
              conflictingId);
        }
        return;
      }
    } while (!ledger.appendEntry(snapshot, text, List.of()));
  }

  /** Returns the displaced entries, each after the lost entries that it refers to. */
  private List<String> listDisplacedEntries(DocumentSnapshot snapshot)
      throws IOException, InterruptedException {
    List<String> displacedTexts = ledger.listDisplacedEntries(snapshot);
    if (displacedTexts.isEmpty()) {
      return displacedTexts;
    }
    Set<String> knownIds = new HashSet<>(readSummaries(snapshot, List.of()).keySet());
    for (String text : displacedTexts) {
      knownIds.add(parseEntry(text).id());
    }
    List<String> texts = new ArrayList<>();
    for (String text : displacedTexts) {
      rebuildReferencedEntries(parseEntry(text), knownIds, texts);
      texts.add(text);
    }
    return texts;
  }

  /**
   * Adds to texts an entry for each statement outside knownIds that entry refers to. The reference
   * proves that it was in the ledger. Its creation time is lost, so it takes that of entry.
   */
  private void rebuildReferencedEntries(LedgerEntry entry, Set<String> knownIds, List<String> texts)
      throws IOException, InterruptedException {
    if (entry.id().equals(Ledger.NO_OP_ID)) {
      return;
    }
    for (String id : Arrays.asList(entry.period().previous(), entry.period().replaces())) {
      if (id == null || !knownIds.add(id)) {
        continue;
      }
      byte[] content = documents.getDocument(CONTENT_KIND, id);
      if (content != null) {
        LedgerEntry rebuilt =
            new LedgerEntry(
                ENTRY_FORMAT_VERSION,
                id,
                entry.createdAt(),
                Statement.decode(id, content).period());
        rebuildReferencedEntries(rebuilt, knownIds, texts);
        texts.add(Json.MAPPER.writeValueAsString(rebuilt));
      }
    }
  }

  /** Adds to summariesById the displaced statements that are neither appended nor cancelled. */
  private StatementIndex createIndex(
      Map<String, StatementSummary> summariesById, List<String> displacedTexts)
      throws IOException, InterruptedException {
    for (String text : displacedTexts) {
      LedgerEntry entry = parseEntry(text);
      if (!summariesById.containsKey(entry.id())
          && documents.getDocument(CONTENT_KIND, entry.id()) != null) {
        addSummary(entry, summariesById);
      }
    }
    return new StatementIndex(this, summariesById);
  }

  private static void addSummary(LedgerEntry entry, Map<String, StatementSummary> summariesById) {
    if (entry.id().equals(Ledger.NO_OP_ID)) {
      return;
    }
    summariesById.put(
        entry.id(), new StatementSummary(entry.id(), entry.period(), entry.createdAt(), null));
    if (entry.period().replaces() != null) {
      summariesById.computeIfPresent(
          entry.period().replaces(),
          (id, replaced) ->
              new StatementSummary(id, replaced.period(), replaced.createdAt(), entry.id()));
    }
  }

  /** The result includes those of displacedTexts that are cancelled, as replaced statements. */
  private Map<String, StatementSummary> readSummaries(
      DocumentSnapshot snapshot, List<String> displacedTexts)
      throws IOException, InterruptedException {
    Map<String, StatementSummary> summariesById = new LinkedHashMap<>();
    List<DocumentId> version1Documents = snapshot.listIds(VERSION_1_KIND);
    for (DocumentId document : version1Documents) {
      String id = document.name();
      StatementPeriod period = version1PeriodsById.get(id);
      if (period == null) {
        period = readContent(VERSION_1_KIND, id).period();
        version1PeriodsById.put(id, period);
      }
      summariesById.put(id, new StatementSummary(id, period, null, null));
    }
    for (String text : ledger.listEntries(snapshot)) {
      addSummary(parseEntry(text), summariesById);
    }
    Version1Duplicates.cancelDuplicates(version1Documents, summariesById);
    if (!displacedTexts.isEmpty()) {
      Map<String, String> replacementsById = readCancellations(snapshot);
      for (String text : displacedTexts) {
        LedgerEntry entry = parseEntry(text);
        String replacedBy = replacementsById.get(entry.id());
        if (replacedBy != null) {
          summariesById.putIfAbsent(
              entry.id(),
              new StatementSummary(entry.id(), entry.period(), entry.createdAt(), replacedBy));
        }
      }
    }
    return summariesById;
  }

  /** Returns replacedBy of each cancellation, by the id of the cancelled statement. */
  private Map<String, String> readCancellations(DocumentSnapshot snapshot) throws IOException {
    Map<String, String> replacementsById = new HashMap<>();
    for (DocumentId document : snapshot.listIds(CANCELLATION_KIND)) {
      replacementsById.put(
          document.name(),
          VersionedDocuments.parseDocument(
                  documents.readContent(snapshot, document),
                  CANCELLATION_FORMAT_VERSION,
                  Cancellation.class)
              .replacedBy());
    }
    return replacementsById;
  }

  private LedgerEntry parseEntry(String text) throws IOException {
    LedgerEntry entry = entriesByText.get(text);
    if (entry == null) {
      int formatVersion = Json.MAPPER.readTree(text).path("format_version").asInt();
      if (formatVersion > ENTRY_FORMAT_VERSION) {
        throw new UnsupportedFormatException("A ledger entry", formatVersion, ENTRY_FORMAT_VERSION);
      }
      entry = Json.MAPPER.readValue(text, LedgerEntry.class);
      entriesByText.put(text, entry);
    }
    return entry;
  }

  private Statement readContent(String kind, String id) throws IOException, InterruptedException {
    byte[] content = readDocument(kind, id);
    return kind.equals(CONTENT_KIND) ? decodeOriginal(id, content) : Statement.decode(id, content);
  }

  /** Decodes content, a document of CONTENT_KIND, or its original if it is a reduced copy. */
  private Statement decodeOriginal(String id, byte[] content)
      throws IOException, InterruptedException {
    return Statement.decode(
        id,
        DocumentId.computeDigest(content).equals(id) ? content : readDocument(ORIGINAL_KIND, id));
  }

  private byte[] readDocument(String kind, String id) throws IOException, InterruptedException {
    byte[] content = documents.getDocument(kind, id);
    if (content == null) {
      throw ServiceException.unavailable(
          "documents_unavailable", "No reachable node has the statement with id=" + id, 1_000);
    }
    return content;
  }
}
