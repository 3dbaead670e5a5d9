package com.caravel.adrollup.model.settings;

import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Which cluster may write to and delete from {@code backup_url} and {@code archive_url}. A lineage
 * is a cluster from one takeover to the next; see journal/storage-ownership.md. A topology stores
 * it as {@link LineageSettings}, in which site nodes of release 0.3.0 read it.
 *
 * @param lineage the number of the latest takeover
 * @param reclaimedLineage the newest lineage that may delete what only earlier ones refer to
 * @param drillSource in a drill, the id of the cluster whose storage it reads; otherwise empty
 */
public record LineageState(int lineage, int reclaimedLineage, String drillSource) {
  public static LineageState read(Settings settings) {
    return new LineageState(
        settings.get(LineageSettings.LINEAGE),
        settings.get(LineageSettings.RECLAIMED),
        settings.get(LineageSettings.DRILL_SOURCE));
  }

  /** Returns settings after transition. They are equal to settings if it changes nothing. */
  public static Settings applyTransition(
      Settings settings, UnaryOperator<LineageState> transition) {
    LineageState current = read(settings);
    return settings.withChangedValues(
        current.encodeValues(), transition.apply(current).encodeValues());
  }

  /** Returns whether the cluster is a copy whose nodes only read the storage. */
  public boolean isDrill() {
    return !drillSource.isEmpty();
  }

  /** Returns whether no earlier lineage needs the storage any more. */
  public boolean isReclaimed() {
    return reclaimedLineage == lineage;
  }

  public LineageState takeOver(int newLineage) {
    return new LineageState(newLineage, reclaimedLineage, drillSource);
  }

  /** Takes the lineage that the operator has checked, which a takeover may have replaced since. */
  public LineageState reclaimStorage(int checkedLineage) {
    return new LineageState(lineage, checkedLineage, drillSource);
  }

  public LineageState startDrill(String sourceClusterId) {
    return new LineageState(lineage, reclaimedLineage, sourceClusterId);
  }

  private Map<String, String> encodeValues() {
    return Map.of(
        LineageSettings.LINEAGE.key(), Integer.toString(lineage),
        LineageSettings.RECLAIMED.key(), Integer.toString(reclaimedLineage),
        LineageSettings.DRILL_SOURCE.key(), drillSource);
  }
}
