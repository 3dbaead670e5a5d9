package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.routing.TableProtocol.LookupRequest;
import com.caravel.adrollup.serving.shard.TableSpan;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The spans that holders have recently listed for their slots. An outdated entry costs only time,
 * because a holder checks its tables against the shards' digests. Confined to the event loop.
 */
final class TableDirectory {
  private static final long LOOKUP_TIMEOUT_MS = 1_000;
  private static final long MAX_ENTRY_AGE_MS = 30_000;

  private record Key(String nodeName, TableSlot slot) {}

  /** The spans of one slot on one node, by day and in ascending order of cutoffs. */
  record Entry(
      Map<Long, List<TableSpan>> spansByDay,
      Map<String, List<Long>> daysByOmittedDimension,
      long fetchTimeMs) {
    /** Returns the days whose tables lack one of {@code dimensions}. */
    Stream<Long> streamUnusableDays(Set<Dimension> dimensions) {
      return daysByOmittedDimension.isEmpty()
          ? Stream.empty()
          : dimensions.stream()
              .flatMap(
                  dimension ->
                      daysByOmittedDimension
                          .getOrDefault(dimension.getFieldName(), List.of())
                          .stream());
    }
  }

  private final NodeEnvironment environment;
  private final RoutingState state;

  /** In ascending order of the entries' times. */
  private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();

  private final Map<Key, CompletableFuture<?>> pendingLookups = new HashMap<>();

  TableDirectory(NodeEnvironment environment, RoutingState state) {
    this.environment = environment;
    this.state = state;
  }

  @Nullable Entry findEntry(String nodeName, TableSlot slot) {
    long minTimeMs = environment.clock().getMonotonicMs() - MAX_ENTRY_AGE_MS;
    while (!entries.isEmpty() && entries.firstEntry().getValue().fetchTimeMs() < minTimeMs) {
      entries.pollFirstEntry();
    }
    return entries.get(new Key(nodeName, slot));
  }

  void removeEntry(String nodeName, TableSlot slot) {
    entries.remove(new Key(nodeName, slot));
  }

  /**
   * Fetches those entries of {@code slots} on a node that are older than {@code maxAgeMs}, with at
   * most one request. The result never fails.
   */
  CompletableFuture<?> refreshEntries(
      String nodeName, List<TableSlot> slots, long advertiser, long maxAgeMs) {
    long nowMs = environment.clock().getMonotonicMs();
    List<CompletableFuture<?>> lookups = new ArrayList<>();
    List<TableSlot> outdated = new ArrayList<>();
    for (TableSlot slot : slots) {
      Entry entry = findEntry(nodeName, slot);
      CompletableFuture<?> pending = pendingLookups.get(new Key(nodeName, slot));
      if (pending != null) {
        lookups.add(pending);
      } else if (entry == null || nowMs - entry.fetchTimeMs() > maxAgeMs) {
        outdated.add(slot);
      }
    }
    if (!outdated.isEmpty()) {
      lookups.add(lookUpSlots(nodeName, outdated, advertiser));
    }
    return CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> lookUpSlots(
      String nodeName, List<TableSlot> slots, long advertiser) {
    CompletableFuture<Boolean> lookup = new CompletableFuture<>();
    slots.forEach(slot -> pendingLookups.put(new Key(nodeName, slot), lookup));
    Message<LookupRequest> request = Message.of(new LookupRequest(advertiser, slots));
    environment
        .loop()
        .haltOnFailure(
            environment
                .rpc()
                .call(nodeName, Lane.QUERY, TableProtocol.LOOKUP, request, LOOKUP_TIMEOUT_MS)
                .handle(
                    (response, failure) -> {
                      slots.forEach(slot -> pendingLookups.remove(new Key(nodeName, slot)));
                      if (failure == null) {
                        putEntries(nodeName, slots, response.body().slots());
                      } else {
                        state.recordTimeout(nodeName);
                      }
                      return lookup.complete(true);
                    }));
    return lookup;
  }

  private void putEntries(
      String nodeName, List<TableSlot> slots, List<TableProtocol.SlotTables> tables) {
    for (int index = 0; index < slots.size(); index++) {
      entries.putLast(
          new Key(nodeName, slots.get(index)),
          new Entry(
              tables.get(index).spans().stream()
                  .collect(Collectors.groupingBy(TableSpan::dayStartMs)),
              tables.get(index).daysByOmittedDimension(),
              environment.clock().getMonotonicMs()));
    }
  }
}
