package com.caravel.adrollup.server.billing;

import com.caravel.adrollup.backup.DocumentCopies;
import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.TopologyService;
import com.caravel.adrollup.export.raw.RawEventService;
import com.caravel.adrollup.export.raw.RawPage;
import com.caravel.adrollup.export.raw.RawRequest;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.PositionCodec;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.RequestContext;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.reconcile.OpenVoids;
import com.caravel.adrollup.reconcile.ReconcileSettings;
import com.caravel.adrollup.server.events.VoidEndpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Voids the late events of automatic open voids, and forgets those voids once their ranges have
 * closed. The first ready replica of the first shard does this. Two nodes that do it at once save
 * equal bodies.
 */
final class OpenVoidApplier implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(OpenVoidApplier.class);
  private static final int PAGE_SIZE = 1_000;
  private static final long SAVE_TIMEOUT_MS = 10_000;
  private static final long MIN_DELAY_MS = 100;

  /** The wait after a pass as a multiple of its duration, which bounds the load of its scans. */
  private static final int DELAY_FACTOR = 4;

  private final NodeEnvironment environment;
  private final OpenVoids openVoids;
  private final TopologyService topologyService;
  private final QueryService queries;
  private final RawEventService rawEvents;
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  OpenVoidApplier(
      NodeEnvironment environment,
      OpenVoids openVoids,
      TopologyService topologyService,
      QueryService queries,
      RawEventService rawEvents) {
    this.environment = environment;
    this.openVoids = openVoids;
    this.topologyService = topologyService;
    this.queries = queries;
    this.rawEvents = rawEvents;
  }

  void start() {
    environment.threads().startThread("open-voids", this::runPeriodically);
  }

  @Override
  public void close() {
    closed.complete(true);
  }

  private void runPeriodically() {
    long durationMs = 0;
    while (!closed.isDone()) {
      try {
        long intervalMs = environment.settings().getMillis(ReconcileSettings.OPEN_VOID_INTERVAL);
        long delayMs = Math.max(Math.max(intervalMs, MIN_DELAY_MS), DELAY_FACTOR * durationMs);
        durationMs = 0;
        if (!environment.threads().awaitCompletion(closed, delayMs)) {
          durationMs = applyVoids();
        }
      } catch (Exception e) {
        LOGGER.warn("The open voids were not applied", e);
      }
    }
  }

  /** Returns the time that the voids took, in milliseconds. */
  private long applyVoids() throws IOException, InterruptedException {
    List<String> replicas = environment.topology().getActiveShards().getFirst().replicas();
    if (!replicas.contains(environment.nodeName()) || !openVoids.hasLocalAutomaticVoid()) {
      return 0;
    }
    List<OpenVoids.OpenVoid> automaticVoids =
        openVoids.listVoids().stream().filter(OpenVoids.OpenVoid::automatic).toList();
    ClusterObservation observation = Futures.await(topologyService.observeCluster());
    if (replicas.stream()
        .takeWhile(name -> !name.equals(environment.nodeName()))
        .anyMatch(observation::isReady)) {
      return 0;
    }
    // Without this position, a stale replica could supply a body that a correction has superseded.
    Coverage position = Coverage.EMPTY;
    List<String> siteNodes = new ArrayList<>();
    for (SiteGroup group : observation.topology().getReportedGroups()) {
      if (observation.hasQuorum(group)) {
        position =
            position.union(
                observation.unionInventories(group, node -> node.stored().union(node.released())));
      }
      group.nodes().stream().filter(observation::isReachable).forEach(siteNodes::add);
    }
    long startMs = environment.clock().getMonotonicMs();
    for (OpenVoids.OpenVoid openVoid : automaticVoids) {
      try {
        applyVoid(openVoid, position, siteNodes);
      } catch (IOException | ServiceException | CompletionException e) {
        LOGGER.warn("The open void with id={} was not applied: {}", openVoid.id(), e.getMessage());
      }
    }
    return environment.clock().getMonotonicMs() - startMs;
  }

  private void applyVoid(OpenVoids.OpenVoid openVoid, Coverage position, List<String> siteNodes)
      throws IOException, InterruptedException {
    long floorMs = environment.settings().get(RetentionSettings.INGEST_FLOOR);
    TimeRange range = openVoid.parseRange();
    if (range.toMs() <= floorMs) {
      return;
    }
    ObjectNode request =
        openVoid
            .trimRange(floorMs)
            .selection()
            .deepCopy()
            .put("min_watermark", PositionCodec.encodePosition(position));
    // A report can use cubes, and so spares most passes the scan of raw rows.
    Report report =
        Futures.await(
            queries.executeOnShards(OpenVoids.createCountQuery(request, openVoids.getSchema())));
    if (!openVoid.countEvents(report).isEmpty()) {
      voidEvents(openVoid, request, siteNodes);
      return;
    }
    Timestamp closedBefore = report.completeness().closedBefore();
    if (range.fromMs() >= floorMs
        && closedBefore != null
        && closedBefore.epochMs() >= range.toMs()) {
      openVoids.closeVoid(
          openVoid,
          (documents, id, content) ->
              DocumentCopies.uploadRevision(environment, documents, id, content));
    }
  }

  private void voidEvents(OpenVoids.OpenVoid openVoid, ObjectNode request, List<String> siteNodes)
      throws IOException, InterruptedException {
    request.put("limit", PAGE_SIZE);
    RawPage<Event> page;
    do {
      page =
          Futures.await(
              rawEvents.listEvents(
                  RawRequest.parse(
                      RequestValue.parseTrustedBody(ByteBuffer.wrap(Json.toBytes(request))),
                      RequestContext.NONE.withSchema(openVoids.getSchema()))));
      // The void may have been cancelled during the scan.
      if (page.items().isEmpty() || !openVoids.listVoids().contains(openVoid)) {
        return;
      }
      List<Event> voids =
          page.items().stream()
              .map(
                  event ->
                      event.getBody().toBuilder()
                          .setVoid(true)
                          .setRevision(event.revision() + 1)
                          .setReason(openVoid.reason())
                          .build())
              .toList();
      int savedCount = saveVoids(voids, siteNodes);
      LOGGER.info(
          "Voided {} of {} late events for the open void with id={}",
          savedCount,
          voids.size(),
          openVoid.id());
      request.put("cursor", page.nextCursor());
    } while (page.nextCursor() != null && !closed.isDone());
  }

  /** Returns how many of voids the first of siteNodes that answers has saved. */
  private int saveVoids(List<Event> voids, List<String> siteNodes)
      throws IOException, InterruptedException {
    var request = Message.of(new VoidEndpoint.Request(voids));
    List<String> errors = new ArrayList<>();
    for (String siteNode : siteNodes) {
      try {
        return environment
            .rpc()
            .call(siteNode, Lane.BACKLOG, VoidEndpoint.SAVE, request, SAVE_TIMEOUT_MS)
            .get()
            .body()
            .savedCount();
      } catch (ExecutionException e) {
        errors.add(siteNode + ": " + e.getCause());
      }
    }
    throw new IOException("No site node saved the voids: " + errors);
  }
}
