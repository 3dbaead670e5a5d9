package com.caravel.adrollup.store.transfer;

import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.StateFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The days that a child shard has taken from its parent. Their digests differ from the parent's, so
 * only this record shows that a day need not be copied again. An entry applies only while both
 * digests do, so a stale or missing file costs only time.
 */
public record InheritedDays(Map<Long, Digests> digestsByDay) {
  public static final InheritedDays NONE = new InheritedDays(Map.of());

  private static final Logger LOG = LoggerFactory.getLogger(InheritedDays.class);
  private static final StateFile<InheritedDays> FILE =
      new StateFile<>("inherited-days", 1, InheritedDays.class);

  /** The rows of a parent's day, and those of them that belong to the child. */
  public record Digests(RowDigest parent, RowDigest child) {}

  public static InheritedDays read(Disk disk) throws IOException {
    try {
      return Objects.requireNonNullElse(FILE.read(disk), NONE);
    } catch (CorruptFileException e) {
      LOG.warn("Copying all days of the parent shard again: {}", e.getMessage());
      return NONE;
    }
  }

  /** Durably records that the days of parentDigests have become partitions. */
  public static void addDays(
      Disk disk, Map<Long, RowDigest> parentDigests, List<Partition> partitions)
      throws IOException {
    Map<Long, Digests> digestsByDay = new TreeMap<>(read(disk).digestsByDay());
    Map<Long, RowDigest> childDigests = PinnedFiles.computeDigests(partitions);
    parentDigests.forEach(
        (day, digest) ->
            digestsByDay.put(
                day, new Digests(digest, childDigests.getOrDefault(day, RowDigest.EMPTY))));
    FILE.write(disk, new InheritedDays(digestsByDay));
  }
}
