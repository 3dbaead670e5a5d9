package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.ConflictOrder;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.event.IdentityHash;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.topology.HashRange;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a store must hold after it has folded some events, computed plainly. */
final class StoreModel {
  private static final List<Measure> MEASURES =
      IntStream.range(0, Measure.MAX_COUNT).mapToObj(Measure::ofIndex).toList();

  private final Map<EventIdentity, Event> winners = new HashMap<>();

  private final Map<Event, Event> firstCopiesByBody = new HashMap<>();

  StoreModel(List<Event> foldedEvents) {
    foldedEvents.forEach(
        event -> firstCopiesByBody.merge(event.getBody(), event, ConflictOrder::selectWinner));
    foldedEvents.forEach(
        event -> winners.merge(event.getIdentity(), event, ConflictOrder::selectWinner));
  }

  long countEvents() {
    return winners.values().stream().filter(event -> !event.isVoid()).count();
  }

  static List<Event> exportEvents(StoreSnapshot snapshot, ExportRequest request) {
    return readEvents(snapshot.exportRows(request));
  }

  static List<Event> readEvents(RowExport export) {
    List<Event> events = new ArrayList<>();
    for (EventBatch batch = export.readBatch(700); batch != null; batch = export.readBatch(700)) {
      assertThat(batch.getRowCount()).isBetween(1, 700);
      events.addAll(batch.toEvents());
    }
    return events;
  }

  void assertMatches(StoreSnapshot snapshot, SplittableRandom random) {
    assertExport(snapshot, ExportRequest.ALL);
    assertHistories(snapshot);
    ScanRequest range = createRequest(random);
    assertExport(
        snapshot,
        new ExportRequest(
            range.fromMs(), range.toMs(), range.advertiser(), HashRange.FULL.split(3).get(1)));
    assertThat(snapshot.computeHourDigests().stream().mapToLong(HourDigest::rowCount).sum())
        .isEqualTo(winners.size());
    for (int index = 0; index < 6; index++) {
      ScanRequest request = createRequest(random);
      assertThat(aggregateScans(snapshot, request))
          .as("%s", request)
          .isEqualTo(aggregateEvents(request));
    }
    for (Dimension dimension : RandomEvents.DECLARED_DIMENSIONS) {
      ScanRequest request =
          new ScanRequest(
              range.advertiser(),
              range.fromMs(),
              range.toMs(),
              Set.of(dimension, Dimension.CAMPAIGN),
              range.bucketEnd(),
              false);
      assertThat(aggregateScans(snapshot, request))
          .as("%s", request)
          .isEqualTo(aggregateEvents(request));
    }
  }

  /** Returns the non-zero sums by advertiser, bucket end, dimension values and measure. */
  static Map<List<Object>, BigInteger> aggregateScans(ScanSource snapshot, ScanRequest request) {
    Map<List<Object>, BigInteger> sums = new HashMap<>();
    ReadBuffers buffers = new ReadBuffers();
    for (Scan scan : snapshot.planScans(request)) {
      int endRow = scan.getRowCount();
      for (int row = scan.skipRows(buffers, 0, endRow); row < endRow; ) {
        int rowCount = Math.min(endRow - row, scan.countBatchRows(buffers, row));
        addBatch(scan, buffers, row, rowCount, request, sums);
        row = scan.skipRows(buffers, row + rowCount, endRow);
      }
    }
    return sums;
  }

  private static void addBatch(
      Scan scan,
      ReadBuffers buffers,
      int startRow,
      int rowCount,
      ScanRequest request,
      Map<List<Object>, BigInteger> sums) {
    int[] positions = IntStream.range(0, rowCount).toArray();
    int[] rows = Arrays.copyOf(positions, scan.selectRows(buffers, startRow, rowCount, positions));
    List<List<Object>> keys = readKeys(scan, buffers, startRow, rowCount, rows, request);
    long[] values = new long[rowCount];
    for (Measure measure : MEASURES) {
      int magnitudeBits = scan.readMeasure(buffers, measure, startRow, rowCount, values);
      int actualBits = 0;
      for (int row : rows) {
        BigInteger value = BigInteger.valueOf(values[row]);
        actualBits = Math.max(actualBits, value.abs().bitLength());
        addValue(sums, keys.get(row), measure, scan.isRetraction() ? value.negate() : value);
      }
      assertThat(actualBits).isLessThanOrEqualTo(magnitudeBits);
    }
  }

  Map<List<Object>, BigInteger> aggregateEvents(ScanRequest request) {
    Map<List<Object>, BigInteger> sums = new HashMap<>();
    selectEvents(request.advertiser(), request.fromMs(), request.toMs())
        .filter(event -> !event.isVoid())
        .forEach(
            event -> {
              List<Object> key =
                  new ArrayList<>(
                      List.of(
                          event.advertiser(),
                          request.bucketEnd().applyAsLong(event.eventTimeMs())));
              request.dimensions().forEach(dimension -> key.add(event.getValue(dimension)));
              MEASURES.forEach(
                  measure ->
                      addValue(sums, key, measure, BigInteger.valueOf(event.getMeasure(measure))));
            });
    return sums;
  }

  private void assertHistories(StoreSnapshot snapshot) {
    Function<Event, List<Long>> millisecond =
        event -> List.of(event.advertiser(), event.eventTimeMs());
    Set<List<Long>> selected =
        firstCopiesByBody.values().stream()
            .filter(event -> !event.equals(winners.get(event.getIdentity())))
            .map(millisecond)
            .collect(Collectors.toSet());
    Set<Event> expected =
        firstCopiesByBody.values().stream()
            .filter(event -> selected.contains(millisecond.apply(event)))
            .collect(Collectors.toSet());
    List<Event> actual = readEvents(snapshot.exportHistories(ExportRequest.ALL, null));
    assertThat(actual.size()).isEqualTo(expected.size());
    assertThat(new HashSet<>(actual)).isEqualTo(expected);
  }

  private void assertExport(StoreSnapshot snapshot, ExportRequest request) {
    Set<Event> expected =
        selectEvents(request.advertiser(), request.fromMs(), request.toMs())
            .filter(event -> request.hashRange().contains(IdentityHash.compute(event)))
            .collect(Collectors.toSet());
    List<Event> actual = exportEvents(snapshot, request);
    assertThat(actual)
        .hasSameSizeAs(expected)
        .isSortedAccordingTo(
            Comparator.comparingLong((Event event) -> Grain.DAY.getCellStart(event.eventTimeMs()))
                .thenComparingLong(Event::advertiser)
                .thenComparingLong(Event::eventTimeMs));
    assertThat(new HashSet<>(actual)).isEqualTo(expected);
  }

  private Stream<Event> selectEvents(@Nullable Long advertiser, long fromMs, long toMs) {
    return winners.values().stream()
        .filter(
            event ->
                (advertiser == null || event.advertiser() == advertiser)
                    && event.eventTimeMs() >= fromMs
                    && event.eventTimeMs() < toMs);
  }

  private static List<List<Object>> readKeys(
      Scan scan,
      ReadBuffers buffers,
      int startRow,
      int rowCount,
      int[] matchingRows,
      ScanRequest request) {
    long[] timesMs = new long[rowCount];
    scan.readTimesMs(buffers, startRow, rowCount, timesMs);
    var matchingTimesMs =
        Arrays.stream(matchingRows).mapToLong(row -> timesMs[row]).summaryStatistics();
    assertThat(scan.getMinTimeMs()).isBetween(request.fromMs(), matchingTimesMs.getMin());
    assertThat(scan.getMaxTimeMs()).isBetween(matchingTimesMs.getMax(), request.toMs() - 1);
    assertThat(scan.isRollup() && request.detail() == ScanRequest.Detail.EVENTS).isFalse();
    if (scan.isTimeOrdered()) {
      assertThat(timesMs).isSorted();
    }
    List<List<Object>> keys = new ArrayList<>();
    for (long timeMs : timesMs) {
      keys.add(
          new ArrayList<>(List.of(scan.getAdvertiser(), request.bucketEnd().applyAsLong(timeMs))));
    }
    StoreDictionary dictionary = scan.getDictionary();
    int[] codes = new int[timesMs.length];
    if (request.dimensions().equals(Set.of(Dimension.ADVERTISER))) {
      keys.forEach(key -> key.add(scan.getAdvertiser()));
      return keys;
    }
    for (Dimension dimension : request.dimensions()) {
      scan.readTupleCodes(buffers, dimension.getGroup(), startRow, codes.length, codes);
      dictionary.projectCodes(dimension, codes, codes.length, codes);
      for (int row = 0; row < codes.length; row++) {
        keys.get(row)
            .add(
                dimension.isNumeric()
                    ? dictionary.getLong(dimension, codes[row])
                    : new String(
                        dictionary.getUtf8(dimension, codes[row]), StandardCharsets.UTF_8));
      }
    }
    return keys;
  }

  private static void addValue(
      Map<List<Object>, BigInteger> sums, List<Object> key, Measure measure, BigInteger value) {
    if (value.signum() != 0
        && sums.merge(List.of(key, measure), value, BigInteger::add).signum() == 0) {
      sums.remove(List.of(key, measure));
    }
  }

  static ScanRequest createRequest(SplittableRandom random) {
    long stepMs = List.of(1L, 900_000L, 86_400_000L).get(random.nextInt(3));
    long fromMs =
        RandomEvents.FIRST_TIME_MS + random.nextLong(-1, RandomEvents.SPAN_MS / stepMs) * stepMs;
    long toMs = fromMs + random.nextLong(1 + RandomEvents.SPAN_MS / stepMs) * stepMs;
    Set<Dimension> dimensions = new TreeSet<>();
    random
        .ints(random.nextInt(3), 0, Dimension.BUILT_IN.size())
        .mapToObj(Dimension.BUILT_IN::get)
        .forEach(dimensions::add);
    long widthMs = random.nextBoolean() ? 3_600_000 : 86_400_000;
    long offsetMs = random.nextBoolean() ? 0 : 900_000L * random.nextInt(40);
    LongUnaryOperator bucketEnd =
        random.nextInt(3) == 0
            ? ScanRequest.SINGLE_BUCKET
            : timeMs -> timeMs - (timeMs + offsetMs) % widthMs + widthMs;
    Long advertiser = random.nextBoolean() ? null : RandomEvents.ADVERTISERS.get(random.nextInt(3));
    return new ScanRequest(advertiser, fromMs, toMs, dimensions, bucketEnd, random.nextInt(5) == 0);
  }
}
