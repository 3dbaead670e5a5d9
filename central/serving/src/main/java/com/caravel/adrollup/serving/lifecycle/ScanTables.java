package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.scan.TableEngine;
import com.caravel.adrollup.serving.scan.TableRead;
import com.caravel.adrollup.serving.table.ServingTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongPredicate;

/**
 * The tables that one scan may read. Immutable.
 *
 * @param requiredTables those without an alternative
 * @param dayTablesByAlternative the other confirmed tables, ascending, by the multi-day table that
 *     has the same rows
 */
public record ScanTables(
    List<StoredTable> requiredTables, Map<StoredTable, List<StoredTable>> dayTablesByAlternative) {
  /** What planning and opening the leaves of one more table costs, in rows. */
  private static final long ROWS_PER_TABLE = 2_000;

  public ScanTables(List<StoredTable> requiredTables) {
    this(requiredTables, Map.of());
  }

  /**
   * Returns the cheapest reads that have each confirmed row once. It blocks.
   *
   * @param acquiredTables receives the tables that the caller must release, even after a failure
   */
  public List<TableRead> acquireReads(
      ReportQuery query, LongPredicate advertisers, List<StoredTable> acquiredTables) {
    Function<StoredTable, ServingTable> opener =
        table -> {
          ServingTable opened = table.acquire();
          acquiredTables.add(table);
          return opened;
        };
    List<TableRead> reads = new ArrayList<>();
    requiredTables.forEach(table -> reads.add(new TableRead(opener.apply(table), advertisers)));
    dayTablesByAlternative.forEach(
        (alternative, dayTables) -> {
          TableRead joined =
              new TableRead(opener.apply(alternative), advertisers, listRanges(dayTables));
          // The days are alike, and an estimate for each would cost as much as a small scan.
          TableRead typical =
              new TableRead(opener.apply(dayTables.get(dayTables.size() / 2)), advertisers);
          if (estimateCost(query, joined) < dayTables.size() * estimateCost(query, typical)) {
            reads.add(joined);
          } else {
            dayTables.forEach(table -> reads.add(new TableRead(opener.apply(table), advertisers)));
          }
        });
    return reads;
  }

  private static long estimateCost(ReportQuery query, TableRead read) {
    return ROWS_PER_TABLE + TableEngine.estimateRowCount(query, read);
  }

  /** Adjacent days are one range, so that a scan can skip from checkpoint to checkpoint. */
  private static List<TimeRange> listRanges(List<StoredTable> dayTables) {
    List<TimeRange> ranges = new ArrayList<>();
    for (StoredTable table : dayTables) {
      long startMs = table.getId().key().dayStartMs();
      boolean isAdjacent = !ranges.isEmpty() && ranges.getLast().toMs() == startMs;
      ranges.add(
          new TimeRange(
              isAdjacent ? ranges.removeLast().fromMs() : startMs, startMs + TableKey.DAY_MS));
    }
    return ranges;
  }
}
