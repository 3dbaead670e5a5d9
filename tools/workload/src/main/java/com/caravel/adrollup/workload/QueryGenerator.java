package com.caravel.adrollup.workload;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * Generates report requests over a catalog's events in [startMs, endMs), each a pure function of
 * its index. Thread-safe.
 *
 * <p>A quarter of the dashboard and ad hoc queries are the large advertiser's; the others follow
 * the advertisers' traffic. A query that can have very many groups always has a limit.
 */
public final class QueryGenerator {
  private static final AliasSampler CLASS_SAMPLER = new AliasSampler(85, 15, 0.5);
  private static final AliasSampler DIMENSION_COUNT_SAMPLER =
      new AliasSampler(5, 25, 30, 20, 10, 4, 2, 1, 1, 0.5, 0.5, 1);
  private static final List<String> TIME_KEYS = List.of("hour", "day", "week", "month");
  private static final List<String> CYCLIC_TIME_KEYS = List.of("hour_of_day", "day_of_week");
  private static final List<String> SUMS =
      List.of("impressions", "clicks", "conversions", "cost_micros", "revenue_micros");
  private static final List<String> METRICS =
      Stream.concat(
              SUMS.stream(),
              Stream.of("ctr", "cpc_micros", "cpm_micros", "cpa_micros", "conversion_rate", "roas"))
          .toList();
  private static final List<String> LOW_CARDINALITY_KEYS =
      List.of("device", "os", "browser", "ad_format", "day", "week", "month", "day_of_week");

  /** The dimensions of dashboard panels, most frequent first. */
  private static final List<List<String>> BREAKDOWNS =
      List.of(
          List.of("campaign"),
          List.of("country"),
          List.of("device"),
          List.of("creative"),
          List.of("publisher"),
          List.of("ad_group"),
          List.of("country", "device"),
          List.of("campaign", "device"),
          List.of("ad_format"),
          List.of("campaign", "country"),
          List.of("os", "browser"),
          List.of("region"),
          List.of("placement"));

  private static final AliasSampler BREAKDOWN_SAMPLER =
      AliasSampler.createZipf(BREAKDOWNS.size(), 0.8);

  private final Catalog catalog;
  private final long startMs;
  private final long endMs;
  private final IntUnaryOperator rankMapping;

  public QueryGenerator(Catalog catalog, long startMs, long endMs) {
    this(catalog, startMs, endMs, IntUnaryOperator.identity());
  }

  /** Creates a generator in which the advertiser of rankMapping(r) sends the queries of rank r. */
  public QueryGenerator(Catalog catalog, long startMs, long endMs, IntUnaryOperator rankMapping) {
    if (endMs <= startMs) {
      throw new IllegalArgumentException(
          "endMs=%d must exceed startMs=%d".formatted(endMs, startMs));
    }
    this.catalog = catalog;
    this.startMs = startMs;
    this.endMs = endMs;
    this.rankMapping = rankMapping;
  }

  /** Returns a query of the mix: dashboard, ad hoc and billing in the ratio 85 : 15 : 0.5. */
  public GeneratedQuery getQuery(long index) {
    long randomBits = new IndexedRandom(catalog.getSeed() + 3, index).nextLong();
    return getQuery(index, List.of(QueryClass.values()).get(CLASS_SAMPLER.sampleIndex(randomBits)));
  }

  public GeneratedQuery getQuery(long index, QueryClass queryClass) {
    IndexedRandom random = new IndexedRandom(catalog.getSeed() + 4, index);
    ObjectNode request = JsonNodeFactory.instance.objectNode();
    if (queryClass == QueryClass.BILLING) {
      putCalendarRange(request, ZoneId.of("UTC"), random.nextBoolean() ? 1 : 30, random);
      request.putArray("group_by").add("advertiser");
      return new GeneratedQuery(queryClass, false, request);
    }
    int rank = sampleAdvertiserRank(random);
    request.put("advertiser", catalog.getAdvertiserId(rank));
    FilterGenerator filters = new FilterGenerator(catalog, rank, random);
    if (queryClass == QueryClass.DASHBOARD) {
      fillDashboardQuery(request, catalog.getTimeZone(rank), filters, random);
    } else {
      fillAdHocQuery(request, filters, random);
    }
    return new GeneratedQuery(queryClass, rank == 0, request);
  }

  private int sampleAdvertiserRank(IndexedRandom random) {
    boolean isLarge = random.nextBoolean(25);
    int rank = 0;
    while (!isLarge && rank == 0) {
      rank = catalog.sampleAdvertiserRank(random);
    }
    return rankMapping.applyAsInt(rank);
  }

  private void fillDashboardQuery(
      ObjectNode request, ZoneId zone, FilterGenerator filters, IndexedRandom random) {
    int dayCount = random.nextElement(List.of(1, 7, 30));
    putCalendarRange(request, zone, dayCount, random);
    ArrayNode groupBy = request.putArray("group_by");
    if (random.nextBoolean(10)) {
      groupBy.add("hour");
      request.putArray("filters").add(filters.createEqualityFilter("creative"));
      return;
    }
    if (random.nextBoolean(30)) {
      request.putArray("filters").add(filters.createEqualityFilter("campaign"));
    }
    boolean hasBreakdown = random.nextBoolean(85);
    boolean hasTimeKey = !hasBreakdown || random.nextBoolean(60);
    if (hasTimeKey) {
      groupBy.add(dayCount == 1 ? "hour" : "day");
    }
    if (hasBreakdown) {
      BREAKDOWNS.get(BREAKDOWN_SAMPLER.sampleIndex(random.nextLong())).forEach(groupBy::add);
      request.putArray("order_by").addObject().put("field", "cost_micros").put("direction", "desc");
      request.put("limit", hasTimeKey ? 1_000 : 100);
    }
  }

  private void fillAdHocQuery(ObjectNode request, FilterGenerator filters, IndexedRandom random) {
    putArbitraryRange(request, ZoneId.of(random.nextElement(Catalog.TIME_ZONES)), random);
    int dimensionCount = DIMENSION_COUNT_SAMPLER.sampleIndex(random.nextLong());
    List<String> keys = sampleSubset(FilterGenerator.DIMENSIONS, dimensionCount, random);
    if (random.nextBoolean()) {
      keys.add(
          random.nextInt(keys.size() + 1),
          random.nextElement(random.nextBoolean(85) ? TIME_KEYS : CYCLIC_TIME_KEYS));
    }
    keys.forEach(request.putArray("group_by")::add);
    for (int count = random.nextInt(3); count > 0; count--) {
      request.withArrayProperty("filters").add(filters.createFilter(2));
    }
    List<String> metrics = SUMS;
    if (random.nextBoolean()) {
      metrics = sampleSubset(METRICS, 1 + random.nextInt(6), random);
      metrics.forEach(request.putArray("metrics")::add);
    }
    if (random.nextBoolean(12)) {
      request
          .putArray("having")
          .addObject()
          .put("metric", random.nextElement(metrics))
          .put("op", random.nextElement(List.of("gt", "gte", "lt", "lte", "eq", "ne")))
          .put("value", random.nextElement(List.of(0, 1, 2, 10, 2_000)));
    }
    List<String> fields = Stream.concat(keys.stream(), metrics.stream()).toList();
    for (String field : sampleSubset(fields, Math.min(fields.size(), random.nextInt(3)), random)) {
      request
          .withArrayProperty("order_by")
          .addObject()
          .put("field", field)
          .put("direction", random.nextBoolean(70) ? "desc" : "asc");
    }
    if (!LOW_CARDINALITY_KEYS.containsAll(keys) || random.nextBoolean()) {
      request.put("limit", random.nextElement(List.of(10, 100, 1_000)));
    }
  }

  /** Puts a range of whole local days, which in half of the queries ends with the newest day. */
  private void putCalendarRange(
      ObjectNode request, ZoneId zone, int dayCount, IndexedRandom random) {
    long earliestEndMs =
        Math.min(endMs - 1, startMs + ChronoUnit.DAYS.getDuration().toMillis() * (dayCount - 1));
    long lastMs = random.nextBoolean() ? endMs - 1 : random.nextLong(earliestEndMs, endMs);
    LocalDate endDate = LocalDate.ofInstant(Instant.ofEpochMilli(lastMs), zone).plusDays(1);
    putRange(request, endDate.minusDays(dayCount).atStartOfDay(zone), endDate.atStartOfDay(zone));
  }

  private void putArbitraryRange(ObjectNode request, ZoneId zone, IndexedRandom random) {
    long lengthMs = random.nextLong(endMs - startMs);
    Instant from = Instant.ofEpochMilli(random.nextLong(startMs, endMs - lengthMs));
    ChronoUnit unit =
        random.nextElement(
            List.of(ChronoUnit.MILLIS, ChronoUnit.MINUTES, ChronoUnit.HOURS, ChronoUnit.DAYS));
    putRange(
        request,
        from.atZone(zone).truncatedTo(unit),
        from.plusMillis(lengthMs).atZone(zone).truncatedTo(unit).plus(1, unit));
  }

  private static void putRange(ObjectNode request, ZonedDateTime from, ZonedDateTime to) {
    request.put("from", DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(from));
    request.put("to", DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(to));
    request.put("time_zone", from.getZone().getId());
  }

  private static List<String> sampleSubset(List<String> values, int size, IndexedRandom random) {
    List<String> shuffled = new ArrayList<>(values);
    Collections.shuffle(shuffled, random);
    return new ArrayList<>(shuffled.subList(0, size));
  }
}
