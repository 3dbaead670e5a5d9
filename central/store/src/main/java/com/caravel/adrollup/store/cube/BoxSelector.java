package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.file.IntArray;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Gives batches the codes of a target cuboid, and keeps their rows in a box. Each translation of a
 * code may miss the cache, so only the axes that the box restricts are translated for all rows.
 */
final class BoxSelector {
  private final Translations translations;
  private final IntArray[] targetTranslations;
  private final Cuboid target;
  private final Box box;

  BoxSelector(Translations translations, Cuboid source, Cuboid target, Box box) {
    this.translations = translations;
    this.target = target;
    this.box = box;
    targetTranslations = new IntArray[Cuboid.AXIS_COUNT];
    Arrays.setAll(
        targetTranslations,
        axis ->
            hasOneCode(axis)
                ? IntArray.EMPTY
                : translations.findTranslation(axis, source.getLevel(axis), target.getLevel(axis)));
  }

  /** Returns a test that accepts at least the entries of the source that have rows in the box. */
  Predicate<IndexPage> createEntryFilter() {
    Predicate<IndexPage> filter = _ -> true;
    for (int axis = 0; axis < Cuboid.AXIS_COUNT; axis++) {
      filter =
          box.isRestricted(axis) && !hasOneCode(axis)
              ? filter.and(createEntryFilter(axis))
              : filter;
    }
    return filter;
  }

  /** Selects rows with the codes of the source. */
  void selectRows(CodeBatch batch) {
    selectRows(batch, /* isRaw= */ false);
  }

  /** Selects the raw rows of typeCode. The source must be {@link Cuboid#BASE}. */
  void selectRawRows(CodeBatch batch, int typeCode) {
    batch.retainType(typeCode);
    selectRows(batch, /* isRaw= */ true);
  }

  private void selectRows(CodeBatch batch, boolean isRaw) {
    for (int axis = 0; axis < Cuboid.AXIS_COUNT; axis++) {
      if (box.isRestricted(axis)) {
        translateAxis(batch, axis, isRaw);
      }
    }
    batch.retainRows(box);
    for (int axis = 0; axis < Cuboid.AXIS_COUNT; axis++) {
      if (!box.isRestricted(axis)) {
        translateAxis(batch, axis, isRaw);
      }
    }
  }

  private Predicate<IndexPage> createEntryFilter(int axis) {
    IntArray translation = targetTranslations[axis];
    int low = box.getLow(axis);
    int high = box.getHigh(axis);
    IntSummaryStatistics codes =
        (translation.getLength() == 0
                ? IntStream.of(low, high)
                : IntStream.range(0, translation.getLength())
                    .filter(code -> translation.get(code) >= low && translation.get(code) <= high))
            .summaryStatistics();
    return entry -> entry.getLow(axis) <= codes.getMax() && entry.getHigh(axis) >= codes.getMin();
  }

  private boolean hasOneCode(int axis) {
    return axis != Cuboid.TIME_AXIS
        && translations.axes().get(axis).getCodeCount(target.getLevel(axis)) == 1;
  }

  private void translateAxis(CodeBatch batch, int axis, boolean isRaw) {
    int[] codes = batch.codes[axis];
    if (hasOneCode(axis)) {
      Arrays.fill(codes, 0, batch.size, 0);
      return;
    }
    if (isRaw && axis != Cuboid.TIME_AXIS) {
      translations.axes().get(axis).convertToRanks(codes, batch.size);
    }
    if (targetTranslations[axis].getLength() > 0) {
      targetTranslations[axis].translateCodes(codes, batch.size);
    }
  }
}
