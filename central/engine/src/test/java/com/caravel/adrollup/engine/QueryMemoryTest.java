package com.caravel.adrollup.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.StoreDictionary;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.EventGenerator;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs queries on a store whose dictionaries report 20 million placements. */
class QueryMemoryTest {
  private static final int PLACEMENT_COUNT = 20_000_000;

  @ParameterizedTest
  @ValueSource(strings = {"1GB", "1B"})
  void allocationDoesNotGrowWithTheDictionary(String dictionarySize) {
    TestShards shards =
        new TestShards(
            1,
            new EventGenerator(new Catalog(1), 1_200, 200_000_000, 201_000_000),
            1,
            Settings.DEFAULTS.with("store_dictionary_size", dictionarySize),
            false);
    List<Event> events = shards.winningEvents.stream().filter(event -> !event.isVoid()).toList();
    List<Filter> leaves =
        IntStream.range(0, 2_000)
            .mapToObj(index -> List.of(events.get(index % events.size()).placement()))
            .<Filter>map(
                values ->
                    values.hashCode() % 2 == 0
                        ? new Filter.TextIn(Dimension.PLACEMENT, values)
                        : new Filter.StartsWith(Dimension.PLACEMENT, values))
            .toList();
    ReportQuery query =
        ReportQuery.builder(0, 201_000_000)
            .groupBy(List.of(new DimensionKey(Dimension.PLACEMENT)))
            .filter(new Filter.Any(leaves))
            .build();
    ShardEngine engine =
        new ShardEngine(shards.simulation.getMachine("us-east-1").start().loop(), 64 << 20);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    PartialResult result;
    try (ShardPlan plan =
        shards.simulation.await(
            engine.planQuery(query, inflateDictionaries(shards.snapshots.getFirst())))) {
      result =
          shards.simulation.await(
              engine.execute(
                  plan,
                  GroupSelection.ofHashRange(1, GroupHash.LIMIT, 10_000),
                  new Cancellation()));
    }

    assertThat(result.getRowCount())
        .isEqualTo(events.stream().map(Event::placement).distinct().count());
    // One table per filter would take 40 GB. Most of this limit is for short-lived strings.
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(1L << 30);
    assertThat(engine.getReservedBytes()).isZero();
  }

  @Test
  void quotaLeavesOtherAccountsWhatTheOldestDoesNotUse() {
    MemoryQuota quota = new MemoryQuota(8 << 20, 16 << 20);
    MemoryQuota.Account oldest = quota.openAccount();
    MemoryQuota.Account other = quota.openAccount();
    oldest.reserve(12 << 20);

    other.reserve(1_000);
    assertThat(other.tryReserve(1 << 20)).isFalse();
    other.reserve(3 << 20);
    assertThatThrownBy(() -> other.reserve(2 << 20)).hasMessageContaining("Other queries hold");
    assertThatThrownBy(() -> oldest.reserve(5 << 20)).hasMessageContaining("Lower its limit");

    oldest.close();
    other.reserve(2 << 20);
    other.close();
    assertThat(quota.getReservedBytes()).isZero();
  }

  @Test
  void largeQueriesLeaveMemoryToTheOldestRunningOneAndToSmallOnes() {
    MemoryQuota quota = new MemoryQuota(64 << 20, 128 << 20);
    MemoryQuota.Account storedOutput = quota.openAccount();
    storedOutput.reserve(2 << 20);
    storedOutput.markFixed();
    MemoryQuota.Account oldest = quota.openAccount();
    oldest.reserve(2 << 20);
    MemoryQuota.Account other = quota.openAccount();

    assertThat(other.tryReserveResult(50 << 20)).isFalse();
    other.reserve(62 << 20);
    assertThatThrownBy(() -> other.reserve(1 << 20)).hasMessageContaining("Other queries hold");
    quota.openAccount().reserve(2 << 20);
    oldest.reserve(60 << 20);
    assertThat(quota.getReservedBytes()).isEqualTo(128 << 20);
  }

  @Test
  void accountsOfOneQueryDoNotCompete() {
    MemoryQuota quota = new MemoryQuota(8 << 20, 16 << 20);
    MemoryQuota.Account plan = quota.openAccount();
    MemoryQuota.Account result = plan.openSibling();
    plan.reserve(2 << 20);

    result.reserve(12 << 20);

    assertThatThrownBy(() -> result.reserve(3 << 20)).hasMessageContaining("Lower its limit");
    result.close();
    assertThat(quota.getReservedBytes()).isEqualTo(2 << 20);
  }

  @Test
  void oldestQueryCannotExceedTheQuotaTogetherWithOthers() {
    MemoryQuota quota = new MemoryQuota(8 << 20, 16 << 20);
    MemoryQuota.Account oldest = quota.openAccount();
    oldest.reserve(2 << 20);
    quota.openAccount().reserve(6 << 20);

    assertThatThrownBy(() -> oldest.reserve(9 << 20)).hasMessageContaining("Other queries hold");
  }

  private static StoreSnapshot inflateDictionaries(StoreSnapshot snapshot) {
    Map<Object, StoreDictionary> dictionaries = new HashMap<>();
    UnaryOperator<Object> inflateDictionary =
        dictionary ->
            dictionaries.computeIfAbsent(
                dictionary,
                _ ->
                    replaceResult(
                        StoreDictionary.class, dictionary, "getValueCount", _ -> PLACEMENT_COUNT));
    return replaceResult(
        StoreSnapshot.class,
        snapshot,
        "planScans",
        scans ->
            ((List<?>) scans)
                .stream()
                    .map(
                        scan -> replaceResult(Scan.class, scan, "getDictionary", inflateDictionary))
                    .toList());
  }

  private static <T> T replaceResult(
      Class<T> type, Object target, String methodName, UnaryOperator<Object> replacement) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              if (method.getName().equals("equals")) {
                return System.identityHashCode(proxy) == System.identityHashCode(arguments[0]);
              }
              Object result = method.invoke(target, arguments);
              return method.getName().equals(methodName) ? replacement.apply(result) : result;
            }));
  }
}
