package com.caravel.adrollup.store.version;

import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.segment.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The partitions that a day's seal has absorbed when it was sealed again. They are the signed
 * difference between the two seals, with which the serving tables of the previous one stay usable.
 * No manifest names them, so a restart loses them, which costs only time. Thread-safe.
 */
public final class ReplacedSeal {
  /**
   * A difference above this share of the previous seal, as a divisor, saves a report too little.
   */
  private static final int MAX_SHARE_DIVISOR = 8;

  private final long dayStartMs;
  private final RowDigest previousDigest;
  private final RowDigest digest;
  private final Version difference;
  private volatile boolean isExpired;

  private ReplacedSeal(
      long dayStartMs, RowDigest previousDigest, RowDigest digest, Version difference) {
    this.dayStartMs = dayStartMs;
    this.previousDigest = previousDigest;
    this.digest = digest;
    this.difference = difference;
  }

  /**
   * Returns those of {@code previous} that still apply to {@code next}, and any that the step
   * between them creates. The caller gets a reference to each.
   *
   * @param changesHistory false if both have the same sealed partitions
   */
  static List<ReplacedSeal> listSuccessors(Version previous, Version next, boolean changesHistory) {
    List<ReplacedSeal> seals = new ArrayList<>();
    if (!getPurgedAdvertisers(previous).equals(getPurgedAdvertisers(next))) {
      return seals;
    }
    for (ReplacedSeal seal : previous.getReplacedSeals()) {
      if (!seal.isExpired && computeDigest(listSealed(next, seal.dayStartMs)).equals(seal.digest)) {
        seal.difference.retain();
        seals.add(seal);
      }
    }
    if (changesHistory) {
      next.getDays(Long.MIN_VALUE, Long.MAX_VALUE)
          .keySet()
          .forEach(day -> findReseal(previous, next, day).ifPresent(seals::add));
    }
    return seals;
  }

  public long getDayStartMs() {
    return dayStartMs;
  }

  public RowDigest getPreviousDigest() {
    return previousDigest;
  }

  /**
   * Returns a version of the absorbed partitions alone, which is valid while one that has this is.
   */
  public Version getDifference() {
    return difference;
  }

  /** Makes the next version drop it. */
  public void expire() {
    isExpired = true;
  }

  private static Optional<ReplacedSeal> findReseal(
      Version previous, Version next, long dayStartMs) {
    List<Partition> absorbed = new ArrayList<>(previous.getDay(dayStartMs));
    absorbed.removeIf(
        partition -> partition.isHistory() || next.getDay(dayStartMs).contains(partition));
    List<Partition> previousSeal = listSealed(previous, dayStartMs);
    if (absorbed.isEmpty()
        || Partition.countRows(absorbed) > Partition.countRows(previousSeal) / MAX_SHARE_DIVISOR) {
      return Optional.empty();
    }
    RowDigest previousDigest = computeDigest(previousSeal);
    RowDigest digest = computeDigest(listSealed(next, dayStartMs));
    if (!previousDigest.plus(computeDigest(absorbed)).equals(digest)) {
      return Optional.empty();
    }
    List<DictionaryFile> dictionaries =
        previous.getContents().dictionaries().stream()
            .filter(
                file ->
                    absorbed.stream()
                        .anyMatch(partition -> partition.getDictionary() == file.dictionary()))
            .toList();
    return Optional.of(
        new ReplacedSeal(
            dayStartMs,
            previousDigest,
            digest,
            new Version(new Contents(Progress.EMPTY, dictionaries, absorbed))));
  }

  private static List<Partition> listSealed(Version version, long dayStartMs) {
    return version.getDay(dayStartMs).stream().filter(Partition::isCompleteSeal).toList();
  }

  private static RowDigest computeDigest(List<Partition> partitions) {
    return Segment.computeRowDigest(Partition.listSegments(partitions));
  }

  private static Set<Long> getPurgedAdvertisers(Version version) {
    return version.getContents().progress().retention().purgedAdvertisers();
  }
}
