package com.caravel.adrollup.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplicaProtocolTest {
  @Test
  void pollResponseOfTheSecondReleaseHasNoMeasuredClocks() {
    Map<String, Object> message =
        Map.of("state", Map.of("ready", true), "corrupt", false, "damaged_days", List.of());

    var response = Json.convertMessage(message, ReplicaProtocol.PollResponse.class);

    assertThat(response.checkpointClocksMs()).isEmpty();
  }
}
