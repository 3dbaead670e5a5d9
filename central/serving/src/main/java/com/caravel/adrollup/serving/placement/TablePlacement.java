package com.caravel.adrollup.serving.placement;

import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Assigns slots to the nodes of active shards by rendezvous hashing, so that every node computes
 * the same <i>holders</i> without a leader, and a change of nodes moves only their share. A slot's
 * holders belong to different shards and zones where the topology allows it. Not thread-safe.
 */
public final class TablePlacement {
  private static final int COPY_COUNT = 2;

  /** Summaries have this many copies, and so do buckets if there are as many zones. */
  private static final int ZONE_COUNT = 3;

  private static final int FORMER_HOLDER_COUNT = 3;

  private record Candidate(String nodeName, int shardId, String zone) {}

  private final List<Candidate> candidates = new ArrayList<>();
  private final boolean hasZones;
  private final Map<TableSlot, List<String>> holdersBySlot = new HashMap<>();

  /** Creates the placement on all nodes of the active shards but {@code absentNodes}. */
  public TablePlacement(Topology topology, Set<String> absentNodes) {
    for (Shard shard : topology.getActiveShards()) {
      for (String nodeName : shard.replicas()) {
        if (!absentNodes.contains(nodeName)) {
          candidates.add(new Candidate(nodeName, shard.id(), topology.getNode(nodeName).zone()));
        }
      }
    }
    hasZones = candidates.stream().map(Candidate::zone).distinct().count() >= ZONE_COUNT;
  }

  /** Returns the nodes that keep the slot's tables. The first one builds them. */
  public List<String> listHolders(TableSlot slot) {
    return holdersBySlot.computeIfAbsent(
        slot, _ -> selectNodes(rankCandidates(slot), countCopies(slot)));
  }

  /** Returns the holders, and then the nodes that most likely held the slot before them. */
  public List<String> listCopySources(TableSlot slot) {
    List<String> sources = new ArrayList<>(listHolders(slot));
    List<Candidate> others = rankCandidates(slot);
    others.removeIf(candidate -> sources.contains(candidate.nodeName()));
    sources.addAll(selectNodes(others, FORMER_HOLDER_COUNT));
    return sources;
  }

  /** Returns whether {@code other} gives every slot the same holders. */
  public boolean hasSameNodes(TablePlacement other) {
    return candidates.equals(other.candidates);
  }

  /** A dashboard that reads one node, or a summary, then stays within its coordinator's zone. */
  private int countCopies(TableSlot slot) {
    return slot.isSummary() || (hasZones && slot.partitionCount() == 1) ? ZONE_COUNT : COPY_COUNT;
  }

  /**
   * An undivided summary ranks like its bucket, so that one node has all days of a growing
   * advertiser.
   */
  private List<Candidate> rankCandidates(TableSlot slot) {
    long slotHash =
        slot.partitionCount() == 1
            ? slot.bucket()
            : Hashing.wyhashFinal4()
                .hashStream()
                .putLong(slot.advertiser())
                .putInt(slot.partitionIndex())
                .putInt(slot.partitionCount())
                .putBoolean(slot.isSummary() || slot.isDeclared())
                .getAsLong();
    return candidates.stream()
        .map(
            candidate ->
                Map.entry(
                    Hashing.wyhashFinal4()
                        .hashStream()
                        .putLong(slotHash)
                        .putString(candidate.nodeName())
                        .getAsLong(),
                    candidate))
        .sorted(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /**
   * Removes up to {@code count} of {@code ranked}, each the first of those that share the least.
   */
  private static List<String> selectNodes(List<Candidate> ranked, int count) {
    List<Candidate> selected = new ArrayList<>();
    while (selected.size() < count && !ranked.isEmpty()) {
      Candidate next =
          Collections.min(
              ranked, Comparator.comparingInt(candidate -> scoreOverlap(candidate, selected)));
      ranked.remove(next);
      selected.add(next);
    }
    return selected.stream().map(Candidate::nodeName).toList();
  }

  /** A shared zone counts more than a shared shard, because a zone can fail as a whole. */
  private static int scoreOverlap(Candidate candidate, List<Candidate> selected) {
    boolean sharesZone = selected.stream().anyMatch(other -> other.zone().equals(candidate.zone()));
    boolean sharesShard =
        selected.stream().anyMatch(other -> other.shardId() == candidate.shardId());
    return (sharesZone ? 2 : 0) + (sharesShard ? 1 : 0);
  }
}
