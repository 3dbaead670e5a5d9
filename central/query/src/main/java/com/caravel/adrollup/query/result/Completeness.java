package com.caravel.adrollup.query.result;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.LatenessState;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.DataLoss;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * States which saved events an answer is known to include. Its JSON form is that of the API.
 *
 * @param watermark the minimum over {@code sites}; null if a site has none
 * @param closedBefore the event time before which sites accept only backfills and corrections
 */
public record Completeness(
    Status status,
    @Nullable Timestamp watermark,
    @Nullable Timestamp closedBefore,
    List<Site> sites,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<LostRanges> dataLoss) {
  public static final String WATERMARK_NOT_REACHED = "watermark_not_reached";

  private static final long RETRY_AFTER_MS = 1_000;

  /** The summary of an answer's watermarks. */
  public enum Status {
    /** No site is delayed, and every watermark is at or after the end of the range. */
    COMPLETE,
    /** No site is delayed, but the range reaches past a watermark. */
    CURRENT,
    /** A site is delayed. */
    PARTIAL;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The answer includes every event that {@code site} acknowledged before {@code watermark}. */
  public record Site(String site, @Nullable Timestamp watermark, boolean delayed) {}

  /** A {@link DataLoss} in the form of the API. */
  public record LostRanges(
      String site,
      String group,
      Coverage ranges,
      boolean wholeGroup,
      @Nullable Timestamp watermark,
      Timestamp declaredAt,
      String reason) {
    static LostRanges of(DataLoss loss) {
      return new LostRanges(
          loss.site(),
          loss.group(),
          loss.ranges(),
          loss.wholeGroup(),
          loss.watermarkMs() == null ? null : new Timestamp(loss.watermarkMs()),
          new Timestamp(loss.declaredAtMs()),
          loss.reason());
    }
  }

  public Completeness {
    // The JSON form omits an empty list.
    dataLoss = Objects.requireNonNullElse(dataLoss, List.of());
  }

  /**
   * Computes the completeness of an answer from the snapshots that it read.
   *
   * @param initialTopology the topology before the first snapshot was pinned. A site group that has
   *     been removed since still counts, because a snapshot may lack its last events.
   * @param topology the newest topology, which has every group that a replica knew
   * @param requestTimeMs the coordinator's wall time before the first snapshot was pinned. A
   *     watermark's age is measured at this time or at its snapshot's, whichever is later, so
   *     neither one slow clock nor a long scan changes the status.
   * @param toMs the end of the query's range
   */
  public static Completeness compute(
      Topology initialTopology,
      Topology topology,
      List<SnapshotWatermarks> snapshots,
      long requestTimeMs,
      long toMs) {
    long maxLagMs = topology.settings().getMillis(CommonSettings.MAX_LAG);
    Map<String, Long> watermarkMsBySite = new LinkedHashMap<>();
    Set<String> delayedSites = new HashSet<>();
    List<SiteGroup> groups = new ArrayList<>(topology.getReportedGroups());
    if (initialTopology.version() != topology.version()) {
      groups.addAll(initialTopology.getReportedGroups());
    }
    for (SiteGroup group : groups) {
      for (SnapshotWatermarks snapshot : snapshots) {
        long watermarkMs = snapshot.getWatermarkMs(group);
        watermarkMsBySite.merge(group.site(), watermarkMs, Math::min);
        if (watermarkMs < Math.max(requestTimeMs, snapshot.pinnedAtMs()) - maxLagMs) {
          delayedSites.add(group.site());
        }
      }
    }
    List<Site> sites = new ArrayList<>();
    watermarkMsBySite.forEach(
        (site, watermarkMs) ->
            sites.add(new Site(site, toTimestamp(watermarkMs), delayedSites.contains(site))));
    long minimumMs = Collections.min(watermarkMsBySite.values());
    Status status =
        !delayedSites.isEmpty()
            ? Status.PARTIAL
            : minimumMs >= toMs ? Status.COMPLETE : Status.CURRENT;
    Timestamp watermark = toTimestamp(minimumMs);
    return new Completeness(
        status,
        watermark,
        watermark == null ? null : computeClosedBefore(watermark, topology.settings()),
        sites,
        topology.dataLosses().stream().map(LostRanges::of).toList());
  }

  /**
   * Returns whether an answer from {@code snapshot} would be partial at the time of its pinning.
   */
  public static boolean isPartial(Topology topology, SnapshotWatermarks snapshot) {
    long oldestMs = snapshot.pinnedAtMs() - topology.settings().getMillis(CommonSettings.MAX_LAG);
    return topology.getReportedGroups().stream()
        .anyMatch(group -> snapshot.getWatermarkMs(group) < oldestMs);
  }

  /**
   * Throws an UNAVAILABLE error unless this meets {@code requirement} for a range that ends at
   * {@code toMs}.
   */
  public void checkRequirement(CompletenessRequirement requirement, long toMs) {
    Long minWatermarkMs = requirement.minWatermarkMs();
    if (minWatermarkMs != null
        && !requirement.hasPosition()
        && isBefore(watermark, minWatermarkMs)) {
      throw createWatermarkError(minWatermarkMs, findSitesBefore(minWatermarkMs));
    }
    if (requirement.requireComplete() && status != Status.COMPLETE) {
      String reason =
          status == Status.PARTIAL
              ? "the sites %s are delayed"
                  .formatted(sites.stream().filter(Site::delayed).map(Site::site).toList())
              : "watermark=%s is before to=%s".formatted(watermark, new Timestamp(toMs));
      throw ServiceException.unavailable(
          "not_complete",
          "require_complete is set, but the status is %s: %s".formatted(status, reason),
          RETRY_AFTER_MS);
    }
    if (requirement.requireClosed() && isBefore(closedBefore, toMs)) {
      throw ServiceException.unavailable(
          "not_closed",
          "The period is not closed: to=%s is after closed_before=%s"
              .formatted(new Timestamp(toMs), closedBefore),
          RETRY_AFTER_MS);
    }
  }

  /**
   * Returns the error for {@code laggingSites}, whose watermarks are before {@code minWatermarkMs}.
   */
  public static ServiceException createWatermarkError(
      long minWatermarkMs, List<String> laggingSites) {
    return ServiceException.unavailable(
        WATERMARK_NOT_REACHED,
        "The sites %s have not reached min_watermark=%s"
            .formatted(laggingSites, new Timestamp(minWatermarkMs)),
        RETRY_AFTER_MS);
  }

  /** Returns the error for a snapshot that lacks the batches {@code missing} of a log position. */
  public static ServiceException createPositionError(Coverage missing) {
    return ServiceException.unavailable(
        WATERMARK_NOT_REACHED,
        "Events up to the log position in min_watermark have not arrived from the site groups %s"
            .formatted(missing.getStreams().stream().map(StreamId::group).distinct().toList()),
        RETRY_AFTER_MS);
  }

  private List<String> findSitesBefore(long timeMs) {
    return sites.stream()
        .filter(site -> isBefore(site.watermark(), timeMs))
        .map(Site::site)
        .toList();
  }

  /** Sites add one clock tolerance to max_lateness, and a site's clock may be slow by another. */
  private static Timestamp computeClosedBefore(Timestamp watermark, Settings settings) {
    return new Timestamp(
        watermark.epochMs()
            - LatenessState.read(settings).getClosingLatenessMs(watermark.epochMs())
            - 2 * CommonSettings.CLOCK_TOLERANCE.toMillis());
  }

  private static boolean isBefore(@Nullable Timestamp timestamp, long timeMs) {
    return timestamp == null || timestamp.epochMs() < timeMs;
  }

  private static @Nullable Timestamp toTimestamp(long watermarkMs) {
    return watermarkMs == SnapshotWatermarks.NO_WATERMARK ? null : new Timestamp(watermarkMs);
  }
}
