package com.caravel.adrollup.benchmarks.fullsize.machine;

import com.caravel.adrollup.benchmarks.fullsize.plan.Machine;
import com.caravel.adrollup.benchmarks.fullsize.plan.Phase;
import com.caravel.adrollup.benchmarks.fullsize.plan.Schedule;
import com.caravel.adrollup.benchmarks.fullsize.result.Entry;
import com.caravel.adrollup.benchmarks.fullsize.result.Histogram;
import com.caravel.adrollup.workload.GeneratedQuery;
import com.caravel.adrollup.workload.QueryGenerator;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Sends a client machine's share of one phase's reports, open-loop, each to a random central node.
 * A report fails over only if it cannot connect. Thread-safe.
 */
final class ReportSender {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_CONNECT_ATTEMPTS = 3;
  private static final int SLOWEST_COUNT = 30;
  private static final int MAX_DETAIL_LENGTH = 500;
  private static final int TOO_MANY_REQUESTS = 429;
  private static final Pattern SCAN_COUNT = Pattern.compile("\"(\\w+_rows_scanned)\":\"?(\\d+)");

  /** About 20 KB once compressed. */
  private static final int MAX_SAMPLED_CHARACTERS = 200_000;

  private final MachineContext context;
  private final int phaseIndex;
  private final Phase phase;
  private final long startMs;
  private final long endMs;
  private final List<Machine> coordinators;
  private final Histogram delays = Histogram.createEmpty();
  private final Map<Entry.Category, Histogram> latencies = new HashMap<>();
  private final PriorityQueue<Entry.SlowReport> slowest =
      new PriorityQueue<>(Comparator.comparingLong(Entry.SlowReport::latencyMs));
  private final Map<String, Entry.SlowReport> firstMisses = new TreeMap<>();
  private final Map<String, Long> missesByCode = new HashMap<>();
  private final Map<String, Long> missesByCoordinator = new HashMap<>();
  private final Map<Long, Long> missesBySecond = new HashMap<>();
  private final Map<String, Long> scanCounts = new ConcurrentHashMap<>();
  private int sampledCount;
  private int sampledCharacters;

  ReportSender(MachineContext context, int phaseIndex) {
    this.context = context;
    this.phaseIndex = phaseIndex;
    phase = context.schedule().getPhase(phaseIndex);
    startMs = context.schedule().getPhaseStartMs(phaseIndex);
    endMs = context.schedule().getPhaseEndMs(phaseIndex);
    coordinators = context.schedule().getDeployment().getMachines(Machine.Role.CENTRAL);
  }

  /** Returns once every report of the phase has ended. */
  void sendReports() throws InterruptedException {
    Schedule schedule = context.schedule();
    List<Machine> clients = schedule.getDeployment().getMachines(Machine.Role.CLIENT);
    QueryGenerator generator =
        new QueryGenerator(schedule.getCatalog(), schedule.getHistoryStartMs(), endMs);
    // Each phase and client has its own range of query indexes.
    long queryIndex = ((long) phaseIndex << 48) + ((long) context.machine().index() << 32);
    long reportCount = Math.round(phase.reportsPerSecond() * phase.seconds());
    Schedule.sleepUntil(startMs);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (long offset = clients.indexOf(context.machine());
          offset < reportCount;
          offset += clients.size()) {
        GeneratedQuery candidate;
        do {
          candidate = generator.getQuery(queryIndex++);
        } while (!phase.selection().containsQuery(candidate));
        GeneratedQuery query = candidate;
        long scheduledMs = startMs + offset * (endMs - startMs) / reportCount;
        Schedule.sleepUntil(scheduledMs);
        executor.execute(() -> sendReport(query, scheduledMs));
      }
    }
    writeResults();
  }

  private void sendReport(GeneratedQuery query, long scheduledMs) {
    delays.addValue(System.currentTimeMillis() - scheduledMs);
    int index = ThreadLocalRandom.current().nextInt(coordinators.size());
    Machine coordinator;
    NodeClient.Response response;
    boolean isHealthy = true;
    int attemptCount = 0;
    do {
      coordinator = coordinators.get((index + attemptCount) % coordinators.size());
      response = context.client().postQuery(coordinator, query.request(), TIMEOUT);
      isHealthy &=
          context.schedule().isHealthy(coordinator, scheduledMs, System.currentTimeMillis());
    } while (response.status() == NodeClient.CONNECT_FAILED
        && ++attemptCount < MAX_CONNECT_ATTEMPTS);
    long receivedMs = System.currentTimeMillis();
    String body = response.body();
    String detail =
        response.isSuccessful() ? body.substring(Math.max(0, body.lastIndexOf("\"stats\""))) : body;
    Entry.Outcome outcome = classifyResponse(response);
    addScanCounts(detail);
    recordReport(
        new Entry.SlowReport(
            scheduledMs,
            receivedMs - scheduledMs,
            new Entry.Category(query.queryClass(), query.isLargeAdvertiser(), isHealthy, outcome),
            coordinator.name(),
            query.request(),
            Diagnostics.truncateText(detail, MAX_DETAIL_LENGTH)),
        outcome.hasRows() ? "partial" : response.getErrorCode());
    if (outcome.hasRows() && reserveSample(scheduledMs, body.length())) {
      context
          .results()
          .writeOptionalEntry(
              new Entry.Answer(
                  receivedMs, /* isFinal= */ false, query.request(), response.parseJson()));
    }
  }

  private void addScanCounts(String stats) {
    for (Matcher matcher = SCAN_COUNT.matcher(stats); matcher.find(); ) {
      long rowCount = Long.parseLong(matcher.group(2));
      scanCounts.merge(matcher.group(1), rowCount, Long::sum);
      if (rowCount > 0 && matcher.group(1).startsWith("serving")) {
        scanCounts.merge(Entry.Reports.TABLE_READERS, 1L, Long::sum);
      }
    }
  }

  private static Entry.Outcome classifyResponse(NodeClient.Response response) {
    if (response.isSuccessful()) {
      return response.body().contains("\"status\":\"partial\"")
          ? Entry.Outcome.PARTIAL
          : Entry.Outcome.ANSWERED;
    }
    if (response.status() == TOO_MANY_REQUESTS) {
      return Entry.Outcome.REFUSED;
    }
    return response.status() == NodeClient.TIMED_OUT
            || response.getErrorCode().equals("query_timeout")
        ? Entry.Outcome.TIMEOUT
        : Entry.Outcome.FAILED;
  }

  /** Takes the first answer in each equal part of the phase that fits the size limit. */
  private synchronized boolean reserveSample(long scheduledMs, int length) {
    int maxCount =
        Math.ceilDiv(
            context.schedule().getPlan().checkedAnswersPerPhase(),
            context.schedule().getDeployment().getMachines(Machine.Role.CLIENT).size());
    if (sampledCount >= maxCount
        || scheduledMs < startMs + sampledCount * (endMs - startMs) / maxCount
        || sampledCharacters + length > MAX_SAMPLED_CHARACTERS) {
      return false;
    }
    sampledCount++;
    sampledCharacters += length;
    return true;
  }

  private synchronized void recordReport(Entry.SlowReport report, String missCode) {
    Entry.Category category = report.category();
    latencies.computeIfAbsent(category, _ -> Histogram.createEmpty()).addValue(report.latencyMs());
    // A faulted coordinator's reports would displace all others.
    if (category.isHealthy()) {
      slowest.add(report);
      if (slowest.size() > SLOWEST_COUNT) {
        slowest.remove();
      }
    }
    if (category.outcome().isMiss(phase)) {
      firstMisses.putIfAbsent(missCode + category.isHealthy(), report);
      missesByCode.merge(missCode, 1L, Long::sum);
      missesByCoordinator.merge(report.coordinator(), 1L, Long::sum);
      missesBySecond.merge((report.scheduledMs() - startMs) / 1_000, 1L, Long::sum);
    }
  }

  private synchronized void writeResults() {
    context
        .results()
        .writeEntry(
            new Entry.Reports(
                phaseIndex,
                latencies.entrySet().stream()
                    .map(entry -> new Entry.Latencies(entry.getKey(), entry.getValue()))
                    .toList(),
                delays,
                List.copyOf(slowest),
                List.copyOf(firstMisses.values()),
                missesByCode,
                missesByCoordinator,
                missesBySecond,
                scanCounts));
  }
}
