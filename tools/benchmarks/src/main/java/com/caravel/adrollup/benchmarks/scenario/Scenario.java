package com.caravel.adrollup.benchmarks.scenario;

import com.caravel.adrollup.benchmarks.load.TimeWindow;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** A fault or overload that starts and ends with a healthy cluster at peak load. */
interface Scenario {
  /** Returns the settings that this scenario needs on the cluster. */
  default Map<String, String> getSettings() {
    return Map.of();
  }

  /** Runs the scenario. The result describes it, once the drivers have been drained. */
  Supplier<String> execute(ScenarioLoad load, TimeWindow baseline)
      throws IOException, InterruptedException, TimeoutException;
}
