package com.caravel.adrollup.log;

import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.StateFile;
import com.caravel.adrollup.transport.StateFileWriter;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The concurrent recoveries of this node and a peer that no mirror has checked yet. They are
 * stored, because the nodes can restart any number of times before a cut link heals. Event loop
 * only.
 */
final class StartHistory {
  private static final Logger LOGGER = LoggerFactory.getLogger(StartHistory.class);
  private static final StateFile<State> FILE = new StateFile<>("site-starts", 1, State.class);

  /** The states in which this node and a peer found their disks, before either had caught up. */
  record ConcurrentStart(DiskState own, DiskState peer) {}

  /** The file's contents. */
  record State(long startTimeMs, List<ConcurrentStart> concurrentStarts) {
    static final State EMPTY = new State(0, List.of());
  }

  private final StateFileWriter<State> writer;
  private final long startTimeMs;
  private final Set<ConcurrentStart> concurrentStarts;

  StartHistory(NodeEnvironment environment, State stored) {
    writer = new StateFileWriter<>(environment, FILE);
    startTimeMs = Math.max(environment.clock().getWallTimeMs(), stored.startTimeMs() + 1);
    concurrentStarts = new LinkedHashSet<>(stored.concurrentStarts());
    writeState();
  }

  /** Blocks. A corrupt file counts as an empty one. */
  static State readState(Disk disk) throws IOException {
    try {
      return Objects.requireNonNullElse(FILE.read(disk), State.EMPTY);
    } catch (CorruptFileException e) {
      LOGGER.warn("Ignoring the earlier starts of this node: {}", e.getMessage());
      return State.EMPTY;
    }
  }

  /** Returns {@link Inventory#startTimeMs}. */
  long getStartTimeMs() {
    return startTimeMs;
  }

  List<ConcurrentStart> listConcurrentStarts() {
    return List.copyOf(concurrentStarts);
  }

  void addConcurrentStart(ConcurrentStart start) {
    if (concurrentStarts.add(start)) {
      writeState();
    }
  }

  void removeStartsBefore(long timeMs) {
    if (concurrentStarts.removeIf(start -> start.own().startTimeMs() < timeMs)) {
      writeState();
    }
  }

  /** Repeats a failed write. */
  void persistState() {
    writer.writePending();
  }

  private void writeState() {
    writer.writeValue(new State(startTimeMs, listConcurrentStarts()));
  }
}
