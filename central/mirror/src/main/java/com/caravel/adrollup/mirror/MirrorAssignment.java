package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Assigns stripes to central nodes as a function of the topology, so that all replicas agree
 * without a message. Each stripe in turn selects, by rendezvous hashing, among the nodes with the
 * fewest. Consecutive stripes, and the consecutive candidates of one stripe, are in different
 * zones, so the loss of a zone costs a third of the mirrors one change each.
 */
public final class MirrorAssignment {
  private static final int CANDIDATE_COUNT = 16;
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private record Candidate(String nodeName, String zone, long hash) {}

  /** Selects nodes so that each zone has its turn before any has another. */
  private static final class ZoneRotation {
    private final Set<String> usedZones = new HashSet<>();

    /** Removes and returns the first of candidates in order whose zone has not had its turn. */
    Candidate takeNext(List<Candidate> candidates, Comparator<Candidate> order) {
      if (candidates.stream().allMatch(candidate -> usedZones.contains(candidate.zone()))) {
        usedZones.clear();
      }
      Candidate selected =
          Collections.min(
              candidates,
              Comparator.comparing((Candidate candidate) -> usedZones.contains(candidate.zone()))
                  .thenComparing(order));
      usedZones.add(selected.zone());
      candidates.remove(selected);
      return selected;
    }
  }

  private MirrorAssignment() {}

  /**
   * Returns the mirrors that replicaName tries for stripe, best first. The list includes
   * replicaName, so a replica never depends on the survival of particular other nodes.
   */
  public static List<String> rankCandidates(Topology topology, Stripe stripe, String replicaName) {
    List<Candidate> remaining =
        new ArrayList<>(
            topology.getActiveShards().stream()
                .flatMap(shard -> shard.replicas().stream())
                .map(
                    name ->
                        new Candidate(
                            name, topology.getNode(name).zone(), HASHER.hashCharsToLong(name)))
                .toList());
    Candidate assigned = findAssigned(topology, stripe, remaining).orElse(null);
    Comparator<Candidate> order =
        Comparator.comparing((Candidate candidate) -> !candidate.equals(assigned))
            .thenComparing(createOrder(stripe));
    ZoneRotation rotation = new ZoneRotation();
    List<String> nodeNames = new ArrayList<>();
    while (!remaining.isEmpty() && nodeNames.size() < CANDIDATE_COUNT) {
      nodeNames.add(rotation.takeNext(remaining, order).nodeName());
    }
    return Stream.concat(nodeNames.stream(), Stream.of(replicaName)).distinct().toList();
  }

  private static Optional<Candidate> findAssigned(
      Topology topology, Stripe stripe, List<Candidate> candidates) {
    List<Candidate> leastLoaded = new ArrayList<>();
    ZoneRotation rotation = new ZoneRotation();
    for (SiteGroup group : topology.groups()) {
      for (Stripe other : Stripe.listStripes(topology, group)) {
        if (leastLoaded.isEmpty()) {
          leastLoaded.addAll(candidates);
        }
        Candidate assigned = rotation.takeNext(leastLoaded, createOrder(other));
        if (other.equals(stripe)) {
          return Optional.of(assigned);
        }
      }
    }
    return Optional.empty();
  }

  private static Comparator<Candidate> createOrder(Stripe stripe) {
    long stripeHash = HASHER.hashCharsToLong(stripe.getName());
    return Comparator.comparingLong(
        candidate -> HASHER.hashLongLongToLong(stripeHash, candidate.hash()));
  }
}
