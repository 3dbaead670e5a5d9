package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.StateFile;
import com.caravel.adrollup.transport.SubdirectoryDisk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory {@code home}: one subdirectory for each home store, and a file that names the store
 * whose copy from the shards is complete. Methods block.
 */
record HomeDirectory(Disk disk) {
  private static final Logger LOGGER = LoggerFactory.getLogger(HomeDirectory.class);
  private static final String PATH = "home";
  private static final StateFile<Marker> FILE = new StateFile<>("home-store", 1, Marker.class);

  /**
   * Describes a home store.
   *
   * @param range the hashes of its advertisers
   * @param extraByShard by shard id, the batches whose rows the copy took from that shard although
   *     another shard lacked them; null until the copy is complete
   */
  record Marker(String name, HashRange range, @Nullable Map<Integer, Coverage> extraByShard) {}

  /** Returns the complete store of range if there is one and it is reusable, or else a new one. */
  Marker selectStore(HashRange range, boolean reusable, String newName) throws IOException {
    try {
      Marker marker = reusable ? FILE.read(disk) : null;
      if (marker != null && marker.range().equals(range)) {
        return marker;
      }
    } catch (CorruptFileException e) {
      LOGGER.warn("Rebuilding the home replica: {}", e.getMessage());
    }
    deleteMarker();
    return new Marker(newName, range, null);
  }

  /** Does not block. */
  Disk getStoreDisk(String name) {
    return new SubdirectoryDisk(disk, PATH + '/' + name);
  }

  Marker writeMarker(Marker marker) throws IOException {
    FILE.write(disk, marker);
    return marker;
  }

  /** Deletes all stores but those of usedNames, and returns their number. */
  int deleteUnusedStores(Set<String> usedNames) throws IOException {
    List<String> names =
        disk.list(PATH).stream().filter(name -> !usedNames.contains(name)).toList();
    if (usedNames.isEmpty()) {
      deleteMarker();
    }
    for (String name : names) {
      Disk storeDisk = getStoreDisk(name);
      for (String directory : storeDisk.list("")) {
        for (String fileName : storeDisk.list(directory)) {
          storeDisk.delete(directory + '/' + fileName);
        }
        storeDisk.delete(directory);
      }
      storeDisk.delete("");
    }
    return names.size();
  }

  private void deleteMarker() throws IOException {
    if (disk.exists(FILE.path())) {
      disk.delete(FILE.path());
      disk.syncDirectory("");
    }
  }
}
