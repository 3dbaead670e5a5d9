package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.Query;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.Set;

/** Checks an answer's watermarks, delay flags and status against each other and the clock. */
final class CompletenessChecker {
  private static final long ACCEPTED_LATENESS_MS = Duration.ofDays(2).plusMinutes(10).toMillis();

  private final Answer answer;
  private final Findings findings;

  CompletenessChecker(Answer answer, Findings findings) {
    this.answer = answer;
    this.findings = findings;
  }

  void checkCompleteness(HistoryEntry.Header header) {
    JsonNode completeness = answer.completeness();
    Query query = answer.read().query();
    checkCondition(
        answer.watermarks().keySet().equals(Set.copyOf(header.sites())), "every site is listed");
    boolean anyDelayed = false;
    for (JsonNode site : completeness.required("sites")) {
      checkSite(site, header);
      anyDelayed |= site.required("delayed").asBoolean();
    }
    long watermarkMs = answer.watermarks().values().stream().min(Long::compare).orElse(0L);
    checkCondition(
        Answer.parseTime(completeness.required("watermark")) == watermarkMs,
        "watermark is the minimum over the sites");
    checkCondition(
        Answer.parseTime(completeness.required("closed_before"))
            <= Math.max(0, watermarkMs - ACCEPTED_LATENESS_MS),
        "no site accepts a live event before closed_before");
    String status = completeness.required("status").asText();
    String expectedStatus =
        anyDelayed ? "partial" : watermarkMs >= query.toMs() ? "complete" : "current";
    checkCondition(status.equals(expectedStatus), "status is " + expectedStatus);
    checkCondition(!query.requireComplete() || status.equals("complete"), "require_complete holds");
    checkCondition(
        query.minWatermarkMs() == null || watermarkMs >= query.minWatermarkMs(),
        "min_watermark holds");
    findings.addCount("answers with status " + status, 1);
  }

  /** The node read its clock at some time between the request and the response. */
  private void checkSite(JsonNode site, HistoryEntry.Header header) {
    long maxLagMs = header.maxLagMs();
    long watermarkMs = Answer.parseTime(site.required("watermark"));
    long minAgeMs = answer.read().timeMs() - watermarkMs - header.maxClockOffsetMs();
    long maxAgeMs = answer.read().response().timeMs() - watermarkMs + header.maxClockOffsetMs();
    checkCondition(maxAgeMs >= 0, "no watermark is in the future");
    checkCondition(
        site.required("delayed").asBoolean() ? maxAgeMs > maxLagMs : minAgeMs <= maxLagMs,
        "a site is delayed exactly if its watermark is older than max_lag");
  }

  private void checkCondition(boolean holds, String expectation) {
    if (!holds) {
      findings.addViolation(
          Findings.Violation.WRONG_COMPLETENESS,
          "%s: expected that %s: %s"
              .formatted(answer.describeRead(), expectation, answer.completeness()));
    }
  }
}
