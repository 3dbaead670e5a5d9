package com.caravel.adrollup.server.metadata;

import com.caravel.adrollup.backup.DocumentCopies;
import com.caravel.adrollup.backup.DocumentRecovery;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.metadata.MetadataLog;
import com.caravel.adrollup.metadata.catalog.AdvertiserCatalog;
import com.caravel.adrollup.metadata.catalog.AdvertiserEntry;
import com.caravel.adrollup.metadata.catalog.CurrencyChange;
import com.caravel.adrollup.metadata.catalog.CurrencyHistory;
import com.caravel.adrollup.metadata.catalog.UploadedEntry;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.config.JsonErrors;
import com.caravel.adrollup.server.http.Exchange;
import com.caravel.adrollup.server.http.Router;
import com.caravel.adrollup.server.metrics.MetricSink;
import com.caravel.adrollup.server.node.Feature;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.server.query.QueryRoutes;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;

/** Adds the metadata log and the advertiser catalog to central nodes. */
public final class MetadataFeature implements Feature {
  /** The name of the status section that holds a {@link MetadataLog.Status}. */
  public static final String STATUS_SECTION = "metadata";

  private static final int MAX_UPLOAD_BYTES = 32 << 20;
  private static final String JSON_TYPE = "application/json";

  record Entries(List<UploadedEntry> advertisers) {
    Entries {
      JsonErrors.requireKey("advertisers", advertisers);
      advertisers.forEach(entry -> JsonErrors.requireKey("advertisers[]", entry));
    }
  }

  private record FormerCurrency(String currency, Timestamp until) {}

  @Override
  public void install(NodeContext node) throws IOException {
    if (node.getRole() != NodeRole.CENTRAL) {
      return;
    }
    DocumentRecovery recovery = new DocumentRecovery(node.getEnvironment());
    MetadataLog log = new MetadataLog(node.getEnvironment(), recovery::checkCompleted);
    DocumentStore documents = new DocumentStore(node.getEnvironment(), log);
    log.start();
    node.addComponent(MetadataLog.class, log);
    node.addStatusSection(STATUS_SECTION, log::getStatus);
    recovery.start(documents);
    node.getMetrics().addSource(sink -> addMetrics(sink, node.getEnvironment(), log.getStatus()));
    node.addComponent(DocumentRecovery.class, recovery);
    node.addResource(recovery);
    node.addReadinessCheck(recovery::findPendingReason);
    node.addComponent(DocumentStore.class, documents);
    node.addReadinessCheck(
        () ->
            log.hasJoined()
                ? Optional.empty()
                : Optional.of("This node has not yet joined the metadata log"));
    node.addReadinessCheck(
        () ->
            documents.isCaughtUp()
                ? Optional.empty()
                : Optional.of(
                    "Statements and the catalog are not yet copied from the other central nodes"));
    AdvertiserCatalog catalog = new AdvertiserCatalog(documents, node.getEnvironment().clock());
    node.addComponent(AdvertiserCatalog.class, catalog);
    node.addComponent(CurrencyHistory.class, new CurrencyHistory(documents, catalog));
    addCatalogRoutes(node, catalog);
  }

  private static void addMetrics(
      MetricSink sink, NodeEnvironment environment, MetadataLog.Status status) {
    sink.addFlag(
        "adrollup_metadata_can_vote",
        "Whether this node is a voter of the metadata log whose votes count.",
        status.canVote());
    sink.addGauge(
        "adrollup_metadata_bytes", "Size of the metadata log's segments.", status.sizeBytes());
    environment.topology().getCentralNodes().stream()
        .collect(Collectors.groupingBy(NodeSpec::zone, TreeMap::new, Collectors.counting()))
        .forEach(
            (zone, count) ->
                sink.addGauge(
                    "adrollup_zone_nodes",
                    "Central nodes that the topology has in each zone.",
                    count,
                    "zone",
                    zone));
    NodeSpec node = environment.topology().findNode(environment.nodeName());
    sink.addFlag(
        "adrollup_zone_info",
        "Always 1; the label is this central node's zone, if it has one.",
        true,
        "zone",
        node == null ? "" : node.zone());
  }

  private static void addCatalogRoutes(NodeContext node, AdvertiserCatalog catalog) {
    Router router = node.getRouter();
    Lock uploadLock = new ReentrantLock(true);
    router.addRoute(
        "POST",
        "/v1/catalog",
        Scope.ADMIN,
        exchange -> {
          // The body is buffered in a file, so that a stalled client does not hold uploadLock.
          try (FileChannel body = createBodyFile(node)) {
            exchange.openBody(MAX_UPLOAD_BYTES).transferTo(Channels.newOutputStream(body));
            // One upload at a time is in memory.

            uploadLock.lockInterruptibly();
            try {
              uploadEntries(exchange, Channels.newInputStream(body.position(0)), node, catalog);
            } finally {
              uploadLock.unlock();
            }
          }
        });
    router.addRoute("GET", "/v1/catalog", Scope.REPORT, exchange -> sendEntries(exchange, catalog));
    router.addRoute(
        "GET",
        "/v1/catalog/{advertiser}",
        Scope.REPORT,
        exchange -> {
          long advertiser = parseAdvertiser(exchange.getPathParameter("advertiser"));
          exchange.getPrincipal().checkAdvertiser(advertiser);
          sendEntry(exchange, advertiser, catalog, node.getComponent(CurrencyHistory.class));
        });
  }

  private static void sendEntry(
      Exchange exchange, long advertiser, AdvertiserCatalog catalog, CurrencyHistory history)
      throws IOException, InterruptedException {
    List<FormerCurrency> formerCurrencies =
        history.readPeriods().getOrDefault(advertiser, List.of()).stream()
            .filter(period -> period.toMs() != Long.MAX_VALUE)
            .map(period -> new FormerCurrency(period.currency(), new Timestamp(period.toMs())))
            .toList();
    String prefix =
        formerCurrencies.isEmpty()
            ? "{"
            : "{\"former_currencies\":" + Json.MAPPER.writeValueAsString(formerCurrencies) + ",";
    try (InputStream entry = catalog.openEntry(advertiser)) {
      // prefix replaces the entry's opening brace.
      entry.skipNBytes(1);
      exchange.sendStream(
          200,
          JSON_TYPE,
          output -> {
            output.write(prefix.getBytes(StandardCharsets.UTF_8));
            entry.transferTo(output);
          });
    }
  }

  private static void sendEntries(Exchange exchange, AdvertiserCatalog catalog)
      throws IOException, InterruptedException {
    AdvertiserCatalog.Listing listing =
        catalog.openListing(exchange.getPrincipal()::canReadAdvertiser);
    exchange.sendStream(
        200,
        JSON_TYPE,
        output -> {
          // Closing the generator after a failure would complete the document.
          JsonGenerator generator = Json.MAPPER.createGenerator(output);
          generator.writeStartObject();
          generator.writeArrayFieldStart("advertisers");
          for (int index = 0; index < listing.getEntryCount(); index++) {
            generator.writeObject(listing.readNamedEntry(index));
          }
          generator.writeEndArray();
          generator.writeEndObject();
          generator.close();
        });
  }

  /** Creates a file that is unlinked at once, so that a crash leaves nothing in data_dir. */
  private static FileChannel createBodyFile(NodeContext node) throws IOException {
    return FileChannel.open(
        Files.createTempFile(Path.of(node.getConfig().dataDir()), "catalog-upload", null),
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        StandardOpenOption.DELETE_ON_CLOSE);
  }

  private static void uploadEntries(
      Exchange exchange, InputStream body, NodeContext node, AdvertiserCatalog catalog)
      throws IOException, InterruptedException {
    CurrencyChange change = readCurrencyChange(exchange);
    byte[] json = body.readAllBytes();
    catalog.checkUploadSize(countEntries(json));
    List<UploadedEntry> entries = Exchange.parseJson(Entries.class, json).advertisers();
    exchange.addAuditDetail("advertiser_count", entries.size());

    catalog.putEntries(
        entries, change, node.getEnvironment().settings().get(RetentionSettings.RAW_FLOOR));
    DocumentCopies.uploadDocuments(
        node.getEnvironment(), node.getComponent(DocumentStore.class), "The upload");
    exchange.sendJson(200, Map.of("stored", entries.size()));
  }

  private static CurrencyChange readCurrencyChange(Exchange exchange) {
    RequestValue from = QueryRoutes.readParameter(exchange, "currency_from");
    RequestValue relabel = QueryRoutes.readParameter(exchange, "relabel_unbilled");
    if (relabel.isPresent() && relabel.asChoice(Map.of("true", true, "false", false))) {
      if (from.isPresent()) {
        throw from.createMismatchError("absent, because relabel_unbilled is true");
      }
      exchange.addAuditDetail("relabel_unbilled", true);
      return new CurrencyChange.Relabel();
    }
    if (!from.isPresent()) {
      return new CurrencyChange.None();
    }
    // An invalid time is refused even if no currency changes.
    var _ = from.asTimeMs(Zone.UTC);
    exchange.addAuditDetail("currency_from", from.node());
    return new CurrencyChange.From(from);
  }

  /** Counts the objects in arrays of json, without holding them. */
  private static long countEntries(byte[] json) {
    long entryCount = 0;
    try (JsonParser parser = Json.MAPPER.createParser(json)) {
      while (parser.nextToken() != null) {
        if (parser.isExpectedStartObjectToken()
            && parser.getParsingContext().getParent().inArray()) {
          entryCount++;
          parser.skipChildren();
        }
      }
    } catch (IOException _) {
      // Parsing the entries fails at the same position, and describes the error.
    }
    return entryCount;
  }

  private static long parseAdvertiser(String text) {
    try {
      return AdvertiserEntry.parseId("advertiser", text);
    } catch (IllegalArgumentException e) {
      throw ServiceException.invalidRequest("invalid_advertiser", String.valueOf(e.getMessage()));
    }
  }
}
