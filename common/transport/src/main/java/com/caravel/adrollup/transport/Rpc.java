package com.caravel.adrollup.transport;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Typed requests between nodes. Thread-safe; handlers and completions run on the event loop.
 *
 * <p>Every message carries its sender's cluster id, generation and topology version. A node
 * installs a newer topology before it delivers the message that revealed it, and rejects requests
 * and responses of nodes that its topology has removed or replaced. Central nodes of different
 * releases reject each other's requests.
 */
public final class Rpc {
  private static final Logger LOGGER = LoggerFactory.getLogger(Rpc.class);
  private static final Endpoint<Empty, Topology> GET_TOPOLOGY =
      new Endpoint<>("topology.get", Empty.class, Topology.class, Access.ANY_NODE);
  private static final long TOPOLOGY_TIMEOUT_MS = 10_000;
  private static final long RETRY_AFTER_MS = 1_000;

  private record Failure(ErrorCategory category, String code, String detail, long retryAfterMs) {}

  private record Registration<Q, R>(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {
    CompletableFuture<Message<R>> invoke(Caller caller, Object body, ByteBuffer payload) {
      return handler.handle(
          caller, new Message<>(endpoint.requestType().cast(body), payload.slice()));
    }
  }

  /** A step that may throw, in a chain of futures. */
  private interface EnvelopeReader<T> {
    CompletableFuture<T> read(Envelope envelope) throws IOException;
  }

  private final String nodeName;
  private final int generation;
  private final EventLoop loop;
  private final Network network;
  private final TopologyStore topologyStore;
  private final Map<String, Registration<?, ?>> registrations = new ConcurrentHashMap<>();
  private final LongAdder sentBytes = new LongAdder();
  private final CrossZoneTraffic crossZoneTraffic = new CrossZoneTraffic();
  private final TopologyFetcher topologyFetcher;

  public Rpc(
      String nodeName,
      int generation,
      EventLoop loop,
      Network network,
      TopologyStore topologyStore) {
    this.nodeName = nodeName;
    this.generation = generation;
    this.loop = loop;
    this.network = network;
    this.topologyStore = topologyStore;
    topologyFetcher = new TopologyFetcher(loop, topologyStore, this::installTopology);
    network.setReceiver(this::receiveRequest);
  }

  /** Returns the names of the registered endpoints, in order. */
  public List<String> getEndpointNames() {
    return registrations.keySet().stream().sorted().toList();
  }

  /** Returns the size of all requests and responses to other nodes, without framing and TLS. */
  public long getSentBytes() {
    return sentBytes.sum();
  }

  public CrossZoneTraffic getCrossZoneTraffic() {
    return crossZoneTraffic;
  }

  /** Works like {@link Network#prepareConnections}. */
  public void prepareConnections(String targetName, Lane lane) {
    network.prepareConnections(targetName, lane);
  }

  public <Q, R> void register(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {
    if (registrations.putIfAbsent(endpoint.name(), new Registration<>(endpoint, handler)) != null) {
      throw new IllegalStateException(
          "endpoint=%s is already registered".formatted(endpoint.name()));
    }
  }

  /**
   * Calls endpoint on targetName. The result fails with the handler's ServiceException, an
   * IOException or a TimeoutException; the handler may have run in any of these cases. A call to
   * this node passes the bodies by reference.
   */
  public <Q, R> CompletableFuture<Message<R>> call(
      String targetName, Lane lane, Endpoint<Q, R> endpoint, Message<Q> request, long timeoutMs) {
    if (targetName.equals(nodeName)) {
      return callLocally(endpoint, request, timeoutMs);
    }
    return sendRequest(
        targetName,
        lane,
        endpoint,
        request,
        timeoutMs,
        response ->
            synchronizeTopology(
                targetName,
                response,
                synchronizedResponse -> {
                  checkSender(targetName, synchronizedResponse, false);
                  return CompletableFuture.completedFuture(
                      decodeResponse(endpoint, synchronizedResponse));
                }));
  }

  private <T> CompletableFuture<T> sendRequest(
      String targetName,
      Lane lane,
      Endpoint<?, ?> endpoint,
      Message<?> request,
      long timeoutMs,
      EnvelopeReader<T> responseReader) {
    int formatVersion = selectRequestVersion(targetName);
    List<ByteBuffer> buffers =
        encodeMessage(
            formatVersion,
            endpoint.name(),
            endpoint.encodeBody(endpoint.requestType(), request.body()),
            request.payloadParts());
    return network
        .send(
            targetName, lane, countCrossZoneBytes(targetName, endpoint.name(), buffers), timeoutMs)
        .whenCompleteAsync((_, _) -> {}, loop::dispatch)
        .thenCompose(response -> readEnvelope(response, responseReader));
  }

  private <Q, R> CompletableFuture<Message<R>> callLocally(
      Endpoint<Q, R> endpoint, Message<Q> request, long timeoutMs) {
    CompletableFuture<Message<?>> result = new CompletableFuture<>();
    Timer timer =
        loop.schedule(
            timeoutMs,
            () ->
                result.completeExceptionally(
                    new TimeoutException(
                        "endpoint=%s exceeded timeoutMs=%d"
                            .formatted(endpoint.name(), timeoutMs))));
    Caller caller = new Caller(nodeName, generation, topologyStore.getTopology().version());
    var _ =
        CompletableFuture.completedFuture(request.payload().slice())
            .thenComposeAsync(
                payload -> getRegistration(endpoint.name()).invoke(caller, request.body(), payload),
                loop)
            .handleAsync(
                (response, failure) -> {
                  timer.cancel();
                  return failure == null
                      ? result.complete(response)
                      : result.completeExceptionally(toServiceException(failure));
                },
                loop);
    return result.thenApply(
        response ->
            new Message<>(
                endpoint.responseType().cast(response.body()), response.payload().slice()));
  }

  private CompletableFuture<List<ByteBuffer>> receiveRequest(String peerName, ByteBuffer request) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(
            bytes -> readEnvelope(bytes, envelope -> serveRequest(peerName, envelope)),
            loop::dispatch)
        .exceptionally(this::encodeFailure);
  }

  private CompletableFuture<List<ByteBuffer>> serveRequest(String peerName, Envelope request)
      throws IOException {
    // A replaced or removed node may fetch the topology, from which it learns that it must stop.
    if (request.subject().equals(GET_TOPOLOGY.name())) {
      return CompletableFuture.completedFuture(
          encodeResponse(GET_TOPOLOGY, Message.of(topologyStore.getTopology())));
    }
    return synchronizeTopology(peerName, request, envelope -> dispatchRequest(peerName, envelope));
  }

  private CompletableFuture<List<ByteBuffer>> dispatchRequest(String peerName, Envelope request)
      throws IOException {
    NodeSpec sender = checkSender(peerName, request, allowsRetiredCallers(request.subject()));
    checkRelease(peerName, request);
    Registration<?, ?> registration = getRegistration(request.subject());
    if (!registration.endpoint().access().allows(topologyStore.getTopology(), sender, nodeName)) {
      throw new ServiceException(
          ErrorCategory.FORBIDDEN,
          "endpoint_forbidden",
          "node=%s may not call endpoint=%s on node=%s"
              .formatted(peerName, request.subject(), nodeName));
    }
    Endpoint<?, ?> endpoint = registration.endpoint();
    Object body = endpoint.decodeBody(endpoint.requestType(), request.body());
    return registration
        .invoke(
            new Caller(peerName, request.generation(), request.topologyVersion()),
            body,
            request.payload())
        .thenApply(
            response ->
                countCrossZoneBytes(peerName, endpoint.name(), encodeResponse(endpoint, response)));
  }

  private <T> CompletableFuture<T> readEnvelope(ByteBuffer message, EnvelopeReader<T> reader) {
    return Futures.invokeSafely(
        () -> {
          Envelope envelope = Envelope.decode(message);
          String clusterId = topologyStore.getTopology().clusterId();
          if (!envelope.clusterId().equals(clusterId)) {
            throw new ServiceException(
                ErrorCategory.FORBIDDEN,
                "wrong_cluster",
                "Message has cluster_id=%s, expected %s"
                    .formatted(envelope.clusterId(), clusterId));
          }
          return reader.read(envelope);
        });
  }

  /** Passes envelope to reader once this node's topology is at least as new as the sender's. */
  private <T> CompletableFuture<T> synchronizeTopology(
      String peerName, Envelope envelope, EnvelopeReader<T> reader) throws IOException {
    if (envelope.topologyVersion() <= topologyStore.getTopology().version()) {
      return reader.read(envelope);
    }
    return topologyFetcher
        .awaitVersion(peerName, envelope.topologyVersion())
        .thenCompose(
            installed -> {
              if (!installed) {
                throw ServiceException.unavailable(
                    "topology_unavailable",
                    "node=%s did not supply topology version=%d"
                        .formatted(peerName, envelope.topologyVersion()),
                    RETRY_AFTER_MS);
              }
              return Futures.invokeSafely(() -> reader.read(envelope));
            });
  }

  private CompletableFuture<Topology> installTopology(String peerName) {
    return sendRequest(
        peerName,
        Lane.CONTROL,
        GET_TOPOLOGY,
        Empty.MESSAGE,
        TOPOLOGY_TIMEOUT_MS,
        response -> topologyStore.install(decodeResponse(GET_TOPOLOGY, response).body()));
  }

  private List<ByteBuffer> countCrossZoneBytes(
      String peerName, String endpointName, List<ByteBuffer> buffers) {
    crossZoneTraffic.recordMessage(
        topologyStore.getTopology(), nodeName, peerName, endpointName, Message.countBytes(buffers));
    return buffers;
  }

  private boolean allowsRetiredCallers(String endpointName) {
    Registration<?, ?> registration = registrations.get(endpointName);
    return registration != null
        && registration.endpoint().access() == Access.CURRENT_OR_RETIRED_SITE;
  }

  private NodeSpec checkSender(String peerName, Envelope envelope, boolean allowsRetired) {
    Topology topology = topologyStore.getTopology();
    NodeSpec sender =
        allowsRetired ? topology.findCurrentOrRetiredNode(peerName) : topology.findNode(peerName);
    if (sender == null || sender.generation() != envelope.generation()) {
      throw ServiceException.unavailable(
          "node_not_in_topology",
          "node=%s with generation=%d is not in topology version=%d"
              .formatted(peerName, envelope.generation(), topology.version()),
          RETRY_AFTER_MS);
    }
    return sender;
  }

  /** Returns the format version of the requests between this node and peerName. */
  private int selectRequestVersion(String peerName) {
    return isCentral(nodeName) && isCentral(peerName)
        ? Envelope.CENTRAL_FORMAT_VERSION
        : Envelope.COMMON_FORMAT_VERSION;
  }

  private boolean isCentral(String name) {
    NodeSpec node = topologyStore.getTopology().findNode(name);
    return node != null && node.role() == NodeRole.CENTRAL;
  }

  private void checkRelease(String peerName, Envelope request) {
    if (request.formatVersion() < selectRequestVersion(peerName)) {
      throw ServiceException.unavailable(
          "unsupported_format",
          "node=%s runs an earlier release than node=%s, and central nodes cannot mix releases. Upgrade it"
              .formatted(peerName, nodeName),
          RETRY_AFTER_MS);
    }
  }

  private Registration<?, ?> getRegistration(String endpointName) {
    Registration<?, ?> registration = registrations.get(endpointName);
    if (registration == null) {
      throw ServiceException.unavailable(
          "endpoint_unavailable",
          "node=%s does not serve endpoint=%s".formatted(nodeName, endpointName),
          RETRY_AFTER_MS);
    }
    return registration;
  }

  private List<ByteBuffer> encodeResponse(Endpoint<?, ?> endpoint, Message<?> message) {
    return encodeMessage(
        Envelope.COMMON_FORMAT_VERSION,
        Envelope.SUCCESS,
        endpoint.encodeBody(endpoint.responseType(), message.body()),
        message.payloadParts());
  }

  private List<ByteBuffer> encodeMessage(
      int formatVersion, String subject, ByteBuffer body, List<ByteBuffer> payloadParts) {
    Topology topology = topologyStore.getTopology();
    List<ByteBuffer> buffers =
        new Envelope(
                formatVersion,
                topology.clusterId(),
                generation,
                topology.version(),
                subject,
                body,
                Empty.MESSAGE.payload())
            .encodeWithPayload(payloadParts);
    buffers.forEach(buffer -> sentBytes.add(buffer.remaining()));
    return buffers;
  }

  private List<ByteBuffer> encodeFailure(Throwable failure) {
    ServiceException error = toServiceException(failure);
    return encodeMessage(
        Envelope.COMMON_FORMAT_VERSION,
        Envelope.FAILURE,
        ByteBuffer.wrap(
            Json.toBytes(
                new Failure(
                    error.getCategory(),
                    error.getCode(),
                    error.getDetail(),
                    error.getRetryAfterMs()))),
        Empty.MESSAGE.payloadParts());
  }

  private static <R> Message<R> decodeResponse(Endpoint<?, R> endpoint, Envelope response)
      throws IOException {
    if (response.subject().equals(Envelope.FAILURE)) {
      Failure failure = Json.readMessage(response.body(), Failure.class);
      throw new ServiceException(
          failure.category(), failure.code(), failure.detail(), failure.retryAfterMs());
    }
    return new Message<>(
        endpoint.decodeBody(endpoint.responseType(), response.body()), response.payload());
  }

  private ServiceException toServiceException(Throwable failure) {
    Throwable cause = Futures.unwrap(failure);
    if (cause instanceof ServiceException error) {
      return error;
    }
    String detail = "Request failed on node=%s: %s".formatted(nodeName, cause);
    if (cause instanceof UnsupportedFormatException) {
      return ServiceException.unavailable("unsupported_format", detail, RETRY_AFTER_MS);
    }
    if (cause instanceof IOException
        || cause instanceof UncheckedIOException
        || cause instanceof TimeoutException
        || cause instanceof CancellationException) {
      return ServiceException.unavailable("node_unavailable", detail, RETRY_AFTER_MS);
    }
    LOGGER.error("A request handler failed", cause);
    return new ServiceException(ErrorCategory.INTERNAL, "internal_error", detail);
  }
}
