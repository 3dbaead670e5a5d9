package com.caravel.adrollup.reconcile.repeats;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.query.TimeRange;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * The events among which to list copies, and how fresh they must be.
 *
 * @param rangesByAdvertiser gives the parts of range that matter for an advertiser
 * @param isAccepted selects the copies that are left out
 * @param retainedFromMs also leaves out the copies that the events from this time on suffice to
 *     detect
 */
public record RepeatRequest(
    TimeRange range,
    LongFunction<List<TimeRange>> rangesByAdvertiser,
    CompletenessRequirement requirement,
    Map<String, Long> minWatermarkMsByGroup,
    Predicate<SavedEvent> isAccepted,
    long retainedFromMs) {
  public RepeatRequest(
      TimeRange range,
      LongFunction<List<TimeRange>> rangesByAdvertiser,
      CompletenessRequirement requirement,
      Map<String, Long> minWatermarkMsByGroup) {
    this(range, rangesByAdvertiser, requirement, minWatermarkMsByGroup, _ -> false, Long.MAX_VALUE);
  }

  RepeatRequest withRange(TimeRange newRange) {
    return new RepeatRequest(
        newRange,
        rangesByAdvertiser,
        requirement,
        minWatermarkMsByGroup,
        isAccepted,
        retainedFromMs);
  }

  /** Returns the copies among related that this request lists. */
  List<Event> selectCopies(Collection<SavedEvent> related) {
    Set<SavedEvent> detectableCopies =
        new HashSet<>(
            RepeatRule.selectCopies(
                related.stream()
                    .filter(saved -> saved.event().eventTimeMs() >= retainedFromMs)
                    .toList()));
    return RepeatRule.selectCopies(related).stream()
        .filter(saved -> !detectableCopies.contains(saved) && !isAccepted.test(saved))
        .map(SavedEvent::event)
        .filter(
            copy ->
                overlapsRange(
                    copy.advertiser(), new TimeRange(copy.eventTimeMs(), copy.eventTimeMs() + 1)))
        .toList();
  }

  boolean overlapsRange(long advertiser, TimeRange other) {
    return rangesByAdvertiser.apply(advertiser).stream()
        .anyMatch(own -> own.fromMs() < other.toMs() && other.fromMs() < own.toMs());
  }
}
