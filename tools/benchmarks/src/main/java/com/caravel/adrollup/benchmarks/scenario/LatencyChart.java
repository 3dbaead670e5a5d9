package com.caravel.adrollup.benchmarks.scenario;

import com.caravel.adrollup.benchmarks.load.TimeWindow;
import com.caravel.adrollup.benchmarks.load.Timing;
import java.util.List;
import java.util.Map;

/** Draws each series' maximum over time as a line of text, on a logarithmic scale. */
final class LatencyChart {
  static final String LEGEND =
      "Maximum over time, in ms: _ <10  . <32  : <100  - <316  = <1,000  + <3,162  * <10,000  # more";

  private static final String LEVELS = "_.:-=+*#";
  private static final int COLUMN_COUNT = 80;

  private LatencyChart() {}

  static String drawChart(Map<String, List<Timing>> timingsBySeries, TimeWindow window) {
    long columnMs = Math.ceilDiv(window.endMs() - window.startMs(), COLUMN_COUNT);
    StringBuilder chart = new StringBuilder();
    timingsBySeries.forEach(
        (series, timings) -> {
          double[] maxima = new double[COLUMN_COUNT];
          for (Timing timing : window.selectSamples(timings, sample -> sample)) {
            int column = (int) ((timing.startMs() - window.startMs()) / columnMs);
            maxima[column] = Math.max(maxima[column], timing.latencyMs());
          }
          chart.append("%18s |".formatted(series));
          for (double maximum : maxima) {
            chart.append(
                maximum == 0
                    ? ' '
                    : LEVELS.charAt(
                        Math.clamp((long) (2 * Math.log10(maximum)) - 1, 0, LEVELS.length() - 1)));
          }
          chart.append("| %d s%n".formatted(columnMs * COLUMN_COUNT / 1000));
        });
    return chart.toString();
  }
}
