package com.caravel.adrollup.server.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadRecordTest {
  private static final long ADVERTISER = 770_077;
  private static final List<String> SECOND_SHARD = List.of("central-4", "central-5", "central-6");

  @Test
  void recordOfAReportIsOnTwoDisksWithoutAQuorumAndEntersTheLogLater(@TempDir Path root)
      throws Exception {
    try (BillingCluster cluster = new BillingCluster(root, Map.of(), 2)) {
      cluster.sendEvents(
          Stream.of("a", "b", "c", "d", "e", "f", "g", "h")
              .map(id -> Event.builder(id, BillingCluster.MARCH_MS, EventType.CLICK, ADVERTISER))
              .map(builder -> builder.build())
              .toList());
      String position =
          cluster.fetchJson("central-4", "/v1/watermark", null).get("min_watermark").asText();
      List.of("central-1", "central-2").forEach(cluster.nodes::stopNode);

      Map<String, Object> query =
          Map.of("from", "2026-03-01", "to", "2026-03-02", "min_watermark", position);
      assertThat(cluster.fetchJson("central-4", "/v1/query", query).at("/rows/0/clicks").asLong())
          .isEqualTo(8);

      assertThat(SECOND_SHARD.stream().filter(name -> hasRecord(cluster, name, name)))
          .hasSizeGreaterThanOrEqualTo(2);
      cluster.nodes.startNode("central-1", Features.ALL);
      cluster.nodes.startNode("central-2", Features.ALL);
      TestCluster.waitUntil(
          () -> SECOND_SHARD.stream().anyMatch(name -> hasRecord(cluster, "central-1", name)));
    }
  }

  /** Returns whether holder has a record of author that lists the advertiser. */
  private static boolean hasRecord(BillingCluster cluster, String holder, String author) {
    DocumentStore documents = cluster.nodes.getContext(holder).getComponent(DocumentStore.class);
    DocumentId id = documents.findStoredRevision(DocumentId.READ_KIND, author).orElse(null);
    try {
      byte[] content = id == null ? null : documents.readLocalContent(id);
      return content != null
          && new String(content, StandardCharsets.UTF_8).contains(Long.toString(ADVERTISER));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
