package com.caravel.adrollup.serving.dictionary;

import com.caravel.adrollup.engine.result.LongIndex;
import com.caravel.adrollup.model.BinarySearch;
import com.caravel.adrollup.model.DigitSorter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the distinct combinations of some columns of a {@link TupleDictionary}, its
 * <i>classes</i>, in order of their first tuples. So where those columns determine the earlier
 * ones, a range of codes is a range of classes. Thread-safe.
 */
public final class Projection {
  private final List<ColumnValues> columns;
  private final int[] classesByCode;
  private final int[] codesByClass;
  private final RangeExtrema extrema;

  /** The classes in order of their columns' ranks. */
  private volatile int @Nullable [] sortedClasses;

  /** With {@code isComplete}, {@code columns} are all of the dictionary's. */
  Projection(int codeCount, List<ColumnValues> columns, boolean isComplete) {
    this.columns = columns;
    classesByCode = new int[codeCount];
    if (isComplete) {
      Arrays.setAll(classesByCode, code -> code);
      codesByClass = classesByCode;
      sortedClasses = classesByCode;
    } else {
      int classCount = Math.min(1, codeCount);
      for (ColumnValues column : columns) {
        LongIndex classes = new LongIndex();
        int[] ranks = column.getRanksByCode();
        Arrays.setAll(
            classesByCode,
            code -> classes.internKey(((long) classesByCode[code] << Integer.SIZE) | ranks[code]));
        classCount = classes.size();
      }
      codesByClass = new int[classCount];
      for (int code = codeCount - 1; code >= 0; code--) {
        codesByClass[classesByCode[code]] = code;
      }
    }
    extrema = new RangeExtrema(classesByCode);
  }

  public int getClassCount() {
    return codesByClass.length;
  }

  /** The caller must not modify the result. */
  public int[] getClassesByCode() {
    return classesByCode;
  }

  /**
   * Returns an array that starts with the classes of the first {@code count} of {@code codes}. It
   * is {@code codes} itself if each code is its own class, and else {@code target}.
   */
  public int[] findClasses(int[] codes, int count, int[] target) {
    if (codesByClass.length == classesByCode.length) {
      return codes;
    }
    for (int index = 0; index < count; index++) {
      target[index] = classesByCode[codes[index]];
    }
    return target;
  }

  /** Returns the code of a tuple of that class. */
  public int getCode(int classIndex) {
    return codesByClass[classIndex];
  }

  /** Returns the extrema of {@link #getClassesByCode}. */
  public RangeExtrema getExtrema() {
    return extrema;
  }

  /** Returns the class whose columns have {@code ranks}, or -1. */
  public int findClass(int[] ranks) {
    int[] sorted = getSortedClasses();
    int index =
        BinarySearch.findFirst(sorted.length, item -> compareClass(sorted[item], ranks) >= 0);
    return index < sorted.length && compareClass(sorted[index], ranks) == 0 ? sorted[index] : -1;
  }

  private int compareClass(int classIndex, int[] ranks) {
    int comparison = 0;
    for (int column = 0; column < ranks.length && comparison == 0; column++) {
      comparison = columns.get(column).getRanksByCode()[codesByClass[classIndex]] - ranks[column];
    }
    return comparison;
  }

  private int[] getSortedClasses() {
    int[] sorted = sortedClasses;
    if (sorted == null) {
      List<IntUnaryOperator> digits = new ArrayList<>();
      columns.forEach(column -> digits.add(item -> column.getRanksByCode()[codesByClass[item]]));
      sorted = DigitSorter.sortItems(codesByClass.length, digits, codesByClass.length);
      sortedClasses = sorted;
    }
    return sorted;
  }
}
