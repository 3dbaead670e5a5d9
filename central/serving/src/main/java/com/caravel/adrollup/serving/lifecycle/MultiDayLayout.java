package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.table.Section;
import com.caravel.adrollup.serving.table.TableFile;
import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The multi-day tables of consecutive sealed days. Only large advertisers get them, since only
 * their keys repeat from day to day.
 *
 * @param days ascending; the first one's number since the epoch is a multiple of their count
 */
record MultiDayLayout(List<DayLayout> days) implements TableLayout {
  /** Few reports read older days, and the disk space then does not grow with the history. */
  private static final long MAX_AGE_MS = 32 * TableKey.DAY_MS;

  /** Returns whether a multi-day table can be joined from {@code table}. */
  static boolean isJoinable(TableFile table, TableManifest manifest) {
    return manifest.omittedDimensions().isEmpty()
        && table.listSections(null).stream().noneMatch(Section::hasCoarseSums);
  }

  /** Returns the layouts of the recent spans of {@code dayCount} days that all have a layout. */
  static List<MultiDayLayout> listLayouts(
      NavigableMap<Long, DayLayout> layoutsByDay, int dayCount) {
    List<MultiDayLayout> layouts = new ArrayList<>();
    long lengthMs = dayCount * TableKey.DAY_MS;
    for (long startMs : layoutsByDay.keySet()) {
      if (dayCount > 1
          && startMs % lengthMs == 0
          && startMs + lengthMs > layoutsByDay.lastKey() - MAX_AGE_MS) {
        List<DayLayout> days =
            List.copyOf(layoutsByDay.subMap(startMs, startMs + lengthMs).values());
        if (days.size() == dayCount) {
          layouts.add(new MultiDayLayout(days));
        }
      }
    }
    return layouts;
  }

  /**
   * Returns the slots that most of the days have. An advertiser's number of partitions can differ
   * between days.
   */
  @Override
  public List<TableSlot> listAllSlots() {
    return days.stream()
        .flatMap(day -> day.listLargeSlots().stream())
        .collect(Collectors.groupingBy(slot -> slot, TreeMap::new, Collectors.counting()))
        .entrySet()
        .stream()
        .filter(entry -> entry.getValue() > days.size() / 2)
        .map(Map.Entry::getKey)
        .toList();
  }

  @Override
  public TableKey createKey(TableSlot slot) {
    return TableKey.createMultiDayKey(
        slot, days.getFirst().createKey(slot).dayStartMs(), days.size());
  }

  @Override
  public DayLayout.Goal getGoal(TableSlot slot) {
    SortedMap<Long, Long> versionsByDay = new TreeMap<>();
    HashStream64 version = Hashing.wyhashFinal4().hashStream();
    long rowCount = 0;
    for (DayLayout day : days) {
      if (day.listLargeSlots().contains(slot)) {
        long dayStartMs = day.createKey(slot).dayStartMs();
        DayLayout.Goal goal = day.getGoal(slot);
        versionsByDay.put(dayStartMs, goal.version());
        version.putLong(dayStartMs).putLong(goal.version());
        rowCount += goal.rowCount();
      }
    }
    return new DayLayout.Goal(version.getAsLong(), rowCount, List.of(), List.of(), versionsByDay);
  }
}
