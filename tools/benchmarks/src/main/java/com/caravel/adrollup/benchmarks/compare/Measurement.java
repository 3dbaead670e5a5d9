package com.caravel.adrollup.benchmarks.compare;

import com.caravel.adrollup.benchmarks.load.QueryDriver;
import com.caravel.adrollup.benchmarks.load.QuerySelection;
import com.caravel.adrollup.benchmarks.load.Timing;
import com.caravel.adrollup.benchmarks.peer.MeasuredSystem;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What one system has achieved so far. Not thread-safe.
 *
 * @param phases the phases that have changed or read the system's data
 * @param figures values by label
 * @param answers the JSON rows of each answered request on the history, by label and request
 */
record Measurement(
    String version, List<Phase> phases, Map<String, Double> figures, Map<String, String> answers) {
  static Measurement createEmpty(String version) {
    return new Measurement(
        version, new ArrayList<>(), new LinkedHashMap<>(), new LinkedHashMap<>());
  }

  /** Throws unless the earlier phases have left the data that phase needs. */
  void checkPhaseOrder(Phase phase) {
    boolean isValid =
        phase == Phase.LOAD
            ? phases.isEmpty()
            : phases.contains(Phase.LOAD)
                && (phase.isLive() || phases.stream().noneMatch(Phase::isLive));
    if (!isValid) {
      throw new IllegalArgumentException(
          "phase=%s cannot follow phases=%s of %s".formatted(phase, phases, version));
    }
  }

  void addAnswers(String label, Map<JsonNode, String> answersByRequest, MeasuredSystem system)
      throws IOException {
    for (Map.Entry<JsonNode, String> entry : answersByRequest.entrySet()) {
      answers.put(
          label + " " + entry.getKey(),
          system.parseRows(entry.getKey(), entry.getValue()).toString());
    }
  }

  void addFigure(String label, double value) {
    System.err.printf("%tT %s: %.1f%n", System.currentTimeMillis(), label, value);
    figures.put(label, value);
  }

  /** Adds the percentiles of all samples, of the large advertiser's and of the others'. */
  void addLatencies(String label, List<QueryDriver.Sample> samples) {
    List<String> errors =
        samples.stream().map(QueryDriver.Sample::error).filter(Objects::nonNull).toList();
    if (!errors.isEmpty()) {
      System.err.printf("%s: %d unanswered, first: %s%n", label, errors.size(), errors.getFirst());
    }
    addPercentile(label + " p50", 50, samples, QuerySelection.MIX);
    addPercentile(label + " p99", 99, samples, QuerySelection.MIX);
    addPercentile(
        label + " large p99",
        99,
        samples,
        QuerySelection.LARGE_DASHBOARD,
        QuerySelection.LARGE_AD_HOC);
    addPercentile(label + " others p99", 99, samples, QuerySelection.OTHER_ADVERTISERS);
  }

  void addPercentile(
      String label, int percent, List<QueryDriver.Sample> samples, QuerySelection... selections) {
    addFigure(
        label,
        Timing.getPercentileMs(
            Stream.of(selections).flatMap(selection -> selection.selectTimings(samples)), percent));
  }
}
