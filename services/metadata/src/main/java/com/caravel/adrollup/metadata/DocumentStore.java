package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Small documents, such as statements and catalog entries, of which every central node holds a
 * copy. Copies merge by keeping each document's highest revision, so nodes converge without a
 * leader.
 *
 * <p>A write is on two disks before it returns, and is offered to all nodes. A read needs half of
 * the other nodes, and so can miss a write whose holders are all unreachable; only {@link
 * #listCompletely} cannot. Thread-safe; methods block, so they are not for the event loop.
 */
public final class DocumentStore implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DocumentStore.class);
  private static final long TIMEOUT_MS = 10_000;
  private static final long RETRY_AFTER_MS = 1_000;
  // The wait for further responses once enough nodes have answered.
  private static final long STRAGGLER_TIMEOUT_MS = 500;
  // Longer, because a write includes an fsync, and local reads miss it until it has arrived.
  private static final long WRITE_STRAGGLER_TIMEOUT_MS = 2_000;
  private static final long SYNCHRONIZATION_INTERVAL_MS = 10_000;

  private record PeerResponse<R>(String nodeName, R body) {}

  private final NodeEnvironment environment;
  private final LocalDocuments documents;
  private final Runnable readGuard;
  private final CountDownLatch closed = new CountDownLatch(1);

  /** The peers that missed a straggler timeout, and have not answered since. */
  private final Set<String> unresponsivePeers = ConcurrentHashMap.newKeySet();

  private volatile boolean caughtUp;

  /**
   * Opens the documents on disk and serves them to peers.
   *
   * @param readGuard throws while the nodes may lack a confirmed revision that exists elsewhere
   */
  public DocumentStore(NodeEnvironment environment, Runnable readGuard) throws IOException {
    this.readGuard = readGuard;
    this.environment = environment;
    documents = new LocalDocuments(environment.disk());
    DocumentProtocol.registerHandlers(environment, documents);
  }

  /** Starts catch-up, anti-entropy and scrubbing in the background. */
  public void start() {
    Thread.ofVirtual().name("documents").start(this::runSynchronization);
  }

  /** Returns whether this node has copied the reachable peers' documents since it started. */
  public boolean isCaughtUp() {
    return caughtUp;
  }

  /** Returns whether this node has copied the documents of every peer since it started. */
  public boolean hasCopiedAllPeers() {
    return documents.selectUncopied(DocumentProtocol.listOtherNodes(environment)).isEmpty();
  }

  /**
   * Stores a revision here and on at least one other node, and offers it to all. A node that has a
   * higher version keeps that one. An immutable document has version 0.
   */
  public void putDocument(String kind, String name, long version, byte[] content)
      throws IOException, InterruptedException {
    writeRevision(kind, name, version, content, 1, 0);
  }

  /**
   * Works like {@link #putDocument}, but needs a majority of the nodes, so that {@link
   * #listDocuments} includes the revision. It also awaits every responsive peer, so that its {@link
   * #listLocally} does.
   */
  public void broadcastDocument(String kind, String name, long version, byte[] content)
      throws IOException, InterruptedException {
    int requiredPeerCount = Math.ceilDiv(DocumentProtocol.listPeers(environment).size(), 2);
    writeRevision(kind, name, version, content, requiredPeerCount, WRITE_STRAGGLER_TIMEOUT_MS);
  }

  /**
   * Broadcasts the next version of the document of kind that has this node's name. It succeeds
   * without a peer. The caller has listed the document, and serializes its writes.
   */
  public void publishOwnDocument(String kind, byte[] content)
      throws IOException, InterruptedException {
    try {
      writeRevision(
          kind,
          environment.nodeName(),
          computeNextOwnVersion(kind),
          content,
          1,
          WRITE_STRAGGLER_TIMEOUT_MS);
    } catch (ServiceException e) {
      if (content.length > Message.MAX_PAYLOAD_BYTES) {
        throw e;
      }
      LOGGER.warn(
          "The document of kind={} is on this node's disk only, until a peer copies it", kind, e);
    }
  }

  /** Works like {@link #publishOwnDocument}, but needs a majority of the nodes. */
  public void broadcastOwnDocument(String kind, byte[] content)
      throws IOException, InterruptedException {
    broadcastDocument(kind, environment.nodeName(), computeNextOwnVersion(kind), content);
  }

  private long computeNextOwnVersion(String kind) {
    return findStoredRevision(kind, environment.nodeName()).map(DocumentId::version).orElse(0L) + 1;
  }

  /** Returns whether this node has neither id nor a newer revision, without blocking. */
  public boolean needsRevision(DocumentId id) {
    return documents.needsRevision(id);
  }

  /** Stores a revision on this node only, unless it has a newer one. */
  public void importRevision(DocumentId id, byte[] content) throws IOException {
    documents.writeContent(id, content);
  }

  private void writeRevision(
      String kind,
      String name,
      long version,
      byte[] content,
      int requiredPeerCount,
      long stragglerTimeoutMs)
      throws IOException, InterruptedException {
    if (content.length > Message.MAX_PAYLOAD_BYTES) {
      throw new ServiceException(
          ErrorCategory.TOO_LARGE,
          "result_too_large",
          "The %s has %d bytes, above the limit of %d"
              .formatted(kind, content.length, Message.MAX_PAYLOAD_BYTES));
    }
    DocumentId id = new DocumentId(kind, name, version, DocumentId.computeDigest(content));
    Message<DocumentId> request = new Message<>(id, ByteBuffer.wrap(content));
    documents.writeContent(id, content);
    for (String nodeName : DocumentProtocol.listJoiningNodes(environment)) {
      if (!nodeName.equals(environment.nodeName())) {
        var _ =
            environment
                .rpc()
                .call(nodeName, Lane.BACKLOG, DocumentProtocol.PUT, request, TIMEOUT_MS);
      }
    }
    callPeers(
        DocumentProtocol.listPeers(environment),
        requiredPeerCount + (isJoining() ? 1 : 0),
        stragglerTimeoutMs,
        DocumentProtocol.PUT,
        request);
  }

  /**
   * Returns the reachable nodes' newest revisions of kind, in name order, after copying them here.
   */
  public List<DocumentId> listDocuments(String kind) throws IOException, InterruptedException {
    synchronizeWithCluster(kind + '.');
    return documents.listIds(kind + '.');
  }

  /**
   * Works like {@link #listDocuments}, but throws unless the result includes every completed write.
   */
  public List<DocumentId> listCompletely(String kind) throws IOException, InterruptedException {
    readGuard.run();
    List<String> peers = DocumentProtocol.listPeers(environment);
    List<String> silentPeers = new ArrayList<>(peers);
    Set<String> uncopiedPeers = new HashSet<>(documents.selectUncopied(peers));
    for (var response : copyNewerRevisions(peers, peers.size() - 1, kind + '.')) {
      silentPeers.remove(response.nodeName());
      uncopiedPeers.addAll(response.body().uncopiedPeers());
    }
    if (silentPeers.stream().anyMatch(uncopiedPeers::contains)) {
      throw createUnavailableError(
          "node=%s does not answer, and another node has not copied its documents since it started"
              .formatted(silentPeers.getFirst()));
    }
    return documents.listIds(kind + '.');
  }

  /**
   * Returns this node's revisions of kind, or only that of name unless it is null. Once the node
   * has caught up, this needs no peer.
   */
  public List<DocumentId> listLocally(String kind, @Nullable String name)
      throws IOException, InterruptedException {
    String keyPrefix = name == null ? kind + '.' : DocumentId.createKey(kind, name);
    readGuard.run();
    if (!caughtUp) {
      synchronizeWithCluster(keyPrefix);
    }
    return documents.listIds(keyPrefix);
  }

  /** Works like {@link #listDocuments}, for every kind. */
  public List<DocumentId> listAllDocuments() throws IOException, InterruptedException {
    synchronizeWithCluster("");
    return documents.listIds("");
  }

  /** Returns this node's revisions of kind, in name order, without blocking. */
  public List<DocumentId> listLocalDocuments(String kind) {
    return documents.listIds(kind + '.');
  }

  /** Returns this node's revision of a document, however old, without blocking. */
  public Optional<DocumentId> findStoredRevision(String kind, String name) {
    return documents.listIds(DocumentId.createKey(kind, name)).stream().findFirst();
  }

  /** Returns the content of a listed revision, or null if this node no longer has it. */
  public byte @Nullable [] readLocalContent(DocumentId id) throws IOException {
    return documents.readContent(id);
  }

  /** Works like {@link #readLocalContent}, without holding the content in memory. */
  public @Nullable InputStream openLocalContent(DocumentId id) throws IOException {
    return documents.openContent(id);
  }

  /** Works like {@link #getDocument}, without holding the content in memory. */
  public @Nullable InputStream openDocument(String kind, String name)
      throws IOException, InterruptedException {
    String key = DocumentId.createKey(kind, name);
    synchronizeWithCluster(key);
    for (var ids = documents.listIds(key); !ids.isEmpty(); ids = documents.listIds(key)) {
      InputStream content = documents.openContent(ids.getFirst());
      if (content != null) {
        return content;
      }
      synchronizeWithCluster(key);
    }
    return null;
  }

  /** Returns the path of a revision's content in a data directory. */
  public static String getPath(DocumentId id) {
    return LocalDocuments.getPath(id);
  }

  /** Returns the newest content of a document, or null if no reachable node has it. */
  public byte @Nullable [] getDocument(String kind, String name)
      throws IOException, InterruptedException {
    String key = DocumentId.createKey(kind, name);
    List<DocumentId> ids = documents.listIds(key);
    byte[] content = ids.isEmpty() ? null : documents.readContent(ids.getFirst());
    if (content != null && ids.getFirst().version() == 0) {
      return content;
    }
    synchronizeWithCluster(key);
    for (ids = documents.listIds(key); !ids.isEmpty(); ids = documents.listIds(key)) {
      content = documents.readContent(ids.getFirst());
      if (content != null) {
        return content;
      }
    }
    return null;
  }

  @Override
  public void close() {
    closed.countDown();
  }

  private void runSynchronization() {
    try {
      long round = 0;
      do {
        runSynchronizationRound(round++);
      } while (!closed.await(
          hasCopiedAllPeers() ? SYNCHRONIZATION_INTERVAL_MS : RETRY_AFTER_MS,
          TimeUnit.MILLISECONDS));
    } catch (InterruptedException e) {
      environment.loop().halt(e);
    }
  }

  private void runSynchronizationRound(long round) throws InterruptedException {
    try {
      if (!caughtUp) {
        copyFromQuorum("");
        caughtUp = true;
        return;
      }
      List<DocumentId> ids = documents.listIds("");
      if (!ids.isEmpty()) {
        documents.readContent(ids.get(Math.floorMod(round, ids.size())));
      }
      List<String> peers = DocumentProtocol.listPeers(environment);
      Set<String> sources =
          new TreeSet<>(documents.selectUncopied(DocumentProtocol.listOtherNodes(environment)));
      sources.add(peers.get(environment.random().nextInt(peers.size())));
      copyNewerRevisions(List.copyOf(sources), 1, "");
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("Document synchronization failed, and will be repeated", e);
    }
  }

  private void synchronizeWithCluster(String keyPrefix) throws IOException, InterruptedException {
    readGuard.run();
    copyFromQuorum(keyPrefix);
  }

  private void copyFromQuorum(String keyPrefix) throws IOException, InterruptedException {
    List<String> peers = DocumentProtocol.listPeers(environment);
    copyNewerRevisions(peers, peers.size() / 2 + (isJoining() ? 1 : 0), keyPrefix);
  }

  /** A joining node's own copy counts toward no quorum, so it needs one more peer. */
  private boolean isJoining() {
    return DocumentProtocol.listJoiningNodes(environment).contains(environment.nodeName());
  }

  private List<PeerResponse<DocumentProtocol.ListResponse>> copyNewerRevisions(
      List<String> peers, int requiredCount, String keyPrefix)
      throws IOException, InterruptedException {
    var request =
        new DocumentProtocol.ListRequest(
            keyPrefix, DocumentProtocol.computeFingerprint(documents.listIds(keyPrefix)));
    // Before catch-up this node may have lost one of a write's two copies, so it awaits every peer.
    var responses =
        callPeers(
            peers,
            requiredCount,
            caughtUp ? STRAGGLER_TIMEOUT_MS : TIMEOUT_MS,
            DocumentProtocol.LIST,
            Message.of(request));
    responses.forEach(
        response -> DocumentProtocol.exemptIfJoining(environment, documents, response.nodeName()));
    for (var response : responses) {
      for (DocumentId id : response.body().ids()) {
        if (documents.needsRevision(id)) {
          Message<DocumentId> revision = fetchRevision(response.nodeName(), id);
          documents.writeContent(revision.body(), DocumentProtocol.copyPayload(revision));
          if (documents.needsRevision(id)) {
            throw createUnavailableError(
                "node=%s has lost document=%s".formatted(response.nodeName(), id));
          }
        }
      }
      if (keyPrefix.isEmpty()) {
        documents.markCopied(response.nodeName());
      }
    }
    return responses;
  }

  private Message<DocumentId> fetchRevision(String peer, DocumentId id)
      throws InterruptedException {
    try {
      return environment
          .rpc()
          .call(peer, Lane.BACKLOG, DocumentProtocol.GET, Message.of(id), TIMEOUT_MS)
          .get();
    } catch (ExecutionException e) {
      throw createUnavailableError(
          "node=%s did not supply a document: %s".formatted(peer, Futures.unwrap(e)));
    }
  }

  /** Returns at least requiredCount responses, and those that follow within stragglerTimeoutMs. */
  private <Q, R> List<PeerResponse<R>> callPeers(
      List<String> peers,
      int requiredCount,
      long stragglerTimeoutMs,
      Endpoint<Q, R> endpoint,
      Message<Q> request)
      throws InterruptedException {
    List<PeerResponse<R>> responses = new CopyOnWriteArrayList<>();
    CountDownLatch allEnded = new CountDownLatch(peers.size());
    CountDownLatch decided = new CountDownLatch(1);
    // A paused peer delays one read, not each of a sequence.
    Set<String> awaitedPeers = new HashSet<>(peers);
    if (caughtUp) {
      awaitedPeers.removeAll(unresponsivePeers);
    }
    CountDownLatch awaitedEnded = new CountDownLatch(awaitedPeers.size());
    for (String peer : peers) {
      var _ =
          environment
              .rpc()
              .call(peer, Lane.BACKLOG, endpoint, request, TIMEOUT_MS)
              .whenComplete(
                  (response, failure) -> {
                    if (failure == null) {
                      responses.add(new PeerResponse<>(peer, response.body()));
                      unresponsivePeers.remove(peer);
                    }
                    if (awaitedPeers.contains(peer)) {
                      awaitedEnded.countDown();
                    }
                    allEnded.countDown();
                    if (responses.size() >= requiredCount || allEnded.getCount() == 0) {
                      decided.countDown();
                    }
                  });
    }
    if (!decided.await(TIMEOUT_MS, TimeUnit.MILLISECONDS) || responses.size() < requiredCount) {
      throw createUnavailableError(
          "%d other central nodes answered, but %d must"
              .formatted(responses.size(), requiredCount));
    }
    if (stragglerTimeoutMs > 0 && !awaitedEnded.await(stragglerTimeoutMs, TimeUnit.MILLISECONDS)) {
      unresponsivePeers.addAll(peers);
      responses.forEach(response -> unresponsivePeers.remove(response.nodeName()));
    }
    return List.copyOf(responses);
  }

  private static ServiceException createUnavailableError(String detail) {
    return ServiceException.unavailable("documents_unavailable", detail, RETRY_AFTER_MS);
  }
}
