package com.caravel.adrollup.export;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.engine.gather.ReportGatherer;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.settings.Settings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FingerprintCollisionTest {
  /**
   * These values were constructed to have equal fingerprints, which release 0.2.0 merged instead of
   * keys.
   */
  private static final String LEADING_PUBLISHER = "ztzldymfquvmxaqfRNTowvoerahhlxo";

  private static final String COLLIDING_PUBLISHER = "ztzldymfquvmxaqfRNTowvoezmcmceb";

  private static final String ORDER =
      "'order_by': [{'field': 'cpm_micros', 'direction': 'desc'}], 'limit': 5";

  @Test
  void valuesWithEqualFingerprintsStayApart() throws IOException {
    List<Event> events = new ArrayList<>(StoreCluster.generateEvents(6_000));
    events.add(createImpression(LEADING_PUBLISHER, 1_000_000));
    events.add(createImpression(COLLIDING_PUBLISHER, -1_000_000));
    StoreCluster cluster =
        new StoreCluster(3, Settings.DEFAULTS, events, loop -> new ReportGatherer(loop, 800, 1));

    assertThat(computeTopRows(cluster)).contains(LEADING_PUBLISHER);
  }

  @Test
  void longKeysDoNotEnlargeTheRoundsOfAMerge() throws IOException {
    int roundRowCount = 8_000;
    List<Event> events =
        IntStream.range(0, 6_000)
            .mapToObj(
                index ->
                    createImpression("p" + index, index).toBuilder()
                        .setPublisher("p" + index + "x".repeat(1_000))
                        .build())
            .toList();
    StoreCluster cluster =
        new StoreCluster(
            2, Settings.DEFAULTS, events, loop -> new ReportGatherer(loop, roundRowCount, 1));
    IntSummaryStatistics messageBytes = new IntSummaryStatistics();
    cluster
        .simulation
        .getNetwork()
        .setListener((_, _, message) -> messageBytes.accept(message.remaining()));

    assertThat(computeTopRows(cluster)).contains("p5999x", "p5995x");
    assertThat(messageBytes.getMax()).isLessThan(128 * roundRowCount / 2);
  }

  private static String computeTopRows(StoreCluster cluster) throws IOException {
    ReportQuery query = StoreCluster.createQuery("'group_by': ['publisher'], " + ORDER);
    return StoreCluster.formatRows(query, cluster.executeQuery(query).rows());
  }

  private static Event createImpression(String publisher, long costMicros) {
    return Event.builder(publisher, StoreCluster.START_MS, EventType.IMPRESSION, 1)
        .setPublisher(publisher)
        .setCostMicros(costMicros)
        .build();
  }
}
