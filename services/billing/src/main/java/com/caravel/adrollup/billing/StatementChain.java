package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.reconcile.UnauditedRange;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Statements of which each names the one before it as previous, oldest first.
 *
 * @param lastId null if the chain is empty
 */
record StatementChain(@Nullable String lastId, List<Statement> statements) {
  private static final long QUARTER_HOUR_MS = Duration.ofMinutes(15).toMillis();

  @Nullable PeriodTerms findLastTerms() {
    return statements.isEmpty() ? null : statements.getLast().getTerms();
  }

  List<BilledPeriod> listPeriods() {
    return statements.stream()
        .map(
            statement -> {
              Timestamp expiredBefore = statement.notes().expiredBefore();
              return statement
                  .getTerms()
                  .toBilledPeriod()
                  .excludeTimesBefore(
                      expiredBefore == null ? Long.MIN_VALUE : expiredBefore.epochMs());
            })
        .toList();
  }

  /** Returns each statement's period, with an empty range wherever events have expired. */
  List<BilledPeriod> listRetainedPeriods(Settings settings) {
    return listPeriods().stream()
        .map(
            period ->
                period.mapRanges(
                    range ->
                        isRetained(range.fromMs(), settings) && isRetained(range.toMs(), settings)
                            ? range
                            : new TimeRange(range.toMs(), range.toMs())))
        .toList();
  }

  List<UnauditedRange> listUnauditedRanges() {
    return statements.stream()
        .flatMap(statement -> statement.notes().unaudited().stream())
        .toList();
  }

  /** Before the raw floor, only rollups by campaign and quarter hour remain. */
  private static boolean isRetained(long boundMs, Settings settings) {
    return boundMs
        >= settings.get(
            boundMs % QUARTER_HOUR_MS == 0
                ? RetentionSettings.ROLLUP_FLOOR
                : RetentionSettings.RAW_FLOOR);
  }
}
