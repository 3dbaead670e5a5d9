package com.caravel.adrollup.model.topology;

import com.caravel.adrollup.model.settings.RetentionState;
import com.caravel.adrollup.model.settings.Settings;
import java.util.ArrayList;
import java.util.List;

/**
 * The versions with which the central nodes end a purge or an expiry by themselves. None of them
 * deletes anything.
 */
public final class AutomaticSuccessors {
  private AutomaticSuccessors() {}

  /** Returns the consecutive, unsigned versions after which no deletion is unfinished. */
  public static List<Topology> listSuccessors(Topology topology) {
    List<Topology> successors = new ArrayList<>();
    for (Topology last = topology; ; last = successors.getLast()) {
      Settings settings =
          RetentionState.applyTransition(last.settings(), RetentionState::advanceAutomatically);
      if (settings.equals(last.settings())) {
        return successors;
      }
      successors.add(last.withSettings(settings).withSignature(""));
    }
  }
}
