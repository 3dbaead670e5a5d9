package com.caravel.adrollup.billing;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.TopologyRules;
import com.caravel.adrollup.control.TopologyService;
import com.caravel.adrollup.control.change.Step;
import com.caravel.adrollup.model.coverage.LogPosition;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.RetentionState;
import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.Futures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a purge or an expiry from deleting amounts that a chain of statements has yet to bill.
 * Thread-safe; methods block.
 *
 * <p>A deletion has two topology versions: a <em>fence</em>, with which the sites reject the
 * affected events and the ledger rejects statements, and its successor, which deletes. The check of
 * the successor therefore sees every event that can be deleted, and every statement before it.
 */
public record DeletionGate(
    TopologyService topologyService, UnbilledAmounts unbilled, PendingCorrections corrections) {
  /** The code of a refused deletion. */
  public static final String UNBILLED_AMOUNTS = "unbilled_amounts";

  private static final long RETRY_AFTER_MS = 1_000;

  /**
   * The events that a deletion selects.
   *
   * @param advertiser null for all advertisers
   * @param rawFloorMs null unless raw rows expire. Without either floor, all times are selected.
   */
  public record Deletion(
      @Nullable Long advertiser, @Nullable Long rawFloorMs, @Nullable Long rollupFloorMs) {
    /** Returns what successor deletes beyond current. */
    public static List<Deletion> listBetween(Settings current, Settings successor) {
      List<Deletion> deletions = new ArrayList<>();
      for (long advertiser : successor.get(RetentionSettings.PURGED_ADVERTISERS)) {
        if (!current.get(RetentionSettings.PURGED_ADVERTISERS).contains(advertiser)) {
          deletions.add(new Deletion(advertiser, null, null));
        }
      }
      Long rawFloorMs = findRaisedFloor(current, successor, RetentionSettings.RAW_FLOOR);
      Long rollupFloorMs = findRaisedFloor(current, successor, RetentionSettings.ROLLUP_FLOOR);
      if (rawFloorMs != null || rollupFloorMs != null) {
        deletions.add(new Deletion(null, rawFloorMs, rollupFloorMs));
      }
      return deletions;
    }

    /** Returns the request that assesses this deletion. */
    public String formatRequestPath() {
      StringJoiner parameters = new StringJoiner("&", "/v1/unbilled?", "");
      if (advertiser != null) {
        parameters.add("advertiser=" + advertiser);
      }
      if (rawFloorMs != null) {
        parameters.add("raw_before=" + RetentionSettings.formatFloor(rawFloorMs));
      }
      if (rollupFloorMs != null) {
        parameters.add("before=" + RetentionSettings.formatFloor(rollupFloorMs));
      }
      return parameters.toString();
    }

    /** Returns why exposure forbids this deletion, without a period, or null if it does not. */
    public @Nullable String findRefusal(UnbilledAmounts.Exposure exposure) {
      if (exposure.rows().isEmpty()) {
        return exposure.obstacles().isEmpty() ? null : exposure.obstacles().getFirst().detail();
      }
      StatementRow first = exposure.rows().getFirst();
      return "This would delete amounts that no statement bills, such as cost_micros=%s of advertiser=%d from %s. GET %s lists all %d rows. Create the next statement first"
          .formatted(
              first.costMicros(),
              first.advertiser(),
              first.periodFrom(),
              formatRequestPath(),
              exposure.rows().size());
    }

    private boolean isFencedBy(RetentionState state) {
      return advertiser != null
          ? state.purgingAdvertisers().contains(advertiser)
          : state.hasExpiryFence(getFloors().rawFloorMs());
    }

    private RetentionFloors getFloors() {
      return rawFloorMs == null && rollupFloorMs == null
          ? RetentionFloors.DELETE_ALL
          : new RetentionFloors(
              Objects.requireNonNullElse(rawFloorMs, RetentionSettings.NO_FLOOR),
              Objects.requireNonNullElse(rollupFloorMs, RetentionSettings.NO_FLOOR));
    }

    private static @Nullable Long findRaisedFloor(
        Settings current, Settings successor, Setting<Long> floor) {
      return successor.get(floor) > current.get(floor) ? successor.get(floor) : null;
    }
  }

  /** Returns what deletion would keep from being billed, of all events acknowledged so far. */
  public UnbilledAmounts.Exposure assessDeletion(Deletion deletion)
      throws IOException, InterruptedException {
    return assessDeletion(deletion, Futures.await(topologyService.observeCluster()));
  }

  /**
   * Returns if candidate may be published as the successor of the current topology.
   *
   * @throws ServiceException {@link #UNBILLED_AMOUNTS}, {@code topology_conflict}, or UNAVAILABLE
   */
  public void checkSuccessor(Topology candidate) throws IOException, InterruptedException {
    ClusterObservation observation = Futures.await(topologyService.observeCluster());
    Topology current = observation.topology();
    if (candidate.version() <= current.version()) {
      // Its version is decided, so publishing it changes nothing.
      return;
    }
    for (Deletion deletion : Deletion.listBetween(current.settings(), candidate.settings())) {
      if (candidate.version() != current.version() + 1
          || !deletion.isFencedBy(RetentionState.read(current.settings()))) {
        throw TopologyRules.createConflict(
            "version=%d deletes events, but does not directly follow a version that fences them. Use 'adrollup retention'"
                .formatted(candidate.version()));
      }
      Step.Wait wait = Step.Wait.createUnlessFenced(observation, "reject the affected events");
      if (wait != null) {
        throw ServiceException.unavailable("site_unreachable", wait.description(), RETRY_AFTER_MS);
      }
      String refusal = deletion.findRefusal(assessDeletion(deletion, observation));
      if (refusal != null) {
        throw new ServiceException(ErrorCategory.CONFLICT, UNBILLED_AMOUNTS, refusal);
      }
    }
  }

  private UnbilledAmounts.Exposure assessDeletion(Deletion deletion, ClusterObservation observation)
      throws IOException, InterruptedException {
    var requirement =
        new CompletenessRequirement(
            false, false, null, LogPosition.of(observation.collectAcknowledged()));
    try {
      UnbilledAmounts.Exposure exposure =
          unbilled.assessDeletion(deletion.advertiser(), deletion.getFloors(), requirement);
      List<UnbilledAmounts.Obstacle> obstacles = new ArrayList<>(exposure.obstacles());
      if (deletion.rawFloorMs() != null) {
        obstacles.addAll(corrections.listObstacles(deletion.rawFloorMs(), requirement));
      }
      return new UnbilledAmounts.Exposure(exposure.rows(), exposure.affectedUntil(), obstacles);
    } catch (ServiceException e) {
      throw RetentionFloors.convertFailure(
          e, observation.topology().settings(), unbilled.environment().settings());
    }
  }
}
