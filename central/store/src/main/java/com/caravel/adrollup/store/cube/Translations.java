package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.file.IntArray;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Translates the codes of one section between cuboids. An empty array leaves codes unchanged.
 *
 * @param source the cube whose codes are translated, or null for those of the file that is being
 *     built
 */
record Translations(List<LevelCodes> axes, int midnightQuarter, @Nullable CubeFile source) {
  Translations withSource(CubeFile newSource) {
    return new Translations(axes, midnightQuarter, newSource);
  }

  /** Translates the raw rows of batch to the codes of {@link Cuboid#BASE}. */
  void translateRawRows(CodeBatch batch) {
    for (int axis = 0; axis < axes.size(); axis++) {
      axes.get(axis).convertToRanks(batch.codes[axis], batch.size);
    }
  }

  IntArray findTranslation(int axis, int fromLevel, int toLevel) {
    if (source != null && axis != Cuboid.TIME_AXIS) {
      return axes.get(axis).getTranslation(source.getLevel(axis, fromLevel), toLevel);
    }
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
