package com.caravel.adrollup.benchmarks.fullsize.plan;

import java.util.Locale;

/**
 * A fault that starts {@code startSecond} after its phase and lasts for {@code seconds}.
 *
 * @param target {@code ROLE:INDEX} or {@code zone:NAME}; see {@link Deployment#findMachines}
 * @param factor how many times slower a {@code slow} node runs
 * @param sliceMs for how long a {@code slow} node runs between two stops; 5 by default
 * @param percent the share of its outgoing packets that a machine with {@code loss} drops
 */
public record Fault(
    Kind kind,
    String target,
    double startSecond,
    double seconds,
    double factor,
    double sliceMs,
    double percent) {
  private static final double DEFAULT_SLICE_MS = 5;

  /** The target's own command applies the first five kinds, and the operator the others. */
  public enum Kind {
    /** Short cycles of SIGSTOP and SIGCONT. */
    SLOW,
    PAUSE,
    /** SIGKILL, and a start at the fault's end. */
    KILL,
    /** SIGTERM, and a start once the node has exited and the fault has ended. */
    RESTART,
    /** SIGKILL, and a start with an empty data directory at the fault's end. */
    WIPE,
    LOSS,
    /** Cuts the link between the target's site and the central nodes, or all links of a zone. */
    CUT;

    public boolean isNetworkFault() {
      return this == LOSS || this == CUT;
    }

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Fault {
    Plan.checkValue(kind != null && target != null, "A fault needs a kind and a target");
    Plan.checkValue(
        startSecond >= 0 && seconds >= 0,
        "start_second=%s and seconds=%s must not be negative".formatted(startSecond, seconds));
    Plan.checkValue(
        kind != Kind.SLOW || factor >= 1,
        "factor=%s of target=%s must be at least 1".formatted(factor, target));
    sliceMs = sliceMs > 0 ? sliceMs : DEFAULT_SLICE_MS;
  }

  /** Returns whether this cuts a site off, which leaves each machine healthy. */
  public boolean cutsSiteOff() {
    return kind == Kind.CUT && !target.startsWith(Deployment.ZONE_PREFIX);
  }

  Fault scaleTime(double scale) {
    return new Fault(kind, target, startSecond * scale, seconds * scale, factor, sliceMs, percent);
  }
}
