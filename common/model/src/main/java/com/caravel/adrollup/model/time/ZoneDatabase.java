package com.caravel.adrollup.model.time;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The versions of the IANA rules that a process knows: the Java runtime's, the bundled one, and the
 * operating system's if that is newer than the bundled one. The newest applies. Thread-safe.
 */
public final class ZoneDatabase {
  private static final String RUNTIME_VERSION = ZoneRulesProvider.getVersions("UTC").lastKey();

  private static @Nullable ZoneDatabase installed;

  private final List<ZoneFiles> releases = new ArrayList<>();

  ZoneDatabase(Path systemDirectory) throws IOException {
    releases.add(ZoneFiles.readBundled());
    ZoneFiles.readIfNewer(systemDirectory, releases.getFirst().getVersion())
        .ifPresent(releases::add);
  }

  /** Returns this process's database, which the first call reads and which never changes. */
  public static synchronized ZoneDatabase getInstalled() {
    if (installed == null) {
      Path directory = Path.of(System.getenv().getOrDefault("TZDIR", "/usr/share/zoneinfo"));
      try {
        installed = new ZoneDatabase(directory);
      } catch (IOException e) {
        throw new UncheckedIOException(
            "Cannot read the time zone rules in TZDIR=%s: %s".formatted(directory, e), e);
      }
    }
    return installed;
  }

  /** Returns the version that applies, such as {@code 2026f}. */
  public String getVersion() {
    String version = releases.getLast().getVersion();
    return version.compareTo(RUNTIME_VERSION) > 0 ? version : RUNTIME_VERSION;
  }

  /** Returns the IANA names, aliases included. */
  public SortedSet<String> listIds() {
    return new TreeSet<>(releases.getLast().getIds());
  }

  NavigableMap<String, ZoneRules> listVersions(String id) {
    NavigableMap<String, ZoneRules> rulesByVersion = new TreeMap<>();
    try {
      rulesByVersion.put(RUNTIME_VERSION, ZoneId.of(id).getRules());
    } catch (DateTimeException _) {
      // The zone may be newer than the runtime.
    }
    for (ZoneFiles release : releases) {
      if (release.getIds().contains(id)) {
        rulesByVersion.put(release.getVersion(), release.getRules(id));
      } else if (!rulesByVersion.isEmpty()) {
        // No release lists a fixed offset such as +05:30.
        rulesByVersion.put(release.getVersion(), rulesByVersion.lastEntry().getValue());
      }
    }
    return rulesByVersion;
  }
}
