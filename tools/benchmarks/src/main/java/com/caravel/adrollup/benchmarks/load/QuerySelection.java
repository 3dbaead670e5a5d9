package com.caravel.adrollup.benchmarks.load;

import com.caravel.adrollup.workload.GeneratedQuery;
import com.caravel.adrollup.workload.QueryClass;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The subsets of the query mix whose latencies are reported. */
public enum QuerySelection {
  MIX,
  DASHBOARD,
  AD_HOC,
  BILLING,
  LARGE_DASHBOARD,
  LARGE_AD_HOC,
  OTHER_ADVERTISERS;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  public Stream<Timing> selectTimings(List<QueryDriver.Sample> samples) {
    return samples.stream()
        .filter(sample -> containsQuery(sample.query()))
        .map(QueryDriver.Sample::getEffectiveTiming);
  }

  private boolean containsQuery(GeneratedQuery query) {
    return switch (this) {
      case MIX -> true;
      case DASHBOARD -> query.queryClass() == QueryClass.DASHBOARD;
      case AD_HOC -> query.queryClass() == QueryClass.AD_HOC;
      case BILLING -> query.queryClass() == QueryClass.BILLING;
      case LARGE_DASHBOARD -> query.isLargeAdvertiser() && DASHBOARD.containsQuery(query);
      case LARGE_AD_HOC -> query.isLargeAdvertiser() && AD_HOC.containsQuery(query);
      case OTHER_ADVERTISERS -> !query.isLargeAdvertiser() && !BILLING.containsQuery(query);
    };
  }
}
