package com.caravel.adrollup.fuzzing;

import java.util.List;

/** A decoder with the property that it must have on every input. */
interface FuzzTarget {
  /** Returns valid inputs, from which the fuzzer starts. */
  List<byte[]> createSeeds();

  /**
   * Returns whether the decoder accepted input, which it may modify. Throws if the decoder fails in
   * an undocumented way or returns a wrong result.
   */
  boolean checkInput(byte[] input);
}
