package com.caravel.adrollup.metadata;

import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Merges small segments, and rewrites those that are mostly superseded. Event loop only. */
final class Compactor {
  /** The segments of one tier have sizes within a factor of 2^TIER_BITS. */
  private static final int TIER_BITS = 3;

  private static final int MIN_TIER_BYTES = 4 << 10;
  private static final int SEGMENTS_PER_MERGE = 8;

  /** A larger segment is rewritten only to free space. */
  private static final int MAX_MERGED_SEGMENT_BYTES = 2 << 20;

  /** The approximate size of a revision's part of the header. */
  private static final int HEADER_BYTES_PER_REVISION = 100;

  private record Plan(List<SegmentId> inputs, List<Revision> liveRevisions) {}

  private final NodeEnvironment environment;
  private final MetadataReplica replica;
  private final SegmentStore segments;
  private final MetadataClient client;
  private long checkedIndex;

  Compactor(
      NodeEnvironment environment,
      MetadataReplica replica,
      SegmentStore segments,
      MetadataClient client) {
    this.environment = environment;
    this.replica = replica;
    this.segments = segments;
    this.client = client;
  }

  /** Runs the compactions that are due, if this node is the first voter. */
  CompletableFuture<?> compactSegments() {
    return Futures.repeatWhile(environment.loop(), this::runNextCompaction);
  }

  private CompletableFuture<Boolean> runNextCompaction() {
    MetadataReplica.View view = replica.getView();
    long index = view.head().index();
    if (index == checkedIndex
        || !view.isComplete()
        || view.head().segments().isEmpty()
        || !view.head()
            .selectVoters(environment.topology())
            .getFirst()
            .equals(environment.nodeName())) {
      return CompletableFuture.completedFuture(false);
    }
    return environment
        .loop()
        .offload(WorkerPool.DISK, () -> planCompaction(view.documents()))
        .thenCompose(
            plan -> {
              if (plan.inputs().isEmpty()) {
                checkedIndex = index;
                return CompletableFuture.completedFuture(false);
              } else if (plan.liveRevisions().isEmpty()) {
                return client.submitChange(new Change.Compact(index, plan.inputs(), null));
              }
              return segments
                  .writeSegment(plan.liveRevisions())
                  .thenCompose(
                      output ->
                          client.submitChange(new Change.Compact(index, plan.inputs(), output)));
            });
  }

  private Plan planCompaction(DocumentIndex documents) throws IOException {
    List<Segment> inputs = selectInputs(documents);
    List<Revision> revisions = new ArrayList<>();
    for (Segment input : inputs) {
      for (Segment.Location location : listLiveLocations(input, documents)) {
        revisions.add(new Revision(location.id(), segments.getFiles().readContent(location)));
      }
    }
    return new Plan(inputs.stream().map(Segment::id).toList(), revisions);
  }

  private static List<Segment> selectInputs(DocumentIndex documents) {
    Map<Integer, List<Segment>> segmentsByTier = new TreeMap<>();
    for (Segment segment : documents.getSegments()) {
      long sizeBytes = segment.id().sizeBytes();
      long liveBytes =
          listLiveLocations(segment, documents).stream()
              .mapToLong(location -> HEADER_BYTES_PER_REVISION + (long) location.length())
              .sum();
      if (liveBytes <= MAX_MERGED_SEGMENT_BYTES && sizeBytes <= MAX_MERGED_SEGMENT_BYTES) {
        int tier = (Long.SIZE - Long.numberOfLeadingZeros(liveBytes / MIN_TIER_BYTES)) / TIER_BITS;
        segmentsByTier.computeIfAbsent(tier, _ -> new ArrayList<>()).add(segment);
      } else if (2 * liveBytes < sizeBytes) {
        return List.of(segment);
      }
    }
    return segmentsByTier.values().stream()
        .filter(tier -> tier.size() >= SEGMENTS_PER_MERGE)
        .findFirst()
        .map(Compactor::limitInputs)
        .orElse(List.of());
  }

  /** Returns the first segments of tier, as many as one merge may hold in memory. */
  private static List<Segment> limitInputs(List<Segment> tier) {
    long remainingBytes = (long) SEGMENTS_PER_MERGE * MAX_MERGED_SEGMENT_BYTES;
    List<Segment> inputs = new ArrayList<>();
    for (Segment segment : tier) {
      remainingBytes -= segment.id().sizeBytes();
      if (remainingBytes >= 0) {
        inputs.add(segment);
      }
    }
    return inputs;
  }

  private static List<Segment.Location> listLiveLocations(
      Segment segment, DocumentIndex documents) {
    return segment
        .streamLocations()
        .filter(location -> location.equals(documents.findLocation(location.id())))
        .toList();
  }
}
