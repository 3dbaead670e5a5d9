package com.caravel.adrollup.store.row;

import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import java.util.Arrays;

/**
 * The sum of each measure over some rows of each live section and retraction section of one
 * dictionary. An <i>entry</i> is the index of a section, in order of first use. Not thread-safe,
 * but threads may share an instance that no longer changes.
 */
public final class SectionSums {
  private static final long[] ZEROS = {};

  /** By {@link Measure#getIndex} and entry. Elements beyond an array's length are 0. */
  private final long[][] sumsByMeasure = new long[Measure.MAX_COUNT][];

  /** By section id, its entry plus one, or 0. */
  private int[] entriesBySection = new int[0];

  private int[] sectionIds = new int[16];
  private int entryCount;
  private int typeMask = EventType.BUILT_IN_MASK;

  public SectionSums() {
    Arrays.fill(sumsByMeasure, ZEROS);
  }

  /** Returns the entry of a section whose {@link Sections#getEventWeight} is not 0. */
  public int findOrAddEntry(int sectionId) {
    if (sectionId >= entriesBySection.length) {
      entriesBySection = Arrays.copyOf(entriesBySection, 2 * sectionId + 1);
    }
    if (entriesBySection[sectionId] == 0) {
      if (entryCount == sectionIds.length) {
        sectionIds = Arrays.copyOf(sectionIds, 2 * entryCount);
      }
      sectionIds[entryCount] = sectionId;
      entriesBySection[sectionId] = ++entryCount;
    }
    return entriesBySection[sectionId] - 1;
  }

  /**
   * Adds {@code value} to the measure with {@code measureIndex}.
   *
   * @throws ArithmeticException if the sum exceeds 64 bits
   */
  public void addValue(int entry, int measureIndex, long value) {
    long[] sums = sumsByMeasure[measureIndex];
    if (entry >= sums.length) {
      if (value == 0) {
        return;
      }
      sums = Arrays.copyOf(sums, sectionIds.length);
      sumsByMeasure[measureIndex] = sums;
      Measure measure = Measure.ofIndex(measureIndex);
      typeMask |= measure.isCount() ? 1 << measure.getTypeCode() : 0;
    }
    sums[entry] = Math.addExact(sums[entry], value);
  }

  /** Works like {@link #addValue} for all sums of {@code other}. */
  public void addSums(SectionSums other) {
    int[] entries = new int[other.entryCount];
    Arrays.setAll(entries, entry -> findOrAddEntry(other.sectionIds[entry]));
    for (int measureIndex = 0; measureIndex < sumsByMeasure.length; measureIndex++) {
      long[] sums = other.sumsByMeasure[measureIndex];
      for (int entry = 0; entry < Math.min(sums.length, entries.length); entry++) {
        addValue(entries[entry], measureIndex, sums[entry]);
      }
    }
  }

  /** Frees the memory of {@link #findOrAddEntry}, which must not be called again. */
  public void dropIndex() {
    entriesBySection = new int[0];
  }

  public int getEntryCount() {
    return entryCount;
  }

  public int getSectionId(int entry) {
    return sectionIds[entry];
  }

  public long getSum(int entry, Measure measure) {
    long[] sums = sumsByMeasure[measure.getIndex()];
    return entry < sums.length ? sums[entry] : 0;
  }

  /** Returns a bit for the code of each built-in type, and of each other that has events. */
  public int getTypeMask() {
    return typeMask;
  }

  public long getHeapBytes() {
    return (long) Integer.BYTES * (entriesBySection.length + sectionIds.length)
        + Long.BYTES * Arrays.stream(sumsByMeasure).mapToLong(sums -> sums.length + 1L).sum();
  }
}
