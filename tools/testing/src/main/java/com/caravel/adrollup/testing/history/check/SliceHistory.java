package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.record.Block;
import com.caravel.adrollup.testing.history.record.Variant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Every attempt to send one slice of a block. */
final class SliceHistory {
  /** One request. The client sees an acknowledgement no earlier than the site gives it. */
  static final class Attempt {
    final String site;
    final long sentTimeMs;
    final int eventCount;
    long acknowledgedTimeMs = Long.MAX_VALUE;

    Attempt(String site, long sentTimeMs, int eventCount) {
      this.site = site;
      this.sentTimeMs = sentTimeMs;
      this.eventCount = eventCount;
    }
  }

  /**
   * What an answer may show for each event of the slice, independently of the other events.
   *
   * @param variants the bodies with which the event may be counted; never {@link Variant#VOID}
   * @param mayBeAbsent whether the event may be uncounted
   */
  record Outcomes(Set<Variant> variants, boolean mayBeAbsent) {}

  private record Copy(Variant variant, Attempt attempt) {}

  final Block block;
  final int index;
  private final List<Copy> copies = new ArrayList<>(1);
  private @Nullable Sums originalSums;

  SliceHistory(Block block, int index) {
    this.block = block;
    this.index = index;
  }

  void addCopy(Variant variant, Attempt attempt) {
    copies.add(new Copy(variant, attempt));
  }

  /** Returns the outcomes for an answer that has watermarks and arrived at answerTimeMs. */
  Outcomes getOutcomes(Map<String, Long> watermarks, long answerTimeMs) {
    int requiredRank = -1;
    for (Copy copy : copies) {
      if (copy.attempt.acknowledgedTimeMs < watermarks.getOrDefault(copy.attempt.site, 0L)) {
        requiredRank = Math.max(requiredRank, copy.variant.getRank());
      }
    }
    Set<Variant> variants = EnumSet.noneOf(Variant.class);
    for (Copy copy : copies) {
      if (copy.attempt.sentTimeMs <= answerTimeMs && copy.variant.getRank() >= requiredRank) {
        variants.add(copy.variant);
      }
    }
    boolean mayBeVoid = variants.remove(Variant.VOID);
    return new Outcomes(variants, mayBeVoid || requiredRank < 0);
  }

  /** Returns the request that sent this slice, or null unless there is exactly one. */
  @Nullable Attempt findOnlyAttempt() {
    return copies.size() == 1 ? copies.getFirst().attempt : null;
  }

  /** Returns the body that counts once every copy is saved; VOID if none does. */
  Variant getWinner() {
    return copies.isEmpty()
        ? Variant.VOID
        : Collections.max(copies.stream().map(Copy::variant).toList());
  }

  /** Returns the variants that were sent but never acknowledged. */
  Set<Variant> findUnacknowledgedVariants() {
    Set<Variant> variants = EnumSet.noneOf(Variant.class);
    copies.forEach(copy -> variants.add(copy.variant));
    copies.stream()
        .filter(copy -> copy.attempt.acknowledgedTimeMs != Long.MAX_VALUE)
        .forEach(copy -> variants.remove(copy.variant));
    return variants;
  }

  Sums getOriginalSums() {
    if (originalSums == null) {
      Sums sums = Sums.ZERO;
      for (int offset = 0; offset < block.sliceSize(); offset++) {
        sums = sums.plus(Sums.ofEvent(block, index * block.sliceSize() + offset, Variant.ORIGINAL));
      }
      originalSums = sums;
    }
    return originalSums;
  }
}
