package com.caravel.adrollup.benchmarks.lifetime;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.workload.Catalog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;

/**
 * The mean number of rows that the store plans for reports with random dimensions. It shows what a
 * cheaper cube costs reports, and does not depend on the machine's load. Not thread-safe.
 */
final class PlannedRows {
  private static final List<Integer> ADVERTISER_RANKS = List.of(0, 3, 50);
  private static final int MAX_DIMENSION_COUNT = 3;
  private static final int REPORTS_PER_SAMPLE = 4;
  private static final List<Dimension> DIMENSIONS =
      List.of(
          Dimension.CAMPAIGN,
          Dimension.AD_GROUP,
          Dimension.CREATIVE,
          Dimension.PUBLISHER,
          Dimension.PLACEMENT,
          Dimension.COUNTRY,
          Dimension.REGION,
          Dimension.DEVICE,
          Dimension.OS,
          Dimension.BROWSER,
          Dimension.AD_FORMAT);

  private final Random random = new Random(1);
  private final long[][] rowCounts = new long[ADVERTISER_RANKS.size()][MAX_DIMENSION_COUNT];
  private int reportCount;

  void sampleReports(StoreSnapshot snapshot, Catalog catalog) {
    for (int report = 0; report < REPORTS_PER_SAMPLE; report++, reportCount++) {
      List<Dimension> dimensions = new ArrayList<>(DIMENSIONS);
      Collections.shuffle(dimensions, random);
      for (int index = 0; index < ADVERTISER_RANKS.size(); index++) {
        for (int count = 1; count <= MAX_DIMENSION_COUNT; count++) {
          ScanRequest request =
              new ScanRequest(
                  catalog.getAdvertiserId(ADVERTISER_RANKS.get(index)),
                  0,
                  Long.MAX_VALUE / 2,
                  Set.copyOf(dimensions.subList(0, count)),
                  report == 0 ? Grain.HOUR::getCellEnd : ScanRequest.SINGLE_BUCKET,
                  /* rawOnly= */ false);
          rowCounts[index][count - 1] +=
              snapshot.planScans(request).stream().mapToLong(Scan::estimateReadRowCount).sum();
        }
      }
    }
  }

  @Override
  public String toString() {
    StringJoiner text =
        new StringJoiner("; ", "Mean rows of reports by one, two and three dimensions: ", "");
    for (int index = 0; index < ADVERTISER_RANKS.size(); index++) {
      StringJoiner means =
          new StringJoiner(" / ", "advertiser " + (ADVERTISER_RANKS.get(index) + 1) + ": ", "");
      for (long rowCount : rowCounts[index]) {
        means.add("%,d".formatted(rowCount / reportCount));
      }
      text.add(means.toString());
    }
    return text.toString();
  }
}
