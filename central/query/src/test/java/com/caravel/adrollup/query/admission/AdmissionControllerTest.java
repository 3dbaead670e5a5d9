package com.caravel.adrollup.query.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.JobControl;
import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
  private final Simulation simulation = new Simulation(1);
  private final NodeEnvironment environment = simulation.getMachine("central-1").start();
  private final AdmissionController admission = new AdmissionController(environment);
  private final List<SessionAdmission> sessions = new ArrayList<>();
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

  @Test
  void overdueSmallTaskRegainsTheNormalPriorityOnlyUnderOverload() {
    JobControl task = startTask();
    addTasks(1, 8);
    assertThat(task.getPriority()).isEqualTo(Priority.LOW);
    simulation.runFor(400);
    assertThat(task.getPriority()).isEqualTo(Priority.LOW);

    admission.recordOverload();

    assertThat(task.getPriority()).isEqualTo(Priority.NORMAL);
  }

  @Test
  void overdueTasksTakeUpToHalfOfTheSlotsUnderOverload() {
    int threadCount = environment.loop().getParallelism(WorkerPool.QUERY);
    AdmissionQueue queue = admission.getQueue(QueryClass.SMALL);
    for (int index = 1; index < threadCount; index++) {
      addTasks(100 + index, 1);
    }
    addTasks(1, 4 * threadCount);
    assertThat(queue.getRunningCount()).isEqualTo(threadCount);

    simulation.runFor(400);
    admission.recordOverload();
    addTasks(1, 1);

    assertThat(queue.getRunningCount()).isEqualTo(2 * threadCount - 1).isGreaterThan(threadCount);
  }

  @Test
  void largeBacklogLeavesItsAdvertisersSmallTasksAtNormalPriority() {
    List<JobControl> largeTasks = new ArrayList<>();
    while (largeTasks.size() < 8) {
      largeTasks.add(startTask());
      var _ = largeTasks.getLast().admitWork(500_000_000);
      simulation.runFor(10);
    }

    assertThat(largeTasks).extracting(JobControl::getPriority).containsOnly(Priority.LOW);
    assertThat(startTask().getPriority()).isEqualTo(Priority.NORMAL);
  }

  @Test
  void largeQueriesAreABacklogBetweenTheirRounds() {
    while (sessions.size() < 3) {
      assertThat(admission.selectPriority(1)).isEqualTo(Priority.NORMAL);
      var _ = startTask().admitWork(500_000_000);
      simulation.runFor(10);
    }
    taskResult.complete(true);
    simulation.runFor(5_000);
    assertThat(admission.selectPriority(1)).isEqualTo(Priority.LOW);

    sessions.getFirst().close();
    assertThat(admission.selectPriority(1)).isEqualTo(Priority.NORMAL);
  }

  @Test
  void openComplexQueriesAreABacklogWithoutAnyTask() {
    long flowKey = FlowKeys.getFlowKey(ReportQuery.builder(0, 1).advertiser(1L).build());
    taskResult.complete(true);
    while (sessions.size() < 8) {
      assertThat(admission.selectPriority(flowKey)).isEqualTo(Priority.NORMAL);
      var _ = startTask(flowKey);
      simulation.runFor(10);
    }

    assertThat(admission.selectPriority(flowKey)).isEqualTo(Priority.LOW);
    assertThat(admission.selectPriority(1)).isEqualTo(Priority.NORMAL);
    sessions.getFirst().close();
    assertThat(admission.selectPriority(flowKey)).isEqualTo(Priority.NORMAL);
  }

  @Test
  void complexFloodTakesNoSlotOfSimpleFlows() {
    int threadCount = environment.loop().getParallelism(WorkerPool.QUERY);
    addTasks(FlowKeys.getFlowKey(ReportQuery.builder(0, 1).advertiser(1L).build()), 50);
    addTasks(1, 50);

    assertThat(admission.getQueue(QueryClass.SMALL).getRunningCount()).isEqualTo(2 * threadCount);
  }

  @Test
  void attainedServiceMovesATaskToSpareCapacity() {
    JobControl task = startTask();
    List<String> states = new ArrayList<>();
    for (int pass = 0; pass < 100; pass++) {
      simulation.await(task.admitWork(90_000_000));
      task.recordWork(90_000_000);
      for (QueryClass queryClass : QueryClass.values()) {
        if (admission.getQueue(queryClass).getRunningCount() > 0) {
          states.add(queryClass + " " + task.getPriority());
        }
      }
    }

    assertThat(states).hasSize(100);
    assertThat(states.stream().distinct())
        .containsExactly("small NORMAL", "large NORMAL", "spare LOW");
    taskResult.complete(true);
    assertThat(admission.getQueue(QueryClass.SPARE).getRunningCount()).isZero();
  }

  @Test
  void measuredThreadTimeMovesAnUnderestimatedTaskToSpareCapacity() {
    long spareCostMs = admission.getSpareCostMicros() / 1_000;
    JobControl task = startTask();
    simulation.await(task.admitWork(1_000_000 * spareCostMs / 4));
    assertThat(task.getPriority()).isEqualTo(Priority.NORMAL);

    // The first tenth takes as long as all of it should, as if it waited for the disk.
    task.runTask(
        () -> {
          simulation.runFor(spareCostMs / 4);
          task.recordWork(1_000_000 * spareCostMs / 40);
        });
    simulation.runFor(10);

    assertThat(task.getPriority()).isEqualTo(Priority.LOW);
    assertThat(admission.getQueue(QueryClass.LARGE).getRunningCount()).isZero();
    assertThat(admission.getQueue(QueryClass.SPARE).getRunningCount()).isOne();
  }

  /** Starts a task of advertiser 1 whose plan has 100 s of work before pruning. */
  private JobControl startTask() {
    return startTask(1);
  }

  private JobControl startTask(long flowKey) {
    List<JobControl> controls = new ArrayList<>();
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
            Striping.DISABLED);
    ShardTask<Boolean> task =
        new ShardTask<>(
            100_000_000,
            true,
            (_, control) -> {
              controls.add(control);
              return taskResult;
            },
            () -> {});
    sessions.add(new SessionAdmission(environment, admission, options, _ -> {}));
    var _ = sessions.getLast().runTask(false, task, new Cancellation());
    return controls.getFirst();
  }

  private void addTasks(long advertiser, int taskCount) {
    for (int index = 0; index < taskCount; index++) {
      var _ =
          admission
              .enqueueTask(QueryClass.SMALL, new TaskRequest(advertiser, 50_000, 0))
              .runTask(() -> taskResult);
    }
  }
}
