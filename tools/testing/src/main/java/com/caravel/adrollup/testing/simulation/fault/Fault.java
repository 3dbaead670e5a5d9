package com.caravel.adrollup.testing.simulation.fault;

import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;

/** A failure or operation that a run applies at random times. */
public interface Fault {
  /** Applies the fault to target or its surroundings, and schedules its end through injector. */
  void inject(FaultInjector injector, SimulatedNode target);
}
