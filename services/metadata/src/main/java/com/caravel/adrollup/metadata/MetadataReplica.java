package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskReserve;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.SerialExecutor;
import com.caravel.adrollup.transport.StateFile;
import com.caravel.adrollup.transport.UnreadableFileException;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A central node's durable copy of the log, and its acceptor's vote. The state is on disk, with
 * every segment that it refers to, before any component sees it. Event loop only, unless stated.
 */
final class MetadataReplica {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataReplica.class);
  private static final StateFile<State> FILE = new StateFile<>("metadata/state", 1, State.class);

  /**
   * The content of the file.
   *
   * @param unimportedSegments those of earlier lineages' logs, until their documents are imported
   */
  private record State(LogHead head, List<SegmentId> unimportedSegments, Vote vote) {
    /** Returns this state with newHead, unless that is older. */
    State advanceTo(LogHead newHead) {
      if (newHead.index() <= head.index()) {
        return this;
      }
      return new State(
          newHead,
          newHead.isInLineageOf(head.index())
              ? unimportedSegments
              : Stream.concat(unimportedSegments.stream(), head.segments().stream()).toList(),
          vote.dropDecided(newHead.index()));
    }
  }

  /**
   * The documents of one head. Immutable.
   *
   * @param unimported the documents of earlier lineages' logs
   */
  record View(LogHead head, DocumentIndex documents, DocumentIndex unimported) {
    /** Returns false for a node that has started without one of the head's segments. */
    boolean isComplete() {
      return documents.getSegments().size() == head.segments().size();
    }
  }

  private final NodeEnvironment environment;
  private final SegmentStore segments;
  private final SerialExecutor updates;

  private State state;

  /** The state that is being written, or else state. */
  private State pendingState;

  private boolean hasWrittenFile;
  private volatile View view;

  /** Blocks. */
  MetadataReplica(NodeEnvironment environment, SegmentStore segments) throws IOException {
    this.environment = environment;
    this.segments = segments;
    updates = new SerialExecutor(environment.loop());
    LogHead initial = LogHead.createInitial(environment.topology());
    State stored = readState(environment.disk());
    if (stored == null) {
      stored =
          new State(
              initial, List.of(), LegacyVotes.readVote(environment.disk(), environment.topology()));
    } else if (stored.head().migrated()) {
      LegacyVotes.deleteFiles(environment.disk());
    }
    state = stored.advanceTo(initial);
    pendingState = state;
    view =
        new View(
            state.head(),
            DocumentIndex.EMPTY.replaceSegments(segments.findSegments(state.head().segments())),
            DocumentIndex.EMPTY.replaceSegments(segments.findSegments(state.unimportedSegments())));
    environment
        .rpc()
        .register(
            MetadataProtocol.LEARN,
            (caller, request) ->
                learnHead(request.body(), caller.nodeName()).thenApply(_ -> Empty.MESSAGE));
  }

  /** Returns the newest committed head of the current lineage that this node has. Thread-safe. */
  LogHead getHead() {
    return getView().head();
  }

  /** Thread-safe. After a takeover, the documents of the old log are unimported. */
  View getView() {
    View current = view;
    LogHead initial = LogHead.createInitial(environment.topology());
    return initial.index() <= current.head().index()
        ? current
        : new View(initial, DocumentIndex.EMPTY, current.documents());
  }

  Vote getVote() {
    return state.vote().dropDecided(getHead().index());
  }

  /**
   * Stores a committed head unless it is outdated, and copies the segments that this node lacks.
   * The result has that head or a later one, and is complete.
   */
  CompletableFuture<View> learnHead(LogHead committed, String source) {
    LogHead head = committed.index() > getHead().index() ? committed : getHead();
    if (head.equals(view.head()) && view.isComplete() && segments.hasSegments(head.segments())) {
      return CompletableFuture.completedFuture(view);
    }
    Topology published = head.publishedTopology();
    // The topology comes first, so that no node has an entry without the topologies before it.
    return (published == null
            ? CompletableFuture.completedFuture(environment.topology())
            : environment.topologyStore().install(published))
        .thenCompose(_ -> fetchSegments(head, source))
        .thenCompose(_ -> updateState(current -> current.advanceTo(head)))
        .thenApply(
            _ -> {
              if (!view.isComplete()) {
                throw createMissingSegmentError();
              }
              return view;
            });
  }

  /** Copies the segments of head, preferably from a voter in this node's zone, or from source. */
  CompletableFuture<Void> fetchSegments(LogHead head, String source) {
    Topology topology = environment.topology();
    List<String> sources = new ArrayList<>(List.of(source));
    sources.addAll(head.listVotersAndCandidates(topology));
    NodeSpec self = topology.findNode(environment.nodeName());
    for (String nodeName : head.selectVoters(topology)) {
      NodeSpec voter = topology.findNode(nodeName);
      if (self != null
          && voter != null
          && !self.zone().isEmpty()
          && voter.zone().equals(self.zone())) {
        sources.addFirst(nodeName);
      }
    }
    return segments.fetchSegments(head.segments(), sources);
  }

  /** Durably replaces the vote. The segments of a newly accepted entry must have been fetched. */
  CompletableFuture<?> updateVote(UnaryOperator<Vote> update) {
    return updateState(
        current ->
            new State(
                current.head(),
                current.unimportedSegments(),
                update.apply(current.vote()).dropDecided(current.head().index())));
  }

  /** Releases the segments of imported, whose documents the log now has. */
  CompletableFuture<?> dropUnimported(DocumentIndex imported) {
    List<SegmentId> importedIds = imported.getSegments().stream().map(Segment::id).toList();
    return updateState(
        current ->
            new State(
                current.head(),
                current.unimportedSegments().stream()
                    .filter(id -> !importedIds.contains(id))
                    .toList(),
                current.vote()));
  }

  void deleteUnusedSegments() {
    Set<SegmentId> referencedIds = new HashSet<>(listSegments(pendingState));
    referencedIds.addAll(listSegments(state));
    segments.deleteUnusedSegments(referencedIds);
  }

  private CompletableFuture<Boolean> updateState(UnaryOperator<State> update) {
    return updates.submit(
        () -> {
          State next = update.apply(state.advanceTo(LogHead.createInitial(environment.topology())));
          // The first write also replaces a corrupt file.
          return next.equals(state) && view.isComplete() && hasWrittenFile
              ? CompletableFuture.completedFuture(true)
              : writeState(next);
        });
  }

  private CompletableFuture<Boolean> writeState(State next) {
    boolean hasNewHead = !next.head().equals(state.head());
    boolean hasNewEntry = !next.vote().acceptedBallot().equals(state.vote().acceptedBallot());
    if ((hasNewHead && !segments.hasSegments(next.head().segments()))
        || (hasNewEntry && !segments.hasSegments(next.vote().listSegments()))) {
      throw createMissingSegmentError();
    }
    View previous = view;
    // The documents of a corrupt segment stay listed while it is copied again.
    List<Segment> current =
        hasNewHead || !previous.isComplete()
            ? segments.findSegments(next.head().segments())
            : previous.documents().getSegments();
    List<Segment> unimported = segments.findSegments(next.unimportedSegments());
    pendingState = next;
    return environment
        .loop()
        .offload(
            WorkerPool.DISK,
            () -> {
              DiskReserve.writeFile(environment.disk(), FILE, next);
              return new View(
                  next.head(),
                  previous.documents().replaceSegments(current),
                  previous.unimported().replaceSegments(unimported));
            })
        .thenApply(
            newView -> {
              state = next;
              view = newView;
              hasWrittenFile = true;

              return true;
            });
  }

  private ServiceException createMissingSegmentError() {
    return MetadataProtocol.createUnavailableError(
        "node=%s has yet to copy a segment of the metadata log".formatted(environment.nodeName()));
  }

  private static List<SegmentId> listSegments(State state) {
    return Stream.of(
            state.head().segments(), state.unimportedSegments(), state.vote().listSegments())
        .flatMap(List::stream)
        .toList();
  }

  private static @Nullable State readState(Disk disk) throws IOException {
    try {
      return FILE.read(disk);
    } catch (CorruptFileException | UnreadableFileException e) {
      LOGGER.error("The metadata log will be copied from the peers: {}", e.getMessage());
      return null;
    }
  }
}
