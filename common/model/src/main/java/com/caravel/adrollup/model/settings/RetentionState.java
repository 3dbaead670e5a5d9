package com.caravel.adrollup.model.settings;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The state of the deletion protocol. A topology stores it as {@link RetentionSettings}, in which
 * site nodes of release 0.3.0 read it.
 *
 * <table>
 *   <caption>Transitions, each of which is one topology version</caption>
 *   <tr><th>From<th>Method<th>To
 *   <tr><td>Any<td>{@link #fenceExpiry}<td>Sites reject the expiring days, and statements wait
 *   <tr><td>Fenced expiry<td>{@link #commitExpiry}<td>Replicas delete; voids may be untrimmed
 *   <tr><td>Fenced expiry<td>{@link #abortExpiry}<td>As before the fence
 *   <tr><td>Untrimmed voids<td>{@link #advanceAutomatically}<td>The expiry is complete
 *   <tr><td>Any other fence<td>{@link #advanceAutomatically}<td>As before all fences
 *   <tr><td>Any<td>{@link #fencePurge}<td>Sites reject the advertiser, and statements wait
 *   <tr><td>Any<td>{@link #commitPurge}<td>Replicas delete
 *   <tr><td>Fenced purge<td>{@link #abortPurge}<td>As before the fence
 * </table>
 *
 * @param floors what replicas keep
 * @param uncheckedFloors those after the last expiry that did not check for unbilled amounts
 * @param ingestFloorMs the start of the first day of which sites accept events
 * @param barrier the batches that a replica must hold before it applies floors
 * @param untrimmedFromMs the start of the checked, expired days that open voids may still select
 */
public record RetentionState(
    Floors floors,
    Floors uncheckedFloors,
    long ingestFloorMs,
    boolean expiryInProgress,
    Coverage barrier,
    long untrimmedFromMs,
    Set<Long> purgingAdvertisers,
    Set<Long> purgedAdvertisers) {

  /** The starts of the first UTC days with raw rows and with rollups, or {@code NO_FLOOR}. */
  public record Floors(long rawMs, long rollupMs) {}

  public static RetentionState read(Settings settings) {
    Floors floors =
        new Floors(
            settings.get(RetentionSettings.RAW_FLOOR),
            settings.get(RetentionSettings.ROLLUP_FLOOR));
    List<Floors> checkedSpan = settings.get(RetentionSettings.CHECKED_EXPIRIES);
    return new RetentionState(
        floors,
        // An unchecked expiry, also one by an earlier release, moves the floors past the span.
        !checkedSpan.isEmpty() && checkedSpan.getLast().equals(floors)
            ? checkedSpan.getFirst()
            : floors,
        settings.get(RetentionSettings.INGEST_FLOOR),
        settings.get(RetentionSettings.EXPIRY_IN_PROGRESS),
        settings.get(RetentionSettings.BARRIER),
        settings.get(RetentionSettings.UNTRIMMED_FROM),
        settings.get(RetentionSettings.PURGING_ADVERTISERS),
        settings.get(RetentionSettings.PURGED_ADVERTISERS));
  }

  /** Returns settings after transition. They are equal to settings if it changes nothing. */
  public static Settings applyTransition(
      Settings settings, UnaryOperator<RetentionState> transition) {
    RetentionState current = read(settings);
    return settings.withChangedValues(
        current.encodeValues(), transition.apply(current).encodeValues());
  }

  /** Returns whether a purge or an expiry is between its fence and its deletion. */
  public boolean isDeletionPending() {
    return expiryInProgress || !purgingAdvertisers.isEmpty();
  }

  public boolean hasUntrimmedVoids() {
    return untrimmedFromMs != RetentionSettings.NO_FLOOR;
  }

  /** Returns the state that follows once the voids are trimmed, or else the fences' lease ends. */
  public RetentionState advanceAutomatically() {
    if (hasUntrimmedVoids()) {
      return withUntrimmedFrom(RetentionSettings.NO_FLOOR);
    }
    return isDeletionPending() ? abortExpiry().withAdvertisers(Set.of(), purgedAdvertisers) : this;
  }

  /** Returns whether the raw floor may rise to rawFloorMs in the next version. */
  public boolean hasExpiryFence(long rawFloorMs) {
    return expiryInProgress && ingestFloorMs >= rawFloorMs;
  }

  public RetentionState fenceExpiry(long rawFloorMs) {
    return withExpiryFence(Math.max(ingestFloorMs, rawFloorMs), true);
  }

  /** Also removes a fence beyond the floors, which an interrupted expiry can leave. */
  public RetentionState abortExpiry() {
    return withExpiryFence(Math.min(ingestFloorMs, floors.rawMs()), false);
  }

  /**
   * With isChecked, the expiry deletes no unbilled amount and no event that an open void selects.
   */
  public RetentionState commitExpiry(Floors newFloors, Coverage newBarrier, boolean isChecked) {
    if (!hasExpiryFence(newFloors.rawMs())
        || newFloors.rawMs() < floors.rawMs()
        || newFloors.rollupMs() < floors.rollupMs()) {
      throw new IllegalStateException("%s cannot expire to %s".formatted(this, newFloors));
    }
    long newUntrimmedFromMs = untrimmedFromMs;
    if (newFloors.rawMs() > floors.rawMs() && !isChecked) {
      newUntrimmedFromMs = RetentionSettings.NO_FLOOR;
    } else if (newFloors.rawMs() > floors.rawMs()
        && untrimmedFromMs == RetentionSettings.NO_FLOOR) {
      newUntrimmedFromMs = Math.max(0, floors.rawMs());
    }
    return new RetentionState(
        newFloors,
        isChecked ? uncheckedFloors : newFloors,
        ingestFloorMs,
        false,
        newBarrier,
        newUntrimmedFromMs,
        purgingAdvertisers,
        purgedAdvertisers);
  }

  public RetentionState fencePurge(long advertiser) {
    return withAdvertisers(addElement(purgingAdvertisers, advertiser), purgedAdvertisers);
  }

  public RetentionState abortPurge(long advertiser) {
    return withAdvertisers(removeElement(purgingAdvertisers, advertiser), purgedAdvertisers);
  }

  /** Only a purge that is checked for unbilled amounts needs a fence. */
  public RetentionState commitPurge(long advertiser) {
    return withAdvertisers(
        removeElement(purgingAdvertisers, advertiser), addElement(purgedAdvertisers, advertiser));
  }

  private RetentionState withExpiryFence(long newIngestFloorMs, boolean inProgress) {
    return new RetentionState(
        floors,
        uncheckedFloors,
        newIngestFloorMs,
        inProgress,
        barrier,
        untrimmedFromMs,
        purgingAdvertisers,
        purgedAdvertisers);
  }

  private RetentionState withUntrimmedFrom(long fromMs) {
    return new RetentionState(
        floors,
        uncheckedFloors,
        ingestFloorMs,
        expiryInProgress,
        barrier,
        fromMs,
        purgingAdvertisers,
        purgedAdvertisers);
  }

  private RetentionState withAdvertisers(Set<Long> purging, Set<Long> purged) {
    return new RetentionState(
        floors,
        uncheckedFloors,
        ingestFloorMs,
        expiryInProgress,
        barrier,
        untrimmedFromMs,
        purging,
        purged);
  }

  private Map<String, String> encodeValues() {
    Map<String, String> values = new TreeMap<>();
    values.put(RetentionSettings.RAW_FLOOR.key(), RetentionSettings.formatFloor(floors.rawMs()));
    values.put(
        RetentionSettings.ROLLUP_FLOOR.key(), RetentionSettings.formatFloor(floors.rollupMs()));
    values.put(
        RetentionSettings.CHECKED_EXPIRIES.key(),
        RetentionSettings.formatSpan(uncheckedFloors, floors));
    values.put(RetentionSettings.INGEST_FLOOR.key(), RetentionSettings.formatFloor(ingestFloorMs));
    values.put(RetentionSettings.EXPIRY_IN_PROGRESS.key(), Boolean.toString(expiryInProgress));
    values.put(RetentionSettings.BARRIER.key(), Json.MAPPER.valueToTree(barrier).toString());
    values.put(
        RetentionSettings.UNTRIMMED_FROM.key(), RetentionSettings.formatFloor(untrimmedFromMs));
    values.put(
        RetentionSettings.PURGING_ADVERTISERS.key(),
        RetentionSettings.formatIds(purgingAdvertisers));
    values.put(
        RetentionSettings.PURGED_ADVERTISERS.key(), RetentionSettings.formatIds(purgedAdvertisers));
    return values;
  }

  private static Set<Long> addElement(Set<Long> ids, long id) {
    return Stream.concat(ids.stream(), Stream.of(id))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static Set<Long> removeElement(Set<Long> ids, long id) {
    return ids.stream().filter(other -> other != id).collect(Collectors.toCollection(TreeSet::new));
  }
}
