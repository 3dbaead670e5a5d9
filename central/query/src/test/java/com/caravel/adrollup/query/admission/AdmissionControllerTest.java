package com.caravel.adrollup.query.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.simulation.Simulation;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
  private final Simulation simulation = new Simulation(1);
  private final AdmissionController admission =
      new AdmissionController(simulation.getMachine("central-1").start());
  private final CompletableFuture<Boolean> taskResult = new CompletableFuture<>();

  @Test
  void backlogLowersOnlyItsAdvertisersPriorityForOneSecond() {
    addTasks(1, 7);
    assertThat(admission.selectPriority(1L)).isEqualTo(Priority.NORMAL);

    addTasks(1, 1);
    assertThat(admission.selectPriority(1L)).isEqualTo(Priority.LOW);
    assertThat(admission.selectPriority(2L)).isEqualTo(Priority.NORMAL);

    taskResult.complete(true);
    simulation.runFor(900);
    assertThat(admission.selectPriority(1L)).isEqualTo(Priority.LOW);
    simulation.runFor(200);
    assertThat(admission.selectPriority(1L)).isEqualTo(Priority.NORMAL);
  }

  @Test
  void manyWaitingAdvertisersLowerEveryPriority() {
    for (int advertiser = 1; advertiser <= 100; advertiser++) {
      addTasks(advertiser, 1);
    }

    assertThat(admission.selectPriority(101L)).isEqualTo(Priority.LOW);
  }

  @Test
  void overloadLowersEveryPriorityForOneSecond() {
    admission.recordOverload();
    assertThat(admission.selectPriority(1L)).isEqualTo(Priority.LOW);

    simulation.runFor(1_100);
    assertThat(admission.selectPriority(1L)).isEqualTo(Priority.NORMAL);
  }

  private void addTasks(long advertiser, int taskCount) {
    for (int index = 0; index < taskCount; index++) {
      var _ = admission.enqueueTask(QueryClass.SMALL, advertiser, 50_000).runTask(() -> taskResult);
    }
  }
}
