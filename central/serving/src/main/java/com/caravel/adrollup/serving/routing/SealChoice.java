package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.store.RowDigest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the targets that must count a day's previous seal instead of their present one, so that all
 * digests add up to a table's. Shards seal a day again at different times, so a table can stand for
 * any mix.
 */
final class SealChoice {
  /** Both halves of this many targets have 4,096 subsets. */
  private static final int MAX_UNDECIDED_COUNT = 24;

  /** A target's digests, each of which is null if it cannot confirm that seal. */
  record Seals(@Nullable RowDigest present, @Nullable RowDigest previous) {}

  private SealChoice() {}

  /** Returns the indexes of those targets, unless no choice adds up to {@code expected}. */
  static Optional<BitSet> findRevertedTargets(List<Seals> targets, RowDigest expected) {
    BitSet reverted = new BitSet();
    RowDigest missing = expected;
    List<Integer> undecided = new ArrayList<>();
    List<RowDigest> differences = new ArrayList<>();
    for (int index = 0; index < targets.size(); index++) {
      RowDigest present = targets.get(index).present();
      RowDigest previous = targets.get(index).previous();
      if (present == null && previous == null) {
        return Optional.empty();
      }
      reverted.set(index, present == null);
      missing = subtractDigest(missing, Objects.requireNonNullElse(present, previous));
      if (present != null && previous != null && !present.equals(previous)) {
        undecided.add(index);
        differences.add(subtractDigest(previous, present));
      }
    }
    if (missing.equals(RowDigest.EMPTY)) {
      return Optional.of(reverted);
    }
    return findSubset(differences, missing)
        .map(
            subset -> {
              subset.stream().map(undecided::get).forEach(reverted::set);
              return reverted;
            });
  }

  /** Returns the indexes of the {@code terms} that add up to {@code sum}. */
  private static Optional<BitSet> findSubset(List<RowDigest> terms, RowDigest sum) {
    BitSet subset = new BitSet();
    if (terms.stream().reduce(RowDigest.EMPTY, RowDigest::plus).equals(sum)) {
      subset.set(0, terms.size());
      return Optional.of(subset);
    }
    if (terms.size() > MAX_UNDECIDED_COUNT) {
      return Optional.empty();
    }
    int lowCount = terms.size() / 2;
    List<RowDigest> lowSums = listSubsetSums(terms.subList(0, lowCount));
    List<RowDigest> highSums = listSubsetSums(terms.subList(lowCount, terms.size()));
    Map<RowDigest, Integer> masksByLowSum = new HashMap<>();
    for (int mask = 0; mask < lowSums.size(); mask++) {
      masksByLowSum.put(lowSums.get(mask), mask);
    }
    for (int mask = 0; mask < highSums.size(); mask++) {
      Integer lowMask = masksByLowSum.get(subtractDigest(sum, highSums.get(mask)));
      if (lowMask != null) {
        return Optional.of(BitSet.valueOf(new long[] {((long) mask << lowCount) | lowMask}));
      }
    }
    return Optional.empty();
  }

  /** Returns the sum of each subset, at the index that has a bit for each of its terms. */
  private static List<RowDigest> listSubsetSums(List<RowDigest> terms) {
    List<RowDigest> sums = new ArrayList<>(List.of(RowDigest.EMPTY));
    for (RowDigest term : terms) {
      for (int index = 0, count = sums.size(); index < count; index++) {
        sums.add(sums.get(index).plus(term));
      }
    }
    return sums;
  }

  private static RowDigest subtractDigest(RowDigest whole, RowDigest part) {
    return new RowDigest(whole.rowCount() - part.rowCount(), whole.digest() - part.digest());
  }
}
