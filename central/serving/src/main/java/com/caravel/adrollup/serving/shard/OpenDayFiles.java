package com.caravel.adrollup.serving.shard;

import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.store.SavedRange;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.StateFile;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each range of the {@link OpenDay}s in a file, so that a start need not read their rows
 * again. The files are a cache. Methods block, and calls must not overlap.
 */
record OpenDayFiles(Disk disk) {
  private static final Logger LOGGER = LoggerFactory.getLogger(OpenDayFiles.class);
  private static final String DIRECTORY = "serving/ranges";
  private static final int FORMAT_VERSION = 1;

  record StoredRange(long dayStartMs, long periodMs, OpenDay.Range range) {
    StateFile<StoredRange> getFile() {
      return openFile(
          "%s_%d_%016x_%016x"
              .formatted(
                  LocalDate.ofEpochDay(dayStartMs / TableKey.DAY_MS),
                  range.toMs(),
                  range.startChecksum(),
                  range.endChecksum()));
    }
  }

  /**
   * Returns each day with the stored ranges of {@code grid} that follow each other from its start.
   */
  Map<Long, OpenDay> readDays(CutoffGrid grid) throws IOException {
    List<StoredRange> stored = new ArrayList<>();
    for (String name : disk.list(DIRECTORY)) {
      try {
        Optional.ofNullable(openFile(name).read(disk))
            .filter(file -> file.periodMs == grid.periodMs())
            .ifPresent(stored::add);
      } catch (IOException | RuntimeException e) {
        LOGGER.warn("Recomputing the digests of the unreadable file={}: {}", name, e.toString());
      }
    }
    stored.sort(Comparator.comparingLong(file -> file.range.toMs()));
    Map<Long, List<OpenDay.Range>> rangesByDay = new TreeMap<>();
    for (StoredRange file : stored) {
      List<OpenDay.Range> ranges =
          rangesByDay.computeIfAbsent(file.dayStartMs, _ -> new ArrayList<>());
      if (ranges.isEmpty()
          ? file.range.startChecksum() == 0
          : file.range.startChecksum() == ranges.getLast().endChecksum()
              && file.range.toMs() > ranges.getLast().toMs()) {
        ranges.add(file.range);
      }
    }
    Map<Long, OpenDay> days = new TreeMap<>();
    rangesByDay.forEach(
        (day, ranges) -> days.put(day, new OpenDay(day, SavedRange.START_MS, List.copyOf(ranges))));
    return days;
  }

  /** Makes the files those of {@code days}. */
  void writeDays(CutoffGrid grid, Collection<OpenDay> days) throws IOException {
    Set<String> obsoletePaths = new TreeSet<>();
    disk.list(DIRECTORY).forEach(name -> obsoletePaths.add(DIRECTORY + "/" + name));
    for (OpenDay day : days) {
      for (OpenDay.Range range : day.ranges()) {
        StoredRange stored = new StoredRange(day.dayStartMs(), grid.periodMs(), range);
        if (!obsoletePaths.remove(stored.getFile().path())) {
          disk.createDirectory(DIRECTORY);
          stored.getFile().write(disk, stored);
        }
      }
    }
    for (String path : obsoletePaths) {
      disk.delete(path);
    }
  }

  private static StateFile<StoredRange> openFile(String name) {
    return new StateFile<>(DIRECTORY + "/" + name, FORMAT_VERSION, StoredRange.class);
  }
}
