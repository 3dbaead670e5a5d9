package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.serving.placement.TableKey;
import java.time.LocalDate;

/**
 * Identifies the bytes of a table on every node.
 *
 * @param version a hash of the digests of its rows
 * @param buildId a random number, because two builds of the same rows can differ
 */
public record TableId(TableKey key, long version, long buildId) {
  /**
   * Returns a name such as {@code 2027-01-05_bucket17_0of1_VERSION_BUILD}, with any cutoff or
   * number of days after the date.
   */
  String toFileName() {
    return "%s%s_%s_%dof%d_%016x_%016x"
        .formatted(
            LocalDate.ofEpochDay(key.dayStartMs() / TableKey.DAY_MS),
            key.isMultiDay()
                ? "_%ddays".formatted(key.dayCount())
                : key.saved().isSealed() ? "" : "_before" + key.saved().toMs(),
            key.slot().toFamilyName() + (key.slot().isSummary() ? "-summary" : ""),
            key.slot().partitionIndex(),
            key.slot().partitionCount(),
            version,
            buildId);
  }
}
