package com.caravel.adrollup.model.settings;

import java.util.List;

/** The stored form of {@link LineageState}, whose transitions are the only writers. */
public final class LineageSettings {
  public static final Setting<Integer> LINEAGE =
      Setting.ofInt(
          "lineage", 0, "Number of the latest takeover, which owns the backups and the archive.");
  public static final Setting<Integer> RECLAIMED =
      Setting.ofInt(
          "lineage_reclaimed",
          0,
          "Newest lineage that may delete what only earlier lineages refer to.");
  public static final Setting<String> DRILL_SOURCE =
      Setting.ofString(
          "drill_source",
          "",
          "In a drill, the id of the cluster whose backups and archive it reads.");
  public static final List<Setting<?>> ALL = List.of(LINEAGE, RECLAIMED, DRILL_SOURCE);

  /**
   * The topology versions of a lineage start at a multiple of this. So they outrank any that an
   * earlier lineage has published unnoticed, or publishes later.
   */
  public static final int VERSIONS_PER_LINEAGE = 1_000_000;

  private LineageSettings() {}
}
