package com.caravel.adrollup.serving.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TablePlacementTest {
  private static final List<String> ZONES = List.of("x", "y", "z");
  private static final Topology TOPOLOGY =
      Topology.create(
          "test",
          List.of("east"),
          16,
          Settings.DEFAULTS,
          (name, role) ->
              new NodeSpec(name, role, 1, name + ":1", "http://" + name)
                  .withZone(
                      role == NodeRole.CENTRAL
                          ? ZONES.get(Integer.parseInt(name.replaceAll("\\D", "")) % ZONES.size())
                          : ""));
  private static final List<TableSlot> SLOTS =
      Stream.of(
              IntStream.range(0, TableSlot.BUCKET_COUNT).mapToObj(TableSlot::ofBucket),
              LongStream.range(0, 20)
                  .mapToObj(id -> TableSlot.listPartitions(id, 4, true).get((int) id % 4)),
              TableSlot.listPartitions(7, 64, false).stream())
          .flatMap(slots -> slots)
          .toList();

  private final TablePlacement placement = new TablePlacement(TOPOLOGY, Set.of());

  @Test
  void holdersDifferInZoneAndShard() {
    for (TableSlot slot : SLOTS) {
      List<String> holders = placement.listHolders(slot);
      int expectedCount = slot.isSummary() || slot.partitionCount() == 1 ? ZONES.size() : 2;
      assertThat(holders.stream().map(name -> TOPOLOGY.getNode(name).zone()).distinct())
          .hasSize(expectedCount);
      assertThat(holders.stream().map(TOPOLOGY::getShardOfNode).distinct()).hasSize(expectedCount);
    }
    assertThat(SLOTS.stream().flatMap(slot -> placement.listHolders(slot).stream()).distinct())
        .hasSize(TOPOLOGY.getCentralNodes().size());
  }

  @Test
  void summaryIsOnTheNodesOfItsBucket() {
    assertThat(placement.listHolders(TableSlot.listPartitions(7, 1, true).getFirst()))
        .containsAll(placement.listHolders(TableSlot.ofBucket(TableSlot.findBucket(7))));
  }

  @Test
  void absenceMovesOnlyTheSlotsOfThatNodeAndLeavesACopySource() {
    String absentNode = "central-5";
    TablePlacement reduced = new TablePlacement(TOPOLOGY, Set.of(absentNode));
    for (TableSlot slot : SLOTS) {
      List<String> holders = placement.listHolders(slot);
      if (holders.contains(absentNode)) {
        assertThat(reduced.listHolders(slot)).doesNotContain(absentNode).hasSameSizeAs(holders);
        assertThat(reduced.listCopySources(slot)).containsAnyElementsOf(holders);
      } else {
        assertThat(reduced.listHolders(slot)).isEqualTo(holders);
      }
    }
  }
}
