package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;

/**
 * A goal for the topology, reached in one or more versions. The next step is a function of the
 * observed cluster alone, so a change can be interrupted and repeated at any point. A caller that
 * loses the race for a version observes and plans again.
 */
@FunctionalInterface
public interface TopologyChange {
  /**
   * Returns the next step.
   *
   * @throws ServiceException if the goal is invalid, or conflicts with another change
   */
  Step planStep(ClusterObservation observation);
}
