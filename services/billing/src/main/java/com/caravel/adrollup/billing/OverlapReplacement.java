package com.caravel.adrollup.billing;

import com.caravel.adrollup.billing.AdvertiserOverlaps.Count;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;

/**
 * The effect on one advertiser's overlaps of replacing a statement of a release before 0.3.0.
 *
 * @param settings the source of the retention floors and the purged advertisers
 */
record OverlapReplacement(
    String replacedId, AdvertiserOverlaps before, AdvertiserOverlaps after, Settings settings) {
  /** Throws {@code data_expired} if the chains need deleted events to bill each change once. */
  void checkAmountsKnown() {
    for (Count original : before.counts()) {
      Count count = after.findCount(original.getId()).orElse(null);
      if (count == null) {
        checkCancelledRows(original);
        continue;
      }
      if (count.timeMs() != original.timeMs()) {
        checkCancelledAdjustments(count);
      }
      checkRawRows(count);
    }
  }

  /** The other chain takes the overlap, so it must recount unless it has billed every change. */
  private void checkCancelledRows(Count replaced) {
    for (Count other : before.listOverlapping(replaced)) {
      boolean isComplete =
          before.adjustsOverlap(other, replaced) && other.timeMs() >= replaced.timeMs();
      if (isPurged() || !(isComplete || isCountable(other))) {
        throw createError(other);
      }
    }
  }

  /** Without a recount of both periods, the adjustments can only move to the replacement. */
  private void checkCancelledAdjustments(Count count) {
    for (Count other : after.listOverlapping(count)) {
      boolean isBilledOnlyByReplacement =
          other.timeMs() <= count.timeMs()
              && (after.adjustsOverlap(count, other) || (isDeleted(count) && isDeleted(other)));
      if (!isBilledOnlyByReplacement && !(isCountable(count) && isCountable(other))) {
        throw createError(other);
      }
    }
  }

  /** No statement has stored the sums for a time of saving that the replacement introduces. */
  private void checkRawRows(Count count) {
    for (ForeignChanges changes : after.listForeignChanges(count.getId())) {
      if (!isDeleted(count)
          && changes.range().fromMs() < RetentionFloors.of(settings).rawFloorMs()
          && before.listForeignChanges(count.getId()).stream().noneMatch(changes::hasSameBounds)) {
        throw createError(count);
      }
    }
  }

  private boolean isCountable(Count count) {
    RetentionFloors floors = RetentionFloors.of(settings);
    return !isPurged()
        && floors.isReadable(count.getRange().fromMs())
        && floors.isReadable(count.getRange().toMs());
  }

  private boolean isDeleted(Count count) {
    return isPurged() || count.getRange().fromMs() < settings.get(RetentionSettings.ROLLUP_FLOOR);
  }

  private boolean isPurged() {
    return settings.get(RetentionSettings.PURGED_ADVERTISERS).contains(before.advertiser());
  }

  private ServiceException createError(Count overlapping) {
    return ServiceException.invalidRequest(
        "data_expired",
        "A release before 0.3.0 billed advertiser=%d in two chains during the period of statement id=%s. Events of the overlapping periods have expired or been purged, so replaces=%s could bill an amount twice or omit it. Continue the chain with previous instead."
            .formatted(before.advertiser(), overlapping.getId(), replacedId));
  }
}
