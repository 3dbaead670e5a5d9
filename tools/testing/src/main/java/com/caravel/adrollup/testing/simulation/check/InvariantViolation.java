package com.caravel.adrollup.testing.simulation.check;

/** The system broke one of its promises. */
public final class InvariantViolation extends AssertionError {
  private static final long serialVersionUID = 1L;

  /** The properties that a run checks; docs/simulation.md defines them. */
  public enum Invariant {
    TWO_COPIES,
    INVENTORY_QUORUM,
    DURABILITY,
    RELEASE,
    REPLICA_CONTENTS,
    WATERMARK,
    ANSWER,
    REFUSAL,
    SITE_LOSS,
    BILLING,
    CONVERGENCE
  }

  public InvariantViolation(Invariant invariant, String detail) {
    super(invariant + ": " + detail);
  }
}
