package com.caravel.adrollup.reconcile.repeats;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.reconcile.Hours;
import com.caravel.adrollup.reconcile.Reconciler;
import com.caravel.adrollup.reconcile.SnapshotOperation;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The shards' side of the search for repeats. A node runs all of it on one thread. */
final class RepeatOperations implements AutoCloseable {
  /** Distinct occurrences. They are truncated if a shard reached its limit. */
  record Occurrences(List<Occurrence> items, boolean truncated) {
    static Occurrences merge(List<Occurrences> results) {
      return new Occurrences(
          results.stream().flatMap(result -> result.items().stream()).distinct().toList(),
          results.stream().anyMatch(Occurrences::truncated));
    }
  }

  record Digests(List<HourDigest> hours) {}

  record Events(List<SavedEvent> items) {}

  /**
   * Reads the hour digests of range. Their sums do not depend on the shards' number. A replica that
   * is behind refuses.
   */
  record ReadDigests(TimeRange range, Map<String, Long> minWatermarkMsByGroup)
      implements SnapshotOperation.Read<Digests> {
    @Override
    public Digests mergeResults(List<Digests> results) {
      return new Digests(
          HourDigest.sumDigests(results.stream().flatMap(result -> result.hours().stream())));
    }
  }

  /**
   * Finds the conversions of slice, or else its other events at whole seconds.
   *
   * @param limitPerShard the count at which one shard's result is truncated
   */
  record FindCandidates(boolean conversions, Slice slice, int limitPerShard)
      implements SnapshotOperation.Read<Occurrences> {
    @Override
    public Occurrences mergeResults(List<Occurrences> results) {
      return Occurrences.merge(results);
    }
  }

  /** Finds both events of each pair of one of candidates and a related event in slice. */
  record FindPairs(boolean conversions, Slice slice, List<Occurrence> candidates, int limitPerShard)
      implements SnapshotOperation.Read<Occurrences> {
    @Override
    public Occurrences mergeResults(List<Occurrences> results) {
      return Occurrences.merge(results);
    }
  }

  record FetchEvents(List<Occurrence> occurrences) implements SnapshotOperation.Read<Events> {
    @Override
    public Events mergeResults(List<Events> results) {
      return new Events(results.stream().flatMap(result -> result.items().stream()).toList());
    }
  }

  final SnapshotOperation<ReadDigests, Digests> digests;
  final SnapshotOperation<FindCandidates, Occurrences> candidates;
  final SnapshotOperation<FindPairs, Occurrences> pairs;
  final SnapshotOperation<FetchEvents, Events> events;

  private final ExecutorService executor;
  private final ConversionIndex index;

  RepeatOperations(EventLoop loop, QueryService queries, ConversionIndex index) {
    this.index = index;
    executor = Executors.newSingleThreadExecutor(Reconciler.createThreadFactory(loop.getThreads()));
    digests =
        new SnapshotOperation<>(
            "repeat_digests", ReadDigests.class, Digests.class, loop, executor, this::readDigests);
    candidates =
        new SnapshotOperation<>(
            "repeat_candidates",
            FindCandidates.class,
            Occurrences.class,
            loop,
            executor,
            this::findCandidates);
    pairs =
        new SnapshotOperation<>(
            "repeat_pairs", FindPairs.class, Occurrences.class, loop, executor, this::findPairs);
    events =
        new SnapshotOperation<>(
            "repeat_events",
            FetchEvents.class,
            Events.class,
            loop,
            executor,
            RepeatOperations::fetchEvents);
    List.of(digests, candidates, pairs, events).forEach(queries::registerOperation);
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private Digests readDigests(ReadDigests request, StoreSnapshot snapshot) throws IOException {
    SnapshotOperation.checkWatermarks(snapshot, request.minWatermarkMsByGroup());
    index.selectSnapshot(snapshot);
    return new Digests(Hours.listHours(snapshot, request.range()));
  }

  private Occurrences findCandidates(FindCandidates request, StoreSnapshot snapshot)
      throws IOException {
    List<Occurrence> found = new ArrayList<>();
    Predicate<Occurrence> collector =
        candidate -> found.add(candidate) && found.size() < request.limitPerShard();
    if (request.conversions()) {
      index.visitConversions(snapshot, request.slice(), collector);
    } else {
      new RowReader(snapshot)
          .visitOccurrences(
              request.slice(),
              (typeCode, timeMs) ->
                  timeMs % RepeatRule.SECOND_MS == 0 && typeCode != EventType.CONVERSION.getCode(),
              collector);
    }
    return new Occurrences(found, found.size() >= request.limitPerShard());
  }

  private Occurrences findPairs(FindPairs request, StoreSnapshot snapshot) throws IOException {
    Set<Occurrence> found =
        request.conversions()
            ? findConversionPairs(request, snapshot)
            : findRoundedPairs(request, new RowReader(snapshot));
    return new Occurrences(List.copyOf(found), found.size() >= request.limitPerShard());
  }

  private Set<Occurrence> findConversionPairs(FindPairs request, StoreSnapshot snapshot)
      throws IOException {
    Map<Long, List<Occurrence>> candidatesByHash =
        request.candidates().stream().collect(Collectors.groupingBy(Occurrence::idHash));
    Set<Occurrence> found = new HashSet<>();
    index.visitConversions(
        snapshot,
        request.slice(),
        conversion -> {
          // One partner suffices, because several candidates with one id also find each other.
          for (Occurrence candidate :
              candidatesByHash.getOrDefault(conversion.idHash(), List.of())) {
            if (!candidate.equals(conversion)) {
              Collections.addAll(found, candidate, conversion);
              break;
            }
          }
          return found.size() < request.limitPerShard();
        });
    return found;
  }

  private static Set<Occurrence> findRoundedPairs(FindPairs request, RowReader rows) {
    Set<Occurrence> candidates = new HashSet<>(request.candidates());
    Set<Occurrence> found = new HashSet<>();
    RowReader.Visitor collector =
        (batch, row) -> {
          Occurrence event = Occurrence.of(batch, row);
          for (long roundedTimeMs : RepeatRule.listRoundedTimesMs(event.timeMs())) {
            Occurrence rounded = new Occurrence(event.advertiser(), event.idHash(), roundedTimeMs);
            if (candidates.contains(rounded)) {
              Collections.addAll(found, rounded, event);
            }
          }
          return found.size() < request.limitPerShard();
        };
    Map<Long, Set<Long>> hashesByAdvertiser =
        candidates.stream()
            .collect(
                Collectors.groupingBy(
                    Occurrence::advertiser,
                    Collectors.mapping(Occurrence::idHash, Collectors.toSet())));
    for (var hashes : hashesByAdvertiser.entrySet()) {
      if (!rows.visitRange(
          hashes.getKey(), request.slice().range(), hashes.getValue()::contains, collector)) {
        break;
      }
    }
    return found;
  }

  private static Events fetchEvents(FetchEvents request, StoreSnapshot snapshot) {
    List<SavedEvent> found = new ArrayList<>();
    RowReader rows = new RowReader(snapshot);
    request.occurrences().stream()
        .collect(Collectors.groupingBy(Occurrence::advertiser, Collectors.toSet()))
        .forEach(
            (advertiser, occurrences) -> {
              SortedSet<Long> timesMs =
                  occurrences.stream()
                      .map(Occurrence::timeMs)
                      .collect(Collectors.toCollection(TreeSet::new));
              Set<Long> idHashes =
                  occurrences.stream().map(Occurrence::idHash).collect(Collectors.toSet());
              Map<Occurrence, Long> firstSavedAtMs =
                  rows.readFirstSaveTimes(advertiser, timesMs, idHashes::contains);
              rows.visitTimes(
                  advertiser,
                  timesMs,
                  idHashes::contains,
                  (batch, row) -> {
                    Occurrence occurrence = Occurrence.of(batch, row);
                    if (occurrences.contains(occurrence)) {
                      Event event = batch.getEvent(row);
                      found.add(
                          new SavedEvent(
                              event, firstSavedAtMs.getOrDefault(occurrence, event.savedAtMs())));
                    }
                    return true;
                  });
            });
    return new Events(found);
  }
}
