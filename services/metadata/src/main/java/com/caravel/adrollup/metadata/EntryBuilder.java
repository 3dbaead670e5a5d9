package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.topology.Topology;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies changes in order to a {@link LogHead}, which gives the next entry. */
final class EntryBuilder {
  private final LogHead base;
  private final long index;
  private final Set<SegmentId> segments;
  private final Map<String, Long> changeIndexes;
  private final Set<String> importedNodes;
  private Topology topology;
  private List<String> voters;
  private @Nullable Topology publishedTopology;
  private boolean hasChange;

  /** Takes the proposer's topology, which is at least as new as that of base. */
  EntryBuilder(LogHead base, Topology topology) {
    this.base = base;
    this.topology = topology;
    index = base.index() + 1;
    segments = new LinkedHashSet<>(base.segments());
    changeIndexes = new TreeMap<>(base.changeIndexes());
    importedNodes = new TreeSet<>(base.importedNodes());
    voters = base.selectVoters(topology);
    if (topology.version() > base.topologyVersion()) {
      changeIndexes.put(LogHead.TOPOLOGY, index);
      hasChange = true;
    }
  }

  /** Returns false, and changes nothing, if change conflicts. */
  boolean applyChange(Change change) {
    if (hasConflict(change)) {
      return false;
    }
    switch (change) {
      case Change.Write write ->
          write.writtenKinds().forEach(kind -> changeIndexes.put(kind, index));
      case Change.Compact compact -> {
        compact.inputs().forEach(segments::remove);
        changeIndexes.put(LogHead.COMPACTION, index);
      }
      case Change.PublishTopology publish -> {
        topology = publish.topology();
        publishedTopology = topology;
        changeIndexes.put(LogHead.TOPOLOGY, index);
      }
      case Change.SetVoters set -> voters = set.voters();
      case Change.FinishImport finish -> importedNodes.add(finish.nodeName());
      case Change.Advance _ -> {}
    }
    segments.addAll(change.listNewSegments());
    hasChange |= !(change instanceof Change.Advance advance) || advance.minIndex() > base.index();
    return true;
  }

  /** Returns the next entry, or null if the changes need none. */
  @Nullable LogHead buildEntry() {
    if (!hasChange) {
      return null;
    }
    boolean migrated = base.migrated() || hasImportedEnoughNodes();
    if (migrated && !base.migrated()) {
      changeIndexes.put(LogHead.MIGRATION, index);
    }
    return new LogHead(
        index,
        topology.version(),
        voters,
        List.copyOf(segments),
        new TreeMap<>(changeIndexes),
        migrated ? List.of() : List.copyOf(importedNodes),
        migrated,
        publishedTopology);
  }

  private boolean hasConflict(Change change) {
    return switch (change) {
      case Change.Write write ->
          write.readSubjects().stream().anyMatch(subject -> hasChanged(subject, write.baseIndex()));
      case Change.Compact compact -> hasChanged(LogHead.COMPACTION, compact.baseIndex());
      // A quorum of the voters of base stores this entry, so those must remain.
      case Change.PublishTopology publish ->
          publishedTopology != null
              || publish.topology().version() != topology.version() + 1
              || Stream.concat(base.selectVoters(topology).stream(), voters.stream())
                  .anyMatch(name -> publish.topology().findNode(name) == null);
      case Change.SetVoters set ->
          set.voters().size() < LogHead.QUORUM_SIZE
              || !LogHead.listCandidates(topology).containsAll(set.voters());
      case Change.FinishImport finish -> !base.isInLineageOf(finish.baseIndex());
      case Change.Advance _ -> false;
    };
  }

  private boolean hasChanged(String subject, long baseIndex) {
    return !base.isInLineageOf(baseIndex) || changeIndexes.getOrDefault(subject, 0L) > baseIndex;
  }

  /**
   * Earlier releases confirmed a document once any two nodes had it, so one node may be missing. A
   * restore fills only one replica of each shard, so the first shard must be complete.
   */
  private boolean hasImportedEnoughNodes() {
    return importedNodes.containsAll(LogHead.listCandidates(topology))
        && MetadataProtocol.listEstablishedNodes(topology).stream()
                .filter(name -> !importedNodes.contains(name))
                .count()
            <= 1;
  }
}
