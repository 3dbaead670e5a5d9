package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.RowCondition;
import com.caravel.adrollup.store.TupleSet;
import com.caravel.adrollup.store.column.PackedColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Translates {@link RowCondition}s to the codes of one day's tables. Not thread-safe. */
final class RegionCompiler {
  /** Ranges are found only for a table with this many rows per code that must be tested. */
  private static final int MIN_ROWS_PER_CODE = 2;

  private static final int MIN_ROW_COUNT = 4 * PackedColumn.MAX_VALUE_COUNT;

  /** Up to this many codes are tested in each file, rather than all tuples once per query. */
  private static final int MAX_TESTED_CODE_COUNT = 64;

  /** Finding the code of one tuple costs as much as testing this many codes or rows. */
  private static final int TESTS_PER_LOOKUP = 32;

  /** A range of many days shares the test of all tuples. */
  private static final int MAX_TUPLES_PER_ROW = 8;

  /** A set of more ranges than this has members in nearly every leaf. */
  private static final int MAX_RANGE_COUNT = 1 << 11;

  private static final int MIN_ROWS_PER_RANGE = 1 << 10;

  private final Map<Key, KnownRanges> knownRanges = new HashMap<>();

  private record Key(Level level, TupleSet tuples) {}

  /** The members among the codes [low, high], or null if they form too many ranges. */
  private record KnownRanges(int low, int high, Region.@Nullable Ranges ranges) {}

  /**
   * Returns condition as a region of table, whose entry of root must be selected. The result holds
   * within selectedCells.
   */
  Region compileCondition(
      RowCondition condition,
      CubeTable table,
      IndexPage root,
      BitSet selectedCells,
      Adjustment adjustment) {
    return switch (condition) {
      case RowCondition.Junction junction -> {
        List<Region> operands = new ArrayList<>();
        junction
            .operands()
            .forEach(
                operand ->
                    operands.add(
                        compileCondition(operand, table, root, selectedCells, adjustment)));
        yield Region.join(junction.requiresAll(), operands);
      }
      case RowCondition.Points points ->
          PointRegion.locatePoints(points, table, selectedCells, adjustment);
      case RowCondition.Combinations combinations -> new CombinationRegion(combinations, table);
      case RowCondition.Types types -> Region.of(types.acceptsType(table.typeCode()));
      case RowCondition.Times times -> {
        BitSet cells = new BitSet();
        selectedCells.stream()
            .filter(cell -> times.predicate().test(adjustment.getTimeMs(table, cell)))
            .forEach(cells::set);
        yield Region.Ranges.ofCodes(Cuboid.TIME_AXIS, cells).restrictTo(root);
      }
      case RowCondition.Values values -> {
        Level level = table.getLevel(table.findAxis(values.dimension().getGroup()));
        TupleSet tuples = values.tupleSets().apply(table.section().file().getDictionary());
        Region.Ranges ranges = findRanges(new Key(level, tuples), table, root);
        yield new Region.Members(
                level,
                tuples,
                values.negated(),
                ranges != null && values.negated() ? ranges.negate() : ranges)
            .restrictTo(root);
      }
    };
  }

  private Region.@Nullable Ranges findRanges(Key key, CubeTable table, IndexPage root) {
    int axis = key.level().getAxis();
    int low = root.getLow(axis);
    int high = root.getHigh(axis);
    KnownRanges known = knownRanges.get(key);
    if (known != null && known.low() <= low && known.high() >= high) {
      return known.ranges();
    }
    if (table.rowCount() < MIN_ROW_COUNT && root.getChildEntryCount() == 1) {
      return null;
    }
    TupleSet.Exceptions exceptions = findExceptions(key, table, high - low);
    Region.Ranges ranges =
        exceptions == null
            ? findOrderedRanges(key, table, high - low)
            : createRanges(axis, key.level().findCodes(exceptions.tuples()));
    if (ranges != null) {
      known =
          new KnownRanges(
              0,
              Integer.MAX_VALUE,
              exceptions == null || exceptions.areMembers() ? ranges : ranges.negate());
    } else if (table.rowCount() / MIN_ROWS_PER_CODE > high - low) {

      known = new KnownRanges(low, high, testCodes(key, low, high, getMaxRangeCount(table)));
    } else {
      return null;
    }
    knownRanges.put(key, known);
    return known.ranges();
  }

  /** Returns the exceptions of key's set, if that is cheaper than testing codeCount codes. */
  private static TupleSet.@Nullable Exceptions findExceptions(
      Key key, CubeTable table, int codeCount) {
    if (codeCount < MAX_TESTED_CODE_COUNT) {
      return null;
    }
    TupleSet.Exceptions known = key.tuples().findKnownExceptions();
    if (known != null
        && known.tuples().length <= Math.min(codeCount, table.rowCount()) / TESTS_PER_LOOKUP) {
      return known;
    }
    return !key.level().isAscending() && paysToTestAllTuples(key, table, codeCount)
        ? key.tuples().findExceptions()
        : null;
  }

  /** Translates ranges of tuples to ranges of codes, where both have the same order. */
  private static Region.@Nullable Ranges findOrderedRanges(
      Key key, CubeTable table, int codeCount) {
    Level level = key.level();
    int[] bounds =
        level.isAscending() && paysToTestAllTuples(key, table, codeCount)
            ? key.tuples()
                .findBounds(
                    level.getTuple(level.getCodeCount() - 1) + 1, 2 * getMaxRangeCount(table))
            : null;
    if (bounds == null) {
      return null;
    }
    int count = 0;
    for (int tuple : bounds) {
      int code = level.findFirstCode(tuple);
      // Equal bounds enclose tuples that the level lacks.
      if (count > 0 && bounds[count - 1] == code) {
        count--;
      } else {
        bounds[count++] = code;
      }
    }
    return new Region.Ranges(level.getAxis(), bounds, 0, count);
  }

  /**
   * A large table gains from more ranges too, because its rows then need no translation to be
   * tested.
   */
  private static int getMaxRangeCount(CubeTable table) {
    return Math.clamp(table.rowCount() / MIN_ROWS_PER_RANGE, MAX_RANGE_COUNT, 16 * MAX_RANGE_COUNT);
  }

  private static boolean paysToTestAllTuples(Key key, CubeTable table, int codeCount) {
    int tupleCount =
        table
            .section()
            .file()
            .getDictionary()
            .getTupleCount(table.section().file().getGroup(key.level().getAxis()));
    return codeCount >= tupleCount / 64 && table.rowCount() >= tupleCount / MAX_TUPLES_PER_ROW;
  }

  private static Region.Ranges createRanges(int axis, int[] ascendingCodes) {
    int[] bounds = new int[2 * ascendingCodes.length];
    int count = 0;
    for (int code : ascendingCodes) {
      if (count == 0 || bounds[count - 1] != code) {
        bounds[count] = code;
        count += 2;
      }
      bounds[count - 1] = code + 1;
    }
    return new Region.Ranges(axis, Arrays.copyOf(bounds, count), 0, count);
  }

  private static Region.@Nullable Ranges testCodes(Key key, int low, int high, int maxRangeCount) {
    int[] tuples = new int[Math.min(PackedColumn.MAX_VALUE_COUNT, high - low + 1)];
    int[] flags = new int[tuples.length];
    int[] bounds = new int[16];
    int boundCount = 0;
    for (int start = low; start <= high; start += tuples.length) {
      int count = Math.min(tuples.length, high + 1 - start);
      for (int index = 0; index < count; index++) {
        tuples[index] = start + index;
      }
      key.level().convertToTuples(tuples, count);
      key.tuples().matchTuples(tuples, count, flags);
      for (int index = 0; index < count; index++) {
        if (flags[index] != (boundCount & 1)) {
          bounds = boundCount < bounds.length ? bounds : Arrays.copyOf(bounds, 4 * boundCount);
          bounds[boundCount++] = start + index;
        }
      }
      if (boundCount > 2 * maxRangeCount) {
        return null;
      }
    }
    return new Region.Ranges(key.level().getAxis(), bounds, 0, boundCount);
  }
}
