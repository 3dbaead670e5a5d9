package com.caravel.adrollup.export.raw;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.export.StoreCluster;
import com.caravel.adrollup.model.batch.BatchSplitter;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.event.ConflictOrder;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.RequestContext;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.simulation.SimulatedMachine;
import com.caravel.adrollup.store.Conflict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RawEventServiceTest {
  private static final List<Event> EVENTS = StoreCluster.generateEvents(1_500);

  private static final long MAX_PAGE_BYTES = 600_000;

  private final StoreCluster cluster =
      new StoreCluster(3, Settings.DEFAULTS.with("max_fan_out", "2"), EVENTS);
  private final RawEventService service =
      cluster.getNodes().stream()
          .map(
              node ->
                  new RawEventService(
                      node.environment().loop(), node.queries(), 200, MAX_PAGE_BYTES))
          .toList()
          .getFirst();

  @Test
  void todayKeepsItsMeaningAfterMidnight() {
    long midnightMs = StoreCluster.START_MS + StoreCluster.DAY_MS;
    List<Event> events = new ArrayList<>();
    String cursor = null;
    do {
      RawRequest request =
          RawRequest.parse(
              StoreCluster.createRequest(
                  "'from': 'today', 'to': 'today+1d', 'limit': 20"
                      + (cursor == null ? "" : ", 'cursor': '" + cursor + "'")),
              new RequestContext(cursor == null ? midnightMs - 1 : midnightMs, Map::of, null));
      RawPage<Event> page = cluster.simulation.await(service.listEvents(request));
      events.addAll(page.items());
      cursor = page.nextCursor();
    } while (cursor != null);
    assertThat(events)
        .hasSizeGreaterThan(20)
        .containsExactlyInAnyOrderElementsOf(
            EVENTS.stream().filter(event -> event.eventTimeMs() < midnightMs).toList());
  }

  @Test
  void cursorExpiresOnceNoReplicaCanRegainABatchOfTheFirstPage() {
    List<String> replicas = cluster.simulation.getTopology().shards().getLast().replicas();
    Coverage batch = Coverage.of(new StreamId("east", "east-1", 1), 0, 1);
    for (String name : replicas) {
      cluster.simulation.await(cluster.getNode(name).store().fold(List.of(), batch, Map.of()));
    }
    String cursor =
        cluster
            .simulation
            .await(service.listEvents(RawRequest.parse(StoreCluster.createRequest("'limit': 7"))))
            .nextCursor();
    RawRequest request =
        RawRequest.parse(StoreCluster.createRequest("'limit': 7, 'cursor': '" + cursor + "'"));
    for (String name : replicas) {
      cluster.simulation.getMachine(name).kill();
      StoreCluster.Node node = cluster.startNode(name);
      var _ = new RawEventService(node.environment().loop(), node.queries(), 200, MAX_PAGE_BYTES);
    }
    cluster.simulation.runFor(5_000);
    assertThatThrownBy(() -> cluster.simulation.await(service.listEvents(request)))
        .hasFieldOrPropertyWithValue("code", "shard_unavailable");

    cluster.simulation.await(cluster.foldEvents(List.of()));
    assertThatThrownBy(() -> cluster.simulation.await(service.listEvents(request)))
        .hasFieldOrPropertyWithValue("code", "cursor_expired");

    cluster.simulation.getMachine(replicas.getLast()).kill();
    assertThatThrownBy(() -> cluster.simulation.await(service.listEvents(request)))
        .hasFieldOrPropertyWithValue("code", "shard_unavailable");
  }

  @Test
  void pagesReturnEachMatchingEventOnceInTimeOrder() {
    assertThat(
            readAllPages(
                service::listEvents,
                "'advertiser': 1, 'type': 'click', 'limit': 9, 'filters': [{'any': [{'dimension': 'campaign', 'op': 'not_in', 'values': [1, 2]},"
                    + " {'dimension': 'device', 'op': 'starts_with', 'value': 'ph'}]}]"))
        .isSortedAccordingTo(Comparator.comparingLong(Event::eventTimeMs))
        .containsExactlyInAnyOrderElementsOf(
            EVENTS.stream()
                .filter(event -> event.advertiser() == 1 && event.type() == EventType.CLICK)
                .filter(
                    event ->
                        (event.campaign() != 1 && event.campaign() != 2)
                            || event.device().equals("phone"))
                .toList());
    assertThat(readAllPages(service::listEvents, "'limit': 200"))
        .hasSameSizeAs(EVENTS)
        .doesNotHaveDuplicates();
    assertThat(readAllPages(service::listEvents, "'hour_of_day': 5, 'day_of_week': 7"))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(
            EVENTS.stream()
                .filter(
                    event ->
                        (event.eventTimeMs() - StoreCluster.START_MS) / StoreCluster.HOUR_MS % 168
                            == 5)
                .toList());
  }

  @Test
  void pagesOfSeveralAdvertisersAreInTimeOrder() {
    assertThat(readAllPages(service::listEvents, "'advertiser': [2, 1, 9], 'limit': 70"))
        .isSortedAccordingTo(Comparator.comparingLong(Event::eventTimeMs))
        .containsExactlyInAnyOrderElementsOf(EVENTS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'limit': 10000", "'limit': 7", "'limit': 90, 'advertiser': [3, 4]"})
  void pagesOfLargeItemsEndAtTheirLimitsAndOmitNothing(String fields) {
    List<Event> bodies = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      for (int cost = 0; cost < (index % 4 == 0 ? 12 : 1); cost++) {
        // Half of the identities share a millisecond, and together exceed a page.
        long timeMs = StoreCluster.START_MS + (index < 200 ? 0 : index);
        bodies.add(
            Event.builder("large" + index, timeMs, EventType.CLICK, 3 + index / 4 % 2)
                .setPlacement("x".repeat(1_000))
                .setCostMicros(cost)
                .build());
      }
    }
    cluster.simulation.await(cluster.foldEvents(bodies));
    int limit = RawRequest.parse(StoreCluster.createRequest(fields)).limit();
    long maxBodyCount = MAX_PAGE_BYTES / 2_000;

    assertThat(
            readAllPages(checkSize(service::listConflicts, Math.min(limit, maxBodyCount)), fields))
        .extracting(Conflict::loser)
        .containsExactlyInAnyOrderElementsOf(
            bodies.stream().filter(body -> body.costMicros() > 0).toList());
    assertThat(readAllPages(checkSize(service::listRevisions, maxBodyCount / 12), fields))
        .hasSize(100)
        .doesNotHaveDuplicates()
        .allMatch(history -> history.superseded().size() == 11);
    String filter = ", 'filters': [{'dimension': 'placement', 'op': 'starts_with', 'value': 'x'}]";
    assertThat(readAllPages(checkSize(service::listEvents, maxBodyCount), fields + filter))
        .containsExactlyInAnyOrderElementsOf(
            bodies.stream().filter(body -> body.costMicros() == 0).toList());
    cluster.simulation.runFor(1_000);
    assertThat(cluster.getNodes())
        .allMatch(node -> node.queries().getEngine().getReservedBytes() == 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'limit': 10000", "'limit': 1", "'limit': 60, 'advertiser': [3, 4]"})
  void pagesListEveryBodyOfIdentitiesWithHundredsOfBodies(String fields) {
    List<Event> bodies = new ArrayList<>();
    List<Conflict> expectedConflicts = new ArrayList<>();
    // Each element has an identity's number of bodies in each revision.
    List<List<Integer>> bodyCounts =
        List.of(
            List.of(100),
            List.of(101),
            List.of(3, 210, 2),
            Stream.concat(Stream.of(2), Collections.nCopies(205, 1).stream()).toList(),
            List.of(2),
            List.of(5, 100));
    for (int index = 0; index < bodyCounts.size(); index++) {
      for (int revision = 0; revision < bodyCounts.get(index).size(); revision++) {
        Event winner =
            Event.builder(
                    "id" + index, StoreCluster.START_MS + index / 3, EventType.CLICK, 3 + index % 2)
                .setRevision(revision)
                .build();
        bodies.add(winner);
        for (int cost = 1; cost < bodyCounts.get(index).get(revision); cost++) {
          bodies.add(winner.toBuilder().setCostMicros(cost).build());
          expectedConflicts.add(new Conflict(winner, bodies.getLast()));
        }
      }
    }
    cluster.simulation.await(cluster.foldEvents(bodies));
    int limit = RawRequest.parse(StoreCluster.createRequest(fields)).limit();

    assertThat(readAllPages(checkSize(service::listConflicts, limit), fields))
        .containsExactlyInAnyOrderElementsOf(expectedConflicts);
    Map<Event, List<Event>> bodiesByCurrent = new HashMap<>();
    for (EventHistory history : readAllPages(checkSize(service::listRevisions, limit), fields)) {
      assertThat(history.superseded()).hasSizeBetween(1, 99);
      bodiesByCurrent
          .computeIfAbsent(history.current(), current -> new ArrayList<>(List.of(current)))
          .addAll(history.superseded());
    }
    assertThat(bodiesByCurrent.values())
        .containsExactlyInAnyOrderElementsOf(
            bodies.stream()
                .sorted(ConflictOrder.WINNER_FIRST)
                .collect(Collectors.groupingBy(Event::getIdentity))
                .values());
  }

  /** Each shard has its own batch, which its second replica lacks, as after a site was cut off. */
  @ParameterizedTest
  @ValueSource(strings = {"events", "conflicts", "revisions", "repeated_ids"})
  void laterPagesAvoidReplicasThatLagBehindTheFirstPage(String list) {
    List<Event> bodies = new ArrayList<>();
    for (int index = 0; index < 120; index++) {
      Event event =
          Event.builder("n" + index / 2, StoreCluster.START_MS + index, EventType.CLICK, 3).build();
      bodies.addAll(List.of(event, event.toBuilder().setCostMicros(1).build()));
    }
    List<Shard> shards = cluster.simulation.getTopology().shards();
    List<String> laggingNodes = shards.stream().map(shard -> shard.replicas().get(1)).toList();
    for (Shard shard : shards) {
      for (String name : shard.getPeers(shard.replicas().get(1))) {
        cluster.simulation.await(
            cluster
                .getNode(name)
                .store()
                .fold(
                    List.of(BatchSplitter.selectRange(EventBatch.of(bodies), shard.range())),
                    Coverage.of(new StreamId("east", "east-1", 1), shard.id(), shard.id() + 1L),
                    Map.of()));
      }
    }
    Function<String, RawPage<?>> pageReader =
        cursorField -> {
          RawRequest request =
              RawRequest.parse(
                  StoreCluster.createRequest("'advertiser': 3, 'limit': 7" + cursorField));
          return cluster.simulation.await(
              switch (list) {
                case "events" -> service.listEvents(request).<RawPage<?>>thenApply(page -> page);
                case "conflicts" ->
                    service.listConflicts(request).<RawPage<?>>thenApply(page -> page);
                case "revisions" ->
                    service.listRevisions(request).<RawPage<?>>thenApply(page -> page);
                default -> service.listRepeatedIds(request).<RawPage<?>>thenApply(page -> page);
              });
        };
    laggingNodes.forEach(name -> cluster.simulation.getMachine(name).setPaused(true));
    RawPage<?> page = pageReader.apply("");
    List<Object> items = new ArrayList<>(page.items());
    laggingNodes.forEach(name -> cluster.simulation.getMachine(name).setPaused(false));
    // Each other replica of the last two shards is paused in turn, so every ranking is tried.
    for (int pageIndex = 0; page.nextCursor() != null; pageIndex++) {
      int replicaIndex = pageIndex % 2 * 2;
      List<SimulatedMachine> paused =
          shards.stream()
              .skip(1)
              .map(shard -> cluster.simulation.getMachine(shard.replicas().get(replicaIndex)))
              .toList();
      paused.forEach(machine -> machine.setPaused(true));
      cluster.simulation.runFor(5_000);
      page = pageReader.apply(", 'cursor': '" + page.nextCursor() + "'");
      items.addAll(page.items());
      paused.forEach(machine -> machine.setPaused(false));
    }

    assertThat(items).hasSize(list.equals("repeated_ids") ? 60 : 120).doesNotHaveDuplicates();
  }

  private static <T> Function<RawRequest, CompletableFuture<RawPage<T>>> checkSize(
      Function<RawRequest, CompletableFuture<RawPage<T>>> pageReader, long maxItemCount) {
    return request ->
        pageReader
            .apply(request)
            .thenApply(
                page -> {
                  assertThat(page.items().size()).isLessThanOrEqualTo((int) maxItemCount);
                  return page;
                });
  }

  @Test
  void lookupFindsAVoidEventOnlyOnRequest() {
    Event voided = EVENTS.get(5).toBuilder().setRevision(1).setVoid(true).build();
    assertThat(readAllPages(service::listEvents, "'event_id': 'e5'"))
        .containsExactly(EVENTS.get(5));
    String identities =
        Stream.of(
                EVENTS.get(5),
                EVENTS.get(7),
                Event.builder("e7", EVENTS.get(5).eventTimeMs(), EVENTS.get(7).type(), 1).build())
            .map(
                event ->
                    "{'advertiser': %d, 'type': '%s', 'event_time': %d, 'event_id': '%s'}"
                        .formatted(
                            event.advertiser(),
                            event.type().getApiName(),
                            event.eventTimeMs(),
                            event.eventId()))
            .toList()
            .toString();
    assertThat(readAllPages(service::listEvents, "'identities': " + identities))
        .containsExactlyInAnyOrder(EVENTS.get(5), EVENTS.get(7));
    cluster.simulation.await(cluster.foldEvents(List.of(voided)));
    assertThat(readAllPages(service::listEvents, "'event_id': 'e5'")).isEmpty();
    assertThat(readAllPages(service::listEvents, "'event_id': 'e5', 'include_void': true"))
        .containsExactly(voided);
  }

  @Test
  void conflictsListBothBodiesOfOneAdvertiser() {
    List<Conflict> conflicts =
        EVENTS.stream()
            .limit(20)
            .map(event -> new Conflict(event, event.toBuilder().setCostMicros(5_000).build()))
            .toList();
    cluster.simulation.await(cluster.foldEvents(conflicts.stream().map(Conflict::loser).toList()));
    assertThat(readAllPages(service::listConflicts, "'advertiser': 2, 'limit': 3"))
        .containsExactlyInAnyOrderElementsOf(
            conflicts.stream().filter(conflict -> conflict.winner().advertiser() == 2).toList());
    assertThat(readAllPages(service::listRevisions, "'limit': 7"))
        .containsExactlyInAnyOrderElementsOf(
            conflicts.stream()
                .map(conflict -> new EventHistory(conflict.winner(), List.of(conflict.loser())))
                .toList());
    assertThat(
            cluster.simulation.await(
                service.countConflicts(
                    RawRequest.parse(StoreCluster.createRequest("'limit': 1")).query())))
        .isEqualTo(
            conflicts.stream()
                .collect(
                    Collectors.groupingBy(
                        conflict -> conflict.winner().advertiser(), Collectors.counting())));
  }

  @Test
  void repeatedIdsAreFoundAcrossShards() {
    List<Event> repeats = new ArrayList<>();
    Map<String, Long> expectedCounts = new TreeMap<>();
    for (int index = 0; index < 25; index++) {
      Event event = EVENTS.get(index);
      for (int offsetMs = 1; offsetMs <= index + 1; offsetMs++) {
        repeats.add(
            Event.builder(
                    event.eventId(),
                    event.eventTimeMs() + offsetMs,
                    event.type(),
                    event.advertiser())
                .build());
      }
      expectedCounts.put(event.eventId(), index + 2L);
    }
    repeats.add(Event.builder("e99", StoreCluster.START_MS + 1, EVENTS.get(99).type(), 3).build());
    cluster.simulation.await(cluster.foldEvents(repeats));
    assertThat(
            readAllPages(service::listRepeatedIds, "'limit': 3").stream()
                .collect(Collectors.toMap(RepeatedId::eventId, RepeatedId::eventCount)))
        .isEqualTo(expectedCounts);
  }

  @ParameterizedTest
  @ValueSource(strings = {"!", "e30", "bnVsbA"})
  void invalidCursorIsRejected(String cursor) {
    assertThatThrownBy(
            () ->
                service.listEvents(
                    RawRequest.parse(StoreCluster.createRequest("'cursor': '" + cursor + "'"))))
        .hasMessageContaining("next_cursor of the previous page");
  }

  private <T> List<T> readAllPages(
      Function<RawRequest, CompletableFuture<RawPage<T>>> pageReader, String fields) {
    List<T> items = new ArrayList<>();
    String cursorField = "";
    while (true) {
      RawPage<T> page =
          cluster.simulation.await(
              pageReader.apply(RawRequest.parse(StoreCluster.createRequest(fields + cursorField))));
      items.addAll(page.items());
      if (page.nextCursor() == null) {
        return items;
      }
      cursorField = ", 'cursor': '" + page.nextCursor() + "'";
    }
  }
}
