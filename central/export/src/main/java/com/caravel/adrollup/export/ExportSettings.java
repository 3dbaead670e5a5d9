package com.caravel.adrollup.export;

import com.caravel.adrollup.model.settings.Setting;
import java.time.Duration;
import java.util.List;

/** The cluster settings of asynchronous reports and the change feed. */
public final class ExportSettings {
  public static final Setting<Duration> REPORT_RETENTION =
      Setting.ofDuration(
          "report_retention",
          "24h",
          "Time from its submission after which an asynchronous report is deleted.");
  public static final Setting<Long> MAX_REPORT_ROWS =
      Setting.ofLong(
          "max_report_rows",
          200_000_000,
          "Number of rows above which an asynchronous report fails.");
  public static final Setting<Long> MAX_REPORT_STORAGE =
      Setting.ofBytes(
          "max_report_storage",
          "64GiB",
          "Disk space of one node for the results and temporary files of asynchronous reports.");

  public static final Setting<Duration> CHANGE_CURSOR_LIFETIME =
      Setting.ofDuration(
          "change_cursor_lifetime", "30d", "Age at which a cursor of /v1/changes expires.");

  public static final List<Setting<?>> ALL =
      List.of(REPORT_RETENTION, MAX_REPORT_ROWS, MAX_REPORT_STORAGE, CHANGE_CURSOR_LIFETIME);

  private ExportSettings() {}
}
