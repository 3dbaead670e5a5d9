package com.caravel.adrollup.query.admission;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Assigns queries to flows, each of which has its own fair share, limit and priority. An advertiser
 * has one flow of simple queries and one of complex ones, so that its dashboards pass its own
 * flood. The request alone decides, because a cost is known only after planning on every shard.
 */
public final class FlowKeys {
  private static final long ALL_ADVERTISERS = Long.MAX_VALUE;

  /** Other range edges need raw rows. */
  private static final long CELL_MS = Duration.ofMinutes(15).toMillis();

  private static final int MAX_SIMPLE_KEY_COUNT = 2;
  private static final int MAX_SIMPLE_DIMENSION_COUNT = 3;
  private static final int MAX_SIMPLE_LIMIT = 10_000;
  private static final Set<Dimension> HIGH_CARDINALITY_DIMENSIONS =
      Set.of(Dimension.PUBLISHER, Dimension.PLACEMENT);

  private FlowKeys() {}

  /** Returns the flow of {@code query}. */
  public static long getFlowKey(ReportQuery query) {
    long advertiserKey = getAdvertiserKey(selectAdvertiser(query));
    return isSimple(query) ? advertiserKey : ~advertiserKey;
  }

  /**
   * Returns the advertiser whose share {@code query} uses: the lowest that it names, or null. So
   * unrelated lists share no flow, and no token reaches more flows than it has advertisers.
   */
  public static @Nullable Long selectAdvertiser(ReportQuery query) {
    List<Long> advertisers = query.getNamedAdvertisers();
    return advertisers.isEmpty() ? null : advertisers.getFirst();
  }

  /** Returns the key of an advertiser's simple flow. Queries over all advertisers share one. */
  public static long getAdvertiserKey(@Nullable Long advertiser) {
    return advertiser == null ? ALL_ADVERTISERS : advertiser;
  }

  public static boolean isSimpleFlow(long flowKey) {
    return flowKey >= 0;
  }

  /** Returns whether narrow rollups can probably answer {@code query} with few groups. */
  private static boolean isSimple(ReportQuery query) {
    return !query.rawOnly()
        && query.listDistinctCounts().isEmpty()
        && query.fromMs() % CELL_MS == 0
        && query.toMs() % CELL_MS == 0
        && query.getGroupDimensions().size() <= MAX_SIMPLE_KEY_COUNT
        && query.filter().getConjuncts().stream()
            .allMatch(filter -> filter instanceof Filter.IdIn || filter instanceof Filter.TextIn)
        && query.getRequiredDimensions().size() <= MAX_SIMPLE_DIMENSION_COUNT
        && (Collections.disjoint(query.getGroupDimensions(), HIGH_CARDINALITY_DIMENSIONS)
            || isPrunable(query));
  }

  private static boolean isPrunable(ReportQuery query) {
    return query.includeSkippedRows().limit() <= MAX_SIMPLE_LIMIT
        && query.having().isEmpty()
        && query.options().shape().isEmpty()
        && !(query.getTotalOrder().getFirst().field() instanceof Metric metric && metric.isRatio());
  }
}
