package com.caravel.adrollup.cli.query;

import com.caravel.adrollup.client.report.AsyncReport;
import java.io.PrintWriter;

/** Prints a line whenever an asynchronous report changes its state, or advances by a tenth. */
public final class ProgressPrinter implements AsyncReport.ProgressListener {
  private final String reportId;
  private final PrintWriter output;
  private String lastLine = "";

  public ProgressPrinter(AsyncReport report, PrintWriter output) {
    this.reportId = report.getId();
    this.output = output;
  }

  @Override
  public void acceptProgress(String state, double progress) {
    String line = "report %s: %s, %d%%".formatted(reportId, state, 10 * (int) (progress * 10));
    if (!line.equals(lastLine)) {
      output.println(line);
      lastLine = line;
    }
  }
}
