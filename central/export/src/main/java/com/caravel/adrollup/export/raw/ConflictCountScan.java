package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.model.batch.EventBatch;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Counts, by advertiser, the matching bodies that lose against another of their identity and
 * revision.
 */
record ConflictCountScan(EventSelector selector) implements EventScan<ConflictCountScan.Result> {
  record Result(Map<Long, Long> countsByAdvertiser) {}

  private record Revision(long identityHash, int revision) {}

  @Override
  public boolean readsHistories() {
    return true;
  }

  @Override
  public EventScan.Collector<Result> createCollector() {
    Map<Long, Long> counts = new TreeMap<>();
    Set<Revision> revisions = new HashSet<>();
    return new EventScan.Collector<>() {
      private long timeMs;

      @Override
      public boolean addRows(EventBatch batch, int[] rows) {
        for (int row : rows) {
          if (batch.getEventTimesMs()[row] != timeMs) {
            timeMs = batch.getEventTimesMs()[row];
            revisions.clear();
          }
          if (!revisions.add(
              new Revision(batch.getIdentityHashes()[row], batch.getRevisions()[row]))) {
            counts.merge(batch.getAdvertisers()[row], 1L, Long::sum);
          }
        }
        return true;
      }

      @Override
      public Result buildResult() {
        return new Result(counts);
      }
    };
  }

  @Override
  public Result mergeResults(List<Result> results) {
    Map<Long, Long> counts = new TreeMap<>();
    results.forEach(
        result ->
            result
                .countsByAdvertiser()
                .forEach((advertiser, count) -> counts.merge(advertiser, count, Long::sum)));
    return new Result(counts);
  }
}
