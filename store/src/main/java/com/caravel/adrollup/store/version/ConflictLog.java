package com.caravel.adrollup.store.version;

import com.caravel.adrollup.store.Conflict;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.StateFile;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The latest conflicts that this replica has seen, oldest first. They are for diagnosis only. */
public record ConflictLog(List<Conflict> conflicts) {
  public static final ConflictLog EMPTY = new ConflictLog(List.of());

  static final String FILE_NAME = "conflicts";

  private static final Logger LOG = LoggerFactory.getLogger(ConflictLog.class);
  private static final int MAX_CONFLICT_COUNT = 1000;
  private static final StateFile<ConflictLog> FILE =
      new StateFile<>(StoreDirectory.getPath(FILE_NAME), 1, ConflictLog.class);

  /** Returns the stored log, or an empty one if it is missing or corrupt. */
  public static ConflictLog read(Disk disk) throws IOException {
    try {
      return Objects.requireNonNullElse(FILE.read(disk), EMPTY);
    } catch (CorruptFileException e) {
      LOG.warn("Starting with an empty conflict log: {}", e.getMessage());
      return EMPTY;
    }
  }

  public void write(Disk disk) throws IOException {
    FILE.write(disk, this);
  }

  public ConflictLog removePurged(Retention retention) {
    return retention.purgedAdvertisers().isEmpty()
        ? this
        : new ConflictLog(
            conflicts.stream()
                .filter(conflict -> !retention.isPurged(conflict.winner().advertiser()))
                .toList());
  }

  public ConflictLog addConflicts(List<Conflict> newConflicts) {
    if (newConflicts.isEmpty()) {
      return this;
    }
    int droppedCount = Math.max(0, conflicts.size() + newConflicts.size() - MAX_CONFLICT_COUNT);
    return new ConflictLog(
        Stream.concat(conflicts.stream(), newConflicts.stream()).skip(droppedCount).toList());
  }
}
