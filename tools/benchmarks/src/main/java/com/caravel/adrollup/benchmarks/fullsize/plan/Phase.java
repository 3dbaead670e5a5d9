package com.caravel.adrollup.benchmarks.fullsize.plan;

import com.caravel.adrollup.benchmarks.load.QuerySelection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An interval of the run with constant offered load.
 *
 * @param selection the part of the query mix that is sent
 * @param allowsPartial whether a {@code partial} answer is expected, and therefore not a miss
 * @param createsStatements whether the first client requests one statement after another
 * @param profiled the machines whose nodes are profiled, as {@code ROLE:INDEX}
 * @param limit the least time that the hardware could need, which the summary quotes
 */
public record Phase(
    String name,
    double seconds,
    double eventsPerSecond,
    double reportsPerSecond,
    QuerySelection selection,
    @Nullable Bulk bulk,
    List<Fault> faults,
    boolean allowsPartial,
    boolean createsStatements,
    List<String> profiled,
    String limit) {
  /**
   * Events of the {@code hours} before the phase, sent from its start at the highest rate.
   *
   * @param target a machine whose site receives all of them, or null for the usual distribution
   * @param copyTarget a machine that sends every hundredth batch to its own site too, or null
   */
  public record Bulk(
      long events, double hours, @Nullable String target, @Nullable String copyTarget) {
    public Bulk {
      Plan.checkValue(
          events > 0 && hours > 0,
          "events=%d and hours=%s must be positive".formatted(events, hours));
    }
  }

  public Phase {
    Plan.checkValue(name != null && seconds > 0, "A phase needs a name and positive seconds");
    Plan.checkValue(
        eventsPerSecond >= 0 && reportsPerSecond >= 0,
        "The rates of phase=%s must not be negative".formatted(name));
    selection = Objects.requireNonNullElse(selection, QuerySelection.MIX);
    faults = Objects.requireNonNullElse(faults, List.of());
    profiled = Objects.requireNonNullElse(profiled, List.of());
    limit = Objects.requireNonNullElse(limit, "");
    for (Fault fault : faults) {
      Plan.checkValue(
          fault.startSecond() + fault.seconds() <= seconds + 0.001,
          "The fault of target=%s outlasts phase=%s".formatted(fault.target(), name));
    }
  }

  Phase scaleLoad(double eventScale, double reportScale, double timeScale) {
    boolean isUnchanged = eventScale == 1 && reportScale == 1 && timeScale == 1;
    return new Phase(
        name,
        seconds * timeScale,
        eventsPerSecond * eventScale,
        reportsPerSecond * reportScale,
        selection,
        bulk == null
            ? null
            : new Bulk(
                (long) Math.ceil(bulk.events() * eventScale * timeScale),
                bulk.hours(),
                bulk.target(),
                bulk.copyTarget()),
        faults.stream().map(fault -> fault.scaleTime(timeScale)).toList(),
        allowsPartial,
        createsStatements,
        profiled,
        isUnchanged ? limit : "");
  }
}
