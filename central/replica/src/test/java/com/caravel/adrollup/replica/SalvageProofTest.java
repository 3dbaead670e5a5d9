package com.caravel.adrollup.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.store.DaySalvage.Loss;
import com.caravel.adrollup.store.DaySalvage.Report;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.RowDigest;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SalvageProofTest {
  private static final StreamId STREAM = new StreamId("east", "east-1", 1);
  private static final int SIZE = 4;

  /** A batch may have a row of any advertiser at any time, so each must be readable somewhere. */
  @Test
  void provesExactlyTheBatchesThatNoLossCanHaveDestroyed() {
    SplittableRandom random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 1_000; iteration++) {
      List<Report> reports = Stream.generate(() -> drawReport(random)).limit(3).toList();

      Coverage proven = SalvageProof.proveCoverage(reports, RowDigest.EMPTY);

      for (long offset : LongStream.range(0, SIZE).toArray()) {
        List<Report> holders =
            reports.stream().filter(report -> report.coverage().contains(STREAM, offset)).toList();
        boolean expected =
            LongStream.range(0, 2 * SIZE)
                .mapToObj(cell -> new Loss(cell % 2, cell / 2, cell / 2 + 1))
                .allMatch(
                    row ->
                        holders.stream()
                            .anyMatch(
                                report -> report.losses().stream().noneMatch(row::overlapsLoss)));
        assertThat(proven.contains(STREAM, offset)).as("%s", reports).isEqualTo(expected);
      }
    }
  }

  private static Report drawReport(SplittableRandom random) {
    int start = random.nextInt(SIZE);
    List<Loss> losses =
        random
            .longs(random.nextInt(3), 0, SIZE)
            .mapToObj(
                fromMs ->
                    new Loss(
                        random.nextBoolean() ? null : random.nextLong(2),
                        fromMs,
                        random.nextLong(fromMs, SIZE) + 1))
            .toList();
    return new Report(
        Coverage.of(STREAM, start, random.nextLong(start, SIZE) + 1),
        Retention.KEEP_ALL,
        null,
        losses);
  }
}
