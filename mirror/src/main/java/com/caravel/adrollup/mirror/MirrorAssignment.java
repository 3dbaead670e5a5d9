package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.topology.Topology;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Assigns site groups to central nodes by rendezvous hashing, so all replicas agree untold. */
public final class MirrorAssignment {
  private static final int CANDIDATE_COUNT = 3;

  private record Score(String nodeName, long value) {}

  private MirrorAssignment() {}

  /**
   * Returns the mirrors that replicaName tries for group, best first. The list includes
   * replicaName, so a replica never depends on the survival of particular other nodes.
   */
  public static List<String> rankCandidates(Topology topology, String group, String replicaName) {
    Stream<String> sharedCandidates =
        topology.getActiveShards().stream()
            .flatMap(shard -> shard.replicas().stream())
            .map(
                nodeName ->
                    new Score(
                        nodeName, Hashing.komihash5_0().hashCharsToLong(group + '/' + nodeName)))
            .sorted(Comparator.comparingLong(Score::value))
            .limit(CANDIDATE_COUNT)
            .map(Score::nodeName);
    return Stream.concat(sharedCandidates, Stream.of(replicaName)).distinct().toList();
  }
}
