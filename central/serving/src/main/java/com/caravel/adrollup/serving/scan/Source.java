package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeBuckets;
import com.caravel.adrollup.serving.dictionary.StoredDictionary;
import com.caravel.adrollup.serving.dictionary.Translation;
import com.caravel.adrollup.serving.table.Axis;
import com.caravel.adrollup.serving.table.Rollup;
import com.caravel.adrollup.serving.table.Section;
import com.caravel.adrollup.serving.table.StoredSum;
import com.caravel.adrollup.serving.table.TableFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of one rollup that a report reads. If the report reads the event type, each type is a
 * source of its own.
 */
final class Source {
  private static final Translation FIRST_CODE = new Translation(0);

  final TableFile table;
  final Section section;
  final RollupChoice choice;
  final Rollup rollup;

  /** The iceberg of {@link #rollup}, if it has one. */
  final @Nullable Rollup iceberg;

  final CellRuns runs;

  /** The indexes of the table's event types that are read. */
  final int[] typeIndexes;

  /** By axis of the report, the axis of the table, or -1. */
  final int[] storedAxes;

  /** By axis, the report's code of each stored code. An axis that is not stored has one code. */
  final Translation[] translations;

  /** By index of the table's event type, its {@link SumColumns#mapSums}. */
  final int[][] sumTargets;

  private Source(
      TableFile table,
      Section section,
      RollupChoice choice,
      CellRuns runs,
      int[] typeIndexes,
      boolean allowsIcebergs) {
    this.table = table;
    this.section = section;
    this.choice = choice;
    this.runs = runs;
    this.typeIndexes = typeIndexes;
    List<Rollup> rollups = table.readRollups(section);
    int index = choice.chooseRollup(rollups, typeIndexes, runs, allowsIcebergs);
    rollup = rollups.get(index);
    iceberg =
        index + 1 < rollups.size() && rollups.get(index + 1).isIceberg()
            ? rollups.get(index + 1)
            : null;
    storedAxes = choice.storedAxes;
    translations = new Translation[storedAxes.length];
    Arrays.fill(translations, FIRST_CODE);
    sumTargets = new int[table.getMetadata().types().size()][];
  }

  /** Returns the sources of a call, each from the cheapest rollup that has its dimensions. */
  static List<Source> listSources(ScanInput input) {
    ReportQuery query = input.query();
    TimeBuckets buckets = TimeBuckets.of(query);
    List<Axis> axes = Axis.listAxes(query.getRequiredDimensions());
    boolean readsEventType = query.readsEventType();
    List<Source> sources = new ArrayList<>();
    for (TableRead read : input.reads()) {
      CellRuns runs = new CellRuns(query, buckets, read);
      if (runs.getRunCount() == 0) {
        continue;
      }
      TableFile table = read.getFile();
      RollupChoice choice = new RollupChoice(table, axes);
      for (Section section : table.listSections(query.advertiser())) {
        if (read.advertisers().test(section.advertiser())) {
          int[] types = listTypes(table, section, input.selection().scope().nonZeroSums());
          int step = readsEventType ? 1 : types.length;
          for (int start = 0; start < types.length; start += step) {
            int[] typeIndexes = Arrays.copyOfRange(types, start, start + step);
            sources.add(
                new Source(table, section, choice, runs, typeIndexes, input.allowsIcebergs()));
          }
        }
      }
    }
    return sources;
  }

  /** Returns about how many keys and entries a scan of {@code sources} reads without pruning. */
  static long estimateRowCount(List<Source> sources) {
    long count = 0;
    for (Source source : sources) {
      count += source.estimateRowCount(source.rollup.keyCount(), source.rollup.entryCount());
    }
    return count;
  }

  /** Returns about how many keys and entries a scan reads of that many stored ones. */
  long estimateRowCount(long keyCount, long entryCount) {
    long entriesInRange =
        Math.ceilDiv(entryCount * runs.countCells(), table.getSpec().countCells());
    return Math.min(keyCount, 4 * entriesInRange)
        + Math.min(entriesInRange, 4 * keyCount * runs.getRunCount());
  }

  void mapSums(SumColumns layout) {
    for (int typeIndex : typeIndexes) {
      sumTargets[typeIndex] = layout.mapSums(table.getMetadata().sums(), getType(typeIndex));
    }
  }

  /**
   * Returns whether the axis that cuts the rollup into bands is one of the report's {@code axes}.
   */
  boolean isOrderedByAny(int[] axes) {
    int firstAxis = (int) rollup.depths().stream().takeWhile(depth -> depth == 0).count();
    return Arrays.stream(axes).anyMatch(axis -> storedAxes[axis] == firstAxis);
  }

  EventType getType(int typeIndex) {
    return table.getMetadata().types().get(typeIndex);
  }

  StoredDictionary getStoredDictionary(int axis) {
    return new StoredDictionary(table, storedAxes[axis], rollup.depths().get(storedAxes[axis]));
  }

  /** Returns the {@link LeafRef#bounds} of the whole source. */
  int[] computeBounds() {
    int[] bounds = new int[2 * storedAxes.length];
    for (int axis = 0; axis < storedAxes.length; axis++) {
      bounds[2 * axis] = translations[axis].translateCode(0);
      bounds[2 * axis + 1] = translations[axis].translateCode(translations[axis].size() - 1);
    }
    bounds[2 * QueryAxes.TIME] = Integer.MAX_VALUE;
    for (int code : runs.timeCodes) {
      bounds[2 * QueryAxes.TIME] = Math.min(bounds[2 * QueryAxes.TIME], code);
      bounds[2 * QueryAxes.TIME + 1] = Math.max(bounds[2 * QueryAxes.TIME + 1], code);
    }
    return bounds;
  }

  /** Leaves out the event types in which all of {@code nonZeroSums}, if there are any, are 0. */
  private static int[] listTypes(TableFile table, Section section, List<Metric> nonZeroSums) {
    List<EventType> types = table.getMetadata().types();
    int[] typeIndexes = new int[types.size()];
    int count = 0;
    for (int typeIndex = 0; typeIndex < types.size(); typeIndex++) {
      long mask = nonZeroSums.isEmpty() ? Section.getMaskBit(typeIndex, 0) : 0;
      for (Metric sum : nonZeroSums) {
        if (sum.dependsOnAmounts()
            || sum == Metric.EVENTS
            || SumColumns.countsType(sum, types.get(typeIndex))) {
          mask |= Section.getMaskBit(typeIndex, StoredSum.findNumber(sum));
        }
      }
      if ((section.nonZeroMask() & mask) != 0) {
        typeIndexes[count++] = typeIndex;
      }
    }
    return Arrays.copyOf(typeIndexes, count);
  }
}
