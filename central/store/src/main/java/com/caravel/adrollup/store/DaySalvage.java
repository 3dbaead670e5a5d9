package com.caravel.adrollup.store;

import com.caravel.adrollup.model.coverage.Coverage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Exports, in no order, the bodies of one UTC day that can still be read from its files. Folding
 * the bodies of several replicas into an empty store unites them. One worker at a time may use it.
 */
public interface DaySalvage extends RowExport, AutoCloseable {
  /** Bounds unreadable rows: those of advertiser, or of any if it is null, in [fromMs, toMs). */
  record Loss(@Nullable Long advertiser, long fromMs, long toMs) {
    public boolean overlapsLoss(Loss other) {
      return fromMs < other.toMs
          && other.fromMs < toMs
          && (advertiser == null
              || other.advertiser == null
              || advertiser.equals(other.advertiser));
    }
  }

  /**
   * The exported bodies are all that the day has of coverage, apart from losses.
   *
   * @param digest that of the day before any damage; null if it is unknown
   */
  record Report(
      Coverage coverage, Retention retention, @Nullable RowDigest digest, List<Loss> losses) {}

  /** Returns the report, which is complete after the last row. */
  Report getReport();

  @Override
  void close();
}
