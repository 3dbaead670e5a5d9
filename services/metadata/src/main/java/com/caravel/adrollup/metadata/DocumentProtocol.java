package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.List;

/** The endpoints through which central nodes exchange documents. Content travels as the payload. */
final class DocumentProtocol {
  /** Asks for the ids under keyPrefix, unless their fingerprint equals the caller's. */
  record ListRequest(String keyPrefix, String fingerprint) {}

  record ListResponse(List<DocumentId> ids, List<String> uncopiedPeers) {}

  static final Endpoint<ListRequest, ListResponse> LIST =
      new Endpoint<>("documents.list", ListRequest.class, ListResponse.class, Access.CENTRAL);

  /** Returns the node's revision of a document, which may have replaced the requested one. */
  static final Endpoint<DocumentId, DocumentId> GET =
      new Endpoint<>("documents.get", DocumentId.class, DocumentId.class, Access.CENTRAL);

  static final Endpoint<DocumentId, Empty> PUT =
      new Endpoint<>("documents.put", DocumentId.class, Empty.class, Access.CENTRAL);

  private DocumentProtocol() {}

  static void registerHandlers(NodeEnvironment environment, LocalDocuments documents) {
    EventLoop loop = environment.loop();
    environment
        .rpc()
        .register(
            LIST,
            (caller, request) ->
                loop.offload(
                    WorkerPool.DISK,
                    () -> {
                      exemptIfJoining(environment, documents, caller.nodeName());
                      List<String> uncopiedPeers =
                          documents.selectUncopied(listOtherNodes(environment));
                      List<DocumentId> ids = documents.listIds(request.body().keyPrefix());
                      return Message.of(
                          new ListResponse(
                              computeFingerprint(ids).equals(request.body().fingerprint())
                                  ? List.of()
                                  : ids,
                              uncopiedPeers));
                    }));
    environment
        .rpc()
        .register(
            GET,
            (_, request) ->
                loop.offload(
                    WorkerPool.DISK, () -> documents.readNewestRevision(request.body().getKey())));
    environment
        .rpc()
        .register(
            PUT,
            (_, request) ->
                loop.offload(
                    WorkerPool.DISK,
                    () -> {
                      documents.writeContent(request.body(), copyPayload(request));
                      return Empty.MESSAGE;
                    }));
  }

  /** Returns the other central nodes that count toward quorums. */
  static List<String> listPeers(NodeEnvironment environment) {
    List<String> joiningNodes = listJoiningNodes(environment);
    return listOtherNodes(environment).stream()
        .filter(name -> !joiningNodes.contains(name))
        .toList();
  }

  /** Returns the peers, and the joining nodes that will become peers. */
  static List<String> listOtherNodes(NodeEnvironment environment) {
    return environment.topology().getCentralNodes().stream()
        .map(NodeSpec::name)
        .filter(name -> !name.equals(environment.nodeName()))
        .toList();
  }

  /**
   * Counts sender as copied if it is joining. Its message has carried its topology, so it has never
   * counted toward a write's quorum, and holds no last copy of a completed one.
   */
  static void exemptIfJoining(
      NodeEnvironment environment, LocalDocuments documents, String sender) {
    if (listJoiningNodes(environment).contains(sender)) {
      documents.markCopied(sender);
    }
  }

  /** Returns the new nodes of pending splits, which may be unstarted, or be removed again. */
  static List<String> listJoiningNodes(NodeEnvironment environment) {
    return environment.topology().shards().stream()
        .filter(shard -> shard.state() == ShardState.JOINING)
        .flatMap(shard -> shard.replicas().stream())
        .toList();
  }

  static String computeFingerprint(List<DocumentId> ids) {
    return DocumentId.computeDigest(Json.toBytes(ids));
  }

  static byte[] copyPayload(Message<?> message) {
    byte[] content = new byte[message.payload().remaining()];
    message.payload().duplicate().get(content);
    return content;
  }
}
