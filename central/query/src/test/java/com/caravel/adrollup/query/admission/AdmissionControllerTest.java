package com.caravel.adrollup.query.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.JobControl;
import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
  private static final long COMPLEX_FLOW =
      FlowKeys.getFlowKey(ReportQuery.builder(0, 1).advertiser(1L).build());

  private final Simulation simulation = new Simulation(1);
  private final NodeEnvironment environment = simulation.getMachine("central-1").start();
  private final AdmissionController admission = new AdmissionController(environment);
  private final CompletableFuture<Boolean> taskResult = new CompletableFuture<>();

  @Test
  void backlogDefersOnlyItsOwnFlowAndLowersNoPriority() {
    List<JobControl> backlog = startTasks(1, 50, 50);
    simulation.runFor(1);

    assertThat(backlog).extracting(JobControl::getPriority).containsOnly(Priority.NORMAL);
    assertThat(startTask(2, 50).getRank()).isLessThan(backlog.get(1).getRank());
    assertThat(startTask(1, 50).getRank()).isGreaterThan(backlog.getLast().getRank());
  }

  @Test
  void cheapTaskOvertakesACostlyOneUntilThatHasWaited() {
    JobControl costly = startTask(1, 500);
    simulation.runFor(10);
    assertThat(startTask(2, 10).getRank()).isLessThan(costly.getRank());

    simulation.runFor(10_000);

    assertThat(startTask(3, 10).getRank()).isGreaterThan(costly.getRank());
  }

  @Test
  void onlyCostlyComplexTasksAndHugeOnesAreBulk() {
    assertThat(startTask(COMPLEX_FLOW, 50).getPriority()).isEqualTo(Priority.NORMAL);
    assertThat(startTask(COMPLEX_FLOW, 500).getPriority()).isEqualTo(Priority.BULK);
    assertThat(startTask(1, 500).getPriority()).isEqualTo(Priority.NORMAL);
    assertThat(startTask(1, 50_000).getPriority()).isEqualTo(Priority.BULK);
  }

  @Test
  void largeComplexTasksYieldToARebuildAndTheirExcessIsRefused() {
    admission.setRebuildCheck(() -> true);

    assertThat(startTask(COMPLEX_FLOW, 50).getPriority()).isEqualTo(Priority.NORMAL);
    assertThat(startTask(1, 500).getPriority()).isEqualTo(Priority.NORMAL);
    assertThat(startTasks(COMPLEX_FLOW, 6, 20_000))
        .extracting(JobControl::getPriority)
        .containsOnly(Priority.LOW);
    simulation.runFor(10);
    assertThat(getHeadroom(COMPLEX_FLOW).anyMs()).isNegative();
    assertThat(getHeadroom(2).anyMs()).isPositive();
  }

  @Test
  void floodOfCheapComplexTasksRunsOnIdleCores() {
    List<JobControl> flood = startTasks(COMPLEX_FLOW, 20, 10);

    assertThat(flood.getFirst().getPriority()).isEqualTo(Priority.NORMAL);
    assertThat(flood.getLast().getPriority()).isEqualTo(Priority.LOW);
  }

  @Test
  void coldNodeToleratesABacklogUntilItHasWorkedOrIsFlooded() {
    admission.recordColdStart();
    JobControl task = startTask(1, 10);
    assertThat(admission.getLoad().toleranceMs()).isEqualTo(10_000);

    task.runTask(() -> simulation.runFor(10_000L * admission.getThreadCount()));
    assertThat(admission.getLoad().toleranceMs()).isEqualTo(5_000);

    startTasks(2, 50 * admission.getThreadCount(), 10);
    simulation.runFor(10);
    assertThat(admission.getLoad().toleranceMs()).isZero();
  }

  @Test
  void attainedServiceMakesATaskOfSmallPassesBulk() {
    JobControl task = startTask(1, 0);
    List<String> states = new ArrayList<>();
    for (int pass = 0; pass < 100; pass++) {
      simulation.await(task.admitWork(90_000_000));
      task.recordWork(90_000_000);
      for (QueryClass queryClass : QueryClass.values()) {
        if (admission.countTasks(queryClass, false) > 0) {
          states.add(queryClass + " " + task.getPriority());
        }
      }
    }

    assertThat(states).hasSize(100);
    assertThat(states.stream().distinct())
        .containsExactly("small NORMAL", "large NORMAL", "large BULK");
    taskResult.complete(true);
    assertThat(admission.countTasks(QueryClass.LARGE, false)).isZero();
  }

  @Test
  void measuredThreadTimeMakesAnUnderestimatedTaskBulk() {
    long hugeCostMs = 1_000L * admission.getThreadCount();
    JobControl task = startTask(1, hugeCostMs / 4);
    assertThat(task.getPriority()).isEqualTo(Priority.NORMAL);

    // The first tenth takes as long as all of it should, as if it waited for the disk.
    task.runTask(
        () -> {
          simulation.runFor(hugeCostMs / 4);
          task.recordWork(1_000_000 * hugeCostMs / 40);
        });

    assertThat(task.getPriority()).isEqualTo(Priority.BULK);
  }

  @Test
  void backlogOfOneFlowShedsOnlyItsAdvertiser() {
    startTasks(1, 50, 50);
    simulation.runFor(10);

    assertThat(getHeadroom(1).anyMs()).isNegative();
    assertThat(getHeadroom(COMPLEX_FLOW).anyMs()).isNegative();
    assertThat(getHeadroom(2).anyMs()).isPositive();
    assertThat(getHeadroom(~2L).anyMs()).isPositive();
  }

  @Test
  void complexFloodLeavesItsAdvertisersSimpleQueries() {
    startTasks(COMPLEX_FLOW, 50, 1_000);
    simulation.runFor(10);

    assertThat(getHeadroom(COMPLEX_FLOW).anyMs()).isNegative();
    assertThat(getHeadroom(1).largeMs()).isPositive();
    assertThat(getHeadroom(~2L).anyMs()).isPositive();
  }

  @Test
  void backlogOfManyFlowsShedsComplexQueriesFirst() {
    long advertiser = 100;
    while (getHeadroom(~2L).anyMs() >= 0) {
      startTask(advertiser++, 50);
      simulation.runFor(5);
    }
    assertThat(getHeadroom(2).anyMs()).isPositive();

    for (int index = 0; index < 50; index++) {
      startTask(advertiser++, 50);
    }
    simulation.runFor(5);

    assertThat(getHeadroom(2).anyMs()).isNegative();
  }

  @Test
  void tasksThatWaitWithoutWorkingAreABacklog() {
    for (int advertiser = 100; advertiser < 110; advertiser++) {
      startTask(advertiser, 0);
    }
    simulation.runFor(10);
    assertThat(getHeadroom(2).anyMs()).isPositive();

    simulation.runFor(2_000);

    assertThat(getHeadroom(2).anyMs()).isNegative();
  }

  @Test
  void floodThatCannotBePreemptedLeavesSlotsForOtherFlows() {
    for (int index = 0; index < 50; index++) {
      var _ = submitTask(1, false);
    }
    assertThat(admission.countTasks(QueryClass.SMALL, false)).isEqualTo(admission.getThreadCount());

    assertThat(submitTask(2, false)).isDone();
  }

  private Headroom getHeadroom(long flowKey) {
    return Headroom.compute(admission.getLoad(), 0, 0, flowKey, environment.settings());
  }

  private List<JobControl> startTasks(long flowKey, int taskCount, long costMs) {
    return Stream.generate(() -> startTask(flowKey, costMs)).limit(taskCount).toList();
  }

  private JobControl startTask(long flowKey, long costMs) {
    JobControl control = submitTask(flowKey, true).resultNow();
    var _ = control.admitWork(1_000_000 * costMs);
    return control;
  }

  /** Completes when a task starts, whose plan has 100 s of work before pruning. */
  private CompletableFuture<JobControl> submitTask(long flowKey, boolean preemptible) {
    CompletableFuture<JobControl> start = new CompletableFuture<>();
    SessionOptions options =
        new SessionOptions(
            1L,
            flowKey,
            null,
            Coverage.EMPTY,
            List.of(),
            false,
            SessionOptions.NO_COST_LIMIT,
            false,
            60_000,
            Striping.DISABLED,
            /* revocable= */ false);
    ShardTask<Boolean> task =
        new ShardTask<>(
            100_000_000,
            true,
            (_, control) -> {
              start.complete(control);
              return taskResult;
            },
            () -> {});
    var _ =
        new SessionAdmission(environment, admission, options, true, _ -> {})
            .runTask(
                false,
                preemptible,
                _ -> CompletableFuture.completedFuture(task),
                new Cancellation());
    return start;
  }
}
