package com.caravel.adrollup.benchmarks.scale;

import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.QueryGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The dashboard queries of the advertisers from some rank of traffic on. */
enum DashboardLoad {
  /** Each of these 2,900 advertisers has at most 0.08% of the events. */
  SMALL("Small advertisers' dashboards", 100),
  ALL("All dashboards", 0);

  private static final int ATTEMPT_BITS = 10;

  private final String label;
  private final int firstRank;

  DashboardLoad(String label, int firstRank) {
    this.label = label;
    this.firstRank = firstRank;
  }

  String getLabel() {
    return label;
  }

  /** Returns a thread-safe function from an index to a request over history. */
  LongFunction<JsonNode> createRequests(EventGenerator history) {
    QueryGenerator queries = createGenerator(history);
    Catalog catalog = history.getCatalog();
    Set<Long> skipped =
        IntStream.range(0, firstRank)
            .mapToObj(catalog::getAdvertiserId)
            .collect(Collectors.toSet());
    return index ->
        LongStream.iterate(index << ATTEMPT_BITS, attempt -> attempt + 1)
            .mapToObj(attempt -> queries.getQuery(attempt, QueryClass.DASHBOARD).request())
            .filter(request -> !skipped.contains(request.path("advertiser").asLong()))
            .findFirst()
            .orElseThrow();
  }

  static QueryGenerator createGenerator(EventGenerator history) {
    return new QueryGenerator(
        history.getCatalog(),
        history.getArrivalTimeMs(0),
        history.getArrivalTimeMs(history.getEventCount()));
  }
}
