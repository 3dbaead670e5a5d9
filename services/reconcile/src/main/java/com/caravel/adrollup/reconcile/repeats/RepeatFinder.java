package com.caravel.adrollup.reconcile.repeats;

import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.query.ReportOptions;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.coordinator.QueryAttempt;
import com.caravel.adrollup.query.coordinator.QueryKind;
import com.caravel.adrollup.reconcile.Hours;
import com.caravel.adrollup.reconcile.SnapshotOperation;
import com.caravel.adrollup.reconcile.StatementGate;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.YearMonth;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;

/**
 * Finds probable re-stamped copies, as {@link RepeatRule} defines them. Each hour is searched once
 * for all advertisers, and again only if its digest changes. A request then reads only the
 * advertisers and hours in which that search found related events. Thread-safe; methods block.
 */
public final class RepeatFinder implements AutoCloseable {
  private static final int MAX_COPY_COUNT = 50_000;

  /** How long a request waits for the search, and for further copies once it has one. */
  private static final long WAIT_MS = 10_000;

  /**
   * Covers a month that is not billed yet. Earlier days may be archived, so only a request reads
   * them.
   */
  private static final long SCHEDULED_RANGE_MS = Duration.ofDays(35).toMillis();

  private interface SessionTask<T> {
    T run(RepeatSearch search, List<HourDigest> hours) throws IOException, InterruptedException;
  }

  private final NodeEnvironment environment;
  private final QueryService queries;
  private final DocumentStore documents;
  private final RepeatOperations operations;
  private final SearchLimits limits;

  /** Held while this node searches changed hours. */
  private final Semaphore searchPermit = new Semaphore(1);

  public RepeatFinder(
      NodeEnvironment environment,
      QueryService queries,
      DocumentStore documents,
      SearchLimits limits) {
    this.environment = environment;
    this.queries = queries;
    this.documents = documents;
    this.limits = limits;
    operations =
        new RepeatOperations(
            environment.loop(),
            queries,
            new ConversionIndex(environment.disk(), limits.minIndexedRowCount()));
  }

  /**
   * Returns the copies that request selects. Their originals may be outside its range.
   *
   * @throws ServiceException {@code not_reconciled} if the search continues in the background
   */
  public Repeats findCopies(RepeatRequest request) throws InterruptedException {
    return findCopies(request, new HashSet<>(), /* awaitsSearch= */ false);
  }

  /**
   * If the result is empty, checkedHours then has the digests for which that holds.
   *
   * @param awaitsSearch waits however long the search takes. A changing hour needs that, because
   *     the next request cannot use its result
   */
  Repeats findCopies(RepeatRequest request, Set<HourDigest> checkedHours, boolean awaitsSearch)
      throws InterruptedException {
    var search = runInBackground(() -> searchChangedHours(request));
    if (!awaitsSearch && !environment.threads().awaitCompletion(search, WAIT_MS)) {
      throw createSearchingError();
    }
    List<SearchedHours.Hour> hours;
    try {
      hours = Futures.await(search);
    } catch (CompletionException e) {
      throw e.getCause() instanceof TimeoutException ? createSearchingError() : e;
    }
    Map<HourDigest, List<Long>> advertisersByHour = new LinkedHashMap<>();
    for (SearchedHours.Hour hour : hours) {
      TimeRange range = Hours.getHourRange(hour.digest().hourStartMs());
      advertisersByHour.put(
          hour.digest(),
          hour.advertisers().stream()
              .filter(advertiser -> request.overlapsRange(advertiser, range))
              .toList());
    }
    checkedHours.addAll(advertisersByHour.keySet());
    advertisersByHour.values().removeIf(List::isEmpty);
    return listCopies(request, advertisersByHour, checkedHours);
  }

  /**
   * Searches the latest closed UTC days that have changed, so that statements need not wait for it.
   */
  public void searchClosedDays() throws IOException, InterruptedException {
    long toMs = getClosedDaysEndMs();
    var _ =
        searchChangedHours(
            new RepeatRequest(
                new TimeRange(toMs - SCHEDULED_RANGE_MS, toMs),
                _ -> List.of(),
                CompletenessRequirement.NONE,
                Map.of()));
  }

  /** Returns the end of the times whose copies can have an original before rawFloorMs. */
  public static long computeSearchEndMs(long rawFloorMs) {
    return rawFloorMs + RepeatRule.CONVERSION_WINDOW_MS;
  }

  /**
   * Returns copies that request selects, if there are any. The open days from its retainedFromMs on
   * change during every search, so only the events that can repeat an earlier one are read there.
   */
  public List<Event> findCopiesAtExpiry(RepeatRequest request) throws InterruptedException {
    TimeRange range = request.range();
    long openFromMs =
        Math.clamp(
            Math.max(getClosedDaysEndMs(), request.retainedFromMs()), range.fromMs(), range.toMs());
    List<Event> copies = new ArrayList<>();
    if (range.fromMs() < openFromMs) {
      copies.addAll(
          findCopies(request.withRange(new TimeRange(range.fromMs(), openFromMs))).copies());
    }
    if (!copies.isEmpty() || openFromMs == range.toMs()) {
      return copies;
    }
    TimeRange open = new TimeRange(openFromMs, range.toMs());
    return runSession(
        request,
        open,
        QueryKind.BACKGROUND,
        (search, _) -> {
          List<Event> found = new ArrayList<>();
          search.visitPairsWithEarlierEvents(
              open,
              paired -> {
                found.addAll(request.selectCopies(search.fetchEvents(paired.items())));
                return found.isEmpty();
              });
          return found;
        });
  }

  @Override
  public void close() {
    operations.close();
  }

  RepeatSearch createSearch(ReportQuery query, QueryAttempt attempt) {
    return new RepeatSearch(environment.loop(), operations, query, attempt.getSession(), limits);
  }

  private long getClosedDaysEndMs() {
    return Instant.ofEpochMilli(environment.clock().getWallTimeMs())
        .minus(environment.settings().get(CommonSettings.MAX_LATENESS))
        .truncatedTo(ChronoUnit.DAYS)
        .toEpochMilli();
  }

  /** Removes from checkedHours those of advertisersByHour that it reads with another digest. */
  private Repeats listCopies(
      RepeatRequest request,
      Map<HourDigest, List<Long>> advertisersByHour,
      Set<HourDigest> checkedHours)
      throws InterruptedException {
    long deadlineMs = environment.clock().getMonotonicMs() + WAIT_MS;
    Map<EventIdentity, Event> copies = new LinkedHashMap<>();
    for (List<HourDigest> day :
        Hours.groupByDay(List.copyOf(advertisersByHour.keySet())).values()) {
      TimeRange range = Hours.getEnclosingRange(day);
      Set<Long> advertisers =
          day.stream()
              .flatMap(hour -> advertisersByHour.getOrDefault(hour, List.of()).stream())
              .collect(Collectors.toSet());
      boolean complete =
          runSession(
              request,
              range,
              QueryKind.BACKGROUND,
              (search, hours) -> {
                day.stream().filter(hour -> !hours.contains(hour)).forEach(checkedHours::remove);
                Set<Long> unpaired = new HashSet<>(advertisers);
                boolean isComplete =
                    search.visitPairs(
                        range,
                        advertisers,
                        paired -> {
                          paired.items().forEach(item -> unpaired.remove(item.advertiser()));
                          if (paired.truncated()) {
                            unpaired.clear();
                          }
                          for (Event copy :
                              request.selectCopies(search.fetchEvents(paired.items()))) {
                            copies.put(copy.getIdentity(), copy);
                          }
                          return copies.isEmpty()
                              || (copies.size() < MAX_COPY_COUNT
                                  && environment.clock().getMonotonicMs() < deadlineMs);
                        });
                // Without this, every later statement would search again for the partners of voided
                // copies.
                if (isComplete
                    && !unpaired.isEmpty()
                    && !request.minWatermarkMsByGroup().isEmpty()) {
                  SearchedHours.removeAdvertisers(documents, hours, unpaired);
                }
                return isComplete;
              });
      if (!complete) {
        return new Repeats(List.copyOf(copies.values()), true);
      }
    }
    return new Repeats(List.copyOf(copies.values()), false);
  }

  /** Returns the results of all stored hours of the request, ascending. */
  private List<SearchedHours.Hour> searchChangedHours(RepeatRequest request)
      throws IOException, InterruptedException {
    List<HourDigest> digests =
        runSession(request, request.range(), QueryKind.BILLING, (_, hours) -> hours);
    Map<YearMonth, SearchedHours> months = new HashMap<>();
    Map<Long, SearchedHours.Hour> results = new TreeMap<>();
    List<HourDigest> changedHours = new ArrayList<>();
    for (HourDigest digest : digests) {
      YearMonth month = SearchedHours.getMonth(digest.hourStartMs());
      if (!months.containsKey(month)) {
        months.put(month, SearchedHours.read(documents, month));
      }
      SearchedHours.Hour hour = months.get(month).findHour(digest);
      if (hour == null) {
        changedHours.add(digest);
      } else {
        results.put(digest.hourStartMs(), hour);
      }
    }
    if (!changedHours.isEmpty()) {
      if (!searchPermit.tryAcquire()) {
        throw createSearchingError();
      }
      try {
        for (List<HourDigest> day : Hours.groupByDay(changedHours).values()) {
          runSession(request, Hours.getEnclosingRange(day), QueryKind.BACKGROUND, this::searchHours)
              .forEach(hour -> results.put(hour.digest().hourStartMs(), hour));
        }
      } finally {
        searchPermit.release();
      }
    }
    return List.copyOf(results.values());
  }

  /** Searches hours, which are in one day, and stores their results. */
  private List<SearchedHours.Hour> searchHours(RepeatSearch search, List<HourDigest> hours)
      throws IOException, InterruptedException {
    if (hours.isEmpty()) {
      return List.of();
    }
    List<SearchedHours.Hour> results =
        hours.stream().map(hour -> new SearchedHours.Hour(hour, new TreeSet<>())).toList();
    search.visitPairs(
        Hours.getEnclosingRange(hours),
        null,
        paired -> {
          for (SearchedHours.Hour result : results) {
            Slice hour =
                new Slice(Hours.getHourRange(result.digest().hourStartMs()), null, HashRange.FULL);
            paired.items().stream()
                .filter(event -> paired.truncated() || hour.containsOccurrence(event))
                .forEach(event -> result.advertisers().add(event.advertiser()));
          }
          return true;
        });
    SearchedHours.addHours(documents, results);
    return results;
  }

  /** Runs task on snapshots that are as fresh as request requires, with their digests of range. */
  private <T> T runSession(
      RepeatRequest request, TimeRange range, QueryKind kind, SessionTask<T> task)
      throws InterruptedException {
    ReportQuery query =
        ReportQuery.builder(range.fromMs(), range.toMs())
            .options(new ReportOptions(request.requirement(), false, null, false))
            .build();
    return StatementGate.awaitQuery(
        queries.runQuery(
            query,
            kind,
            attempt ->
                runInBackground(
                    () -> {
                      RepeatSearch search = createSearch(query, attempt);
                      return task.run(
                          search, search.readDigests(range, request.minWatermarkMsByGroup()));
                    })));
  }

  private <T> CompletableFuture<T> runInBackground(Callable<T> task) {
    return SnapshotOperation.runTask(
        environment.loop(),
        runnable -> environment.threads().startThread("repeat-search", runnable),
        task);
  }

  private static ServiceException createSearchingError() {
    return StatementGate.createError("the search for repeated events is still running");
  }
}
