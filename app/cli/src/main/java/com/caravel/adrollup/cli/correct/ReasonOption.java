package com.caravel.adrollup.cli.correct;

import com.caravel.adrollup.model.event.Event;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine.Option;

/** The reason that is stored with corrections. */
public final class ReasonOption {
  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      description = "Why the events are corrected. It is stored with them, and in the audit log.")
  private String reason = "";

  /** Returns the reason, which may be empty, or throws if it is too long. */
  public String getReason() {
    int byteCount = reason.getBytes(StandardCharsets.UTF_8).length;
    if (byteCount > Event.MAX_REASON_BYTES) {
      throw new IllegalArgumentException(
          "--reason has %d bytes, above the limit of %d"
              .formatted(byteCount, Event.MAX_REASON_BYTES));
    }
    return reason;
  }
}
