package com.caravel.adrollup.model.settings;

import com.caravel.adrollup.model.error.ServiceException;
import java.util.List;
import java.util.Set;

/** The settings that only their own commands change, because those make safety checks. */
public final class ManagedSettings {
  private ManagedSettings() {}

  /** Throws {@code invalid_setting} if keys has one of these settings. */
  public static void checkAbsent(Set<String> keys) {
    checkAbsent(keys, RetentionSettings.ALL, "retention");
    checkAbsent(keys, List.of(LineageSettings.LINEAGE), "backup take-over");
    checkAbsent(
        keys, List.of(LineageSettings.RECLAIMED, BackupUrlHistory.PREVIOUS_URLS), "backup reclaim");
    checkAbsent(keys, List.of(LineageSettings.DRILL_SOURCE), "init --drill-of");
    checkAbsent(keys, List.of(SplitSettings.CANCELLED_SHARDS), "topology cancel-split");
    checkAbsent(keys, List.of(FeatureLevel.SETTING), "topology raise-feature-level");
    checkAbsent(keys, LatenessSettings.ALL, "topology set max_lateness=DURATION");
    // A value without the operator's key refuses every token, including the one that could undo it.
    checkKeyAbsent(keys, "token_keys", "token rotate-key");
  }

  private static void checkAbsent(Set<String> keys, List<Setting<?>> settings, String command) {
    settings.forEach(setting -> checkKeyAbsent(keys, setting.key(), command));
  }

  private static void checkKeyAbsent(Set<String> keys, String key, String command) {
    if (keys.contains(key)) {
      throw ServiceException.invalidRequest(
          "invalid_setting", "Change %s with 'adrollup %s'".formatted(key, command));
    }
  }
}
