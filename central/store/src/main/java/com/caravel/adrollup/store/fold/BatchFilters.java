package com.caravel.adrollup.store.fold;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.Retention;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Selects the rows of a batch that a fold receives. */
public final class BatchFilters {
  private BatchFilters() {}

  /** Returns the rows of batch whose indexes condition accepts. */
  public static EventBatch selectRows(EventBatch batch, IntPredicate condition) {
    int[] rows = IntStream.range(0, batch.getRowCount()).filter(condition).toArray();
    return rows.length == batch.getRowCount() ? batch : batch.selectRows(rows, rows.length);
  }

  /** Returns whether batches have a row in one of the UTC days that has not expired. */
  public static boolean hasRowsIn(
      List<EventBatch> batches, Set<Long> dayStartsMs, Retention retention) {
    return !dayStartsMs.isEmpty()
        && batches.stream()
            .flatMapToLong(batch -> Arrays.stream(batch.getEventTimesMs()))
            .anyMatch(
                timeMs ->
                    timeMs >= retention.rawFloorMs()
                        && dayStartsMs.contains(Grain.DAY.getCellStart(timeMs)));
  }

  /** Keeps the values of purged advertisers out of the dictionary. */
  static EventBatch removePurgedRows(EventBatch batch, Retention retention) {
    if (retention.purgedAdvertisers().isEmpty()) {
      return batch;
    }
    long[] purged = retention.purgedAdvertisers().stream().mapToLong(Long::longValue).toArray();
    long[] advertisers = batch.getAdvertisers();
    return selectRows(batch, row -> Arrays.binarySearch(purged, advertisers[row]) < 0);
  }
}
