package com.caravel.adrollup.cli.backup;

import com.caravel.adrollup.cli.topology.ChangeExecutor;
import com.caravel.adrollup.cli.topology.ControlClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.control.change.UpdateSettings;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.RetentionState;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;

/**
 * Removes newly expired days from the open voids. A statement could not check those days, and the
 * expiry has shown that they hold no selected event.
 */
final class OpenVoidTrimmer {
  private static final String PATH = "/v1/open-voids";

  private OpenVoidTrimmer() {}

  /** Trims the voids without days before {@link RetentionState#untrimmedFromMs}, and clears it. */
  static void trimVoids(ChangeExecutor executor) throws IOException, InterruptedException {
    RetentionState retention = RetentionState.read(executor.observeCluster().topology().settings());
    long checkedFromMs = retention.untrimmedFromMs();
    long floorMs = retention.floors().rawMs();
    if (checkedFromMs == RetentionSettings.NO_FLOOR) {
      return;
    }
    ControlClient client = new ControlClient(executor.getDirectory());
    String response =
        client.sendRequest(ApiRequest.of("GET", PATH), ControlClient.DELETION_CHECK_TIMEOUT);
    for (JsonNode openVoid : Json.MAPPER.readTree(response).path("open_voids")) {
      long fromMs = Instant.parse(openVoid.at("/selection/from").asText()).toEpochMilli();
      // No event has a negative time.
      if (checkedFromMs <= Math.max(0, fromMs) && fromMs < floorMs) {
        client.sendRequest(
            ApiRequest.of("POST", "%s/%s/trim".formatted(PATH, openVoid.path("id").asText()))
                .withJsonBody(
                    Json.MAPPER
                        .createObjectNode()
                        .put("from", Instant.ofEpochMilli(floorMs).toString()))
                .asIdempotent(),
            ControlClient.DELETION_CHECK_TIMEOUT);
      }
    }
    executor
        .withoutTimeout()
        .executeChange(
            new UpdateSettings(
                settings ->
                    RetentionState.applyTransition(
                        settings, state -> state.finishTrimming(floorMs))));
  }
}
