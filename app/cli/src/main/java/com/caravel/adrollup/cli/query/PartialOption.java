package com.caravel.adrollup.cli.query;

import java.io.IOException;
import picocli.CommandLine.Option;

/** The option of commands whose output format may be unable to carry completeness. */
public final class PartialOption {
  @Option(
      names = "--allow-partial",
      description = "Write CSV or NDJSON even if a site is delayed, so that events may be missing.")
  private boolean allowsPartial;

  public boolean allowsPartial() {
    return allowsPartial;
  }

  /** Throws if the completeness {@code status} is partial and the option is not set. */
  public void checkStatus(String status) throws IOException {
    if (status.equals("partial") && !allowsPartial) {
      throw new IOException(
          "The answer is partial, because a site is delayed, and this output format cannot say so. Try again later, or add --allow-partial.");
    }
  }
}
