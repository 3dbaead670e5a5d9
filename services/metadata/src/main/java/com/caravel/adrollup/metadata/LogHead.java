package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.settings.LineageSettings;
import com.caravel.adrollup.model.topology.Topology;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of the metadata log after one entry.
 *
 * @param index the lineage in the upper 32 bits, and the entry's number. Each takeover starts a new
 *     log, whose entries follow all those of earlier lineages.
 * @param topologyVersion no later entry depends on an older topology
 * @param voters the nodes that choose the next entry; see {@link #selectVoters}
 * @param changeIndexes the index of the last entry that changed each subject: a kind of documents,
 *     {@link #TOPOLOGY}, {@link #MIGRATION} or {@link #COMPACTION}
 * @param importedNodes until migrated, the nodes whose earlier documents are in the log
 * @param migrated whether the log has every document that was confirmed before its first entry
 * @param publishedTopology the topology that this entry publishes, if any
 */
record LogHead(
    long index,
    long topologyVersion,
    List<String> voters,
    List<SegmentId> segments,
    Map<String, Long> changeIndexes,
    List<String> importedNodes,
    boolean migrated,
    @Nullable Topology publishedTopology) {
  /** No kind of documents has a colon. */
  static final String TOPOLOGY = ":topology";

  static final String MIGRATION = ":migration";
  static final String COMPACTION = ":compaction";

  /** A majority of two or three voters. */
  static final int QUORUM_SIZE = 2;

  /** Returns the state before the first entry of the lineage of topology. */
  static LogHead createInitial(Topology topology) {
    long lineage = topology.version() / LineageSettings.VERSIONS_PER_LINEAGE;
    return new LogHead(
        lineage << Integer.SIZE, 0, List.of(), List.of(), Map.of(), List.of(), false, null);
  }

  /** Returns the nodes that should be the voters: the replicas of the first active shard. */
  static List<String> listCandidates(Topology topology) {
    return topology.getActiveShards().getFirst().replicas();
  }

  /**
   * Returns the voters, or the candidates if topology has no quorum of them. That is so before the
   * first entry, in an outdated head, and after a topology change that skipped the vote.
   */
  List<String> selectVoters(Topology topology) {
    return voters.stream().filter(name -> topology.findNode(name) != null).count() >= QUORUM_SIZE
        ? voters
        : listCandidates(topology);
  }

  /** Returns the voters, and then the other candidates. */
  List<String> listVotersAndCandidates(Topology topology) {
    return Stream.concat(selectVoters(topology).stream(), listCandidates(topology).stream())
        .distinct()
        .toList();
  }

  boolean isInLineageOf(long otherIndex) {
    return index >>> Integer.SIZE == otherIndex >>> Integer.SIZE;
  }

  /** Returns whether the documents that nodeName had before the first entry are in the log. */
  boolean hasImported(String nodeName) {
    return migrated || importedNodes.contains(nodeName);
  }
}
