package com.caravel.adrollup.serving;

import com.caravel.adrollup.engine.result.KeyColumn;
import com.caravel.adrollup.engine.result.LongColumn;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PlanProfile;
import com.caravel.adrollup.engine.result.SumColumn;
import com.caravel.adrollup.engine.result.TextColumn;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.DerivedKey;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeBuckets;
import com.caravel.adrollup.model.query.TimeGrain;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Random events without any hierarchy, and their sums in the forms that tables take. */
final class TestEvents {
  static final List<Dimension> ALL_DIMENSIONS = Dimension.BUILT_IN;

  private static final List<String> TEXT_PREFIXES =
      List.of("", "a", "a\0", "ab", "\u00e9", "\ud83d\ude00", "\uffee");

  /** How large the amounts are. */
  enum Amounts {
    POSITIVE,
    SIGNED,
    EXTREME
  }

  private final RandomGenerator random;
  private final Amounts amounts;
  private final long fromMs;
  private final long toMs;
  private final boolean hasHierarchy;
  private int nextId;

  /** Without {@code hasHierarchy}, publishers share placements, and campaigns share creatives. */
  TestEvents(
      RandomGenerator random, Amounts amounts, boolean hasHierarchy, long fromMs, long toMs) {
    this.random = random;
    this.amounts = amounts;
    this.hasHierarchy = hasHierarchy;
    this.fromMs = fromMs;
    this.toMs = toMs;
  }

  Event createEvent() {
    int creative = drawSkewed(60);
    int placement = drawSkewed(150);
    int region = drawSkewed(20);
    EventType type = EventType.fromCode(random.nextInt(10) < 8 ? 0 : random.nextInt(4) / 3 + 1);
    return Event.builder(
            "e" + nextId++, random.nextLong(fromMs, toMs), type, 1 + drawSkewed(4) / 2 * 2)
        .setCampaign(Long.MAX_VALUE / (1 + (hasHierarchy ? creative % 9 : drawSkewed(9))))
        .setAdGroup(hasHierarchy ? creative % 18 : drawSkewed(3))
        .setCreative(1000L * creative)
        .setPublisher(createText(hasHierarchy ? placement % 40 : drawSkewed(40)))
        .setPlacement(createText(placement))
        .setCountry(createText(hasHierarchy ? region % 6 : drawSkewed(6)))
        .setRegion(createText(region))
        .setDevice(createText(drawSkewed(3)))
        .setOs(createText(drawSkewed(2)))
        .setBrowser(createText(drawSkewed(2)))
        .setAdFormat(createText(creative % 2))
        .setCostMicros(type == EventType.CONVERSION && random.nextBoolean() ? 0 : drawAmount())
        .setRevenueMicros(type == EventType.CONVERSION ? drawAmount() : 0)
        .build();
  }

  long drawAmount() {
    return switch (amounts) {
      case POSITIVE -> random.nextInt(4) * random.nextLong(1000);
      case SIGNED -> random.nextLong(-3, 5);
      case EXTREME ->
          random.nextInt(4) == 0
              ? Long.MIN_VALUE + 1 + random.nextInt(3)
              : Long.MAX_VALUE - random.nextLong(1 << 26);
    };
  }

  static String createText(int index) {
    return index == 2 ? "" : TEXT_PREFIXES.get(index % TEXT_PREFIXES.size()) + index / 3;
  }

  /** Returns a row for each event that {@code query} counts, with its sums times {@code sign}. */
  static PartialResult toDeltaRows(List<Event> events, ReportQuery query, int sign) {
    List<Event> matching =
        events.stream()
            .filter(event -> query.advertiser() == null || query.advertiser() == event.advertiser())
            .filter(
                event ->
                    event.eventTimeMs() >= query.fromMs() && event.eventTimeMs() < query.toMs())
            .filter(event -> matchesFilter(query.filter(), event))
            .toList();
    TimeBuckets buckets = TimeBuckets.of(query);
    List<KeyColumn> keys = new ArrayList<>();
    for (GroupKey key : query.groupBy()) {
      keys.add(
          switch (key) {
            case DimensionKey(Dimension dimension) ->
                createColumn(matching, dimension.isNumeric(), event -> event.getValue(dimension));
            case TimeGrain grain ->
                createColumn(
                    matching,
                    true,
                    event ->
                        buckets.getKeyValue(grain, buckets.findBucket(event.eventTimeMs()).key()));
            case DerivedKey.TYPE ->
                createColumn(matching, false, event -> event.type().getApiName());
            case DerivedKey.CURRENCY ->
                createColumn(
                    matching,
                    false,
                    event -> query.getCurrency(event.advertiser(), event.eventTimeMs()));
          });
    }
    boolean nonNegative =
        sign < 0
            || matching.stream()
                .allMatch(event -> Math.min(event.costMicros(), event.revenueMicros()) >= 0);
    return new PartialResult(matching.size(), keys, createSums(matching, sign))
        .withProfile(new PlanProfile(0, 0, nonNegative));
  }

  private static boolean matchesFilter(Filter filter, Event event) {
    return switch (filter) {
      case Filter.All all ->
          all.operands().stream().allMatch(operand -> matchesFilter(operand, event));
      case Filter.Any any ->
          any.operands().stream().anyMatch(operand -> matchesFilter(operand, event));
      case Filter.Not not -> !matchesFilter(not.operand(), event);
      case Filter.TypeIn types -> types.types().contains(event.type());
      case Filter.IdLeaf ids -> ids.matchesId((Long) event.getValue(ids.dimension()));
      case Filter.TextLeaf text -> text.matchesText((String) event.getValue(text.dimension()));
    };
  }

  private static KeyColumn createColumn(
      List<Event> events, boolean isNumeric, Function<Event, Object> reader) {
    if (isNumeric) {
      return new LongColumn(
          events.stream().mapToLong(event -> (Long) reader.apply(event)).toArray());
    }
    List<Object> values = events.stream().map(reader).distinct().toList();
    return TextColumn.fromCodes(
        events.stream().mapToInt(event -> values.indexOf(reader.apply(event))).toArray(),
        code -> ((String) values.get(code)).getBytes(StandardCharsets.UTF_8));
  }

  private static Map<Metric, SumColumn> createSums(List<Event> events, int sign) {
    Map<Metric, SumColumn> sums = new TreeMap<>();
    for (Metric metric : Metric.BUILT_IN) {
      if (!metric.isRatio()) {
        sums.put(
            metric,
            new SumColumn(
                events.stream().mapToLong(event -> sign * readSum(event, metric)).toArray()));
      }
    }
    return sums;
  }

  private static long readSum(Event event, Metric sum) {
    return sum == Metric.EVENTS ? 1 : event.getMeasure(sum.getMeasure());
  }

  private int drawSkewed(int count) {
    return (int) (count * Math.pow(random.nextDouble(), 3));
  }
}
