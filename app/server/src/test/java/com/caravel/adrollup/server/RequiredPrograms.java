package com.caravel.adrollup.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

/** Skips the tests of a missing program, except in CI, where that would hide a broken setup. */
public final class RequiredPrograms {
  private RequiredPrograms() {}

  /** Unless {@code isInstalled}, fails the test if the variable CI is true, and else skips it. */
  public static void assumeInstalled(boolean isInstalled, String problem) {
    if (Boolean.parseBoolean(System.getenv("CI"))) {
      assertThat(isInstalled).withFailMessage("%s", problem).isTrue();
    }
    assumeTrue(isInstalled, problem);
  }
}
