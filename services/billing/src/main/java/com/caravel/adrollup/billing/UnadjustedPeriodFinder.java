package com.caravel.adrollup.billing;

import com.caravel.adrollup.billing.StatementNotes.UnadjustedPeriod;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.RetentionState;
import com.caravel.adrollup.model.settings.Settings;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the billed ranges that no recount includes, and that can have unbilled changes. */
final class UnadjustedPeriodFinder {
  private final List<BilledPeriod> periods;
  private final RetentionFloors floors;
  private final List<BilledPeriod> counted;
  private final List<BilledPeriod> countedBeforeCheckedExpiries;
  private final Set<UnadjustedPeriod> unadjustedPeriods = new LinkedHashSet<>();

  /** next is the period of the successor of chain. */
  UnadjustedPeriodFinder(StatementChain chain, BilledPeriod next, Settings settings) {
    periods = chain.listAdjustedPeriods();
    floors = RetentionFloors.of(settings);
    counted = chain.listCountedPeriods(next, floors);
    RetentionState.Floors unchecked = RetentionState.read(settings).uncheckedFloors();
    countedBeforeCheckedExpiries =
        chain.listCountedPeriods(
            next, new RetentionFloors(unchecked.rawMs(), unchecked.rollupMs()));
  }

  List<UnadjustedPeriod> findPeriods() {
    for (int index = 0; index < periods.size(); index++) {
      BilledPeriod period = periods.get(index);
      addRange(index, period.advertiser());
      if (period.advertiser() == null) {
        for (long advertiser : period.rangesByAdvertiser().keySet()) {
          addRange(index, advertiser);
        }
      }
    }
    return List.copyOf(unadjustedPeriods);
  }

  private void addRange(int index, @Nullable Long advertiser) {
    TimeRange range = periods.get(index).selectRange(advertiser);
    if (BilledPeriod.isEmpty(range)
        || unadjustedPeriods.contains(UnadjustedPeriod.of(null, range))
        || isCounted(counted, index, advertiser)) {
      return;
    }
    // A range before the raw floor cannot change, and a checked expiry has left it fully billed.
    // expired_before covers those that start before the rollup floor.
    if (range.toMs() > floors.rawFloorMs()
        || (range.fromMs() >= floors.rollupFloorMs()
            && !isCounted(countedBeforeCheckedExpiries, index, advertiser))) {
      unadjustedPeriods.add(UnadjustedPeriod.of(advertiser, range));
    }
  }

  private boolean isCounted(List<BilledPeriod> recounts, int index, @Nullable Long advertiser) {
    long fromMs = periods.get(index).selectRange(advertiser).fromMs();
    return recounts.subList(index, recounts.size()).stream()
        .anyMatch(recount -> recount.selectRange(advertiser).containsTime(fromMs));
  }
}
