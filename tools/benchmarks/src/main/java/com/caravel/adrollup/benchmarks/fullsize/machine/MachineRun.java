package com.caravel.adrollup.benchmarks.fullsize.machine;

import com.caravel.adrollup.benchmarks.fullsize.plan.EventStream;
import com.caravel.adrollup.benchmarks.fullsize.plan.Machine;
import com.caravel.adrollup.benchmarks.fullsize.plan.Schedule;
import com.caravel.adrollup.benchmarks.fullsize.result.Entry;
import com.caravel.adrollup.benchmarks.fullsize.result.ResultWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;

/**
 * Everything that one machine does, from the start of its node to its last result.
 *
 * @param keepsNode whether the node continues after the run. The first client then waits longer for
 *     the final totals.
 */
public record MachineRun(
    Bundle bundle,
    Schedule schedule,
    Machine machine,
    Path workDirectory,
    Path outputDirectory,
    boolean keepsNode) {
  private static final long TOTALS_MARGIN_MS = 5_000;
  private static final long EXTENDED_TOTALS_MS = 300_000;

  /** Returns at the schedule's end, and then throws the first failure of a task. */
  public void execute() throws IOException, InterruptedException, ExecutionException {
    Path directory = workDirectory.toAbsolutePath().resolve(machine.name());
    if (Files.exists(directory)) {
      throw new IOException("directory=%s exists; a run needs an empty node".formatted(directory));
    }
    Files.createDirectories(directory);
    try (ResultWriter results = new ResultWriter(outputDirectory, machine.name());
        TaskGroup tasks = new TaskGroup(machine.name());
        TaskGroup monitors = new TaskGroup(machine.name() + "-monitor")) {
      results.writeEntry(
          new Entry.Header(
              machine.index(),
              schedule.getStartMs(),
              Runtime.getRuntime().availableProcessors(),
              schedule.getDeployment(),
              schedule.getPlan()));
      results.flush();
      MachineContext context =
          new MachineContext(schedule, machine, new NodeClient(bundle), results);
      if (machine.getRole() == Machine.Role.CLIENT) {
        monitors.startTask(new Sampler(context, null, directory)::writeSamples);
        runClient(context, tasks, monitors);
      } else {
        runNode(context, directory, tasks, monitors);
      }
      results.writeEnd();
    }
  }

  private void runClient(MachineContext context, TaskGroup tasks, TaskGroup monitors)
      throws InterruptedException, ExecutionException {
    for (int phaseIndex = 0; phaseIndex < schedule.getPhaseCount(); phaseIndex++) {
      if (schedule.getPhase(phaseIndex).reportsPerSecond() > 0) {
        tasks.startTask(new ReportSender(context, phaseIndex)::sendReports);
      }
    }
    if (schedule.getDeployment().getMachines(Machine.Role.CLIENT).getFirst().equals(machine)) {
      tasks.startTask(new TimeZoneUploader(context)::uploadTimeZones);
      monitors.startTask(new Probes(context)::pollProbes);
      monitors.startTask(new StatementSender(context)::sendStatements);
      long deadlineMs = schedule.getEndMs() + (keepsNode ? EXTENDED_TOTALS_MS : -TOTALS_MARGIN_MS);
      tasks.startTask(() -> new FinalTotals(context).writeTotals(deadlineMs));
    }
    tasks.waitForTasks();
  }

  private void runNode(MachineContext context, Path directory, TaskGroup tasks, TaskGroup monitors)
      throws IOException, InterruptedException, ExecutionException {
    boolean isSite = machine.getRole() == Machine.Role.SITE;
    try (NodeProcess node = new NodeProcess(context, bundle, directory);
        ProgressExchange exchange = isSite ? new ProgressExchange(context) : null) {
      Runtime.getRuntime().addShutdownHook(new Thread(node::close));
      node.start();
      monitors.startTask(new Sampler(context, node, directory)::writeSamples);
      startNodeTasks(context, node, tasks);
      if (exchange != null) {
        monitors.startTask(new Probes(context)::sendProbes);
        for (EventStream stream : schedule.getStreams()) {
          if (stream.sites().contains(context.getSiteMembers())) {
            tasks.startTask(new StreamSender(context, stream, exchange)::sendStream);
          }
          if (schedule.isCopySender(machine, stream)) {
            tasks.startTask(new CopySender(context, stream)::sendCopies);
          }
        }
      }
      tasks.startTask(() -> Schedule.sleepUntil(schedule.getEndMs()));
      tasks.waitForTasks();
      if (keepsNode) {
        node.detachProcess();
      }
    }
  }

  private void startNodeTasks(MachineContext context, NodeProcess node, TaskGroup tasks) {
    for (Schedule.TimedFault fault : schedule.getFaults()) {
      if (fault.machine().equals(machine) && !fault.fault().kind().isNetworkFault()) {
        tasks.startTask(() -> new FaultRunner(node, context.results()).applyFault(fault));
      }
    }
    Diagnostics diagnostics = new Diagnostics(context, node, bundle);
    tasks.startTask(diagnostics::writeWarnings);
    IntStream.range(0, schedule.getPhaseCount())
        .filter(
            phaseIndex ->
                schedule.getPhase(phaseIndex).profiled().stream()
                    .map(schedule.getDeployment()::findMachine)
                    .anyMatch(machine::equals))
        .forEach(phaseIndex -> tasks.startTask(() -> diagnostics.writeProfile(phaseIndex)));
  }
}
