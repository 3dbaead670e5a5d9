package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.Variant;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks one event of each slice that was sent with several bodies. Every replica must list each
 * body once, with the same first time of saving, and the winner first. This also decides conflicts
 * whose requests overlapped.
 */
final class RevisionChecker {
  private record SliceKey(int blockId, long eventTimeMs) {
    static SliceKey parseEvent(JsonNode event) {
      return new SliceKey(
          event.required("creative").asInt(), Answer.parseTime(event.required("event_time")));
    }
  }

  private record Body(long revenue, long cost, int revision, long savedAtMs) {
    static Body parseEvent(JsonNode event) {
      return new Body(
          event.required("revenue_micros").asLong(),
          event.required("cost_micros").asLong(),
          event.required("revision").asInt(),
          event.has("saved_at") ? Answer.parseTime(event.get("saved_at")) : 0);
    }
  }

  private static final Comparator<Body> WINNER_FIRST =
      Comparator.comparingInt(Body::revision)
          .reversed()
          .thenComparingLong(Body::savedAtMs)
          .thenComparingLong(Body::cost);

  private final Findings findings;
  private final Map<SliceKey, SliceHistory> slices = new HashMap<>();
  private final Map<SliceKey, List<Body>> firstListedBodies = new HashMap<>();
  private final Map<List<String>, Set<SliceKey>> unlistedByReplicas = new HashMap<>();

  RevisionChecker(WriteIndex writes, Findings findings) {
    this.findings = findings;
    for (SliceHistory slice : writes.listRevisedSlices()) {
      slices.put(new SliceKey(slice.block.id(), slice.getTimeMs()), slice);
    }
  }

  void restartListing(List<String> nodes) {
    unlistedByReplicas.remove(nodes);
  }

  void checkPage(HistoryEntry.RevisionPage page) {
    Set<SliceKey> unlisted =
        unlistedByReplicas.computeIfAbsent(page.nodes(), _ -> new HashSet<>(slices.keySet()));
    for (JsonNode item : page.response().parseBody().required("revisions")) {
      SliceKey key = SliceKey.parseEvent(item.required("current"));
      List<Body> bodies =
          Stream.concat(
                  Stream.of(item.required("current")), item.required("superseded").valueStream())
              .map(Body::parseEvent)
              .toList();
      String problem = unlisted.remove(key) ? findProblem(key, bodies) : "no such item";
      if (problem != null) {
        findings.addViolation(
            Findings.Violation.WRONG_REVISIONS,
            "%s list %s as %s, expected %s".formatted(page.nodes(), key, bodies, problem));
      }
      findings.addCount("lists of an event's bodies checked", 1);
    }
  }

  /** Checks that each of replicas has listed every slice. */
  void checkReplicasWereRead(List<String> replicas) {
    Set<String> unreadReplicas = new HashSet<>(replicas);
    unlistedByReplicas.forEach(
        (nodes, unlisted) -> {
          nodes.forEach(unreadReplicas::remove);
          for (SliceKey key : unlisted) {
            findings.addViolation(
                Findings.Violation.WRONG_REVISIONS, nodes + " do not list " + key);
          }
        });
    if (!unreadReplicas.isEmpty()) {
      findings.addViolation(
          Findings.Violation.INCOMPLETE_HISTORY, "revisions are missing for " + unreadReplicas);
    }
  }

  /** Returns the expectation that bodies fail, or null. */
  private @Nullable String findProblem(SliceKey key, List<Body> bodies) {
    SliceHistory slice = Objects.requireNonNull(slices.get(key));
    Set<Variant> variants = slice.getSentVariants();
    if (bodies.size() != variants.size()) {
      return "one body for each of " + variants;
    }
    for (Variant variant : variants) {
      long cost = slice.block.getCost(slice.index * slice.block.sliceSize(), variant);
      if (bodies.stream()
          .noneMatch(
              body ->
                  body.revenue == variant.getRevenue()
                      && body.cost == cost
                      && body.revision == variant.getRevision()
                      && slice.mayBeFirstSavedAt(variant, body.savedAtMs))) {
        return variant + ", saved between its first request and its first acknowledgement";
      }
    }
    if (!bodies.equals(bodies.stream().sorted(WINNER_FIRST).toList())) {
      return "the highest revision first, then the first saved, then the cheapest";
    }
    List<Body> firstListed = firstListedBodies.computeIfAbsent(key, _ -> bodies);
    return bodies.equals(firstListed) ? null : "another replica's " + firstListed;
  }
}
