package com.caravel.adrollup.server.events;

import com.caravel.adrollup.ingest.EventRules;
import com.caravel.adrollup.ingest.IngestParser;
import com.caravel.adrollup.ingest.IngestRequest;
import com.caravel.adrollup.ingest.IngestResult;
import com.caravel.adrollup.ingest.InputSchema;
import com.caravel.adrollup.ingest.ReadOptions;
import com.caravel.adrollup.log.SiteLog;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.schema.EventJson;
import com.caravel.adrollup.model.schema.FieldState;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the voids that central nodes send for the late events of open voids, and no other event.
 */
public final class VoidEndpoint {
  /** The voids to save. */
  public record Request(List<Event> events) {}

  /** The number of voids that are saved. The site rejected the others. */
  public record Response(int savedCount) {}

  public static final Endpoint<Request, Response> SAVE =
      new Endpoint<>("events.save_voids", Request.class, Response.class, Access.CENTRAL);

  private static final Logger LOGGER = LoggerFactory.getLogger(VoidEndpoint.class);

  private final NodeEnvironment environment;
  private final BatchSaver saver;

  VoidEndpoint(NodeEnvironment environment, SiteLog log) {
    this.environment = environment;
    saver = new BatchSaver(environment, log);
  }

  void register() {
    environment.rpc().register(SAVE, (_, request) -> saveVoids(request.body().events()));
  }

  private CompletableFuture<Message<Response>> saveVoids(List<Event> events) {
    if (!events.stream().allMatch(Event::isVoid)) {
      throw ServiceException.invalidRequest(
          "invalid_request", "endpoint=%s takes only events with void=true".formatted(SAVE.name()));
    }
    return environment
        .loop()
        .offload(WorkerPool.FOLD, () -> parseEvents(events))
        .thenCompose(
            result ->
                saver
                    .saveBatches(result.batches())
                    .thenApply(_ -> Message.of(new Response(result.acceptedCount()))));
  }

  /** Applies the rules of a request with the backfill scope. */
  private IngestResult parseEvents(List<Event> events) throws IOException {
    Settings settings = environment.settings();
    Schema schema = environment.topology().schema();
    EventJson json = new EventJson(schema.activateFields(FieldState.RETIRED));
    IngestResult result =
        IngestParser.parse(
            new ByteArrayInputStream(Json.toBytes(events.stream().map(json::writeEvent).toList())),
            IngestRequest.fromHeaders(
                "application/json",
                null,
                ReadOptions.fromParameters(_ -> null, InputSchema.of(schema)),
                EventRules.create(settings, true, environment.clock().getWallTimeMs()),
                settings));
    if (result.rejectedCount() > 0) {
      LOGGER.warn("Rejected voids of late events, by code: {}", result.rejectedCountsByCode());
    }
    return result;
  }
}
