package com.caravel.adrollup.model.settings;

import java.util.Map;

/** Applies an operator's changes in a command that runs without the central nodes. */
public final class SettingChanges {
  private SettingChanges() {}

  /**
   * Returns settings with changes, and with the records of the values that they replace at nowMs.
   */
  public static Settings applyChanges(Settings settings, Map<String, String> changes, long nowMs) {
    return LatenessState.recordChange(
        settings, BackupUrlHistory.applyChanges(settings, changes), nowMs);
  }
}
