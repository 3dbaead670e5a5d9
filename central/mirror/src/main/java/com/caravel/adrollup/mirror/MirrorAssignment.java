package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Assigns site groups to central nodes as a function of the topology, so that all replicas agree
 * without a message. Each group in turn selects, by rendezvous hashing, among the nodes with the
 * fewest. Consecutive groups, and the consecutive candidates of one group, are in different zones,
 * so the loss of a zone costs a third of the mirrors one change each.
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
   * Returns the mirrors that replicaName tries for groupName, best first. Other groups' mirrors
   * come late. The list includes replicaName, so a replica never depends on the survival of
   * particular other nodes.
   */
  public static List<String> rankCandidates(
      Topology topology, String groupName, String replicaName) {
    List<Candidate> candidates = listCandidates(topology);
    Map<String, Candidate> mirrorsByGroup = assignMirrors(topology, candidates);
    Candidate assigned = mirrorsByGroup.get(groupName);
    List<String> nodeNames =
        selectNodes(
            candidates,
            Comparator.comparing((Candidate candidate) -> !candidate.equals(assigned))
                .thenComparing(mirrorsByGroup::containsValue)
                .thenComparing(createOrder(groupName)),
            CANDIDATE_COUNT);
    return Stream.concat(nodeNames.stream(), Stream.of(replicaName)).distinct().toList();
  }

  /** Returns up to count workers for groupName, best first. The groups' own mirrors come last. */
  static List<String> rankWorkers(Topology topology, String groupName, int count) {
    List<Candidate> candidates = listCandidates(topology);
    Set<Candidate> mirrors = Set.copyOf(assignMirrors(topology, candidates).values());
    return selectNodes(
        candidates,
        Comparator.comparing((Candidate candidate) -> mirrors.contains(candidate))
            .thenComparing(createOrder(groupName)),
        count);
  }

  private static List<Candidate> listCandidates(Topology topology) {
    return topology.getActiveShards().stream()
        .flatMap(shard -> shard.replicas().stream())
        .map(
            name ->
                new Candidate(name, topology.getNode(name).zone(), HASHER.hashCharsToLong(name)))
        .toList();
  }

  private static List<String> selectNodes(
      List<Candidate> candidates, Comparator<Candidate> order, int count) {
    List<Candidate> remaining = new ArrayList<>(candidates);
    ZoneRotation rotation = new ZoneRotation();
    List<String> nodeNames = new ArrayList<>();
    while (!remaining.isEmpty() && nodeNames.size() < count) {
      nodeNames.add(rotation.takeNext(remaining, order).nodeName());
    }
    return nodeNames;
  }

  /** Returns the preferred mirror of each group, by its name. */
  private static Map<String, Candidate> assignMirrors(
      Topology topology, List<Candidate> candidates) {
    Map<String, Candidate> mirrorsByGroup = new HashMap<>();
    List<Candidate> leastLoaded = new ArrayList<>();
    ZoneRotation rotation = new ZoneRotation();
    for (SiteGroup group : topology.groups()) {
      if (leastLoaded.isEmpty()) {
        leastLoaded.addAll(candidates);
      }
      mirrorsByGroup.put(group.name(), rotation.takeNext(leastLoaded, createOrder(group.name())));
    }
    return mirrorsByGroup;
  }

  private static Comparator<Candidate> createOrder(String groupName) {
    long groupHash = HASHER.hashCharsToLong(groupName);
    return Comparator.comparingLong(
        candidate -> HASHER.hashLongLongToLong(groupHash, candidate.hash()));
  }
}
