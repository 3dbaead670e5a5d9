package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The statements that existed at one time, and the rules for adding one. Methods may block. */
public final class StatementIndex {
  /** More than twice the largest difference between an advertiser's bound and its period's. */
  private static final long MAX_BOUND_DISTANCE_MS = Duration.ofDays(4).toMillis();

  private final StatementStore store;
  private final Map<String, StatementSummary> summariesById;

  StatementIndex(StatementStore store, Map<String, StatementSummary> summariesById) {
    this.store = store;
    this.summariesById = summariesById;
  }

  /** Returns all statements, by the period's start and then in order of creation. */
  public List<StatementSummary> listSummaries() {
    return summariesById.values().stream()
        .sorted(Comparator.comparingLong(summary -> summary.period().from().epochMs()))
        .toList();
  }

  StatementSummary getSummary(String id) {
    StatementSummary summary = summariesById.get(id);
    if (summary == null) {
      throw StatementStore.createNotFoundError(id);
    }
    return summary;
  }

  /** Returns the chain that ends with lastId, which is empty for null. */
  StatementChain readChain(@Nullable String lastId) throws IOException, InterruptedException {
    List<Statement> statements = new ArrayList<>();
    for (String id = lastId; id != null; id = getSummary(id).period().previous()) {
      statements.add(store.readStatement(getSummary(id)));
    }
    return new StatementChain(lastId, statements.reversed());
  }

  /** Returns the chain that request continues. A replacement keeps the replaced one's previous. */
  StatementChain readPrecedingChain(StatementRequest request)
      throws IOException, InterruptedException {
    String previous = request.getPrevious();
    String replaces = request.getReplaces();
    if (replaces == null) {
      return readChain(previous);
    }
    StatementPeriod replaced = getSummary(replaces).period();
    if (!Objects.equals(replaced.advertiser(), request.getAdvertiser())
        || (previous != null
            && replaced.previous() != null
            && !previous.equals(replaced.previous()))) {
      throw ServiceException.invalidRequest(
          "invalid_replaces",
          "The replaced statement has advertiser=%s and previous=%s, but the request has advertiser=%s and previous=%s"
              .formatted(
                  replaced.advertiser(), replaced.previous(), request.getAdvertiser(), previous));
    }
    return readChain(previous == null ? replaced.previous() : previous);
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

  /** Returns the last statement of each chain, latest end first. */
  List<StatementSummary> listChainEnds() {
    Set<String> continuedIds =
        streamCurrent()
            .flatMap(summary -> Stream.ofNullable(summary.period().previous()))
            .collect(Collectors.toSet());
    return streamCurrent()
        .filter(summary -> !continuedIds.contains(summary.id()))
        .sorted(Comparator.comparingLong(summary -> -summary.period().to().epochMs()))
        .toList();
  }

  /** Throws unless a statement with terms can follow chain without billing an amount twice. */
  void checkSuccessor(PeriodTerms terms, StatementChain chain)
      throws IOException, InterruptedException {
    StatementPeriod period = terms.period();
    BilledPeriod billed = terms.toBilledPeriod();
    List<BilledPeriod> ownPeriods = new ArrayList<>(chain.listPeriods());
    checkNotReplaced("previous", period.previous());
    checkNotReplaced("replaces", period.replaces());
    if (period.replaces() != null) {
      ownPeriods.add(readPeriod(getSummary(period.replaces())));
      if (!ownPeriods.getLast().overlaps(billed)) {
        throw ServiceException.invalidRequest(
            "invalid_replaces",
            "The period does not overlap that of replaces=" + period.replaces());
      }
    }
    for (StatementSummary summary : streamCurrent().toList()) {
      StatementPeriod other = summary.period();
      if (!Objects.equals(other.advertiser(), period.advertiser())
          || summary.id().equals(period.replaces())) {
        continue;
      }
      if (other.previous() != null && other.previous().equals(period.replaces())) {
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

  /** Returns the overlaps of terms where one statement is for all advertisers and one is not. */
  List<StatementNotes.Overlap> listOverlaps(PeriodTerms terms)
      throws IOException, InterruptedException {
    StatementPeriod period = terms.period();
    BilledPeriod billed = terms.toBilledPeriod();
    List<StatementNotes.Overlap> overlaps = new ArrayList<>();
    for (StatementSummary summary : streamCurrent().toList()) {
      StatementPeriod other = summary.period();
      if ((period.advertiser() == null) == (other.advertiser() == null)
          || areDistant(period, other)) {
        continue;
      }
      long advertiser =
          Objects.requireNonNull(
              period.advertiser() == null ? other.advertiser() : period.advertiser());
      if (billed
          .selectAdvertiser(advertiser)
          .overlaps(readPeriod(summary).selectAdvertiser(advertiser))) {
        overlaps.add(new StatementNotes.Overlap(advertiser, summary.id()));
      }
    }
    return overlaps;
  }

  /** Returns true only if the periods cannot overlap, whatever their advertisers' bounds are. */
  private static boolean areDistant(StatementPeriod left, StatementPeriod right) {
    return right.from().epochMs() - left.to().epochMs() > MAX_BOUND_DISTANCE_MS
        || left.from().epochMs() - right.to().epochMs() > MAX_BOUND_DISTANCE_MS;
  }

  private BilledPeriod readPeriod(StatementSummary summary)
      throws IOException, InterruptedException {
    return store.readStatement(summary).getTerms().toBilledPeriod();
  }

  private Stream<StatementSummary> streamCurrent() {
    return summariesById.values().stream().filter(summary -> summary.replacedBy() == null);
  }

  private void checkNotReplaced(String field, @Nullable String id) {
    String replacedBy = id == null ? null : getSummary(id).replacedBy();
    if (replacedBy != null) {
      throw createConflict("%s=%s has been replaced by id=%s".formatted(field, id, replacedBy));
    }
  }

  private static ServiceException createConflict(String detail) {
    return new ServiceException(ErrorCategory.CONFLICT, "statement_conflict", detail);
  }
}
