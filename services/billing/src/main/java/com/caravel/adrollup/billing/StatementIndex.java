package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.result.Timestamp;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statements that existed at one time, and the rules for adding one. Not thread-safe; methods
 * may block.
 */
public final class StatementIndex {
  /** More than twice the largest difference between an advertiser's bound and its period's. */
  private static final long MAX_BOUND_DISTANCE_MS = Duration.ofDays(4).toMillis();

  private final StatementSource store;
  private final Map<String, StatementSummary> summariesById;
  private @Nullable StoredOverlaps storedOverlaps;

  StatementIndex(StatementSource store, Map<String, StatementSummary> summariesById) {
    this.store = store;
    this.summariesById = summariesById;
  }

  /** Returns all statements, by the period's start and then in order of creation. */
  public List<StatementSummary> listSummaries() {
    return summariesById.values().stream()
        .sorted(Comparator.comparingLong(summary -> summary.period().from().epochMs()))
        .toList();
  }

  boolean hasStatement(String id) {
    return summariesById.containsKey(id);
  }

  /**
   * Returns the id of a statement that bills times of terms or, failing that, continues or replaces
   * a statement that terms refer to. Returns null if there is none.
   */
  @Nullable String findConflictingId(PeriodTerms terms) throws IOException, InterruptedException {
    BilledPeriod billed = terms.toBilledPeriod();
    for (StatementSummary summary : streamCurrent().toList()) {
      BilledPeriod other = readPeriod(summary);
      Long advertiser = billed.advertiser() == null ? other.advertiser() : billed.advertiser();
      if (advertiser == null
          ? other.overlaps(billed)
          : other.coversAdvertiser(advertiser)
              && BilledPeriod.hasCommonInstant(
                  billed.getRange(advertiser), other.getRange(advertiser))) {
        return summary.id();
      }
    }
    return Stream.of(terms.period().replaces(), terms.period().previous())
        .flatMap(id -> Stream.ofNullable(summariesById.get(id)))
        .flatMap(
            referenced ->
                Stream.concat(
                    Stream.ofNullable(referenced.replacedBy()),
                    streamCurrent()
                        .filter(summary -> referenced.id().equals(summary.period().previous()))
                        .map(StatementSummary::id)))
        .findFirst()
        .orElse(null);
  }

  StatementSummary getSummary(String id) {
    StatementSummary summary = summariesById.get(id);
    if (summary == null) {
      throw StatementStore.createNotFoundError(id);
    }
    return summary;
  }

  PeriodTerms readTerms(String id) throws IOException, InterruptedException {
    return store.readStatement(getSummary(id)).getTerms();
  }

  /** Returns the chain that ends with lastId, which is empty for null. */
  StatementChain readChain(@Nullable String lastId) throws IOException, InterruptedException {
    if (storedOverlaps == null) {
      storedOverlaps = readStoredOverlaps(null);
    }
    return readChain(lastId, storedOverlaps);
  }

  private StatementChain readChain(@Nullable String lastId, StoredOverlaps overlaps)
      throws IOException, InterruptedException {
    String lostId = findLostPredecessor(lastId);
    if (lostId != null) {
      throw createLostPredecessorError(lostId);
    }
    List<Statement> statements = new ArrayList<>();
    List<Set<Long>> excludedAdvertisers = new ArrayList<>();
    List<List<ForeignChanges>> foreignChanges = new ArrayList<>();
    for (String id = lastId; id != null; id = getSummary(id).period().previous()) {
      statements.add(store.readStatement(getSummary(id)));
      excludedAdvertisers.add(overlaps.listExcludedAdvertisers(id));
      foreignChanges.add(overlaps.listForeignChanges(id));
    }
    return new StatementChain(
        lastId, statements.reversed(), excludedAdvertisers.reversed(), foreignChanges.reversed());
  }

  /**
   * Returns the chain that request continues. A replacement keeps the replaced one's previous.
   *
   * @throws ServiceException {@code data_expired} if a replacement needs events that settings
   *     delete
   */
  StatementChain readPrecedingChain(StatementRequest request, Settings settings)
      throws IOException, InterruptedException {
    String previous = request.getPrevious();
    String replaces = request.getReplaces();
    if (replaces == null) {
      return readChain(previous);
    }
    StatementPeriod replaced = getSummary(replaces).period();
    String lostId = findLostPredecessor(replaces);
    if (lostId != null && previous == null) {
      throw createLostPredecessorError(lostId);
    }
    if (!Objects.equals(replaced.advertiser(), request.getAdvertiser())
        || (previous != null
            && lostId == null
            && replaced.previous() != null
            && !previous.equals(replaced.previous()))) {
      throw ServiceException.invalidRequest(
          "invalid_replaces",
          "The replaced statement has advertiser=%s and previous=%s, but the request has advertiser=%s and previous=%s"
              .formatted(
                  replaced.advertiser(), replaced.previous(), request.getAdvertiser(), previous));
    }
    StoredOverlaps overlaps = readStoredOverlaps(replaces);
    readStoredOverlaps(null).checkReplacement(replaces, overlaps, settings);
    overlaps.checkVersion1Replacement(store, summariesById, getSummary(replaces));
    return readChain(previous == null ? replaced.previous() : previous, overlaps);
  }

  /** Returns the statements that are not replaced and that a request for period may repeat. */
  List<StatementSummary> listWithPeriod(StatementPeriod period) {
    return streamCurrent()
        .filter(
            summary -> {
              StatementPeriod other = summary.period();
              return Objects.equals(other.advertiser(), period.advertiser())
                  && other.from().equals(period.from())
                  && other.to().equals(period.to())
                  && Objects.equals(other.previous(), period.previous())
                  && (period.replaces() == null || period.replaces().equals(other.replaces()));
            })
        .toList();
  }

  /**
   * Returns the valid statements whose previous is lost. {@link #readChains} omits their chains.
   */
  List<StatementSummary> listOrphans() {
    return streamCurrent()
        .filter(
            summary ->
                summary.period().previous() != null && !hasStatement(summary.period().previous()))
        .toList();
  }

  /** Returns the chains that cover advertiser, or all for null. */
  List<StatementChain> readChains(@Nullable Long advertiser)
      throws IOException, InterruptedException {
    Set<String> continuedIds =
        streamCurrent()
            .flatMap(summary -> Stream.ofNullable(summary.period().previous()))
            .collect(Collectors.toSet());
    List<StatementSummary> chainEnds =
        streamCurrent()
            .filter(summary -> !continuedIds.contains(summary.id()))
            .filter(summary -> findLostPredecessor(summary.id()) == null)
            .filter(summary -> advertiser == null || summary.period().coversAdvertiser(advertiser))
            .sorted(Comparator.comparingLong(summary -> -summary.period().to().epochMs()))
            .toList();
    List<StatementChain> chains = new ArrayList<>();
    Map<Optional<Long>, List<BilledPeriod>> periodsByAdvertiser = new HashMap<>();
    for (StatementSummary last : chainEnds) {
      StatementChain chain = readChain(last.id());
      List<BilledPeriod> laterPeriods =
          periodsByAdvertiser.computeIfAbsent(
              Optional.ofNullable(last.period().advertiser()), _ -> new ArrayList<>());
      // Format version 1 allowed overlaps. Such a chain is an unused alternative.
      if (laterPeriods.stream().noneMatch(chain.listPeriods().getLast()::overlaps)) {
        laterPeriods.addAll(chain.listPeriods());
        chains.add(chain);
      }
    }
    return chains;
  }

  /**
   * Returns requested without the times that belong to statements of the other kind: those for all
   * advertisers if it is for one, and the reverse.
   *
   * @param startMsByZone gives the requested start in a time zone
   * @throws ServiceException CONFLICT if that leaves nothing of a new chain for one advertiser
   */
  PeriodTerms excludeOtherChains(PeriodTerms requested, ToLongFunction<String> startMsByZone)
      throws IOException, InterruptedException {
    StatementPeriod period = requested.period();
    BilledPeriod billed = requested.toBilledPeriod();
    List<StatementSummary> repeated = listWithPeriod(period);
    SortedMap<Long, TimeRange> ranges = new TreeMap<>(billed.rangesByAdvertiser());
    for (var entry : readOwnership(period.advertiser()).entrySet()) {
      long advertiser = entry.getKey();
      TimeRange range = billed.getRange(advertiser);
      TimeRange limited =
          period.advertiser() == null
              ? entry
                  .getValue()
                  .limitSharedRange(
                      range, startMsByZone.applyAsLong(requested.getBounds(advertiser).timeZone()))
              : entry.getValue().limitOwnRange(range);
      if (limited.equals(range)) {
        continue;
      } else if (!repeated.isEmpty()) {
        // Statements that were created since must not change the result of a repeated request.
        limited = readPeriod(repeated.getLast()).getRange(advertiser);
      } else if (BilledPeriod.isEmpty(limited)
          && period.advertiser() != null
          && period.previous() == null
          && period.replaces() == null) {
        checkNoOtherKind(requested);
      }
      ranges.put(advertiser, limited);
    }
    return requested.withRanges(
        new BilledPeriod(period.advertiser(), billed.defaultRange(), ranges));
  }

  /** Throws if the replacement of an own statement gives up times that no chain could bill. */
  private void checkSkippedTimesKept(
      StatementPeriod period, BilledPeriod replaced, BilledPeriod replacement)
      throws IOException, InterruptedException {
    Long advertiser = period.advertiser();
    if (advertiser == null || period.previous() != null) {
      return;
    }
    TimeRange former = replaced.getRange(advertiser);
    long fromMs = Math.min(former.toMs(), replacement.getRange(advertiser).fromMs());
    ChainOwnership ownership = readOwnership(advertiser).get(advertiser);
    if (ownership != null
        && fromMs > former.fromMs()
        && ownership.hasSharedChainSkipped(new TimeRange(former.fromMs(), fromMs))) {
      throw createConflict(
          "The chain for all advertisers has left the first times of replaces=%s to it; keep its from"
              .formatted(period.replaces()));
    }
  }

  /** Throws unless a statement with terms can follow chain without billing an amount twice. */
  void checkSuccessor(PeriodTerms terms, StatementChain chain)
      throws IOException, InterruptedException {
    StatementPeriod period = terms.period();
    BilledPeriod billed = terms.toBilledPeriod();
    List<BilledPeriod> ownPeriods = new ArrayList<>(chain.listPeriods());
    checkNotReplaced("previous", period.previous());
    checkNotReplaced("replaces", period.replaces());
    checkNoOtherKind(terms);
    if (period.replaces() != null) {
      StatementSummary replaced = getSummary(period.replaces());
      ownPeriods.add(readPeriod(replaced));
      // Such a statement overlaps nothing. Its previous fixes the start of the replacement.
      boolean hasOnlyAdjustments =
          replaced.period().previous() != null
              && BilledPeriod.isEmpty(ownPeriods.getLast().defaultRange());
      if (!hasOnlyAdjustments && !ownPeriods.getLast().overlaps(billed)) {
        throw ServiceException.invalidRequest(
            "invalid_replaces",
            "The period does not overlap that of replaces=" + period.replaces());
      }
      checkSkippedTimesKept(period, ownPeriods.getLast(), billed);
    }
    for (StatementSummary summary : streamCurrent().toList()) {
      StatementPeriod other = summary.period();
      if (!Objects.equals(other.advertiser(), period.advertiser())
          || summary.id().equals(period.replaces())) {
        continue;
      }
      if (other.previous() != null
          && other.previous().equals(period.replaces())
          && findLostPredecessor(period.replaces()) == null) {
        throw createConflict(
            "replaces=%s is not the last statement of its chain: id=%s follows it"
                .formatted(period.replaces(), summary.id()));
      }
      if (areDistant(period, other)) {
        continue;
      }
      BilledPeriod otherBilled = readPeriod(summary);
      // Format version 1 allowed overlaps. One that overlaps this chain is an unused alternative.
      boolean isAlternative =
          summary.createdAt() == null && ownPeriods.stream().anyMatch(otherBilled::overlaps);
      boolean hasSamePrevious =
          other.previous() != null && other.previous().equals(period.previous());
      if (!isAlternative && (hasSamePrevious || otherBilled.overlaps(billed))) {
        throw createConflict(
            "The statement with id=%s already bills from=%s to=%s. Continue its chain with previous, or name the chain's last statement in replaces."
                .formatted(summary.id(), other.from(), other.to()));
      }
    }
  }

  /** Returns the statements for whose sake {@link #excludeOtherChains} returned available. */
  List<StatementNotes.Overlap> listOverlaps(PeriodTerms requested, PeriodTerms available)
      throws IOException, InterruptedException {
    StatementPeriod period = requested.period();
    BilledPeriod billed = requested.toBilledPeriod();
    BilledPeriod limited = available.toBilledPeriod();
    List<StatementNotes.Overlap> overlaps = new ArrayList<>();
    for (var ownership : readOwnership(period.advertiser()).entrySet()) {
      long advertiser = ownership.getKey();
      TimeRange range = billed.getRange(advertiser);
      if (range.equals(limited.getRange(advertiser))) {
        continue;
      }
      List<ChainOwnership.Entry> entries = ownership.getValue().listOtherKind(period);
      List<ChainOwnership.Entry> overlapping =
          entries.stream()
              .filter(entry -> BilledPeriod.hasCommonInstant(range, entry.range()))
              .filter(entry -> entry.summary().period().to().epochMs() > period.from().epochMs())
              .toList();
      // A successor of the last statement may have yet to bill the times.
      (overlapping.isEmpty() ? entries.reversed().stream().limit(1) : overlapping.stream())
          .forEach(
              entry -> overlaps.add(new StatementNotes.Overlap(advertiser, entry.summary().id())));
    }
    return overlaps;
  }

  /** Throws if terms overlap a statement where one is for all advertisers and one is not. */
  private void checkNoOtherKind(PeriodTerms terms) throws IOException, InterruptedException {
    BilledPeriod billed = terms.toBilledPeriod();
    for (var ownership : readOwnership(billed.advertiser()).entrySet()) {
      long advertiser = ownership.getKey();
      for (ChainOwnership.Entry entry : ownership.getValue().listOtherKind(terms.period())) {
        if (BilledPeriod.hasCommonInstant(billed.getRange(advertiser), entry.range())) {
          throw createConflict(
              "The statement with id=%s already bills advertiser=%d from=%s to=%s"
                  .formatted(
                      entry.summary().id(),
                      advertiser,
                      new Timestamp(entry.range().fromMs()),
                      new Timestamp(entry.range().toMs())));
        }
      }
    }
  }

  /** Returns the ownership of advertiser or, for null, of each that has statements of its own. */
  private Map<Long, ChainOwnership> readOwnership(@Nullable Long advertiser)
      throws IOException, InterruptedException {
    Map<Long, List<StatementSummary>> ownSummaries = new TreeMap<>();
    List<StatementSummary> sharedSummaries = new ArrayList<>();
    if (advertiser != null) {
      ownSummaries.put(advertiser, new ArrayList<>());
    }
    for (StatementSummary summary : streamCurrent().toList()) {
      Long other = summary.period().advertiser();
      if (other == null) {
        sharedSummaries.add(summary);
      } else if (advertiser == null || advertiser.equals(other)) {
        ownSummaries.computeIfAbsent(other, _ -> new ArrayList<>()).add(summary);
      }
    }
    Map<Long, ChainOwnership> ownership = new TreeMap<>();
    for (var entry : ownSummaries.entrySet()) {
      ownership.put(
          entry.getKey(),
          new ChainOwnership(
              readEntries(entry.getValue(), entry.getKey()),
              readEntries(sharedSummaries, entry.getKey())));
    }
    return ownership;
  }

  private List<ChainOwnership.Entry> readEntries(List<StatementSummary> summaries, long advertiser)
      throws IOException, InterruptedException {
    List<ChainOwnership.Entry> entries = new ArrayList<>();
    for (StatementSummary summary : summaries) {
      entries.add(new ChainOwnership.Entry(summary, readPeriod(summary).getRange(advertiser)));
    }
    return entries;
  }

  private StoredOverlaps readStoredOverlaps(@Nullable String replacedId)
      throws IOException, InterruptedException {
    return streamCurrent().allMatch(summary -> summary.period().advertiser() != null)
        ? StoredOverlaps.NONE
        : StoredOverlaps.readOverlaps(store, summariesById, readOwnership(null), replacedId);
  }

  /** Returns true only if the periods cannot overlap, whatever their advertisers' bounds are. */
  private static boolean areDistant(StatementPeriod left, StatementPeriod right) {
    return right.from().epochMs() - left.to().epochMs() > MAX_BOUND_DISTANCE_MS
        || left.from().epochMs() - right.to().epochMs() > MAX_BOUND_DISTANCE_MS;
  }

  private BilledPeriod readPeriod(StatementSummary summary)
      throws IOException, InterruptedException {
    return store.readPeriod(summary);
  }

  private Stream<StatementSummary> streamCurrent() {
    return summariesById.values().stream().filter(summary -> summary.replacedBy() == null);
  }

  /** Returns the id of the statement before id in its chain that a takeover has lost, or null. */
  private @Nullable String findLostPredecessor(@Nullable String id) {
    StatementSummary summary = summariesById.get(id);
    String previous = null;
    while (summary != null) {
      previous = summary.period().previous();
      summary = summariesById.get(previous);
    }
    return previous;
  }

  private static ServiceException createLostPredecessorError(String lostId) {
    return createConflict(
        "The chain's statement with id=%s is lost. Create it again. If its id then differs, replace its successor, with the new id as previous."
            .formatted(lostId));
  }

  private void checkNotReplaced(String field, @Nullable String id) {
    String replacedBy = id == null ? null : getSummary(id).replacedBy();
    if (replacedBy != null) {
      throw createConflict("%s=%s has been replaced by id=%s".formatted(field, id, replacedBy));
    }
  }

  static ServiceException createConflict(String detail) {
    return new ServiceException(ErrorCategory.CONFLICT, "statement_conflict", detail);
  }
}
