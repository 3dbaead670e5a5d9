package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.query.TimeRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides one advertiser's events between the statements for it alone and those for all
 * advertisers, so that only one of them bills or adjusts each time.
 *
 * @param ownEntries the statements for the advertiser alone that are not replaced
 * @param sharedEntries the statements for all advertisers that are not replaced
 */
record ChainOwnership(List<Entry> ownEntries, List<Entry> sharedEntries) {
  /** A statement, with its range for the advertiser. */
  record Entry(StatementSummary summary, TimeRange range) {
    boolean isOwn() {
      return summary.period().advertiser() != null;
    }

    boolean isPeriodOf(StatementRow adjustment) {
      return adjustment.periodFrom() != null && adjustment.periodFrom().epochMs() == range.fromMs();
    }
  }

  private static final long MAX_ZONE_DIFFERENCE_MS = Duration.ofHours(26).toMillis();

  private static final Comparator<Entry> START_ORDER =
      Comparator.comparingLong(entry -> entry.range().fromMs());

  ChainOwnership excludeStatement(@Nullable String id) {
    Predicate<Entry> isKept = entry -> !entry.summary().id().equals(id);
    return new ChainOwnership(
        ownEntries.stream().filter(isKept).toList(),
        sharedEntries.stream().filter(isKept).toList());
  }

  ChainOwnership addEntry(Entry entry) {
    List<Entry> entries = new ArrayList<>(entry.isOwn() ? ownEntries : sharedEntries);
    entries.add(entry);
    return entry.isOwn()
        ? new ChainOwnership(entries, sharedEntries)
        : new ChainOwnership(ownEntries, entries);
  }

  /** Returns the own entries if period is for all advertisers, and else the shared ones. */
  List<Entry> listOtherKind(StatementPeriod period) {
    return period.advertiser() == null ? ownEntries : sharedEntries;
  }

  /**
   * Returns the part of range that a new statement for all advertisers bills.
   *
   * @param requestedFromMs the requested start, which is after that of range if the preceding
   *     statement left the advertiser to its own chain
   */
  TimeRange limitSharedRange(TimeRange range, long requestedFromMs) {
    TimeRange limited = limitSharedRange(range);
    if (!BilledPeriod.isEmpty(limited)) {
      return limited;
    }
    TimeRange skipped = findSkippedRange(range);
    if (skipped != null) {
      return skipped;
    }
    if (requestedFromMs <= range.fromMs()
        || requestedFromMs >= range.toMs()
        || hasOwnChainEndingJustBefore(requestedFromMs)) {
      return limited;
    }
    TimeRange resumed = limitSharedRange(new TimeRange(requestedFromMs, range.toMs()));
    return BilledPeriod.isEmpty(resumed) ? limited : resumed;
  }

  /**
   * Returns whether a statement for all advertisers has left times of range to an own chain, and
   * its chain has since billed later ones. Only the own chain can bill those times.
   */
  boolean hasSharedChainSkipped(TimeRange range) {
    return !BilledPeriod.isEmpty(range)
        && sharedEntries.stream()
            .map(shared -> shared.summary().period())
            .anyMatch(
                period ->
                    BilledPeriod.hasCommonInstant(
                        new TimeRange(period.from().epochMs(), period.to().epochMs()), range))
        && sortNonEmpty(sharedEntries.stream()).stream()
            .anyMatch(shared -> shared.range().fromMs() > range.fromMs());
  }

  /** Such a chain may have reached the same date in another zone, so it has not ended. */
  private boolean hasOwnChainEndingJustBefore(long timeMs) {
    return ownEntries.stream()
        .filter(own -> !BilledPeriod.isEmpty(own.range()) && isLast(own))
        .mapToLong(own -> timeMs - own.range().toMs())
        .anyMatch(gapMs -> gapMs > 0 && gapMs <= MAX_ZONE_DIFFERENCE_MS);
  }

  /** A chain of the advertiser's own that has reached the start of range takes all later times. */
  private TimeRange limitSharedRange(TimeRange range) {
    return endAtOwnEntry(
        range,
        own ->
            own.range().toMs() > range.fromMs()
                || (own.range().toMs() == range.fromMs() && isLast(own) && !isBlocked(own)));
  }

  /**
   * Returns the first part of range that an own statement left to a statement for all advertisers
   * which is now replaced. No own chain can bill it, because that own statement has passed it.
   */
  private @Nullable TimeRange findSkippedRange(TimeRange range) {
    Map<String, Long> endMsById = new HashMap<>();
    ownEntries.forEach(own -> endMsById.put(own.summary().id(), own.range().toMs()));
    return ownEntries.stream()
        .map(
            own -> {
              StatementPeriod period = own.summary().period();
              long fromMs = endMsById.getOrDefault(period.previous(), period.from().epochMs());
              return new TimeRange(fromMs, own.range().fromMs());
            })
        .filter(skipped -> BilledPeriod.hasCommonInstant(skipped, range))
        .map(skipped -> new TimeRange(Math.max(skipped.fromMs(), range.fromMs()), range.toMs()))
        .map(rest -> endAtOwnEntry(rest, own -> own.range().toMs() > rest.fromMs()))
        .filter(rest -> !BilledPeriod.isEmpty(rest))
        .min(Comparator.comparingLong(TimeRange::fromMs))
        .orElse(null);
  }

  /** Returns the part of range before every nonempty own entry that isSelected accepts. */
  private TimeRange endAtOwnEntry(TimeRange range, Predicate<Entry> isSelected) {
    long toMs =
        ownEntries.stream()
            .filter(own -> !BilledPeriod.isEmpty(own.range()))
            .filter(isSelected)
            .mapToLong(own -> own.range().fromMs())
            .reduce(range.toMs(), Math::min);
    return new TimeRange(range.fromMs(), Math.max(range.fromMs(), toMs));
  }

  /** Returns the first part of range that no statement for all advertisers bills. */
  TimeRange limitOwnRange(TimeRange range) {
    long fromMs = range.fromMs();
    long toMs = range.toMs();
    for (Entry entry : sortNonEmpty(sharedEntries.stream())) {
      if (entry.range().containsTime(fromMs)) {
        fromMs = entry.range().toMs();
      } else if (entry.range().fromMs() > fromMs) {
        toMs = Math.min(toMs, entry.range().fromMs());
      }
    }
    return new TimeRange(fromMs, Math.max(fromMs, toMs));
  }

  /**
   * Returns the entries that share times with one of the other kind. Releases before 0.3.0 created
   * such statements.
   */
  List<Entry> listOverlappingEntries() {
    return Stream.concat(ownEntries.stream(), sharedEntries.stream())
        .filter(
            entry ->
                listOtherKind(entry.summary().period()).stream()
                    .anyMatch(other -> BilledPeriod.hasCommonInstant(entry.range(), other.range())))
        .toList();
  }

  /**
   * Returns the ids of the statements that leave the advertiser's adjustments to statements of the
   * other kind, which bill the same times. The chain that counted those times last keeps them,
   * because it has billed every change that the other one has.
   *
   * @param overlapping the result of {@link #listOverlappingEntries}, ordered by when a release
   *     before 0.3.0 last counted each entry's chain
   * @param remaining those of overlapping that no later release has replaced. A replacement cedes
   *     no further statement, because that statement's chain may have billed adjustments since.
   */
  static Set<String> findExcludedStatements(List<Entry> overlapping, List<Entry> remaining) {
    List<Entry> adjusting = new ArrayList<>(sortNonEmpty(overlapping.stream()));
    for (Entry entry : overlapping) {
      if (isCoveredByOtherKind(entry, adjusting)) {
        adjusting.remove(entry);
      }
    }
    adjusting.retainAll(remaining);
    Set<String> excludedIds = new HashSet<>();
    for (Entry entry : remaining) {
      if (!adjusting.contains(entry) && isCoveredByOtherKind(entry, adjusting)) {
        excludedIds.add(entry.summary().id());
      }
    }
    return excludedIds;
  }

  /** Returns false if the chain of own has moved on, and so can never bill the times it skipped. */
  private boolean isLast(Entry own) {
    return ownEntries.stream()
        .filter(other -> own.summary().id().equals(other.summary().period().previous()))
        .allMatch(successor -> successor.range().toMs() == own.range().toMs() && isLast(successor));
  }

  /** Returns whether another own chain starts at the requested end of own, so none can follow. */
  private boolean isBlocked(Entry own) {
    long requestedToMs = own.summary().period().to().epochMs();
    return ownEntries.stream().anyMatch(other -> other.range().containsTime(requestedToMs));
  }

  /** Returns whether all times of entry are in covering, which is in start order. */
  private static boolean isCoveredByOtherKind(Entry entry, List<Entry> covering) {
    long coveredUntilMs = entry.range().fromMs();
    for (Entry other : covering) {
      if (other.isOwn() != entry.isOwn() && other.range().containsTime(coveredUntilMs)) {
        coveredUntilMs = other.range().toMs();
      }
    }
    return coveredUntilMs >= entry.range().toMs();
  }

  private static List<Entry> sortNonEmpty(Stream<Entry> entries) {
    return entries
        .filter(entry -> !BilledPeriod.isEmpty(entry.range()))
        .sorted(START_ORDER)
        .toList();
  }
}
