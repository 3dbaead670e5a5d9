package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.topology.Topology;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A request to change the {@link LogHead}. Applying one a second time changes no document. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(Change.Write.class),
  @JsonSubTypes.Type(Change.Compact.class),
  @JsonSubTypes.Type(Change.PublishTopology.class),
  @JsonSubTypes.Type(Change.SetVoters.class),
  @JsonSubTypes.Type(Change.FinishImport.class),
  @JsonSubTypes.Type(Change.Advance.class)
})
sealed interface Change {
  /**
   * Adds the revisions in segment, which have writtenKinds. It conflicts if an entry after
   * baseIndex has changed one of readSubjects.
   */
  record Write(
      long baseIndex, List<String> readSubjects, List<String> writtenKinds, SegmentId segment)
      implements Change {}

  /**
   * Replaces inputs by output, which has those of their revisions that were the newest at
   * baseIndex. It conflicts with a later compaction, which may have dropped the other copy of one.
   */
  record Compact(long baseIndex, List<SegmentId> inputs, @Nullable SegmentId output)
      implements Change {}

  /** It conflicts unless topology is the successor of the current one, and keeps the voters. */
  record PublishTopology(Topology topology) implements Change {}

  /** It conflicts unless voters are a quorum of the candidates. */
  record SetVoters(List<String> voters) implements Change {}

  /** Records that the log of the lineage of baseIndex has the earlier documents of nodeName. */
  record FinishImport(long baseIndex, String nodeName) implements Change {}

  /** Adds an entry unless the head has minIndex and the current topology version. */
  record Advance(long minIndex) implements Change {}

  /** Returns the segments that the change adds. */
  default List<SegmentId> listNewSegments() {
    return switch (this) {
      case Write write -> List.of(write.segment());
      case Compact compact -> Stream.ofNullable(compact.output()).toList();
      case PublishTopology _, SetVoters _, FinishImport _, Advance _ -> List.of();
    };
  }
}
