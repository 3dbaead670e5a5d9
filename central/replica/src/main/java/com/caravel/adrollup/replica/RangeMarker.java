package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.StateFile;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ties a data directory to one hash range, because a coverage is true only of that range. */
final class RangeMarker {
  private static final Logger LOGGER = LoggerFactory.getLogger(RangeMarker.class);
  private static final StateFile<HashRange> FILE =
      new StateFile<>("hash-range", 1, HashRange.class);

  private RangeMarker() {}

  /** Marks a new directory with the range of shard, or throws if it has another range. Blocks. */
  static void claimDirectory(Disk disk, Shard shard) throws IOException {
    HashRange storedRange = null;
    try {
      storedRange = FILE.read(disk);
    } catch (CorruptFileException e) {
      LOGGER.warn("Writing the hash range again: {}", e.getMessage());
    }
    if (storedRange == null) {
      FILE.write(disk, shard.range());
    } else if (!storedRange.equals(shard.range())) {
      throw new IOException(
          "data_dir holds the events of %s, but shard=%d has %s; start the node with an empty data_dir"
              .formatted(storedRange, shard.id(), shard.range()));
    }
  }
}
