package com.caravel.adrollup.billing;

import com.caravel.adrollup.billing.UnbilledAmounts.Obstacle;
import com.caravel.adrollup.metadata.catalog.AdvertiserCatalog;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.query.ReportOptions;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.reconcile.OpenVoids;
import com.caravel.adrollup.reconcile.OpenVoids.OpenVoid;
import com.caravel.adrollup.reconcile.repeats.RepeatFinder;
import com.caravel.adrollup.reconcile.repeats.RepeatRequest;
import com.caravel.adrollup.reconcile.repeats.SavedEvent;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the events that must be voided before their raw rows expire, after which they could be
 * neither found nor voided. Thread-safe; methods block.
 */
public record PendingCorrections(
    NodeEnvironment environment,
    QueryService queries,
    OpenVoids openVoids,
    RepeatFinder repeats,
    RepeatChecks repeatChecks,
    StatementStore store,
    AdvertiserCatalog catalog) {
  /** Returns the obstacles to raising the raw floor to rawFloorMs. */
  public List<Obstacle> listObstacles(long rawFloorMs, CompletenessRequirement requirement)
      throws IOException, InterruptedException {
    TimeRange expiring =
        new TimeRange(environment.settings().get(RetentionSettings.RAW_FLOOR), rawFloorMs);
    List<Obstacle> obstacles = new ArrayList<>(listUnvoidedEvents(expiring, requirement));
    obstacles.addAll(listUnbilledCopies(expiring, requirement));
    return obstacles;
  }

  private List<Obstacle> listUnvoidedEvents(TimeRange expiring, CompletenessRequirement requirement)
      throws IOException, InterruptedException {
    List<Obstacle> obstacles = new ArrayList<>();
    for (OpenVoid openVoid : openVoids.listVoids()) {
      long fromMs = Math.max(openVoid.parseRange().fromMs(), expiring.fromMs());
      long toMs = Math.min(openVoid.parseRange().toMs(), expiring.toMs());
      if (fromMs >= toMs) {
        continue;
      }
      ReportQuery query =
          OpenVoids.createCountQuery(openVoid.selection(), openVoids.getSchema()).toBuilder()
              .range(fromMs, toMs)
              .options(new ReportOptions(requirement, false, null, false))
              .build();
      if (!openVoid.countEvents(Futures.await(queries.executeOnShards(query))).isEmpty()) {
        obstacles.add(
            new Obstacle(
                new Timestamp(fromMs),
                "The open void with id=%s selects events that could no longer be voided. Run 'adrollup correct void-late' first"
                    .formatted(openVoid.id())));
      }
    }
    return obstacles;
  }

  /**
   * Finds the re-stamped copies from the start of a chain on that no chain has accepted, and that
   * would expire or lose all their originals.
   */
  private List<Obstacle> listUnbilledCopies(TimeRange expiring, CompletenessRequirement requirement)
      throws IOException, InterruptedException {
    if (expiring.fromMs() >= expiring.toMs()) {
      return List.of();
    }
    StatementIndex index = store.readIndex();
    List<BilledPeriod> firstPeriods = new ArrayList<>();
    List<Predicate<SavedEvent>> acceptances = new ArrayList<>();
    for (StatementChain chain : index.readChains(null)) {
      firstPeriods.add(chain.listPeriods().getFirst());
      acceptances.add(
          repeatChecks.selectAcceptedCopies(
              index, chain.lastId(), chain.listAdjustedPeriods(), List.of()));
    }
    long startMs =
        firstPeriods.stream()
            .flatMap(
                period ->
                    Stream.concat(
                        Stream.of(period.defaultRange()),
                        period.rangesByAdvertiser().values().stream()))
            .mapToLong(TimeRange::fromMs)
            .min()
            .orElse(Long.MAX_VALUE);
    TimeRange range =
        new TimeRange(
            Math.max(startMs, expiring.fromMs()), RepeatFinder.computeSearchEndMs(expiring.toMs()));
    if (range.fromMs() >= range.toMs()) {
      return List.of();
    }
    Set<Long> acceptingAdvertisers =
        RepeatChecks.listAcceptingAdvertisers(catalog.openCommittedListing().getEntries());
    LongFunction<List<TimeRange>> rangesByAdvertiser =
        advertiser ->
            firstPeriods.stream()
                .filter(
                    period ->
                        !acceptingAdvertisers.contains(advertiser)
                            && period.coversAdvertiser(advertiser))
                .map(
                    period ->
                        new TimeRange(
                            Math.max(period.getRange(advertiser).fromMs(), range.fromMs()),
                            range.toMs()))
                .toList();
    RepeatRequest request =
        new RepeatRequest(
            range,
            rangesByAdvertiser,
            requirement,
            Map.of(),
            copy -> acceptances.stream().anyMatch(isAccepted -> isAccepted.test(copy)),
            expiring.toMs());
    return repeats.findCopiesAtExpiry(request).stream()
        .min(Comparator.comparingLong(Event::eventTimeMs))
        .map(
            copy ->
                new Obstacle(
                    new Timestamp(copy.eventTimeMs()),
                    "advertiser=%d has a probable re-stamped copy at %s, which a statement could no longer detect. Run 'adrollup correct void-repeats' or create the next statement first"
                        .formatted(copy.advertiser(), new Timestamp(copy.eventTimeMs()))))
        .stream()
        .toList();
  }
}
