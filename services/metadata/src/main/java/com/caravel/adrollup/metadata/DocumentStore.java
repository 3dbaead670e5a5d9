package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The documents of the {@link MetadataLog}, such as statements and catalog entries. Of the
 * revisions of one document, the highest wins. Thread-safe; methods block unless stated, so they
 * are not for the event loop.
 *
 * <p>There are three kinds of reads:
 *
 * <ul>
 *   <li>{@link #readSnapshot} needs a quorum of the voters, and has every completed write.
 *   <li>{@link #listDocuments}, {@link #getDocument} and {@link #openDocument} refresh this node's
 *       copy first. They also work without a quorum, and can then miss a write.
 *   <li>The others read this node's copy.
 * </ul>
 */
public final class DocumentStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(DocumentStore.class);

  /** Exceeds the log's own timeouts. It ends a wait for a stalled disk or a stopped event loop. */
  private static final long TIMEOUT_MS = 180_000;

  /** A call of the change feed can wait for {@link #publishOwnDocument}. */
  private static final long OWN_DOCUMENT_TIMEOUT_MS = 2_000;

  private static final long REPAIR_TIMEOUT_MS = 10_000;

  private interface ContentReader<T> {
    T readContent(Segment.Location location) throws IOException;
  }

  private final NodeEnvironment environment;
  private final MetadataLog log;
  private final LocalDocuments localDocuments;

  public DocumentStore(NodeEnvironment environment, MetadataLog log) {
    this.environment = environment;
    this.log = log;
    localDocuments = log.getLocalDocuments();
  }

  /** Returns the path of a revision's content in a backup, and in a restored data directory. */
  public static String getPath(DocumentId id) {
    return LocalDocuments.getPath(id);
  }

  /** See {@link MetadataLog#isCaughtUp}. Does not block. */
  public boolean isCaughtUp() {
    return log.isCaughtUp();
  }

  /** Returns every completed write, or throws {@code documents_unavailable}. */
  public DocumentSnapshot readSnapshot() throws IOException, InterruptedException {
    log.getReadGuard().run();
    MetadataReplica.View view = awaitResult(log.readCommitted(), TIMEOUT_MS);
    return new DocumentSnapshot(view, environment.topology());
  }

  /** Returns this node's copy after a refresh, with the consistency of {@link #listDocuments}. */
  public DocumentSnapshot readCachedSnapshot() throws IOException, InterruptedException {
    refreshCache();
    MetadataReplica.View view = log.getView();
    return view.head().migrated() && view.isComplete()
        ? new DocumentSnapshot(view, environment.topology())
        : readSnapshot();
  }

  /**
   * Throws {@code documents_unavailable} while other nodes may have documents that the log lacks.
   */
  public void checkMigrated() throws IOException, InterruptedException {
    if (!log.getView().head().migrated()) {
      var _ = readSnapshot();
    }
  }

  /**
   * Commits all of revisions or none. After an exception, they may be committed now or later.
   *
   * @return false if a document of one of readKinds has changed since snapshot
   */
  public boolean commitRevisions(
      DocumentSnapshot snapshot, List<String> readKinds, List<Revision> revisions)
      throws IOException, InterruptedException {
    if (revisions.isEmpty()
        || awaitResult(
            log.writeRevisions(snapshot.getView().head().index(), readKinds, revisions),
            TIMEOUT_MS)) {
      return true;
    }
    // A write that was repeated after a lost response conflicts with itself.
    DocumentIndex committed = log.getView().documents();
    return revisions.stream()
        .allMatch(revision -> committed.findLocation(revision.getId()) != null);
  }

  /** Commits a revision, which has no effect if the document has a higher one. */
  public void putDocument(String kind, String name, long version, byte[] content)
      throws IOException, InterruptedException {
    Revision revision = Revision.create(kind, name, version, content);
    var _ = commitRevisions(readSnapshot(), List.of(), List.of(revision));
  }

  /**
   * Waits until every responsive node's copy has the writes that this node has completed. Returns
   * whether that is a majority of the nodes, so that {@link #listDocuments} cannot miss them.
   */
  public boolean distributeWrites() throws IOException, InterruptedException {
    return awaitResult(log.distributeHead(), TIMEOUT_MS);
  }

  /**
   * Stores the next version of the document of kind that has this node's name, and distributes it.
   * Without a quorum, only this node has it until there is one. The caller has listed the document,
   * and serializes its writes.
   */
  public void publishOwnDocument(String kind, byte[] content)
      throws IOException, InterruptedException {
    Revision revision = createOwnRevision(kind, content);
    localDocuments.writeContent(revision.getId(), content);
    try {
      var _ = awaitResult(log.offerRevision(revision), OWN_DOCUMENT_TIMEOUT_MS);
      var _ = distributeWrites();
    } catch (IOException | ServiceException e) {
      LOGGER.warn(
          "The document of kind={} is on this node's disk only, until the voters have it: {}",
          kind,
          e.toString());
    }
  }

  /**
   * Works like {@link #publishOwnDocument}, but waits only for this node's disk. The revision
   * enters the log within about a second of a quorum.
   */
  public DocumentId storeOwnDocument(String kind, byte[] content) throws IOException {
    DocumentId id = createOwnRevision(kind, content).getId();
    localDocuments.writeContent(id, content);
    return id;
  }

  /** Returns whether this node's copy of the log has the revision id. Does not block. */
  public boolean isCommitted(DocumentId id) {
    return log.getView().documents().findLocation(id) != null;
  }

  /** Returns the content of a revision that is on this node's disk outside the log, or null. */
  public byte @Nullable [] readUncommittedContent(DocumentId id) throws IOException {
    return localDocuments.readContent(id);
  }

  /** Works like {@link #publishOwnDocument}, but throws unless a majority of the nodes has it. */
  public void broadcastOwnDocument(String kind, byte[] content)
      throws IOException, InterruptedException {
    DocumentSnapshot snapshot = readSnapshot();
    var _ = commitRevisions(snapshot, List.of(), List.of(createOwnRevision(kind, content)));
    if (!distributeWrites()) {
      throw MetadataProtocol.createUnavailableError(
          "The document of kind=%s is on no majority of the central nodes".formatted(kind));
    }
  }

  /** Returns whether this node has neither id nor a newer revision. Does not block. */
  public boolean needsRevision(DocumentId id) {
    return id.supersedes(findStoredRevision(id.kind(), id.name()).orElse(null));
  }

  /** Stores a revision from a backup on this node, for the {@link DocumentImporter}. */
  public void importRevision(DocumentId id, byte[] content) throws IOException {
    localDocuments.writeContent(id, content);
  }

  /** Returns the revisions of kind, in the order of their keys. */
  public List<DocumentId> listDocuments(String kind) throws IOException, InterruptedException {
    refreshCache();
    return listLocalDocuments(kind);
  }

  /** Works like {@link #listDocuments}, for every kind. */
  public List<DocumentId> listAllDocuments() throws IOException, InterruptedException {
    refreshCache();
    List<DocumentId> localIds = localDocuments.listIds("");
    MetadataReplica.View view = log.getView();
    List<DocumentId> ids = new ArrayList<>(selectVisible(localIds.stream(), view));
    for (String kind : view.unimported().getKinds()) {
      ids.addAll(selectVisible(view.unimported().listIds(kind).stream(), view));
    }
    view.documents().getKinds().forEach(kind -> ids.addAll(view.documents().listIds(kind)));
    return DocumentId.selectNewest(ids);
  }

  /** Returns the newest content of a document, or null if it does not exist. */
  public byte @Nullable [] getDocument(String kind, String name)
      throws IOException, InterruptedException {
    refreshUnlessImmutable(kind, name);
    return getLocalDocument(kind, name);
  }

  /** Returns this node's content of a document, however old, or null. */
  public byte @Nullable [] getLocalDocument(String kind, String name) throws IOException {
    for (var id = findStoredRevision(kind, name);
        id.isPresent();
        id = findStoredRevision(kind, name)) {
      byte[] content = readLocalContent(id.get());
      if (content != null) {
        return content;
      }
    }
    return null;
  }

  /** Works like {@link #getDocument}, without holding the content in memory. */
  public @Nullable InputStream openDocument(String kind, String name)
      throws IOException, InterruptedException {
    refreshUnlessImmutable(kind, name);
    for (var id = findStoredRevision(kind, name);
        id.isPresent();
        id = findStoredRevision(kind, name)) {
      InputStream content = openLocalContent(id.get());
      if (content != null) {
        return content;
      }
    }
    return null;
  }

  /**
   * Returns this node's revisions of kind, or only that of name unless it is null. Once the node
   * has caught up, this needs no peer.
   */
  public List<DocumentId> listLocally(String kind, @Nullable String name)
      throws IOException, InterruptedException {
    log.getReadGuard().run();
    if (!isCaughtUp()) {
      refreshCache();
    }
    return name == null
        ? listLocalDocuments(kind)
        : findStoredRevision(kind, name).stream().toList();
  }

  /** Returns this node's revisions of kind, in the order of their keys. Does not block. */
  public List<DocumentId> listLocalDocuments(String kind) {
    // In this order, a revision that is being imported is in one of the two.
    List<DocumentId> localIds = localDocuments.listIds(kind + '.');
    MetadataReplica.View view = log.getView();
    List<DocumentId> uncommitted =
        selectVisible(
            Stream.concat(localIds.stream(), view.unimported().listIds(kind).stream()), view);
    List<DocumentId> committed = view.documents().listIds(kind);
    return uncommitted.isEmpty()
        ? committed
        : DocumentId.selectNewest(Stream.concat(uncommitted.stream(), committed.stream()).toList());
  }

  /** Returns this node's revision of a document, however old. Does not block. */
  public Optional<DocumentId> findStoredRevision(String kind, String name) {
    DocumentId localId = localDocuments.findRevision(kind, name);
    MetadataReplica.View view = log.getView();
    DocumentId newest = view.documents().findRevision(kind, name);
    for (DocumentId id : Arrays.asList(localId, view.unimported().findRevision(kind, name))) {
      if (id != null && isVisible(id, view) && id.supersedes(newest)) {
        newest = id;
      }
    }
    return Optional.ofNullable(newest);
  }

  /**
   * Returns the content of a listed revision, or null if this node no longer has it. It needs
   * another node only to replace a corrupt file.
   */
  public byte @Nullable [] readLocalContent(DocumentId id) throws IOException {
    byte[] content = localDocuments.readContent(id);
    return content != null ? content : readFromSegment(id, log.getSegmentFiles()::readContent);
  }

  /** Works like {@link #readLocalContent}, without holding a committed content in memory. */
  public @Nullable InputStream openLocalContent(DocumentId id) throws IOException {
    byte[] content = localDocuments.readContent(id);
    return content != null
        ? new ByteArrayInputStream(content)
        : readFromSegment(id, log.getSegmentFiles()::openContent);
  }

  /** Returns the content of a revision of snapshot, even if it has been replaced since. */
  public byte[] readContent(DocumentSnapshot snapshot, DocumentId id) throws IOException {
    return readWithRepair(findLocation(snapshot, id), log.getSegmentFiles()::readContent);
  }

  /** Works like {@link #readContent}, without holding the content in memory. */
  public InputStream openContent(DocumentSnapshot snapshot, DocumentId id) throws IOException {
    return readWithRepair(findLocation(snapshot, id), log.getSegmentFiles()::openContent);
  }

  private Segment.Location findLocation(DocumentSnapshot snapshot, DocumentId id) {
    return Objects.requireNonNullElse(
        log.getView().documents().findLocation(id),
        snapshot.getView().documents().findLocation(id));
  }

  private <T> @Nullable T readFromSegment(DocumentId id, ContentReader<T> reader)
      throws IOException {
    MetadataReplica.View view = log.getView();
    Segment.Location location = view.documents().findLocation(id);
    if (location == null) {
      location = view.unimported().findLocation(id);
    }
    return location == null ? null : readWithRepair(location, reader);
  }

  private <T> T readWithRepair(Segment.Location location, ContentReader<T> reader)
      throws IOException {
    try {
      return reader.readContent(location);
    } catch (IOException e) {
      if (!SegmentFiles.isCorruption(e)) {
        throw e;
      }
    }
    try {
      var _ = awaitResult(log.repairSegment(location.segment()), REPAIR_TIMEOUT_MS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(
          "Interrupted during the repair of document=" + location.id());
    }
    return reader.readContent(location);
  }

  private List<DocumentId> selectVisible(
      Stream<DocumentId> uncommittedIds, MetadataReplica.View view) {
    return uncommittedIds.filter(id -> isVisible(id, view)).toList();
  }

  /** After the migration, only a node's own documents are valid outside the log. */
  private boolean isVisible(DocumentId uncommittedId, MetadataReplica.View view) {
    return !view.head().migrated() || uncommittedId.name().equals(environment.nodeName());
  }

  private Revision createOwnRevision(String kind, byte[] content) {
    long version =
        findStoredRevision(kind, environment.nodeName()).map(DocumentId::version).orElse(0L);
    return Revision.create(kind, environment.nodeName(), version + 1, content);
  }

  private void refreshUnlessImmutable(String kind, String name)
      throws IOException, InterruptedException {
    if (findStoredRevision(kind, name).filter(id -> id.version() == 0).isEmpty()) {
      refreshCache();
    }
  }

  private void refreshCache() throws IOException, InterruptedException {
    log.getReadGuard().run();
    var _ = awaitResult(log.refreshCache(), TIMEOUT_MS);
  }

  private <T> T awaitResult(CompletableFuture<T> future, long timeoutMs)
      throws IOException, InterruptedException {
    if (!environment.threads().awaitCompletion(future, timeoutMs)) {
      throw MetadataProtocol.createUnavailableError(
          "The metadata log did not answer within timeoutMs=" + timeoutMs);
    }
    try {
      return future.get();
    } catch (ExecutionException e) {
      if (Futures.unwrap(e) instanceof RuntimeException cause) {
        throw cause;
      }
      throw new IOException("The metadata log failed: " + Futures.unwrap(e), Futures.unwrap(e));
    }
  }
}
