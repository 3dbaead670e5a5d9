package com.caravel.adrollup.server;

import static com.caravel.adrollup.server.TestCluster.getOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.auth.TokenIssuer;
import com.caravel.adrollup.server.http.Route;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.Rpc;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Checks, over TLS, every route and node endpoint that any feature registers. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AccessControlTest {
  private static final List<String> NODE_NAMES = List.of("east-1", "central-1");

  /** The token scopes that each required scope admits, stated independently of Scope.implies. */
  private static final Map<String, Set<String>> ADMITTED_SCOPES =
      Map.of(
          "ingest",
          Set.of("ingest", "backfill"),
          "backfill",
          Set.of("backfill"),
          "report",
          Set.of("report", "billing", "admin"),
          "billing",
          Set.of("billing", "admin"),
          "monitor",
          Set.of("monitor", "admin"),
          "site",
          Set.of("site"),
          "admin",
          Set.of("admin"));

  private final Map<Scope, String> tokensByScope = new EnumMap<>(Scope.class);
  private TestCluster cluster;
  private JsonNode openApi;

  @BeforeAll
  void startCluster(@TempDir Path root) throws Exception {
    cluster = new TestCluster(root, "https");
    cluster.startAllNodes();
    Arrays.stream(Scope.values())
        .forEach(scope -> tokensByScope.put(scope, cluster.createToken(scope)));
    openApi = Json.MAPPER.readTree(sendRequest("east-1", "GET", "/openapi.json", null, "").body());
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void everyRouteAdmitsExactlyItsDocumentedScopes() throws Exception {
    for (String nodeName : NODE_NAMES) {
      for (Route route : listRoutes(nodeName).filter(route -> route.scope() != null).toList()) {
        String name = route.method() + " " + route.path();
        JsonNode security =
            openApi
                .path("paths")
                .path(route.path())
                .path(route.method().toLowerCase(Locale.ROOT))
                .path("security");
        // A route of both roles can list the scope of site nodes second.
        String documentedScope =
            security
                .path(security.size() > 1 && nodeName.equals("east-1") ? 1 : 0)
                .at("/token/0")
                .asText();
        assertThat(documentedScope)
            .as("the scope of %s in openapi.yaml", name)
            .isEqualTo(String.valueOf(route.scope()));
        assertThat(callRoute(nodeName, route, null, "{")).as(name).isEqualTo("401 token_missing");
        assertThat(callRoute(nodeName, route, "a.b.c", "{"))
            .as(name)
            .isEqualTo("401 token_invalid");
        for (Scope scope : Scope.values()) {
          boolean admitted =
              ADMITTED_SCOPES.getOrDefault(documentedScope, Set.of()).contains(scope.toString());
          assertThat(callRoute(nodeName, route, tokensByScope.get(scope), "{"))
              .as("%s with scope %s", name, scope)
              .matches(
                  admitted ? "(?!401|403 insufficient_scope|500).*" : "403 insufficient_scope");
        }
      }
    }
  }

  @Test
  void onlyHealthChecksAndStaticFilesArePublic() {
    assertThat(
            NODE_NAMES.stream()
                .flatMap(this::listRoutes)
                .filter(route -> route.scope() == null)
                .map(Route::path))
        .contains("/healthz", "/readyz", "/openapi.json")
        .allMatch(
            path -> path.matches("/(|healthz|readyz|openapi\\.json|[\\w-]+\\.(js|css|svg|ico))"));
  }

  @Test
  void openApiNamesOnlyExistingRoutesAndComponents() {
    List<String> routes =
        NODE_NAMES.stream()
            .flatMap(this::listRoutes)
            .map(route -> route.method() + " " + route.path())
            .toList();
    openApi
        .path("paths")
        .forEachEntry(
            (path, operations) ->
                assertThat(
                        operations
                            .propertyStream()
                            .map(Map.Entry::getKey)
                            .filter(key -> !key.equals("parameters"))
                            .map(method -> method.toUpperCase(Locale.ROOT) + " " + path))
                    .isSubsetOf(routes));
    assertThat(openApi.findValuesAsText("$ref"))
        .isNotEmpty()
        .allMatch(reference -> openApi.at(reference.substring(1)).isObject());
  }

  @Test
  void noRouteRevealsAnotherAdvertiserToReportOrMonitorTokens() throws Exception {
    String secret = "secret-of-8";
    String events =
        "event_id,event_time,type,advertiser,publisher,cost_micros\n%1$s,2021-01-01T01:00:00Z,click,8,%1$s,1\n%1$s,2021-01-01T01:00:00Z,click,8,%1$s,2\n"
            .formatted(secret);
    assertThat(
            cluster
                .sendRequest(
                    cluster
                        .createRequest("east-1", "/v1/events", tokensByScope.get(Scope.BACKFILL))
                        .header("Content-Type", "text/csv")
                        .POST(HttpRequest.BodyPublishers.ofString(events)))
                .statusCode())
        .isEqualTo(200);
    String range = "\"from\":\"2021-01-01T00:00:00Z\",\"to\":\"2021-01-02T00:00:00Z\"";
    List<String> bodies =
        Stream.of("{", "{\"advertiser\":8,", "{\"advertiser\":7,")
            .flatMap(
                start ->
                    Stream.of(
                            ",\"group_by\":[\"publisher\"]}", ",\"dimension\":\"publisher\"}", "}")
                        .map(end -> start + range + end))
            .toList();
    TestCluster.waitUntil(
        () ->
            sendRequest(
                    "central-1",
                    "POST",
                    "/v1/raw/conflicts",
                    tokensByScope.get(Scope.BILLING),
                    bodies.get(5))
                .body()
                .contains(secret));

    for (Route route :
        listRoutes("central-1")
            .filter(route -> route.scope() == Scope.REPORT || route.scope() == Scope.MONITOR)
            .toList()) {
      for (String body : route.method().equals("POST") ? bodies : List.of("")) {
        HttpResponse<String> response =
            sendRequest(
                "central-1",
                route.method(),
                fillPath(route),
                tokensByScope.get(route.scope()),
                body);
        assertThat(response.body()).as("%s with %s", route.path(), body).doesNotContain(secret);
        if (!body.isEmpty() && !body.contains("\"advertiser\":7")) {
          assertThat(response.statusCode()).as("%s with %s", route.path(), body).isIn(400, 403);
        }
      }
    }
  }

  @Test
  void siteCredentialsReachOnlyTheCentralHeartbeatAndTimeAndCannotRelease() {
    assertThat(listEndpointsOpenToSite("central-1"))
        .containsExactlyInAnyOrder("log.heartbeat", "log.get_central_time");
    assertThat(listEndpointsOpenToSite("east-2"))
        .contains("log.replicate")
        .doesNotContain("log.release")
        .allMatch(name -> name.startsWith("log."));
    assertThat(cluster.getContext("east-2").getEnvironment().rpc().getEndpointNames())
        .contains("log.release");
  }

  @Test
  void adminListsAndCancelsAnotherClientsQuery() throws Exception {
    String admin = tokensByScope.get(Scope.ADMIN);
    String query =
        "{\"from\":\"2021-01-01\",\"to\":\"2021-01-02\",\"min_watermark\":%d}"
            .formatted(System.currentTimeMillis() + 20_000);
    FutureTask<String> outcome =
        new FutureTask<>(
            () ->
                TestCluster.getOutcome(
                    sendRequest(
                        "central-1",
                        "POST",
                        "/v1/query",
                        tokensByScope.get(Scope.BILLING),
                        query)));
    Thread.startVirtualThread(outcome);
    List<String> ids = new ArrayList<>();
    TestCluster.waitUntil(
        () ->
            outcome.isDone()
                || ids.addAll(
                    Json.MAPPER
                        .readTree(sendRequest("central-1", "GET", "/v1/queries", admin, "").body())
                        .findValuesAsText("id")));
    for (String id : ids) {
      sendRequest("central-1", "DELETE", "/v1/queries/" + id, admin, "");
    }
    assertThat(outcome.get()).isEqualTo("409 query_cancelled");
  }

  @Test
  void operationsAreAuditedWithTheirCaller() throws Exception {
    String token = cluster.createToken(Scope.SITE);
    assertThat(
            getOutcome(
                sendRequest(
                    "east-1", "POST", "/v1/outage-extension", token, "{\"duration\":\"12h\"}")))
        .isEqualTo("200");
    assertThat(
            getOutcome(
                sendRequest(
                    "east-1", "POST", "/v1/outage-extension", token, "{\"duration\":\"31d\"}")))
        .isEqualTo("400 invalid_json");
    List<String> entries =
        Files.readAllLines(cluster.getAuditLogFile("east-1")).stream()
            .filter(line -> line.contains(TokenIssuer.readTokenId(token)))
            .toList();
    assertThat(entries)
        .as("entries are written before their responses")
        .hasSize(4)
        .noneMatch(line -> line.contains(token))
        .filteredOn(line -> line.contains("\"phase\":\"finished\""))
        .hasSize(2)
        .anySatisfy(
            line ->
                assertThat(line)
                    .contains(
                        "\"subject\":\"test-site\"", "POST /v1/outage-extension", "extended_until")
                    .doesNotContain(token));
  }

  /** Returns the endpoints of targetName that do not refuse east-1 as a caller. */
  private List<String> listEndpointsOpenToSite(String targetName) {
    Rpc siteRpc = cluster.getContext("east-1").getEnvironment().rpc();
    return cluster.getContext(targetName).getEnvironment().rpc().getEndpointNames().stream()
        .filter(
            name ->
                siteRpc
                    .call(
                        targetName,
                        Lane.CONTROL,
                        new Endpoint<>(name, Integer.class, Empty.class, Access.ANY_NODE),
                        Message.of(0),
                        60_000)
                    .handle(
                        (_, failure) ->
                            !(failure != null
                                && Futures.unwrap(failure) instanceof ServiceException error
                                && error.getCode().equals("endpoint_forbidden")))
                    .join())
        .toList();
  }

  private Stream<Route> listRoutes(String nodeName) {
    return cluster.getContext(nodeName).getRouter().getRoutes().stream();
  }

  private String callRoute(String nodeName, Route route, @Nullable String token, String body)
      throws Exception {
    return getOutcome(sendRequest(nodeName, route.method(), fillPath(route), token, body));
  }

  private static String fillPath(Route route) {
    return route.path().replaceAll("\\{[^}]*}", "8");
  }

  private HttpResponse<String> sendRequest(
      String nodeName, String method, String path, @Nullable String token, String body)
      throws Exception {
    return cluster.sendRequest(
        cluster
            .createRequest(nodeName, path, token)
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body)));
  }
}
