package com.caravel.adrollup.store.dictionary;

import java.util.Arrays;

/**
 * Maps one kind of codes of a <i>live</i> dictionary, which grows, to those of a <i>base</i>. What
 * the base lacks gets the codes that follow its own. Any thread may read while one appends.
 */
final class ExtendedCodes implements CodeMapping {
  private final int baseCodeCount;
  private volatile int[] codesByLiveCode = new int[0];
  private volatile int[] addedLiveCodes = new int[0];
  private volatile int liveCodeCount;
  private volatile int addedCount;

  ExtendedCodes(int baseCodeCount) {
    this.baseCodeCount = baseCodeCount;
  }

  /** Maps the next live code to baseCode, or to a new code if that is -1. */
  void appendCode(int baseCode) {
    int liveCode = liveCodeCount;
    int addedIndex = addedCount;
    codesByLiveCode =
        setElement(codesByLiveCode, liveCode, baseCode < 0 ? baseCodeCount + addedIndex : baseCode);
    if (baseCode < 0) {
      addedLiveCodes = setElement(addedLiveCodes, addedIndex, liveCode);
      addedCount = addedIndex + 1;
    }
    liveCodeCount = liveCode + 1;
  }

  /** Returns the number of live codes that are mapped. */
  int getLiveCodeCount() {
    return liveCodeCount;
  }

  int getCodeCount() {
    return baseCodeCount + addedCount;
  }

  boolean isInBase(int code) {
    return code < baseCodeCount;
  }

  /** Returns the live code of a code that is not in the base. */
  int getLiveCode(int code) {
    return addedLiveCodes[code - baseCodeCount];
  }

  /** Works like {@link #mapCode}, but returns -1 for -1 and for codes that are not mapped yet. */
  int findCode(int liveCode) {
    return liveCode < 0 || liveCode >= liveCodeCount ? -1 : mapCode(liveCode);
  }

  @Override
  public int mapCode(int liveCode) {
    return codesByLiveCode[liveCode];
  }

  @Override
  public void mapCodes(int[] liveCodes, int count, int[] target) {
    CodeMapping.gatherCodes(codesByLiveCode, liveCodes, count, target);
  }

  @Override
  public int[] findArray() {
    return codesByLiveCode;
  }

  private static int[] setElement(int[] array, int index, int value) {
    int[] result = array;
    if (index == array.length) {
      result = Arrays.copyOf(array, 16 + index + index / 2);
      Arrays.fill(result, index, result.length, -1);
    }
    result[index] = value;
    return result;
  }
}
