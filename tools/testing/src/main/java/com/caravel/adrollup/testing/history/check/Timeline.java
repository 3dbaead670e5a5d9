package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.record.Grouping;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The latencies of a history, by interval. Freshness is the time from a block's first
 * acknowledgement until an answer counts all of its events that the query selects. Queries sample
 * the blocks, so it is an upper bound.
 */
public final class Timeline {
  private static final class Interval {
    final List<Long> acknowledgementsMs = new ArrayList<>();
    final List<Long> reportsMs = new ArrayList<>();
    final Map<String, List<Long>> freshnessMsBySite = new HashMap<>();
    final Map<String, Long> maxLagMsBySite = new HashMap<>();
    long eventCount;
    long failedReportCount;
  }

  private final WriteIndex writes;
  private final long intervalMs;
  private final Map<Long, Interval> intervalsByStartMs = new TreeMap<>();
  private final Map<String, List<SliceHistory>> invisibleBlocksByKey = new HashMap<>();
  private List<String> sites = List.of();

  private Timeline(WriteIndex writes, long intervalMs) {
    this.writes = writes;
    this.intervalMs = intervalMs;
    for (List<SliceHistory> slices : writes.getBlocks()) {
      // A block that was sent in several requests has no single site and acknowledgement.
      SliceHistory.Attempt attempt = slices.getFirst().findOnlyAttempt();
      if (attempt != null
          && slices.stream().allMatch(slice -> slice.findOnlyAttempt() == attempt)) {
        invisibleBlocksByKey.put(Integer.toString(slices.getFirst().block.id()), slices);
      }
    }
  }

  /** Returns a CSV table with one row for each interval of the history. */
  public static String formatTimeline(Path historyPath, Duration interval) throws IOException {
    if (interval.toMillis() < 1) {
      throw new IllegalArgumentException("interval=%s must be at least 1 ms".formatted(interval));
    }
    Timeline timeline = new Timeline(WriteIndex.readHistory(historyPath), interval.toMillis());
    HistoryFile.readEntries(historyPath, timeline::addEntry);
    return timeline.formatTable();
  }

  private void addEntry(HistoryEntry entry) {
    if (entry instanceof HistoryEntry.Header header) {
      sites = header.sites();
    } else if (entry instanceof HistoryEntry.WriteResult result
        && result.response().isSuccessful()) {
      SliceHistory.Attempt attempt = writes.getAttempt(result.writeId());
      Interval interval = getInterval(attempt.sentTimeMs);
      interval.eventCount += attempt.eventCount;
      interval.acknowledgementsMs.add(attempt.acknowledgedTimeMs - attempt.sentTimeMs);
    } else if (entry instanceof HistoryEntry.Read read && !read.isolated()) {
      addRead(read);
    } else if (entry instanceof HistoryEntry.Read read && read.response().isSuccessful()) {
      // Blocks that no answer counted during the load.
      addRows(Answer.parseRead(read));
    }
  }

  private void addRead(HistoryEntry.Read read) {
    Interval interval = getInterval(read.timeMs());
    long answerTimeMs = read.response().timeMs();
    boolean awaitsWatermark =
        read.query().requireComplete()
            || read.query().minWatermarkMs() != null
            || read.query().position() != null;
    if (!read.response().isSuccessful()) {
      interval.failedReportCount += awaitsWatermark ? 0 : 1;
      return;
    } else if (!awaitsWatermark) {
      interval.reportsMs.add(answerTimeMs - read.timeMs());
    }
    Answer answer = Answer.parseRead(read);
    answer
        .watermarks()
        .forEach(
            (site, timeMs) ->
                interval.maxLagMsBySite.merge(site, answerTimeMs - timeMs, Math::max));
    addRows(answer);
  }

  private void addRows(Answer answer) {
    if (answer.read().query().grouping().equals(Grouping.CREATIVE)) {
      answer.rows().forEach((key, row) -> addRow(answer.read(), key, row));
    }
  }

  private void addRow(HistoryEntry.Read read, String key, Sums row) {
    List<SliceHistory> slices = invisibleBlocksByKey.get(key);
    if (slices == null) {
      return;
    }
    long selectedCount =
        slices.stream()
            .filter(slice -> read.query().selectsTime(slice.getTimeMs()))
            .mapToLong(slice -> slice.block.sliceSize())
            .sum();
    SliceHistory.Attempt attempt = slices.getFirst().findOnlyAttempt();
    if (row.getEventCount() == selectedCount
        && attempt != null
        && attempt.acknowledgedTimeMs != Long.MAX_VALUE) {
      invisibleBlocksByKey.remove(key);
      getInterval(attempt.acknowledgedTimeMs)
          .freshnessMsBySite
          .computeIfAbsent(attempt.site, _ -> new ArrayList<>())
          .add(Math.max(0, read.response().timeMs() - attempt.acknowledgedTimeMs));
    }
  }

  private Interval getInterval(long timeMs) {
    return intervalsByStartMs.computeIfAbsent(timeMs - timeMs % intervalMs, _ -> new Interval());
  }

  private String formatTable() {
    StringBuilder table =
        new StringBuilder(
            "start,events_per_second,acknowledgement_p99_ms,report_p50_ms,report_p99_ms,failed_reports");
    sites.forEach(site -> table.append(",%s_max_lag_ms,%<s_freshness_p99_ms".formatted(site)));
    intervalsByStartMs.forEach(
        (startMs, interval) -> {
          table.append(
              "\n%s,%d,%s,%s,%s,%d"
                  .formatted(
                      Instant.ofEpochMilli(startMs),
                      interval.eventCount * 1_000 / intervalMs,
                      formatPercentile(interval.acknowledgementsMs, 99),
                      formatPercentile(interval.reportsMs, 50),
                      formatPercentile(interval.reportsMs, 99),
                      interval.failedReportCount));
          for (String site : sites) {
            Long lagMs = interval.maxLagMsBySite.get(site);
            table.append(',').append(lagMs == null ? "" : lagMs).append(',');
            table.append(
                formatPercentile(interval.freshnessMsBySite.getOrDefault(site, List.of()), 99));
          }
        });
    return table.toString();
  }

  /** Returns the nearest-rank percentile, or an empty string if there are no values. */
  private static String formatPercentile(List<Long> values, int percent) {
    return values.stream()
        .sorted()
        .skip(Math.max(0, Math.ceilDiv((long) values.size() * percent, 100) - 1))
        .findFirst()
        .map(String::valueOf)
        .orElse("");
  }
}
