package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.store.HourDigest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The hour digests that the replicas of a shard have had at several moments. Not thread-safe. */
final class DigestSamples {
  private final String reference;
  private final Map<String, Set<HourDigest>> digestsByReplica = new HashMap<>();

  /** Compares each replica with the one named reference. */
  DigestSamples(String reference) {
    this.reference = reference;
  }

  void addSample(String replica, List<HourDigest> hours) {
    digestsByReplica.computeIfAbsent(replica, _ -> new HashSet<>()).addAll(hours);
  }

  /**
   * Returns, by replica, the starts of the hours in which it shares a digest with the reference.
   */
  Map<String, Set<Long>> findSharedHours() {
    Set<HourDigest> expected = digestsByReplica.getOrDefault(reference, Set.of());
    Map<String, Set<Long>> hoursByReplica = new HashMap<>();
    digestsByReplica.forEach(
        (replica, digests) ->
            hoursByReplica.put(
                replica,
                digests.stream()
                    .filter(expected::contains)
                    .map(HourDigest::hourStartMs)
                    .collect(Collectors.toSet())));
    return hoursByReplica;
  }

  boolean areAllHoursShared() {
    return Set.copyOf(findSharedHours().values()).size() <= 1;
  }
}
