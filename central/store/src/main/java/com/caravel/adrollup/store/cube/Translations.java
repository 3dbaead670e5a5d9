package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.file.IntArray;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Translates the codes of one section between cuboids. An empty array leaves codes unchanged. */
record Translations(List<LevelCodes> axes, int midnightQuarter) {
  /** Translates the raw rows of batch to the codes of {@link Cuboid#BASE}. */
  void translateRawRows(CodeBatch batch) {
    for (int axis = 0; axis < axes.size(); axis++) {
      axes.get(axis).convertToRanks(batch.codes[axis], batch.size);
    }
  }

  IntArray[] listTranslations(Cuboid from, Cuboid to) {
    IntArray[] translations = new IntArray[Cuboid.AXIS_COUNT];
    Arrays.setAll(
        translations, axis -> findTranslation(axis, from.getLevel(axis), to.getLevel(axis)));
    return translations;
  }

  IntArray findTranslation(int axis, int fromLevel, int toLevel) {
    if (fromLevel == toLevel) {
      return IntArray.EMPTY;
    }
    if (axis != Cuboid.TIME_AXIS) {
      return axes.get(axis).getTranslation(fromLevel, toLevel);
    }
    TimeCells from = TimeCells.of(fromLevel, midnightQuarter);
    return IntArray.wrap(
        IntStream.range(0, from.getCellCount())
            .map(from::getStartQuarter)
            .map(TimeCells.of(toLevel, midnightQuarter)::findCell)
            .toArray());
  }
}
