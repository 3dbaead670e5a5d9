package com.caravel.adrollup.billing;

import com.caravel.adrollup.metadata.catalog.AdvertiserCatalog;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.ReportOptions;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.reconcile.OpenVoids;
import com.caravel.adrollup.reconcile.ReadPosition;
import com.caravel.adrollup.reconcile.ReconciledView;
import com.caravel.adrollup.reconcile.StatementGate;
import com.caravel.adrollup.reconcile.repeats.RepeatFinder;
import com.caravel.adrollup.reconcile.repeats.RepeatGate;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates statements. Thread-safe; methods block. */
public final class StatementService {
  private static final Logger LOGGER = LoggerFactory.getLogger(StatementService.class);

  public static final String STATEMENT_PENDING = "statement_pending";

  /**
   * All that a statement's computation depends on, apart from the events and the chains.
   *
   * @param earliestStartMs where the period would start for an advertiser whose zone is unknown
   */
  private record Inputs(
      PeriodTerms terms,
      long earliestStartMs,
      Set<Long> acceptingAdvertisers,
      boolean acceptsRepeats,
      boolean acceptsUnaudited) {}

  /** A statement that is not stored yet, and the settings under which it was computed. */
  private record Computed(
      Statement statement, ReadPosition position, Set<Long> earlyAdvertisers, Settings settings) {}

  /** Counts the conflicts of a query's events, by advertiser. */
  public interface ConflictCounter {
    CompletableFuture<Map<Long, Long>> countConflicts(ReportQuery selection);
  }

  private final NodeEnvironment environment;
  private final StatementStore store;
  private final AdvertiserCatalog catalog;
  private final StatementGate gate;
  private final OpenVoids openVoids;
  private final RepeatFinder repeats;
  private final RepeatChecks repeatChecks;
  private final SavedTotalsReader savedTotals;
  private final ConflictCounter conflicts;
  private final PendingComputations<Inputs, Computed> computations;

  public StatementService(
      NodeEnvironment environment,
      StatementStore store,
      AdvertiserCatalog catalog,
      StatementGate gate,
      OpenVoids openVoids,
      RepeatFinder repeats,
      RepeatChecks repeatChecks,
      ConflictCounter conflicts) {
    this.environment = environment;
    this.store = store;
    this.catalog = catalog;
    this.gate = gate;
    this.openVoids = openVoids;
    this.repeats = repeats;
    this.repeatChecks = repeatChecks;
    savedTotals = new SavedTotalsReader(gate.getQueryService());
    this.conflicts = conflicts;
    computations =
        new PendingComputations<>(environment.threads(), environment.clock()::getMonotonicMs);
  }

  /**
   * Freezes a period, with every event that a reachable site acknowledged before this call, and
   * returns the statement's id. After {@link #STATEMENT_PENDING}, the events are those from before
   * the first such call.
   *
   * @throws ServiceException UNAVAILABLE until the period is closed and reconciled, and CONFLICT if
   *     the statement might bill an amount twice
   */
  public String createStatement(StatementRequest request) throws IOException, InterruptedException {
    StatementIndex index = store.readIndex();
    Settings settings = environment.settings();
    StatementChain chain = index.readPrecedingChain(request, settings);
    CatalogTerms catalogTerms = CatalogTerms.read(catalog);
    PeriodTerms requested = request.resolveTerms(catalogTerms.entries(), chain);
    PeriodTerms available =
        index.excludeOtherChains(
            requested, zone -> request.resolveCountableStartMs(zone, settings));
    PeriodTerms terms =
        request.selectCurrencies(
            request.skipExpiredTimes(available, chain, settings), catalogTerms, index);
    boolean isNew = index.listWithPeriod(terms.period()).isEmpty();
    if (isNew) {
      // The store checks this again. Failing now saves the reconciliation and the queries.
      index.checkSuccessor(terms, chain);
    }
    List<StatementNotes.Overlap> overlaps = index.listOverlaps(requested, available);
    boolean requiresEntries = isNew && catalogTerms.requiresEntries(request, settings);
    // No later statement of the chain would bill the times before its first.
    long earliestStartMs =
        requiresEntries && chain.lastId() == null
            ? request.resolveEarliestStartMs()
            : Long.MAX_VALUE;
    Inputs inputs =
        new Inputs(
            terms,
            earliestStartMs,
            RepeatChecks.listAcceptingAdvertisers(catalogTerms.entries()),
            request.acceptsRepeats(),
            request.acceptsUnaudited());
    Computed computed;
    try {
      computed =
          computations.awaitOutcome(
              inputs,
              () -> computeStatement(inputs, index, chain, overlaps, settings),
              settings.getMillis(QuerySettings.QUERY_TIMEOUT));
    } catch (ServiceException e) {
      throw RetentionFloors.convertFailure(e, settings, environment.settings());
    }
    if (requiresEntries) {
      catalogTerms.checkListed(computed.statement(), computed.earlyAdvertisers());
    }
    String id =
        store.addStatement(computed.statement(), chain, computed.position(), computed.settings());
    if (!request.acceptsRepeats()) {
      repeatChecks.recordCheck(id, inputs.acceptingAdvertisers());
    }
    return id;
  }

  private Computed computeStatement(
      Inputs inputs,
      StatementIndex index,
      StatementChain chain,
      List<StatementNotes.Overlap> overlaps,
      Settings settings)
      throws IOException, InterruptedException {
    PeriodTerms terms = inputs.terms();
    String replacedId = terms.period().replaces();
    StatementDraft draft =
        new StatementDraft(
            terms,
            chain,
            replacedId == null ? null : store.readStatement(index.getSummary(replacedId)),
            settings);
    TimeRange range = draft.getEnclosingRange();
    long startMs = environment.clock().getMonotonicMs();
    ReconciledView view =
        gate.openView(
            List.of(range),
            store.readPosition(chain.lastId()).union(store.readPosition(replacedId)));
    long openedMs = environment.clock().getMonotonicMs();
    List<BilledPeriod> periods = draft.listPeriods();
    List<OpenVoids.OpenVoid> checkedVoids =
        openVoids.checkApplied(view, range, advertiser -> listRanges(periods, advertiser));
    PeriodQueries queries = new PeriodQueries(environment.threads(), view, savedTotals);

    // All periods are searched, because a void can cancel a copy in every sum.
    RepeatGate repeatGate =
        new RepeatGate(
            repeats,
            view,
            range,
            advertiser ->
                inputs.acceptingAdvertisers().contains(advertiser)
                    ? List.of()
                    : listRanges(periods, advertiser));
    if (!inputs.acceptsRepeats()) {
      repeatGate.checkNoRepeats(
          repeatChecks.selectAcceptedCopies(index, chain.lastId(), chain.listPeriods(), List.of()));
    }
    StatementDraft.Amounts amounts = draft.computeAmounts(queries, environment::settings);
    openVoids.checkNoneAdded(
        checkedVoids,
        range,
        Stream.concat(amounts.rows().stream(), amounts.adjustments().stream())
            .map(StatementRow::advertiser)
            .collect(Collectors.toSet()));
    if (!inputs.acceptsRepeats()) {
      repeatGate.confirmAcceptedCopies(
          repeatChecks.selectAcceptedCopies(
              index, chain.lastId(), chain.listPeriods(), amounts.adjustments()));
    }
    LOGGER.info(
        "A statement waited {} ms for its view, and read {} periods in {} ms",
        openedMs - startMs,
        periods.size(),
        environment.clock().getMonotonicMs() - openedMs);
    view.confirmReads();
    if (!inputs.acceptsUnaudited()) {
      view.checkAudited(chain.listUnauditedRanges());
    }
    StatementNotes notes =
        new StatementNotes(
            queries.countConflicts(
                draft.getNewPeriod(), query -> Futures.await(conflicts.countConflicts(query))),
            view.getCutOffSites(),
            view.getUnauditedRanges(),
            amounts.purgedAdvertisers(),
            draft.findExpiredBefore(),
            overlaps,
            amounts.unadjustedPeriods());
    Statement statement =
        new Statement(
            Statement.selectFormatVersion(notes, amounts.overlapTotals()),
            terms.period(),
            amounts.rows(),
            amounts.adjustments(),
            queries.fetchCompleteness(terms.period().to().epochMs()).dataLoss(),
            List.copyOf(terms.boundsByAdvertiser().values()),
            amounts.attributedAdjustments(),
            notes,
            amounts.overlapTotals());
    return new Computed(
        statement, view.getReadPosition(), findEarlyAdvertisers(inputs, view, settings), settings);
  }

  /** Returns the advertisers with events between earliestStartMs and the start in UTC. */
  private Set<Long> findEarlyAdvertisers(Inputs inputs, ReconciledView view, Settings settings)
      throws InterruptedException {
    StatementPeriod period = inputs.terms().period();
    TimeRange range =
        new TimeRange(
            Math.max(inputs.earliestStartMs(), RetentionFloors.of(settings).rollupFloorMs()),
            period.from().epochMs());
    if (BilledPeriod.isEmpty(range)) {
      return Set.of();
    }
    // Whole quarter hours need no raw rows.
    long fromMs = Grain.QUARTER_HOUR.getCellStart(range.fromMs());
    ReportQuery query =
        ReportQuery.builder(fromMs, Grain.QUARTER_HOUR.getCellEnd(range.toMs() - 1))
            .advertiser(period.advertiser())
            .groupBy(
                List.of(
                    new DimensionKey(Dimension.ADVERTISER), new DimensionKey(Dimension.CAMPAIGN)))
            .options(new ReportOptions(view.getRequirement(), false, null, false))
            .build();
    return Futures.await(gate.getQueryService().executeOnShards(query)).rows().stream()
        .map(row -> StatementRow.of(row).advertiser())
        .collect(Collectors.toSet());
  }

  private static List<TimeRange> listRanges(List<BilledPeriod> periods, long advertiser) {
    return periods.stream()
        .filter(period -> period.coversAdvertiser(advertiser) && !period.isEmptyFor(advertiser))
        .map(period -> period.getRange(advertiser))
        .toList();
  }
}
