package com.caravel.adrollup.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.time.ZoneDatabase;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.billing.BillingCluster;
import com.caravel.adrollup.server.node.NodeContext;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class SharedZoneRulesTest {
  @TempDir Path root;

  @Test
  void nodesApplyTheNewestRulesOfAnyHostUntilItWithdrawsThem() throws Exception {
    try (BillingCluster cluster = new BillingCluster(root, Map.of())) {
      ZoneDatabase oldHost = new ZoneDatabase(root.resolve("absent"));
      String bundledVersion = oldHost.getVersion();
      SharedZoneRules oldNode = replaceHost(cluster, "central-2", oldHost);

      replaceHost(cluster, "central-1", createUpdatedHost()).exchangeRules();
      waitForVersion(oldNode, oldHost, "2099a");
      assertThat(getJapanOffset(oldHost)).isEqualTo(ZoneOffset.ofHours(3));

      replaceHost(cluster, "central-1", new ZoneDatabase(root.resolve("absent"))).exchangeRules();
      waitForVersion(oldNode, oldHost, bundledVersion);
      assertThat(getJapanOffset(oldHost)).isEqualTo(ZoneOffset.ofHours(9));
    }
  }

  @Test
  @ExpectedToFail(
      value = "A host applies its new rules before the other nodes have received them",
      withExceptions = AssertionError.class)
  void centralNodesSwitchTheirRulesAtOnce() throws Exception {
    try (BillingCluster cluster = new BillingCluster(root, Map.of())) {
      ZoneDatabase oldHost = new ZoneDatabase(root.resolve("absent"));
      ZoneDatabase updatedHost = createUpdatedHost();
      replaceHost(cluster, "central-2", oldHost).exchangeRules();

      replaceHost(cluster, "central-1", updatedHost).exchangeRules();

      assertThat(getJapanOffset(oldHost)).isEqualTo(getJapanOffset(updatedHost));
    }
  }

  @Test
  @ExpectedToFail(
      value = "Site nodes read local times by their own host's rules",
      withExceptions = AssertionError.class)
  void siteNodesKnowTheRulesOfTheCentralNodes() throws Exception {
    try (BillingCluster cluster = new BillingCluster(root, Map.of())) {
      replaceHost(cluster, "central-1", createUpdatedHost()).exchangeRules();
      cluster.waitUntilFolded("central-1");
      Object event =
          Map.of(
              "event_id",
              "a",
              "event_time",
              "2026-03-01T10:00:00",
              "type",
              "click",
              "advertiser",
              7);

      assertThat(
              cluster
                  .sendRequest(
                      "east-1",
                      Scope.BACKFILL,
                      "/v1/events?time_zone=Japan&zone_rules=2099a",
                      List.of(event))
                  .body())
          .doesNotContain("are unknown");
    }
  }

  /** The nodes of one JVM share the installed database, so all of them stop updating it. */
  private static SharedZoneRules replaceHost(
      BillingCluster cluster, String nodeName, ZoneDatabase database) throws Exception {
    NodeContext node = cluster.nodes.getContext(nodeName);
    for (String name : node.getEnvironment().topology().getShardOfNode(nodeName).replicas()) {
      cluster.nodes.getContext(name).getComponent(SharedZoneRules.class).close();
    }
    DocumentStore documents = node.getComponent(DocumentStore.class);
    TestCluster.waitUntil(documents::isCaughtUp);
    return new SharedZoneRules(node.getEnvironment(), documents, database);
  }

  private static void waitForVersion(SharedZoneRules rules, ZoneDatabase database, String version)
      throws Exception {
    TestCluster.waitUntil(
        () -> {
          rules.exchangeRules();
          return database.getVersion().equals(version);
        });
  }

  /** Returns the database of a host whose rules 2099a give Japan the offsets of Riyadh. */
  private ZoneDatabase createUpdatedHost() throws IOException {
    Path directory = Files.createDirectory(root.resolve("zoneinfo"));
    Files.writeString(
        directory.resolve("tzdata.zi"), "# version 2099a\nZ Test 3 - X\nL Test Japan\n");
    InputStream bundled = ZoneDatabase.class.getResourceAsStream("zoneinfo.zip");
    try (ZipInputStream archive = new ZipInputStream(Objects.requireNonNull(bundled))) {
      while (!archive.getNextEntry().getName().equals("Asia/Riyadh")) {}
      Files.copy(archive, directory.resolve("Test"));
    }
    return new ZoneDatabase(directory);
  }

  private static ZoneOffset getJapanOffset(ZoneDatabase database) {
    return database.listVersions("Japan").lastEntry().getValue().getOffset(Instant.EPOCH);
  }
}
