package com.caravel.adrollup.benchmarks.fullsize.plan;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.caravel.adrollup.workload.EventGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * A plan on given machines from a given time. Every machine, and the summary, derives the same
 * events, queries and faults from it. All times are epoch milliseconds. Thread-safe.
 */
public final class Schedule {
  /** A fault with its machine and times. */
  public record TimedFault(int phaseIndex, Fault fault, Machine machine, long startMs, long endMs) {
    public String getDescription() {
      return switch (fault.kind()) {
        case SLOW -> "slow %s by %.0f".formatted(machine.name(), fault.factor());
        case LOSS -> "loss of %s%% on %s".formatted(fault.percent(), machine.name());
        case CUT -> "cut " + (fault.cutsSiteOff() ? machine.site() : machine.name());
        case PAUSE, KILL, RESTART, WIPE -> fault.kind().getLabel() + " " + machine.name();
      };
    }
  }

  private final Deployment deployment;
  private final Plan plan;
  private final Catalog catalog;
  private final long[] phaseStartsMs;
  private final List<EventStream> streams = new ArrayList<>();
  private final List<TimedFault> faults = new ArrayList<>();

  public Schedule(Deployment deployment, Plan plan, long startMs) {
    this.deployment = deployment;
    this.plan = plan;
    catalog = new Catalog(deployment.seed());
    phaseStartsMs = new long[plan.phases().size() + 1];
    phaseStartsMs[0] = startMs;
    for (int index = 0; index < plan.phases().size(); index++) {
      Phase phase = plan.phases().get(index);
      phaseStartsMs[index + 1] = phaseStartsMs[index] + toMillis(phase.seconds());
      phase.profiled().forEach(deployment::findMachine);
      addStreams(index);
      addFaults(index);
    }
    Plan.checkValue(!streams.isEmpty(), "The plan sends no events");
  }

  /** Reads the schedule of a directory that {@code prepare} has written. */
  public static Schedule readBundle(Path bundleDirectory, long startMs) throws IOException {
    return new Schedule(
        Json.MAPPER.readValue(
            bundleDirectory.resolve(Deployment.FILE_NAME).toFile(), Deployment.class),
        Plan.parseText(Files.readString(bundleDirectory.resolve(Plan.FILE_NAME))),
        startMs);
  }

  public static void sleepUntil(long timeMs) throws InterruptedException {
    for (long delayMs; (delayMs = timeMs - System.currentTimeMillis()) > 0; ) {
      Thread.sleep(delayMs);
    }
  }

  public Deployment getDeployment() {
    return deployment;
  }

  public Plan getPlan() {
    return plan;
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public int getPhaseCount() {
    return plan.phases().size();
  }

  public Phase getPhase(int phaseIndex) {
    return plan.phases().get(phaseIndex);
  }

  public long getStartMs() {
    return phaseStartsMs[0];
  }

  public long getPhaseStartMs(int phaseIndex) {
    return phaseStartsMs[phaseIndex];
  }

  public long getPhaseEndMs(int phaseIndex) {
    return phaseStartsMs[phaseIndex + 1];
  }

  public long getLoadEndMs() {
    return phaseStartsMs[getPhaseCount()];
  }

  /** Returns the time at which the nodes stop. */
  public long getEndMs() {
    return getLoadEndMs() + toMillis(plan.totalsSeconds());
  }

  public List<EventStream> getStreams() {
    return Collections.unmodifiableList(streams);
  }

  public List<TimedFault> getFaults() {
    return Collections.unmodifiableList(faults);
  }

  public long getEventCount() {
    return streams.stream().mapToLong(EventStream::getEventCount).sum();
  }

  /** Returns the earliest arrival time of an event. Late events have still earlier event times. */
  public long getHistoryStartMs() {
    return streams.stream()
        .mapToLong(stream -> stream.delivery().generator().getArrivalTimeMs(0))
        .min()
        .orElseThrow();
  }

  /**
   * Returns whether [fromMs, toMs] meets no fault of machine. A fault counts until the end of its
   * phase, since a node that was stopped needs time to return.
   */
  public boolean isHealthy(Machine machine, long fromMs, long toMs) {
    return faults.stream()
        .noneMatch(
            fault ->
                fault.machine().index() == machine.index()
                    && fault.startMs() <= toMs
                    && fromMs < getPhaseEndMs(fault.phaseIndex()));
  }

  /** Returns whether machine sends copies of some batches of stream. */
  public boolean isCopySender(Machine machine, EventStream stream) {
    Phase.Bulk bulk = getPhase(stream.phaseIndex()).bulk();
    String target = bulk == null ? null : bulk.copyTarget();
    return stream.isBulk() && target != null && findSiteMachine(target).equals(machine);
  }

  private void addStreams(int phaseIndex) {
    Phase phase = getPhase(phaseIndex);
    long startMs = getPhaseStartMs(phaseIndex);
    Phase.Bulk bulk = phase.bulk();
    if (bulk != null) {
      Optional.ofNullable(bulk.copyTarget()).ifPresent(this::findSiteMachine);
      addStream(
          phaseIndex,
          /* isBulk= */ true,
          new EventGenerator(
              catalog, bulk.events(), startMs - toMillis(bulk.hours() * 3_600), startMs),
          bulk.target() == null
              ? deployment.getSites()
              : List.of(findSiteMachine(bulk.target()).site()));
    }
    long liveCount = Math.round(phase.eventsPerSecond() * phase.seconds());
    if (liveCount > 0) {
      addStream(
          phaseIndex,
          /* isBulk= */ false,
          new EventGenerator(catalog, liveCount, startMs, getPhaseEndMs(phaseIndex)),
          deployment.getSites());
    }
  }

  private void addStream(
      int phaseIndex, boolean isBulk, EventGenerator generator, List<String> sites) {
    streams.add(
        new EventStream(
            streams.size(),
            phaseIndex,
            isBulk,
            getPhaseStartMs(phaseIndex),
            new DeliveryPlan(generator, isBulk ? plan.bulkBatchSize() : plan.liveBatchSize()),
            sites.stream().map(deployment::getMachinesOfSite).toList()));
  }

  /** In a small cluster, several targets can be one machine, which then gets the first fault. */
  private void addFaults(int phaseIndex) {
    for (Fault fault : getPhase(phaseIndex).faults()) {
      List<Machine> machines =
          fault.cutsSiteOff()
              ? List.of(findSiteMachine(fault.target()))
              : deployment.findMachines(fault.target());
      machines.forEach(machine -> addFault(phaseIndex, fault, machine));
    }
  }

  private void addFault(int phaseIndex, Fault fault, Machine machine) {
    long startMs = getPhaseStartMs(phaseIndex) + toMillis(fault.startSecond());
    if (faults.stream()
        .noneMatch(
            other ->
                other.phaseIndex() == phaseIndex
                    && other.machine().equals(machine)
                    && other.fault().kind() == fault.kind()
                    && other.startMs() == startMs)) {
      faults.add(
          new TimedFault(phaseIndex, fault, machine, startMs, startMs + toMillis(fault.seconds())));
    }
  }

  private Machine findSiteMachine(String target) {
    Machine machine = deployment.findMachine(target);
    Plan.checkValue(
        machine.getRole() == Machine.Role.SITE, "target=%s must be site:INDEX".formatted(target));
    return machine;
  }

  private static long toMillis(double seconds) {
    return Math.round(seconds * 1_000);
  }
}
