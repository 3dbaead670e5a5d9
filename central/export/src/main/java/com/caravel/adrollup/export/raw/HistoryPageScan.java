package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.ConflictOrder;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIdentity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the histories of a page of identities that have several bodies, of which at least one
 * matches.
 */
record HistoryPageScan(EventPageScan page, boolean requiresConflict)
    implements EventScan<HistoryPageScan.Result> {
  /** Only the best bodies of an identity are listed, which bounds the size of a page. */
  private static final int MAX_BODIES_PER_IDENTITY = 100;

  record Result(List<EventHistory> histories) {}

  @Override
  public EventSelector selector() {
    return page.selector();
  }

  @Override
  public boolean readsHistories() {
    return true;
  }

  @Override
  public EventScan.Collector<Result> createCollector() {
    return new HistoryCollector(this);
  }

  @Override
  public Result mergeResults(List<Result> results) {
    return new Result(
        results.stream()
            .flatMap(result -> result.histories().stream())
            .sorted(
                Comparator.comparing(
                    history -> history.current().getIdentity(), EventPageScan.IDENTITY_ORDER))
            .limit(page.maxCount())
            .toList());
  }

  private static final class HistoryCollector implements EventScan.Collector<Result> {
    private final HistoryPageScan scan;
    private final List<EventHistory> histories = new ArrayList<>();

    // The identities of one advertiser and millisecond, whose bodies arrive in any order.
    private final NavigableMap<EventIdentity, NavigableSet<Event>> openBodies =
        new TreeMap<>(EventPageScan.IDENTITY_ORDER);
    private final Set<EventIdentity> matchingIdentities = new HashSet<>();

    HistoryCollector(HistoryPageScan scan) {
      this.scan = scan;
    }

    @Override
    public long getStartTimeMs(long advertiser) {
      return scan.page.getPageStartMs(advertiser);
    }

    @Override
    public boolean addRows(EventBatch batch, int[] rows) {
      BitSet matchingRows = new BitSet();
      Arrays.stream(rows).forEach(matchingRows::set);
      for (int row = 0; row < batch.getRowCount(); row++) {
        Event event = batch.getEvent(row);
        EventIdentity identity = event.getIdentity();
        if (!openBodies.isEmpty()
            && EventPageScan.STORAGE_ORDER.compare(identity, openBodies.firstKey()) != 0) {
          finishMillisecond();
          if (histories.size() >= scan.page.maxCount()) {
            return false;
          }
        }
        NavigableSet<Event> bodies =
            openBodies.computeIfAbsent(identity, _ -> new TreeSet<>(ConflictOrder.WINNER_FIRST));
        if (bodies.add(event) && bodies.size() > MAX_BODIES_PER_IDENTITY) {
          bodies.removeLast();
        }
        if (matchingRows.get(row) && scan.page.isOnPage(identity)) {
          matchingIdentities.add(identity);
        }
      }
      return true;
    }

    @Override
    public Result buildResult() {
      finishMillisecond();
      return scan.mergeResults(List.of(new Result(histories)));
    }

    private void finishMillisecond() {
      openBodies.keySet().retainAll(matchingIdentities);
      for (NavigableSet<Event> bodies : openBodies.values()) {
        EventHistory history = new EventHistory(bodies.removeFirst(), List.copyOf(bodies));
        if (scan.requiresConflict ? !history.listConflicts().isEmpty() : !bodies.isEmpty()) {
          histories.add(history);
        }
      }
      openBodies.clear();
      matchingIdentities.clear();
    }
  }
}
