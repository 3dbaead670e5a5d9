package com.caravel.adrollup.export.report;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The state of an asynchronous report. */
public enum ReportState {
  FAILED,
  QUEUED,
  RUNNING,
  SUCCEEDED,
  CANCELLED;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
