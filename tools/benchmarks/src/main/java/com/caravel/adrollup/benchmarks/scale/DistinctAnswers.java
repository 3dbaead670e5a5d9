package com.caravel.adrollup.benchmarks.scale;

import com.caravel.adrollup.benchmarks.load.AnswerChecker;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.workload.EventGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Collects answers over unchanging events, and checks each distinct one once. Thread-safe. */
final class DistinctAnswers {
  private final AnswerChecker checker = new AnswerChecker();
  private final Set<List<JsonNode>> requestsWithRows = ConcurrentHashMap.newKeySet();

  void addAnswer(JsonNode request, String answer) throws IOException {
    if (requestsWithRows.add(List.of(request, Json.MAPPER.readTree(answer).path("rows")))) {
      checker.addAnswer(request, answer);
    }
  }

  /** Returns the number of distinct answers, or throws if one differs from a recount of history. */
  int checkAnswers(EventGenerator history) throws IOException {
    AnswerChecker.Result result = checker.checkAnswers(history, List.of());
    if (!result.differences().isEmpty()) {
      throw new IOException("An answer is wrong: " + result.differences().getFirst());
    }
    return result.exactCount();
  }
}
