package com.caravel.adrollup.serving.shard;

import com.caravel.adrollup.serving.shard.SealProtocol.Seal;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SavedRange;
import java.util.List;
import java.util.Optional;

/**
 * What one replica knows of its open days' bodies, by their times of saving.
 *
 * @param commonCutoffMs no other day has bodies that were saved before this cutoff and need tables
 */
public record OpenDays(long commonCutoffMs, List<Day> days) {
  /**
   * One UTC day.
   *
   * @param digestsByEnd of the bodies between each kept cutoff and the one before it
   */
  public record Day(long dayStartMs, long latestCutoffMs, DigestMap digestsByEnd) {}

  public Optional<Day> findDay(long dayStartMs) {
    return days.stream().filter(day -> day.dayStartMs == dayStartMs).findFirst();
  }

  public long getLatestCutoffMs(CutoffGrid grid, long dayStartMs) {
    return findDay(dayStartMs)
        .map(Day::latestCutoffMs)
        .orElse(Math.min(commonCutoffMs, grid.getFinalCutoffMs(dayStartMs)));
  }

  /**
   * Returns the name of the replica's bodies in {@code saved}, unless it lacks one of the two
   * cutoffs.
   */
  public Optional<Seal> findSeal(CutoffGrid grid, long dayStartMs, SavedRange saved) {
    long latestMs = grid.isEnabled() ? getLatestCutoffMs(grid, dayStartMs) : SavedRange.START_MS;
    if (!grid.isKept(saved.fromMs(), latestMs) || !grid.isKept(saved.toMs(), latestMs)) {
      return Optional.empty();
    }
    RowDigest[] sum = {RowDigest.EMPTY};
    findDay(dayStartMs)
        .ifPresent(
            day ->
                day.digestsByEnd.forEachDigest(
                    (endMs, digest) -> {
                      if (endMs > saved.fromMs() && endMs <= saved.toMs()) {
                        sum[0] = sum[0].plus(digest);
                      }
                    }));
    return Optional.of(new Seal(dayStartMs, saved, sum[0]));
  }
}
