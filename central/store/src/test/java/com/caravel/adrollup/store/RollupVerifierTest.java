package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventBuilder;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.access.ShardStores;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class RollupVerifierTest {
  private static final Measure DECLARED_AMOUNT = Measure.ofAmount(4);

  private final RollupVerifier verifier = new RollupVerifier(new SplittableRandom(1));

  @Test
  void findsEachTableThatWasBuiltFromOneDifferentEvent() {
    RollupSet correct = buildCube(UnaryOperator.identity());
    assertThat(correct.rollups()).hasSizeGreaterThan(3);
    assertThat(verifier.findWrongRollups(correct)).isEmpty();

    for (UnaryOperator<EventBuilder> change :
        List.<UnaryOperator<EventBuilder>>of(
            event -> event.setCostMicros(6),
            event -> event.setRevenueMicros(1),
            event -> event.setDeclaredAmount(DECLARED_AMOUNT, 3),
            event -> event.setCampaign(0))) {
      List<RollupSet.Cells> wrongTables =
          buildCube(change).rollups().stream()
              .filter(
                  table ->
                      table.typeCode() == EventType.IMPRESSION.getCode()
                          && table.dimensions().contains(Dimension.CAMPAIGN))
              .toList();
      assertThat(wrongTables).hasSizeGreaterThan(1);
      for (RollupSet.Cells wrongTable : wrongTables) {
        List<RollupSet.Cells> tables = new ArrayList<>(correct.rollups());
        tables.removeIf(table -> table.coversRollup(wrongTable) && wrongTable.coversRollup(table));
        tables.add(wrongTable);
        assertThat(findWrongTables(correct, tables)).contains(wrongTable);
      }
      // These agree with one another, so only the raw rows show the difference.
      assertThat(findWrongTables(correct, wrongTables)).isNotEmpty();
    }
  }

  private List<RollupSet.Cells> findWrongTables(RollupSet original, List<RollupSet.Cells> tables) {
    return verifier.findWrongRollups(
        new RollupSet(
            original.fileName(),
            original.advertiser(),
            original.measures(),
            original.rawScans(),
            tables,
            original.structureCheck()));
  }

  /** Returns the cube of a day of events, with change applied to the last one. */
  private static RollupSet buildCube(UnaryOperator<EventBuilder> change) {
    Settings settings = Settings.DEFAULTS.with(StoreSettings.ROLLUP_MIN_ROWS.key(), "2");
    Simulation simulation =
        new Simulation(1, Simulation.createTopology(List.of("east"), 1, settings));
    ShardStore store =
        simulation.await(ShardStores.openStore(simulation.getMachine("central-1").start()));
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < 2000; index++) {
      events.add(
          Event.builder(
                  "a",
                  Simulation.START_TIME_MS + 40_000L * index,
                  index % 20 == 0 ? EventType.CLICK : EventType.IMPRESSION,
                  1)
              .setCampaign(index % 3)
              .setPublisher("p" + index % 37)
              .setCostMicros(5)
              .setDeclaredAmount(DECLARED_AMOUNT, 2)
              .build());
    }
    events.add(change.apply(events.removeLast().toBuilder()).build());
    simulation.await(store.fold(List.of(EventBatch.of(events)), Coverage.EMPTY, Map.of()));
    simulation.await(store.compact());
    return store.pinSnapshot().listRollupSets(Simulation.START_TIME_MS, Set.of()).getFirst();
  }
}
