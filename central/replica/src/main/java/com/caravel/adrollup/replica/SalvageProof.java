package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.store.DaySalvage.Loss;
import com.caravel.adrollup.store.DaySalvage.Report;
import com.caravel.adrollup.store.RowDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Derives the coverage of a day that unites the readable rows of several replicas. */
final class SalvageProof {
  private SalvageProof() {}

  /**
   * Returns batches all of whose rows in the day are in the union.
   *
   * @param unionDigest the digest of the rows that reports describe, once they are united
   */
  static Coverage proveCoverage(List<Report> reports, RowDigest unionDigest) {
    Coverage proven = Coverage.EMPTY;
    for (Report report : reports) {
      List<Report> others = new ArrayList<>(reports);
      others.remove(report);
      proven =
          proven.union(
              unionDigest.equals(report.digest())
                  ? report.coverage()
                  : selectComplete(report, others, List.of()));
    }
    return proven;
  }

  /**
   * Returns the batches of report whose rows within all of bounds are in the union: wherever report
   * has lost rows, one of others must have the batch, and be complete there by the same rule.
   */
  private static Coverage selectComplete(Report report, List<Report> others, List<Loss> bounds) {
    Coverage complete = report.coverage();
    for (Loss loss : report.losses()) {
      if (bounds.stream().allMatch(loss::overlapsLoss)) {
        List<Loss> narrowerBounds = Stream.concat(bounds.stream(), Stream.of(loss)).toList();
        Coverage supplied = Coverage.EMPTY;
        for (Report other : others) {
          List<Report> remaining = new ArrayList<>(others);
          remaining.remove(other);
          supplied = supplied.union(selectComplete(other, remaining, narrowerBounds));
        }
        complete = complete.intersection(supplied);
      }
    }
    return complete;
  }
}
