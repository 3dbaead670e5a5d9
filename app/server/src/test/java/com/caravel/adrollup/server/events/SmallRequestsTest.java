package com.caravel.adrollup.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.client.CertificateFiles;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SmallRequestsTest {
  private static final int REQUEST_COUNT = 90;

  @Test
  void answersEachOfConcurrentHttp2RequestsByItself(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, "https");
        HttpClient client =
            HttpClient.newBuilder()
                .sslContext(
                    CertificateFiles.createClientContext(cluster.getDirectory().getCaFile()))
                .build()) {
      cluster.startAllNodes();
      var asText = HttpResponse.BodyHandlers.ofString();
      HttpRequest.Builder request =
          cluster
              .createRequest("east-1", "/v1/events", cluster.createToken(Scope.INGEST))
              .header("Content-Type", "application/json");
      assertThat(client.send(createPost(request, "[]"), asText).version())
          .isEqualTo(HttpClient.Version.HTTP_2);
      // The third body is refused as a whole, after its first event has been parsed.
      List<String> templates = List.of("[%s]", "[%s,{}]", "[%s,{\"event_id\":");
      List<CompletableFuture<HttpResponse<String>>> responses = new ArrayList<>();
      for (int index = 0; index < REQUEST_COUNT; index++) {
        String event =
            "{\"event_id\":\"e%d\",\"event_time\":%d,\"type\":\"click\",\"advertiser\":%d}"
                .formatted(index, System.currentTimeMillis(), TestCluster.ADVERTISER);
        responses.add(
            client.sendAsync(
                createPost(request, templates.get(index % 3).formatted(event)), asText));
      }

      Set<String> positions = new HashSet<>();
      List<String> expectedIds = new ArrayList<>();
      for (int index = 0; index < REQUEST_COUNT; index++) {
        HttpResponse<String> response = responses.get(index).get();
        assertThat(response.statusCode())
            .as(response.body())
            .isEqualTo(List.of(200, 422, 400).get(index % 3));
        if (response.statusCode() != 400) {
          JsonNode body = Json.MAPPER.readTree(response.body());
          assertThat(body.get("accepted").asInt()).isEqualTo(1);
          positions.add(body.get("min_watermark").asText());
          expectedIds.add("e" + index);
        }
      }
      LocalDate today = LocalDate.now(ZoneOffset.UTC);
      Map<String, Object> query =
          Map.of(
              "advertiser", TestCluster.ADVERTISER,
              "from", today.minusDays(1).toString(),
              "to", today.plusDays(1).toString(),
              "min_watermark", String.join(",", positions));
      String answer =
          cluster
              .sendRequest(
                  cluster
                      .createRequest(
                          "central-1", "/v1/raw/events", cluster.createToken(Scope.ADMIN))
                      .header("Content-Type", "application/json")
                      .POST(HttpRequest.BodyPublishers.ofByteArray(Json.toBytes(query))))
              .body();
      assertThat(Json.MAPPER.readTree(answer).findValuesAsText("event_id"))
          .as(answer)
          .containsExactlyInAnyOrderElementsOf(expectedIds);
    }
  }

  private static HttpRequest createPost(HttpRequest.Builder request, String body) {
    return request.POST(HttpRequest.BodyPublishers.ofString(body)).build();
  }
}
