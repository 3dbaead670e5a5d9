package com.caravel.adrollup.cli.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.settings.Settings;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code adrollup sql}, on declared fields. */
class DeclaredFieldSqlTest {
  @Test
  void declaredFieldsAreColumns(@TempDir Path root) throws Exception {
    try (SchemaCluster cluster = new SchemaCluster(root, Settings.DEFAULTS)) {
      assertThat(runSql(cluster, 1, "csv", "SELECT deal_id FROM events"))
          .contains("column \"deal_id\" does not exist");
      cluster.applySchema(0, SchemaCluster.DECLARATIONS, "");
      assertThat(
              cluster.sendEvents(
                  "east-1",
                  SchemaCluster.formatEvent("a", "click", "'cost_micros': 100")
                      + SchemaCluster.formatEvent(
                          "b",
                          "viewable",
                          "'deal_id': 'd,1', 'line_item': 7, 'fee_micros': 4, 'view_time_ms': 900")))
          .isEqualTo("ok");
      String wait;
      try (var client = cluster.createCentralClient()) {
        wait =
            "SET adrollup.allow_partial = on; SET adrollup.min_watermark = '%s';"
                .formatted(client.getJson("/v1/watermark").get("min_watermark").asText());
      }

      assertThat(
              runSql(
                  cluster,
                  0,
                  "csv",
                  wait
                      + "SELECT deal_id, nullif(line_item, 0) AS item, sum(viewables), sum(fee_micros) * 1.50 AS fee FROM events GROUP BY 1, 2 ORDER BY 1"))
          .startsWith("deal_id,item,sum,fee\n\"\",,0,0.00\n\"d,1\",7,1,6.00\n")
          .contains("The range starts before deal_id was declared");
      assertThat(
              runSql(
                  cluster,
                  0,
                  "csv",
                  wait + "SELECT type, count(*) FROM events GROUP BY 1 ORDER BY 1"))
          .startsWith("type,count\nclick,1\nviewable,1\n");
      assertThat(
              runSql(
                  cluster,
                  0,
                  "table",
                  wait
                      + "SELECT type, view_time_ms, viewables, viewables FROM events WHERE line_item > 3"))
          .containsIgnoringWhitespaces("type view_time_ms viewables viewables_4 viewable 900 1 1");
      assertThat(
              runSql(
                  cluster,
                  0,
                  "table",
                  "SELECT 0.000012 AS rate, ARRAY[1, 2] AS ids, NULL AS other, 1e20 AS large"))
          .isEqualTo(
              "    rate  ids    other                  large\n0.000012  [1,2]      -  100000000000000000000\n");
      assertThat(runSql(cluster, 1, "table", "SELECT margin_micros FROM events"))
          .contains("column \"margin_micros\" does not exist", "Hint: ", "formulas");
    }
  }

  /** The command line is split at spaces, so the statement has tabs. */
  private static String runSql(
      SchemaCluster cluster, int expectedExitCode, String format, String sql) {
    return cluster.runCommand(
        expectedExitCode, "sql --format " + format + " " + sql.replace(' ', '\t'));
  }
}
