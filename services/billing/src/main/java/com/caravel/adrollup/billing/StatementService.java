package com.caravel.adrollup.billing;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.ReportOptions;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.reconcile.ReconciledView;
import com.caravel.adrollup.reconcile.StatementGate;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Freezes statements and computes their adjustments. Thread-safe; methods block. */
public final class StatementService {
  public static final String DOCUMENT_KIND = "statement";

  /** What has changed since a statement, in its period and the earlier ones of its chain. */
  public record Adjustments(List<StatementRow> rows, Completeness completeness) {}

  private final NodeEnvironment environment;
  private final QueryService queries;
  private final DocumentStore documents;
  private final StatementGate gate;
  private final Map<String, StatementPeriod> periodsById = new ConcurrentHashMap<>();

  public StatementService(
      NodeEnvironment environment,
      QueryService queries,
      DocumentStore documents,
      StatementGate gate) {
    this.environment = environment;
    this.queries = queries;
    this.documents = documents;
    this.gate = gate;
  }

  /**
   * Freezes period, with every event acknowledged before this call, and returns the statement's id.
   *
   * @throws ServiceException UNAVAILABLE until the period is closed and reconciled
   */
  public String createStatement(StatementPeriod period) throws IOException, InterruptedException {

    if (period.previous() != null) {
      period.checkFollows(getStatement(period.previous()).period());
    }
    TimeRange range = new TimeRange(period.from().epochMs(), period.to().epochMs());
    StatementPeriod first = period;
    while (first.previous() != null) {
      first = getStatement(first.previous()).period();
    }
    ReconciledView view =
        gate.openView(List.of(new TimeRange(first.from().epochMs(), range.toMs())));
    view.checkAudited(List.of());
    Report report =
        view.executeQuery(createQuery(range, period.advertiser(), CompletenessRequirement.NONE));
    List<StatementRow> adjustments =
        period.previous() == null
            ? List.of()
            : computeAdjustments(period.previous(), null, view::executeQuery).rows();
    byte[] content =
        Json.toBytes(
            new Statement(
                Statement.FORMAT_VERSION,
                period,
                toRows(report),
                adjustments,
                report.completeness().dataLoss()));
    String id = DocumentId.computeDigest(content);
    documents.putDocument(DOCUMENT_KIND, id, 0, content);
    return id;
  }

  public Statement getStatement(String id) throws IOException, InterruptedException {
    byte[] content = id.matches("[0-9a-f]{64}") ? documents.getDocument(DOCUMENT_KIND, id) : null;
    if (content == null
        && documents.listCompletely(DOCUMENT_KIND).stream()
            .map(DocumentId::name)
            .anyMatch(id::equals)) {
      content = documents.getDocument(DOCUMENT_KIND, id);
    }
    if (content == null) {
      throw new ServiceException(
          ErrorCategory.NOT_FOUND, "statement_not_found", "No statement has id=%s".formatted(id));
    }
    return Json.fromBytes(ByteBuffer.wrap(content), Statement.class);
  }

  /** Returns every statement's id and period, by the period's start. */
  public List<Map.Entry<String, StatementPeriod>> listStatements()
      throws IOException, InterruptedException {
    for (DocumentId document : documents.listCompletely(DOCUMENT_KIND)) {
      if (!periodsById.containsKey(document.name())) {
        periodsById.put(document.name(), getStatement(document.name()).period());
      }
    }
    return new TreeMap<>(periodsById)
        .entrySet().stream()
            .sorted(Comparator.comparingLong(entry -> entry.getValue().from().epochMs()))
            .toList();
  }

  /** Returns the present totals of the chain that ends with id, minus everything that it bills. */
  public Adjustments computeAdjustments(String id, @Nullable Long minWatermarkMs)
      throws IOException, InterruptedException {
    return computeAdjustments(id, minWatermarkMs, query -> Futures.await(queries.execute(query)));
  }

  private interface QueryExecutor {
    Report executeQuery(ReportQuery query) throws InterruptedException;
  }

  private Adjustments computeAdjustments(
      String id, @Nullable Long minWatermarkMs, QueryExecutor executor)
      throws IOException, InterruptedException {
    List<StatementRow> billed = new ArrayList<>();
    Statement statement = getStatement(id);
    long toMs = statement.period().to().epochMs();
    while (true) {
      billed.addAll(statement.rows());
      billed.addAll(statement.adjustments());
      String previousId = statement.period().previous();
      if (previousId == null) {
        break;
      }
      statement = getStatement(previousId);
    }
    // A chain has no gaps, so one query covers it from its first statement.
    Report current =
        executor.executeQuery(
            createQuery(
                new TimeRange(statement.period().from().epochMs(), toMs),
                statement.period().advertiser(),
                new CompletenessRequirement(false, false, minWatermarkMs)));
    // A purge is no refund. The store may not have applied it yet, but this node's topology is at
    // least as new as that of each replica that answered.
    Set<Long> purgedAdvertisers = environment.settings().get(RetentionSettings.PURGED_ADVERTISERS);
    return new Adjustments(
        StatementRow.computeDifferences(toRows(current), billed).stream()
            .filter(row -> !purgedAdvertisers.contains(row.advertiser()))
            .toList(),
        current.completeness());
  }

  private static ReportQuery createQuery(
      TimeRange range, @Nullable Long advertiser, CompletenessRequirement requirement) {
    return ReportQuery.builder(range.fromMs(), range.toMs())
        .advertiser(advertiser)
        .groupBy(
            List.of(new DimensionKey(Dimension.ADVERTISER), new DimensionKey(Dimension.CAMPAIGN)))
        .options(new ReportOptions(requirement, false, null, false))
        .build();
  }

  private static List<StatementRow> toRows(Report report) {
    return report.rows().stream().map(StatementRow::of).toList();
  }
}
