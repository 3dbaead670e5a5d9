package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Assigns stripes to central nodes as a function of the topology, so that all replicas agree
 * without a message. Each stripe in turn selects, by rendezvous hashing, among the nodes with the
 * fewest.
 */
public final class MirrorAssignment {
  private static final int CANDIDATE_COUNT = 16;
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private record Candidate(String nodeName, long hash) {}

  private MirrorAssignment() {}

  /**
   * Returns the mirrors that replicaName tries for stripe, best first. The list includes
   * replicaName, so a replica never depends on the survival of particular other nodes.
   */
  public static List<String> rankCandidates(Topology topology, Stripe stripe, String replicaName) {
    List<Candidate> candidates =
        topology.getActiveShards().stream()
            .flatMap(shard -> shard.replicas().stream())
            .map(nodeName -> new Candidate(nodeName, HASHER.hashCharsToLong(nodeName)))
            .toList();
    Stream<String> sharedCandidates =
        Stream.concat(
                findAssigned(topology, stripe, candidates).stream(),
                candidates.stream().sorted(createOrder(stripe)))
            .distinct()
            .limit(CANDIDATE_COUNT)
            .map(Candidate::nodeName);
    return Stream.concat(sharedCandidates, Stream.of(replicaName)).distinct().toList();
  }

  private static Optional<Candidate> findAssigned(
      Topology topology, Stripe stripe, List<Candidate> candidates) {
    List<Candidate> leastLoaded = new ArrayList<>();
    for (SiteGroup group : topology.groups()) {
      for (Stripe other : Stripe.listStripes(topology, group)) {
        if (leastLoaded.isEmpty()) {
          leastLoaded.addAll(candidates);
        }
        Candidate assigned = Collections.min(leastLoaded, createOrder(other));
        if (other.equals(stripe)) {
          return Optional.of(assigned);
        }
        leastLoaded.remove(assigned);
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
