package com.caravel.adrollup.benchmarks.shardday;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.EventGenerator;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Some of the workload's advertisers, each at its real density. Advertisers of similar size cost
 * the same to query, so one of each size class stands for its class.
 *
 * @param ranks the traffic ranks of the advertisers
 */
record AdvertiserSample(String name, List<Integer> ranks) {
  static final List<AdvertiserSample> ALL =
      List.of(
          new AdvertiserSample("large", List.of(0)),
          new AdvertiserSample(
              "others",
              IntStream.range(1, Catalog.ADVERTISER_COUNT)
                  .map(AdvertiserSample::mapRank)
                  .distinct()
                  .boxed()
                  .toList()));

  /** Returns the rank that stands for {@code rank}. It has up to twice the events. */
  static int mapRank(int rank) {
    return Integer.highestOneBit(rank);
  }

  /** Events that are each a pure function of their index, which is below {@code count}. */
  record Events(long count, LongFunction<Event> factory) {}

  double getTrafficShare() {
    return ranks.stream().mapToDouble(Catalog::getTrafficShare).sum();
  }

  /** Returns this sample's share of a shard's events. */
  Events createEvents(Catalog catalog, ShardDayOptions options, int shardIndex) {
    double[] shareSums = ranks.stream().mapToDouble(Catalog::getTrafficShare).toArray();
    Arrays.parallelPrefix(shareSums, Double::sum);
    double share = shareSums[shareSums.length - 1];
    long spanMs = options.storedDayCount * ShardDayOptions.DAY_MS;
    long startMs = ShardDayOptions.START_MS;
    // Generators with different counts are independent samples of the same traffic.
    long eventCount = (long) (share * options.dayEventCount * options.storedDayCount) + shardIndex;
    EventGenerator generator = new EventGenerator(catalog, eventCount, startMs, startMs + spanMs);
    return new Events(
        eventCount,
        index -> {
          int position =
              Arrays.binarySearch(shareSums, new SplittableRandom(index).nextDouble(share));
          Event event =
              generator.getAdvertiserEvent(index, ranks.get(position < 0 ? ~position : position));
          // Short ids save disk space. Late events of earlier days wrap around, and stand for those
          // that later days would deliver.
          return event.toBuilder()
              .setEventId(Long.toString(0x8000 + index % 0xF8000, 32))
              .setEventTimeMs(startMs + Math.floorMod(event.eventTimeMs() - startMs, spanMs))
              .build();
        });
  }
}
