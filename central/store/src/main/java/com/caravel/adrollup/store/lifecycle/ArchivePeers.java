package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.store.ArchiveId;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * What a replica asks the others of its shard before it archives a file, and its own answers. For
 * the event loop only.
 */
final class ArchivePeers {
  private static final long REQUEST_TIMEOUT_MS = 5_000;
  private static final long VERIFICATION_TIMEOUT_MS = 60_000;
  private static final Endpoint<CopyRequest, CopyResponse> DESCRIBE_COPY =
      new Endpoint<>(
          "archive.describe_copy", CopyRequest.class, CopyResponse.class, Access.CENTRAL);
  private static final Endpoint<VerificationRequest, VerificationResponse> VERIFY_UPLOAD =
      new Endpoint<>(
          "archive.verify_upload",
          VerificationRequest.class,
          VerificationResponse.class,
          Access.CENTRAL);

  /** What a replica has of a sealed file. */
  enum CopyState {
    ON_DISK,
    /** It lacks the file, and has archived nothing of the day. */
    MAY_ADOPT,
    /** It has archived the file, or others of the day. */
    ARCHIVED
  }

  record CopyRequest(long dayStartMs, String contentHash) {}

  record CopyResponse(CopyState state) {}

  record VerificationRequest(String contentHash, long sizeBytes) {}

  record VerificationResponse(boolean intact) {}

  private final StoreState state;
  private final NodeEnvironment environment;
  private final Map<ArchiveId, CompletableFuture<Boolean>> runningVerifications = new HashMap<>();

  ArchivePeers(StoreState state) {
    this.state = state;
    environment = state.getDirectory().environment();
  }

  void registerEndpoints() {
    environment
        .rpc()
        .register(
            DESCRIBE_COPY,
            (_, request) ->
                CompletableFuture.completedFuture(
                    Message.of(new CopyResponse(describeCopy(request.body())))));
    environment
        .rpc()
        .register(
            VERIFY_UPLOAD,
            (_, request) ->
                verifyUpload(request.body())
                    .thenApply(intact -> Message.of(new VerificationResponse(intact))));
  }

  /**
   * Completes with whether a peer should act before this replica archives the sealed file. An
   * archived day cannot be adopted, so that peer would archive its own build. And of several peers
   * with the file, only the first needs to upload it.
   */
  CompletableFuture<Boolean> hasPrecedingPeer(long dayStartMs, String contentHash) {
    var request = new CopyRequest(dayStartMs, contentHash);
    List<String> replicas = listReplicas();
    int ownIndex = replicas.indexOf(environment.nodeName());
    List<CompletableFuture<Boolean>> answers = new ArrayList<>();
    for (String peer : listPeers()) {
      answers.add(
          environment
              .rpc()
              .call(peer, Lane.CONTROL, DESCRIBE_COPY, Message.of(request), REQUEST_TIMEOUT_MS)
              .thenApply(
                  response ->
                      switch (response.body().state()) {
                        case ON_DISK -> replicas.indexOf(peer) < ownIndex;
                        case MAY_ADOPT -> true;
                        case ARCHIVED -> false;
                      })
              .exceptionally(_ -> false));
    }
    return Futures.collectAll(answers).thenApply(precedes -> precedes.contains(true));
  }

  /** Asks one peer after another to read the uploaded file, and completes with whether one has. */
  CompletableFuture<Boolean> requestVerification(ArchiveId.WholeFile id) {
    var request = new VerificationRequest(id.contentHash(), id.sizeBytes());
    CompletableFuture<Boolean> verified = CompletableFuture.completedFuture(false);
    for (String peer : listPeers()) {
      verified =
          verified.thenCompose(
              isDone ->
                  isDone
                      ? CompletableFuture.completedFuture(true)
                      : environment
                          .rpc()
                          .call(
                              peer,
                              Lane.CONTROL,
                              VERIFY_UPLOAD,
                              Message.of(request),
                              VERIFICATION_TIMEOUT_MS)
                          .thenApply(response -> response.body().intact())
                          .exceptionally(_ -> false));
    }
    return verified;
  }

  private CopyState describeCopy(CopyRequest request) {
    List<Partition> day = state.getView().version().getDay(request.dayStartMs());
    if (Partition.listFiles(day).stream()
        .anyMatch(file -> request.contentHash().equals(file.getEntry().contentHash()))) {
      return CopyState.ON_DISK;
    }
    return day.stream().anyMatch(Partition::hasArchivedRows)
        ? CopyState.ARCHIVED
        : CopyState.MAY_ADOPT;
  }

  /** A large file outlasts the request, so a repeated request joins the running verification. */
  private CompletableFuture<Boolean> verifyUpload(VerificationRequest request) {
    var id = new ArchiveId.WholeFile(request.contentHash(), request.sizeBytes());
    runningVerifications.values().removeIf(CompletableFuture::isDone);
    return runningVerifications.computeIfAbsent(
        id,
        _ ->
            state
                .getLoop()
                .offload(
                    WorkerPool.ARCHIVE, () -> state.getDirectory().archive().verifyUpload(id)));
  }

  private List<String> listPeers() {
    return listReplicas().stream().filter(name -> !name.equals(environment.nodeName())).toList();
  }

  private List<String> listReplicas() {
    return environment.topology().getShardOfNode(environment.nodeName()).replicas();
  }
}
