package com.caravel.adrollup.store.dictionary;

import org.jspecify.annotations.Nullable;

/** A function from dense codes to other codes. Thread-safe. */
public interface CodeMapping {
  /** Sets target[i] to table[codes[i]] for i in [0, count). The last two may be the same array. */
  static void gatherCodes(int[] table, int[] codes, int count, int[] target) {
    for (int row = 0; row < count; row++) {
      target[row] = table[codes[row]];
    }
  }

  int mapCode(int code);

  /** Applies {@link #mapCode} to codes[0, count). The arrays may be the same. */
  void mapCodes(int[] codes, int count, int[] target);

  /** Returns the results by code if they are on the heap. The caller must not modify them. */
  int @Nullable [] findArray();
}
