package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentSnapshot;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.metadata.Revision;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.FieldNames;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.schema.FieldState;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.result.ReportRow;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The voids of selections that are unfinished, or whose ranges can still receive events. Each is a
 * replicated JSON document. Thread-safe; methods block.
 */
public record OpenVoids(NodeEnvironment environment, DocumentStore documents) {
  public static final String DOCUMENT_KIND = "open-void";
  private static final int FORMAT_VERSION = 1;

  /** The version of an automatic void, whose document is otherwise like that of a manual one. */
  private static final double AUTOMATIC_FORMAT_VERSION = 1.1;

  private static final int ID_LENGTH = 16;

  /** A request outranks a closing of the same revision, which may exist only at backup_url. */
  private static final int REQUEST_VERSION_INCREMENT = 2;

  /**
   * Its JSON form is that of the API.
   *
   * @param selection a request for {@code /v1/raw/events}
   * @param automatic whether the cluster voids late events itself
   */
  public record OpenVoid(
      String id,
      ObjectNode selection,
      String reason,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean automatic) {
    private OpenVoid withAutomatic(boolean isAutomatic) {
      return new OpenVoid(id, selection, reason, isAutomatic);
    }

    public TimeRange parseRange() {
      ReportQuery query =
          ReportQueryParser.parseSelection(
              parseRequest(selection.deepCopy().retain("from", "to")), List.of());
      return new TimeRange(query.fromMs(), query.toMs());
    }

    /**
     * Returns this void without the times before fromMs, which must precede the end of its range.
     */
    public OpenVoid trimRange(long fromMs) {
      String from = new Timestamp(Math.max(fromMs, parseRange().fromMs())).toString();
      return new OpenVoid(id, selection.deepCopy().put("from", from), reason, automatic);
    }

    /** Returns the positive counts by advertiser in the answer to a {@link #createCountQuery}. */
    public Map<Long, Long> countEvents(Report report) {

      Map<Long, Long> countsByAdvertiser = new TreeMap<>();
      for (ReportRow row : report.rows()) {
        countsByAdvertiser.put(
            row.getLongKey(0), row.getLowBits(report.query().metrics().getFirst()));
      }
      countsByAdvertiser.values().removeIf(count -> count == 0);
      return countsByAdvertiser;
    }
  }

  /** Stores a revision where a restore finds it, or throws. */
  public interface RevisionUploader {
    void uploadRevision(DocumentStore documents, DocumentId id, byte[] content)
        throws IOException, InterruptedException;
  }

  /** A removed void has a document without a value. */
  private record Document(Number formatVersion, @Nullable OpenVoid value) {
    Optional<OpenVoid> findVoid() {
      return Optional.ofNullable(value)
          .map(
              stored ->
                  stored.withAutomatic(formatVersion.doubleValue() >= AUTOMATIC_FORMAT_VERSION));
    }
  }

  /** Returns the fields that a stored selection may name, which include retired ones. */
  public Schema getSchema() {
    return environment.topology().schema().activateFields(FieldState.RETIRED);
  }

  /** Returns the report by advertiser whose one metric counts the events of selection. */
  public static ReportQuery createCountQuery(ObjectNode selection, Schema schema) {
    RequestValue request = parseRequest(selection);
    return ReportQueryParser.parseSelection(request, List.of("type"), null, schema).toBuilder()
        .groupBy(List.of(new DimensionKey(Dimension.ADVERTISER)))
        .metrics(List.of(findCount(request, schema)))
        .build();
  }

  /**
   * Records the selection, type and reason of request, as a void that is not automatic. Equal
   * selections have one id.
   */
  public OpenVoid addVoid(RequestValue request) throws IOException, InterruptedException {
    ReportQuery query =
        ReportQueryParser.parseSelection(
            request, List.of("type", "reason"), environment.clock().getWallTimeMs(), getSchema());
    var _ = findCount(request, getSchema());
    long floorMs = environment.settings().get(RetentionSettings.INGEST_FLOOR);
    if (query.fromMs() < floorMs) {
      boolean isExpired = query.fromMs() < environment.settings().get(RetentionSettings.RAW_FLOOR);
      throw ServiceException.invalidRequest(
          "data_expired",
          "Events before %s %s and cannot be voided, but from=%s"
              .formatted(
                  new Timestamp(floorMs),
                  isExpired
                      ? "have expired"
                      : "are fenced by an unfinished 'adrollup retention expire'",
                  new Timestamp(query.fromMs())));
    }
    ObjectNode selection =
        request
            .node()
            .<ObjectNode>deepCopy()
            .retain("advertiser", "filters", "type")
            .put("from", new Timestamp(query.fromMs()).toString())
            .put("to", new Timestamp(query.toMs()).toString());
    RequestValue reason = request.getField("reason");
    OpenVoid openVoid =
        new OpenVoid(
            DocumentId.computeDigest(Json.toBytes(selection)).substring(0, ID_LENGTH),
            selection,
            reason.isPresent() ? reason.asText() : "",
            false);
    if (openVoid.reason().getBytes(StandardCharsets.UTF_8).length > Event.MAX_REASON_BYTES) {
      throw reason.createMismatchError("at most %d bytes".formatted(Event.MAX_REASON_BYTES));
    }
    DocumentSnapshot snapshot;
    do {
      snapshot = documents.readSnapshot();
    } while (!commitRequest(snapshot, openVoid.id(), openVoid));
    return openVoid;
  }

  /** Returns false if no void has id. */
  public boolean removeVoid(String id) throws IOException, InterruptedException {
    return updateVoid(id, _ -> null);
  }

  /**
   * Removes openVoid, unless it has changed. The removal is uploaded before it takes effect,
   * because a void that a restore reopened would void the backfills that followed its closing.
   */
  public void closeVoid(OpenVoid openVoid, RevisionUploader uploader)
      throws IOException, InterruptedException {
    DocumentSnapshot snapshot = documents.readSnapshot();
    if (!openVoid.equals(findVoid(snapshot, openVoid.id()))) {
      return;
    }
    long version = getBaseVersion(snapshot, openVoid.id()) + 1;
    byte[] content = encodeDocument(null);
    uploader.uploadRevision(
        documents,
        new DocumentId(DOCUMENT_KIND, openVoid.id(), version, DocumentId.computeDigest(content)),
        content);
    documents.putDocument(DOCUMENT_KIND, openVoid.id(), version, content);
  }

  /** Makes the cluster apply a void to late events. Returns false if no void has id. */
  public boolean markAutomatic(String id) throws IOException, InterruptedException {
    return updateVoid(id, openVoid -> openVoid.withAutomatic(true));
  }

  /**
   * Removes the times before fromMs from a void, or the void if none remain. Returns false if no
   * void has id.
   */
  public boolean trimVoid(String id, long fromMs) throws IOException, InterruptedException {
    return updateVoid(
        id, openVoid -> fromMs < openVoid.parseRange().toMs() ? openVoid.trimRange(fromMs) : null);
  }

  /** Returns whether this node's own, possibly stale copies have an automatic void. */
  public boolean hasLocalAutomaticVoid() throws IOException, InterruptedException {
    for (DocumentId id : documents.listLocally(DOCUMENT_KIND, null)) {
      byte[] content = documents.readLocalContent(id);
      if (content != null && decodeVoid(content).filter(OpenVoid::automatic).isPresent()) {
        return true;
      }
    }
    return false;
  }

  public List<OpenVoid> listVoids() throws IOException, InterruptedException {
    DocumentSnapshot snapshot = documents.readSnapshot();
    List<OpenVoid> openVoids = new ArrayList<>();
    for (DocumentId id : snapshot.listIds(DOCUMENT_KIND)) {
      decodeVoid(documents.readContent(snapshot, id)).ifPresent(openVoids::add);
    }
    return openVoids;
  }

  /**
   * Throws {@code unvoided_events} if view has, or may have, an event that an open void selects. So
   * does each later query of view that reads such an event.
   *
   * @param rangesByAdvertiser gives the parts of range for which an advertiser is billed
   * @return the voids that it has checked, for {@link #checkNoneAdded}
   */
  public List<OpenVoid> checkApplied(
      ReconciledView view, TimeRange range, LongFunction<List<TimeRange>> rangesByAdvertiser)
      throws IOException, InterruptedException {
    OpenVoidGate gate =
        new OpenVoidGate(
            view::executeQuery,
            range,
            rangesByAdvertiser,
            environment.settings().get(RetentionSettings.RAW_FLOOR),
            getSchema());
    List<OpenVoid> openVoids = listVoids();
    for (OpenVoid openVoid : openVoids) {
      gate.checkVoid(openVoid);
      view.addQueryCheck(
          (query, snapshots) -> {
            if (snapshots.isChanging()) {
              gate.checkQuery(openVoid, query, snapshots::executeQuery);
            }
          });
    }
    return openVoids;
  }

  /**
   * Throws {@code not_reconciled} if a void that is not in checked may select an event of range and
   * of billedAdvertisers. That event can have arrived after the void, and before a query read it.
   */
  public void checkNoneAdded(List<OpenVoid> checked, TimeRange range, Set<Long> billedAdvertisers)
      throws IOException, InterruptedException {
    Set<OpenVoid> known = Set.copyOf(checked);
    for (OpenVoid openVoid : listVoids()) {
      if (known.contains(openVoid)) {
        continue;
      }
      TimeRange selected = openVoid.parseRange();
      Long advertiser = createCountQuery(openVoid.selection(), getSchema()).advertiser();
      if (selected.fromMs() < range.toMs()
          && range.fromMs() < selected.toMs()
          && (advertiser == null || billedAdvertisers.contains(advertiser))) {
        throw StatementGate.createError(
            "the void with id=%s was opened while the statement read its events"
                .formatted(openVoid.id()));
      }
    }
  }

  private boolean updateVoid(String id, Function<OpenVoid, @Nullable OpenVoid> update)
      throws IOException, InterruptedException {
    while (true) {
      DocumentSnapshot snapshot = documents.readSnapshot();
      OpenVoid stored = findVoid(snapshot, id);
      if (stored == null || commitRequest(snapshot, id, update.apply(stored))) {
        return stored != null;
      }
    }
  }

  private @Nullable OpenVoid findVoid(DocumentSnapshot snapshot, String id) throws IOException {
    DocumentId revision = snapshot.findRevision(DOCUMENT_KIND, id);
    return revision == null
        ? null
        : decodeVoid(documents.readContent(snapshot, revision)).orElse(null);
  }

  private static Optional<OpenVoid> decodeVoid(byte[] content) throws IOException {
    return VersionedDocuments.parseDocument(content, FORMAT_VERSION, Document.class).findVoid();
  }

  /** Returns false if a void has changed since snapshot. */
  private boolean commitRequest(DocumentSnapshot snapshot, String id, @Nullable OpenVoid value)
      throws IOException, InterruptedException {
    long version = getBaseVersion(snapshot, id) + REQUEST_VERSION_INCREMENT;
    return documents.commitRevisions(
        snapshot,
        List.of(DOCUMENT_KIND),
        List.of(Revision.create(DOCUMENT_KIND, id, version, encodeDocument(value))));
  }

  private long getBaseVersion(DocumentSnapshot snapshot, String id) {
    DocumentId revision = snapshot.findRevision(DOCUMENT_KIND, id);
    long version = revision == null ? 0 : revision.version();
    // This outranks the unconfirmed revisions on the disks of an earlier lineage.
    return Math.max(version, environment.topology().version());
  }

  private static byte[] encodeDocument(@Nullable OpenVoid value) {
    return Json.toBytes(
        value != null && value.automatic()
            ? new Document(AUTOMATIC_FORMAT_VERSION, value.withAutomatic(false))
            : new Document(FORMAT_VERSION, value));
  }

  private static RequestValue parseRequest(ObjectNode selection) {
    return RequestValue.parseTrustedBody(ByteBuffer.wrap(Json.toBytes(selection)));
  }

  private static Metric findCount(RequestValue selection, Schema schema) {
    RequestValue type = selection.getField("type");
    FieldNames names = FieldNames.of(schema);
    return type.isPresent()
        ? names.getCountMetric(type.asChoice(names.getEventTypes()))
        : Metric.EVENTS;
  }
}
