package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The messages of the metadata log. All requests are idempotent. */
final class MetadataProtocol {
  static final long REQUEST_TIMEOUT_MS = 2_000;
  static final long BLOCK_TIMEOUT_MS = 5_000;
  static final long RETRY_AFTER_MS = 1_000;

  /** The wait for further answers once a quorum has answered. */
  static final long STRAGGLER_TIMEOUT_MS = 100;

  /** The lowest rate at which a node copies segments without causing a timeout. */
  private static final long MIN_COPY_BYTES_PER_MS = 2_000;

  /** With requestsMerge, the receiver also copies the state of the caller, which has started. */
  record StateRequest(long knownIndex, boolean requestsMerge) {}

  /**
   * The state of a node's replica and acceptor.
   *
   * @param incarnation changes whenever the node may have forgotten a vote
   * @param newerHead null unless the committed head is newer than the caller's
   * @param mergedPeers the peers whose states this incarnation has merged
   * @param hasUnimportedDocuments whether the node has documents that may precede the log
   */
  record NodeState(
      long incarnation,
      @Nullable LogHead newerHead,
      Vote vote,
      List<String> mergedPeers,
      boolean hasUnimportedDocuments) {
    /** Returns whether nodeName, which has this state, may vote as one of voters. */
    boolean canVote(String nodeName, List<String> voters) {
      return listAwaitedPeers(nodeName, voters).isEmpty();
    }

    String describeAwaitedPeers(String nodeName, List<String> voters) {
      return "it has not reached %s since it started"
          .formatted(String.join(" and ", listAwaitedPeers(nodeName, voters)));
    }

    private List<String> listAwaitedPeers(String nodeName, List<String> voters) {
      return voters.stream()
          .filter(name -> !name.equals(nodeName) && !mergedPeers.contains(name))
          .toList();
    }
  }

  /** Asks for a promise for the entry after base, or for the acceptance of proposal. */
  record VoteRequest(LogHead base, Ballot ballot, @Nullable LogHead proposal) {}

  record SubmitRequest(Change change) {}

  /** The result of a change, and a committed head that includes it if it was applied. */
  record Outcome(boolean applied, LogHead head) {}

  record BlockRequest(SegmentId segment, long offset) {}

  static final Endpoint<StateRequest, NodeState> GET_STATE =
      new Endpoint<>("metadata.get_state", StateRequest.class, NodeState.class, Access.CENTRAL);

  static final Endpoint<VoteRequest, NodeState> VOTE =
      new Endpoint<>("metadata.vote", VoteRequest.class, NodeState.class, Access.CENTRAL);

  /** Durably stores a committed head and its segments. */
  static final Endpoint<LogHead, Empty> LEARN =
      new Endpoint<>("metadata.learn", LogHead.class, Empty.class, Access.CENTRAL);

  static final Endpoint<SubmitRequest, Outcome> SUBMIT =
      new Endpoint<>("metadata.submit", SubmitRequest.class, Outcome.class, Access.CENTRAL);

  /** Returns a block of a segment as the payload. */
  static final Endpoint<BlockRequest, Empty> READ_BLOCK =
      new Endpoint<>("metadata.read_block", BlockRequest.class, Empty.class, Access.CENTRAL);

  /** Reports that the caller has received a corrupt copy of a segment from the receiver. */
  static final Endpoint<SegmentId, Empty> VERIFY_SEGMENT =
      new Endpoint<>("metadata.verify_segment", SegmentId.class, Empty.class, Access.CENTRAL);

  private MetadataProtocol() {}

  static <Q, R> CompletableFuture<R> callNode(
      NodeEnvironment environment,
      String nodeName,
      Endpoint<Q, R> endpoint,
      Q request,
      long timeoutMs) {
    return environment
        .rpc()
        .call(nodeName, Lane.CONTROL, endpoint, Message.of(request), timeoutMs)
        .thenApply(Message::body);
  }

  /** Returns the timeout of a request whose receiver may have to copy segments. */
  static long computeTimeoutMs(Collection<SegmentId> segments) {
    return REQUEST_TIMEOUT_MS + SegmentId.sumSizes(segments) / MIN_COPY_BYTES_PER_MS;
  }

  static List<String> listCentralNodes(Topology topology) {
    return topology.getCentralNodes().stream().map(NodeSpec::name).toList();
  }

  /** Omits the new nodes of pending splits, which may be unstarted, or be removed again. */
  static List<String> listEstablishedNodes(Topology topology) {
    return topology.shards().stream()
        .filter(shard -> shard.state() != ShardState.JOINING)
        .flatMap(shard -> shard.replicas().stream())
        .toList();
  }

  static CompletableFuture<Boolean> sleep(EventLoop loop, long delayMs) {
    CompletableFuture<Boolean> elapsed = new CompletableFuture<>();
    loop.schedule(delayMs, () -> elapsed.complete(true));
    return elapsed;
  }

  static ServiceException createNoQuorumError(Map<String, String> problemsByVoter) {
    return createUnavailableError(
        "The metadata log needs %d voters: %s".formatted(LogHead.QUORUM_SIZE, problemsByVoter));
  }

  static ServiceException createUnavailableError(String detail) {
    return ServiceException.unavailable("documents_unavailable", detail, RETRY_AFTER_MS);
  }
}
