package com.caravel.adrollup.model.settings;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The earlier values of {@code backup_url}. Any of them may have the only copy of a confirmed
 * document, so a takeover reads them all.
 */
public final class BackupUrlHistory {
  public static final Setting<List<String>> PREVIOUS_URLS =
      new Setting<>(
          "backup_previous_urls",
          "",
          "The earlier values of backup_url since the last reclaim, one on each line.",
          text -> text.lines().toList());

  private BackupUrlHistory() {}

  /** Returns settings with an operator's changes, and records a backup_url that they replace. */
  public static Settings applyChanges(Settings settings, Map<String, String> changes) {
    Settings changed = settings.withAll(changes);
    Set<String> urls = new LinkedHashSet<>(settings.get(PREVIOUS_URLS));
    urls.add(settings.get(CommonSettings.BACKUP_URL));
    urls.removeAll(List.of("", changed.get(CommonSettings.BACKUP_URL)));
    return replaceUrls(changed, List.copyOf(urls));
  }

  /** Returns settings without removedUrls among the previous ones. */
  public static Settings removeUrls(Settings settings, List<String> removedUrls) {
    return replaceUrls(
        settings,
        settings.get(PREVIOUS_URLS).stream().filter(url -> !removedUrls.contains(url)).toList());
  }

  private static Settings replaceUrls(Settings settings, List<String> urls) {
    return urls.equals(settings.get(PREVIOUS_URLS))
        ? settings
        : settings.with(PREVIOUS_URLS.key(), String.join("\n", urls));
  }
}
