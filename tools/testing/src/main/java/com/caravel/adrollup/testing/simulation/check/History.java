package com.caravel.adrollup.testing.simulation.check;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.topology.DataLoss;
import com.caravel.adrollup.simulation.Simulation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Everything that clients have sent, and what the sites have acknowledged. */
public final class History {
  /** A batch, its position in the log, and the true times of its request and acknowledgement. */
  public record SavedBatch(
      String site,
      StreamId stream,
      long offset,
      long sentAtMs,
      long acknowledgedAtMs,
      List<Event> events) {
    @Override
    public String toString() {
      return "stream=%s offset=%d (acknowledged at elapsedMs=%d)"
          .formatted(stream, offset, acknowledgedAtMs - Simulation.START_TIME_MS);
    }
  }

  /**
   * The API's rule for bodies that differ only in these fields, written without the production
   * comparator so that a fault in that one is visible.
   */
  static final Comparator<Event> WINNER_FIRST =
      Comparator.<Event>comparingInt(event -> -event.revision())
          .thenComparing(event -> !event.isVoid())
          .thenComparingLong(Event::savedAtMs)
          .thenComparingLong(Event::costMicros)
          .thenComparing(Event::declared);

  private final Map<EventIdentity, Set<Event>> sentBodies = new LinkedHashMap<>();
  private final List<SavedBatch> savedBatches = new ArrayList<>();
  private final List<Consumer<SavedBatch>> saveListeners = new ArrayList<>();
  private final NavigableMap<Long, Coverage> savedCoverageByTimeMs = new TreeMap<>();
  private final Set<Long> purgedAdvertisers = new HashSet<>();
  private Coverage savedCoverage = Coverage.EMPTY;
  private Coverage exposedCoverage = Coverage.EMPTY;
  private long rawFloorMs = Long.MIN_VALUE;
  private Schema schema = Schema.BUILT_IN;

  /** Lets the clients use the active fields of newSchema. */
  public void setSchema(Schema newSchema) {
    schema = newSchema;
  }

  public Schema getSchema() {
    return schema;
  }

  /** Records that an operator has begun to purge advertiser. */
  public void addPurgedAdvertiser(long advertiser) {
    purgedAdvertisers.add(advertiser);
  }

  /** Records that an operator has begun to raise the raw floor. A run has one floor. */
  public void setRawFloor(long floorMs) {
    rawFloorMs = floorMs;
  }

  public long getRawFloorMs() {
    return rawFloorMs;
  }

  public void addSentEvents(List<Event> events) {
    events.forEach(
        event ->
            sentBodies.computeIfAbsent(event.getIdentity(), _ -> new LinkedHashSet<>()).add(event));
  }

  public void addSavedBatch(SavedBatch batch) {
    indexBatch(batch);
    saveListeners.forEach(listener -> listener.accept(batch));
  }

  /** Records that group has lost two or three disks, which may have held any of its batches. */
  public void recordDiskLoss(String group) {
    exposedCoverage = exposedCoverage.union(savedCoverage.filterByGroup(group));
  }

  /** Stops requiring the batches that a disk loss exposed, if they are in the interval of loss. */
  public void discardLostBatches(DataLoss loss) {
    List<SavedBatch> remaining = new ArrayList<>(savedBatches);
    remaining.removeIf(
        batch ->
            batch.stream().group().equals(loss.group())
                && exposedCoverage.contains(batch.stream(), batch.offset())
                && batch.acknowledgedAtMs() >= Objects.requireNonNullElse(loss.watermarkMs(), 0L)
                && batch.acknowledgedAtMs() <= loss.declaredAtMs());
    savedBatches.clear();
    savedCoverageByTimeMs.clear();
    savedCoverage = Coverage.EMPTY;
    remaining.forEach(this::indexBatch);
  }

  /** Returns the batches that their group had acknowledged when it lost two or three disks. */
  Coverage getExposedCoverage() {
    return exposedCoverage;
  }

  private void indexBatch(SavedBatch batch) {
    savedBatches.add(batch);
    savedCoverage = savedCoverage.with(batch.stream(), batch.offset(), batch.offset() + 1);
    savedCoverageByTimeMs.put(batch.acknowledgedAtMs(), savedCoverage);
  }

  /** Returns the acknowledged batches in the order of their acknowledgements. */
  public List<SavedBatch> getSavedBatches() {
    return savedBatches;
  }

  public Coverage getSavedCoverage() {
    return savedCoverage;
  }

  Coverage getSavedCoverageBefore(String group, long timeMs) {
    Map.Entry<Long, Coverage> entry = savedCoverageByTimeMs.lowerEntry(timeMs);
    return entry == null ? Coverage.EMPTY : entry.getValue().filterByGroup(group);
  }

  void addSaveListener(Consumer<SavedBatch> listener) {
    saveListeners.add(listener);
  }

  Map<EventIdentity, Set<Event>> getSentBodies() {
    return sentBodies;
  }

  /**
   * Returns the winning body of each identity in the saved batches that predicate accepts. It
   * ignores the events of purged advertisers.
   */
  Map<EventIdentity, Event> selectWinners(Predicate<SavedBatch> predicate) {
    return selectBestCopies(predicate, Event::getIdentity);
  }

  /** Works like {@link #selectWinners}, but returns the first saved copy of each body. */
  Map<Event, Event> selectFirstCopies(Predicate<SavedBatch> predicate) {
    return selectBestCopies(predicate, Event::getBody);
  }

  private <K> Map<K, Event> selectBestCopies(
      Predicate<SavedBatch> predicate, Function<Event, K> keyFunction) {
    Map<K, Event> winners = new LinkedHashMap<>();
    for (SavedBatch batch : savedBatches) {
      if (predicate.test(batch)) {
        batch.events().stream()
            .filter(event -> !purgedAdvertisers.contains(event.advertiser()))
            .forEach(
                event ->
                    winners.merge(
                        keyFunction.apply(event), event, BinaryOperator.minBy(WINNER_FIRST)));
      }
    }
    return winners;
  }
}
