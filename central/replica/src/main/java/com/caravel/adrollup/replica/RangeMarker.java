package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.settings.SplitSettings;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.StateFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ties a data directory to one shard. A coverage is true only of its hash range, and the long-term
 * rollups of a split's children are divided at the raw floor of that split.
 */
final class RangeMarker {
  private static final Logger LOGGER = LoggerFactory.getLogger(RangeMarker.class);
  private static final StateFile<HashRange> FILE =
      new StateFile<>("hash-range", 1, HashRange.class);
  private static final StateFile<Integer> SHARD_ID_FILE =
      new StateFile<>("shard-id", 1, Integer.class);

  private RangeMarker() {}

  /** Marks a new directory as that of shard, or throws if it belongs to another one. Blocks. */
  static void claimDirectory(Disk disk, Shard shard, Settings settings) throws IOException {
    HashRange storedRange = readMarker(disk, FILE);
    Integer storedId = readMarker(disk, SHARD_ID_FILE);
    boolean joining = shard.state() == ShardState.JOINING;
    if (storedRange != null && !storedRange.equals(shard.range())) {
      throw new IOException(
          "data_dir holds the events of %s, but shard=%d has %s; start the node with an empty data_dir"
              .formatted(storedRange, shard.id(), shard.range()));
    } else if (storedId != null && storedId != shard.id()) {
      throw new IOException(
          "data_dir belongs to shard=%d, not shard=%d; start the node with an empty data_dir"
              .formatted(storedId, shard.id()));
    } else if (storedId == null
        && storedRange != null
        && joining
        && mayRepeatSplitAfterExpiry(shard, settings)) {
      // Releases up to 0.2.0 stored no id. The parent still has every event of a joining shard.
      throw new IOException(
          "data_dir may belong to a cancelled split, not shard=%d; start the node with an empty data_dir"
              .formatted(shard.id()));
    }
    // Only the children of splits can have equal ranges.
    if (storedId == null
        && (joining || storedRange == null)
        && !shard.range().equals(HashRange.FULL)) {
      SHARD_ID_FILE.write(disk, shard.id());
    }
    if (storedRange == null) {
      FILE.write(disk, shard.range());
    }
  }

  private static boolean mayRepeatSplitAfterExpiry(Shard shard, Settings settings) {
    return settings.get(RetentionSettings.RAW_FLOOR) != RetentionSettings.NO_FLOOR
        && settings.get(SplitSettings.CANCELLED_SHARDS).stream().anyMatch(id -> id < shard.id());
  }

  private static <T> @Nullable T readMarker(Disk disk, StateFile<T> file) throws IOException {
    try {
      return file.read(disk);
    } catch (CorruptFileException e) {
      LOGGER.warn("Ignoring a corrupt marker of data_dir: {}", e.getMessage());
      return null;
    }
  }
}
