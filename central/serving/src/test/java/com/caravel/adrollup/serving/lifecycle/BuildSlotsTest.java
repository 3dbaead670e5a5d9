package com.caravel.adrollup.serving.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.simulation.Simulation;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class BuildSlotsTest {
  private boolean hasBacklog = true;

  @Test
  void aLaneKeepsTwoJobsWhileReportsWait() {
    Simulation simulation = new Simulation(1);
    DayLayout layout =
        new DayLayout(
            0, new DayLayout.Inputs(new TreeMap<>(), Set.of(), List.of(), 1, 1, 3), List.of());
    BuildSlots.Lane lane =
        new BuildSlots(simulation.getMachine("us-east-1").start().loop(), () -> hasBacklog)
            .getLane(new TableKey(TableSlot.ofBucket(0), 0), layout);

    assertThat(List.of(lane.tryAcquire(0), lane.tryAcquire(0), lane.tryAcquire(0)))
        .containsExactly(true, true, false);
    assertThat(simulation.await(lane.runTask(() -> 7))).isEqualTo(7);
    hasBacklog = false;
    assertThat(lane.tryAcquire(0)).isTrue();
  }
}
