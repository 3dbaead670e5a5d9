package com.caravel.adrollup.query.admission;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A queue that serves advertisers in turn, in proportion to cost (surplus round robin). In each
 * round an advertiser gains one quantum of credit and, unless it is in debt, dequeues one element.
 * An advertiser with nothing queued therefore waits for at most one element of each other one.
 */
final class FairQueue<T> {
  private static final class Flow<T> {
    final Map<T, Long> costByElement = new LinkedHashMap<>();
    long queuedCost;
    long debt;
  }

  /** In the order of the advertisers' next turns. */
  private final LinkedHashMap<Long, Flow<T>> flowsByAdvertiser = new LinkedHashMap<>();

  private int size;
  private long totalCost;

  void addElement(long advertiser, T element, long cost) {
    Flow<T> flow = flowsByAdvertiser.computeIfAbsent(advertiser, _ -> new Flow<>());
    flow.costByElement.put(element, cost);
    flow.queuedCost += cost;
    totalCost += cost;
    size++;
  }

  /** Removes {@code element}, if it is queued. */
  void removeElement(long advertiser, T element) {
    Flow<T> flow = flowsByAdvertiser.get(advertiser);
    Long cost = flow == null ? null : flow.costByElement.remove(element);
    if (flow == null || cost == null) {
      return;
    }
    flow.queuedCost -= cost;
    totalCost -= cost;
    size--;
    if (flow.costByElement.isEmpty()) {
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
        Map.Entry<T, Long> head = flow.costByElement.entrySet().iterator().next();
        T element = head.getKey();
        flow.debt = head.getValue();
        removeElement(entry.getKey(), element);
        return element;
      }
    }
  }

  /** Estimates the cost that is dequeued before a new element of {@code advertiser}. */
  long estimateCostAhead(long advertiser) {
    Flow<T> ownFlow = flowsByAdvertiser.get(advertiser);
    long costPerFlow = (ownFlow == null ? 0 : ownFlow.queuedCost) + getMeanCost();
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
    return flow == null ? 0 : flow.costByElement.size();
  }

  int getFlowCount() {
    return flowsByAdvertiser.size();
  }

  long getMeanCost() {
    return totalCost / Math.max(1, size);
  }
}
