package com.caravel.adrollup.store.cube;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Translates the codes of one section between cuboids. An empty array leaves codes unchanged. */
record Translations(List<LevelCodes> axes, int midnightQuarter) {
  /** Returns the translation of each axis from the codes of raw rows to {@link Cuboid#BASE}. */
  int[][] listRawTranslations() {
    return Stream.concat(axes.stream().map(LevelCodes::getRanksByTuple), Stream.of(new int[0]))
        .toArray(int[][]::new);
  }

  int[][] listTranslations(Cuboid from, Cuboid to) {
    int[][] translations = new int[Cuboid.AXIS_COUNT][];
    Arrays.setAll(
        translations, axis -> findTranslation(axis, from.getLevel(axis), to.getLevel(axis)));
    return translations;
  }

  int[] findTranslation(int axis, int fromLevel, int toLevel) {
    if (fromLevel == toLevel) {
      return new int[0];
    }
    if (axis != Cuboid.TIME_AXIS) {
      return axes.get(axis).getTranslation(fromLevel, toLevel);
    }
    TimeCells from = TimeCells.of(fromLevel, midnightQuarter);
    return IntStream.range(0, from.getCellCount())
        .map(from::getStartQuarter)
        .map(TimeCells.of(toLevel, midnightQuarter)::findCell)
        .toArray();
  }
}
