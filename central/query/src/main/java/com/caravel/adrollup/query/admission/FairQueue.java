package com.caravel.adrollup.query.admission;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A queue that serves advertisers in turn, in proportion to cost (surplus round robin). In each
 * round an advertiser gains one quantum of credit and, unless it is in debt, dequeues one element.
 * An advertiser with nothing queued therefore waits for at most one element of each other one. One
 * advertiser's elements leave in ascending rank.
 */
final class FairQueue<T> {
  private record Entry<T>(T element, long cost, long rank) {}

  private static final class Flow<T> {
    final List<Entry<T>> entries = new ArrayList<>();
    long queuedCost;
    long debt;
  }

  /** In the order of the advertisers' next turns. */
  private final LinkedHashMap<Long, Flow<T>> flowsByAdvertiser = new LinkedHashMap<>();

  private int size;
  private long totalCost;

  void addElement(long advertiser, T element, long cost, long rank) {
    Flow<T> flow = flowsByAdvertiser.computeIfAbsent(advertiser, _ -> new Flow<>());
    int index = flow.entries.size();
    while (index > 0 && flow.entries.get(index - 1).rank() > rank) {
      index--;
    }
    flow.entries.add(index, new Entry<>(element, cost, rank));
    flow.queuedCost += cost;
    totalCost += cost;
    size++;
  }

  /** Removes {@code element}, if it is queued. */
  void removeElement(long advertiser, T element) {
    Flow<T> flow = flowsByAdvertiser.get(advertiser);
    for (int index = 0; flow != null && index < flow.entries.size(); index++) {
      if (flow.entries.get(index).element().equals(element)) {
        removeEntry(advertiser, flow, index);
        return;
      }
    }
  }

  private void removeEntry(long advertiser, Flow<T> flow, int index) {
    long cost = flow.entries.remove(index).cost();
    flow.queuedCost -= cost;
    totalCost -= cost;
    size--;
    if (flow.entries.isEmpty()) {
      flowsByAdvertiser.remove(advertiser);
    }
  }

  /**
   * Dequeues the next element of an advertiser that {@code isEligible} accepts, if there is one.
   */
  @Nullable T pollElement(Predicate<Long> isEligible) {
    if (flowsByAdvertiser.keySet().stream().noneMatch(isEligible)) {
      return null;
    }
    long quantum = Math.max(1, getMeanCost());
    while (true) {
      Map.Entry<Long, Flow<T>> entry = flowsByAdvertiser.firstEntry();
      Flow<T> flow = entry.getValue();
      flowsByAdvertiser.putLast(entry.getKey(), flow);
      // Debt above the cost of all queued elements cannot change the order any further.
      flow.debt = Math.clamp(flow.debt - quantum, 0, totalCost);
      if (flow.debt == 0 && isEligible.test(entry.getKey())) {
        Entry<T> head = flow.entries.getFirst();
        flow.debt = head.cost();
        removeEntry(entry.getKey(), flow, 0);
        return head.element();
      }
    }
  }

  @Nullable T peekElement(long advertiser) {
    Flow<T> flow = flowsByAdvertiser.get(advertiser);
    return flow == null ? null : flow.entries.getFirst().element();
  }

  /** Estimates the cost that is dequeued before a new element of {@code advertiser}. */
  long estimateCostAhead(long advertiser, long rank) {
    Flow<T> ownFlow = flowsByAdvertiser.get(advertiser);
    long costPerFlow = getMeanCost();
    if (ownFlow != null) {
      costPerFlow +=
          ownFlow.entries.stream()
              .takeWhile(entry -> entry.rank() <= rank)
              .mapToLong(Entry::cost)
              .sum();
    }
    long costAhead = 0;
    for (Flow<T> flow : flowsByAdvertiser.values()) {
      costAhead += Math.min(flow.queuedCost, costPerFlow);
    }
    return costAhead;
  }

  int getSize() {
    return size;
  }

  int getSize(long advertiser) {
    Flow<T> flow = flowsByAdvertiser.get(advertiser);
    return flow == null ? 0 : flow.entries.size();
  }

  int getFlowCount() {
    return flowsByAdvertiser.size();
  }

  long getMeanCost() {
    return totalCost / Math.max(1, size);
  }
}
