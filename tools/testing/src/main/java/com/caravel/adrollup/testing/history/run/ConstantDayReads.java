package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.testing.history.record.Block;
import com.caravel.adrollup.testing.history.record.Grouping;
import com.caravel.adrollup.testing.history.record.Query;
import com.caravel.adrollup.testing.history.record.Ranking;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Requests reports and exports of the {@link ClosedDays constant days}, by any grouping. */
final class ConstantDayReads {
  private static final List<Grouping> SMALL_GROUPINGS =
      List.of(Grouping.CREATIVE, Grouping.ADVERTISER, Grouping.COUNTRY, Grouping.DEVICE);

  private final TargetCluster cluster;
  private final RecordingClient client;
  private final ClosedDays days;
  private final Random random;

  ConstantDayReads(TargetCluster cluster, RecordingClient client, ClosedDays days, long seed) {
    this.cluster = cluster;
    this.client = client;
    this.days = days;
    this.random = new Random(seed);
  }

  void readReport() throws IOException, InterruptedException {
    Grouping grouping = drawElement(Grouping.BUILT_IN);
    boolean isSmall = grouping.equals(Grouping.HOUR) || SMALL_GROUPINGS.contains(grouping);
    sendQuery(
        createQuery(
            grouping,
            random.nextBoolean() ? ClosedDays.CONSTANT_DAYS : drawOneDay(),
            random.nextBoolean() ? Block.LARGE_ADVERTISER : null,
            isSmall && random.nextBoolean() ? null : Ranking.drawRanking(random)));
  }

  /** Reads a top-N report for which no shortcut exists, so that all its groups are merged. */
  void readFullMerge() throws IOException, InterruptedException {
    Ranking ranking =
        new Ranking(Ranking.Metric.CPM_MICROS, true, random.nextInt(1, 300), random.nextInt(4));
    Long advertiser = random.nextBoolean() ? Block.LARGE_ADVERTISER : null;
    sendQuery(
        createQuery(Grouping.PUBLISHER_COUNTRY, ClosedDays.CONSTANT_DAYS, advertiser, ranking));
  }

  void exportDay() throws IOException, InterruptedException {
    client.exportEvents(
        cluster.drawCentralNode(random),
        createQuery(drawElement(SMALL_GROUPINGS), drawOneDay(), Block.LARGE_ADVERTISER, null));
  }

  private void sendQuery(Query query) throws IOException, InterruptedException {
    client.readReport(cluster.drawCentralNode(random), query, false);
  }

  private Query createQuery(
      Grouping grouping,
      List<Integer> dayIndexes,
      @Nullable Long advertiser,
      @Nullable Ranking ranking) {
    return new Query(
        grouping,
        days.getStartMs(dayIndexes.getFirst()),
        days.getStartMs(dayIndexes.getLast() + 1),
        advertiser,
        List.of(),
        random.nextInt(4) == 0,
        false,
        null,
        null,
        ranking);
  }

  private List<Integer> drawOneDay() {
    return List.of(drawElement(ClosedDays.CONSTANT_DAYS));
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
