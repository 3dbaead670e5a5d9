package com.caravel.adrollup.benchmarks.load;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.reference.ReferenceEvaluator;
import com.caravel.adrollup.workload.reference.ReferenceReport;
import com.caravel.adrollup.workload.reference.RowComparison;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Checks answers that were given during ingest against the reference evaluator. Thread-safe.
 *
 * <p>Each sum must include every delivery that was acknowledged before the answer's watermark, and
 * cannot include one that started after the answer. If no delivery between those bounds matches the
 * query, the whole answer must equal the reference. The client's and the cluster's clocks must
 * agree, and the cluster must hold no other events.
 */
public final class AnswerChecker {
  /** Distinct events that were sent and acknowledged within timing. */
  public record Delivery(Timing timing, Supplier<List<Event>> events) {}

  /**
   * The numbers of answers compared exactly and against bounds, and each wrong one's difference.
   */
  public record Result(int exactCount, int boundedCount, List<String> differences) {}

  private record Answer(JsonNode request, String json, long endMs) {}

  private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();

  /** Records the answer to request, which has just been received. */
  public void addAnswer(JsonNode request, String json) {
    answers.add(new Answer(request, json, System.currentTimeMillis()));
  }

  /** Returns everything that two drained drivers have sent. */
  public static List<Delivery> listDeliveries(IngestDriver ingest, FreshnessDriver freshness) {
    return Stream.concat(
            ingest.getSamples().stream()
                .map(batch -> new Delivery(batch.timing(), batch::getNewEvents)),
            freshness.getSamples().stream()
                .map(probe -> new Delivery(probe.delivery(), () -> List.of(probe.event()))))
        .toList();
  }

  /** Checks the recorded answers, all of which were requested after history became visible. */
  public Result checkAnswers(EventGenerator history, List<Delivery> deliveries) throws IOException {
    List<Delivery> sorted =
        deliveries.stream()
            .sorted(Comparator.comparingLong(delivery -> delivery.timing().getEndMs()))
            .toList();
    Map<ReferenceReport, Check> checks = new LinkedHashMap<>();
    for (Answer answer : answers) {
      checks.put(new ReferenceReport(answer.request()), new Check(answer, sorted));
    }
    List<ReferenceReport> reports = List.copyOf(checks.keySet());
    ReferenceEvaluator.addGeneratedEvents(history, reports);
    // The empty last chunk lets a check observe the state after all deliveries.
    ReferenceEvaluator.addChunks(
        sorted.size() + 1L,
        index -> index < sorted.size() ? sorted.get((int) index).events().get() : List.of(),
        reports,
        (report, index) -> Objects.requireNonNull(checks.get(report)).observeReport(report, index));
    int exactCount = (int) checks.values().stream().filter(check -> check.isExact).count();
    return new Result(
        exactCount,
        checks.size() - exactCount,
        checks.values().stream()
            .flatMap(
                check -> check.difference.map(text -> text + " request=" + check.request).stream())
            .toList());
  }

  private static final class Check {
    private final JsonNode request;
    private final JsonNode response;
    private long requiredDeliveryCount;
    private long possibleDeliveryCount;
    private long requiredEventCount;
    private boolean isExact;
    private Optional<String> difference = Optional.empty();

    Check(Answer answer, List<Delivery> deliveries) throws IOException {
      request = answer.request();
      response = Json.MAPPER.readTree(answer.json());
      JsonNode watermark = response.at("/completeness/watermark");
      long watermarkMs = watermark.isTextual() ? ReferenceReport.parseTimeMs(watermark) : 0;
      for (int index = 0; index < deliveries.size(); index++) {
        Timing timing = deliveries.get(index).timing();
        if (timing.getEndMs() <= watermarkMs) {
          requiredDeliveryCount = index + 1L;
        }
        if (timing.startMs() <= answer.endMs()) {
          possibleDeliveryCount = index + 1L;
        }
      }
    }

    void observeReport(ReferenceReport report, long deliveryCount) {
      if (deliveryCount == requiredDeliveryCount) {
        requiredEventCount = report.getMatchedEventCount();
        checkBound(report, "lower", RowComparison::hasSumsAtMost);
      }
      if (deliveryCount == possibleDeliveryCount) {
        isExact = report.getMatchedEventCount() == requiredEventCount;
        checkBound(report, "upper", (bound, row) -> RowComparison.hasSumsAtMost(row, bound));
        if (isExact) {
          difference =
              difference.or(
                  () -> RowComparison.findDifference(report.getRows(), response.path("rows")));
        }
      }
    }

    private void checkBound(
        ReferenceReport report, String boundName, BiPredicate<JsonNode, JsonNode> isWithinBound) {
      for (JsonNode row : response.path("rows")) {
        JsonNode bound = report.getRowWithKeys(row);
        if (difference.isEmpty() && !isWithinBound.test(bound, row)) {
          difference = Optional.of("row=%s violates %s bound=%s".formatted(row, boundName, bound));
        }
      }
    }
  }
}
