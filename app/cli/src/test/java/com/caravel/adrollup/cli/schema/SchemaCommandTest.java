package com.caravel.adrollup.cli.schema;

import static com.caravel.adrollup.cli.schema.SchemaCluster.DECLARATIONS;
import static com.caravel.adrollup.cli.schema.SchemaCluster.formatEvent;
import static com.caravel.adrollup.cli.schema.SchemaCluster.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.model.settings.FeatureLevel;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.server.auth.Scope;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SchemaCommandTest {
  private static final String DEAL_EVENT = formatEvent("a", "click", "'deal_id': 'd1'");

  @TempDir private Path root;

  @Test
  void declaresFieldsOnlyOnceEverySiteHasThem() throws Exception {
    try (SchemaCluster cluster = new SchemaCluster(root, Settings.DEFAULTS)) {
      assertThat(cluster.applySchema(0, DECLARATIONS, "--dry-run"))
          .contains("add deal_id: a string dimension");
      assertThat(cluster.sendEvents("east-1", DEAL_EVENT)).isEqualTo("422 events_rejected");

      cluster.nodes.stopNodes(cluster.listNodes("west"));
      assertThat(cluster.applySchema(1, DECLARATIONS, "--timeout 1s")).contains("Waiting for west");
      assertThat(cluster.sendEvents("east-1", DEAL_EVENT)).isEqualTo("422 events_rejected");
      cluster.applySchema(0, "{'metrics': {'profit': 'revenue_micros - cost_micros'}}", "");

      cluster.nodes.startNodes(cluster.listNodes("west"));
      cluster.applySchema(0, DECLARATIONS, "");
      for (String nodeName : List.of("east-1", "east-3", "west-2")) {
        assertThat(cluster.sendEvents(nodeName, DEAL_EVENT)).isEqualTo("ok");
      }
      assertThat(cluster.fetchRows("'group_by': ['deal_id'], 'metrics': ['clicks', 'profit']"))
          .isEqualTo("d1,1,0");

      long version = cluster.nodes.directory.readTopology().version();
      assertThat(cluster.applySchema(0, cluster.runCommand(0, "schema show"), ""))
          .contains("No changes");
      assertThat(cluster.applySchema(1, DECLARATIONS.replace("integer", "string"), ""))
          .contains("'line_item' is an integer dimension, and cannot become");
      assertThat(cluster.nodes.directory.readTopology().version()).isEqualTo(version);
      try (ApiClient site = new ApiClient(cluster.createConfig("west-1", Scope.INGEST))) {
        assertThat(site.getJson("/v1/schema").get("dimensions"))
            .isEqualTo(parseJson(DECLARATIONS).get("dimensions"));
      }
    }
  }

  @Test
  void loadWaitsForASiteToReadItsSchema() throws Exception {
    try (SchemaCluster cluster = new SchemaCluster(root, Settings.DEFAULTS)) {
      cluster.applySchema(0, DECLARATIONS, "");
      String command =
          "load %s --url %s"
              .formatted(
                  cluster.writeFile("events.ndjson", DEAL_EVENT),
                  cluster.listNodes("west").getFirst().url());
      cluster.nodes.stopNodes(cluster.listNodes("west"));
      assertThat(cluster.runCommand(1, command + " --timeout 1s"))
          .contains("to read the schema", "the load is incomplete");

      CompletableFuture<String> load =
          CompletableFuture.supplyAsync(() -> cluster.runCommand(0, command));
      cluster.nodes.startNodes(cluster.listNodes("west"));
      assertThat(load.get()).contains("1 events saved");
    }
  }

  @Test
  void refusesAClusterWhoseFeatureLevelLacksSchemas() throws Exception {
    try (SchemaCluster cluster =
        new SchemaCluster(root, Settings.DEFAULTS.with(FeatureLevel.SETTING.key(), "2"))) {
      assertThat(cluster.applySchema(1, DECLARATIONS, "--dry-run")).contains("feature");
      assertThat(cluster.applySchema(1, DECLARATIONS, "")).contains("feature");
    }
  }
}
